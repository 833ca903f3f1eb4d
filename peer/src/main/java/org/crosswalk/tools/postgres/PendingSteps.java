package org.crosswalk.tools.postgres;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The peer's steps since the last arrival, beside the commits that were sent meanwhile. At that arrival each row had one key at both sides.
 * Either may have given it another since, or its key to another row, and this tells which row is which.
 */
final class PendingSteps {
    private static final int HEAD = Integer.MAX_VALUE;

    private final String origin;
    private final int mostRows;
    private final List<List<String>> transactions = new ArrayList<>();
    private final Map<RowKey, PeerChanges.Row> latest = new LinkedHashMap<>();
    private final Set<String> tables = new HashSet<>();
    private final PeerLives lives = new PeerLives();
    private final SentRows sent = new SentRows();

    /** The first step that names each of the peer's own transactions, by their numbers. */
    private final NavigableMap<Long, Integer> ownSteps = new TreeMap<>();

    private final Set<PeerLives.Life> recalled = new HashSet<>();
    private @Nullable ForgottenSteps forgotten;
    private double weight;

    PendingSteps(String peer, int mostRows) {
        origin = peer + ":";
        this.mostRows = mostRows;
    }

    void add(List<PeerChanges.Step> more) throws PeerChanges.GapException {
        for (PeerChanges.Step step : more) {
            for (String name : step.transactions()) {
                if (name.startsWith(origin)) {
                    ownSteps.putIfAbsent(Outbox.numberOf(name), transactions.size());
                }
            }
            lives.add(transactions.size(), step.rows());
            transactions.add(step.transactions());
            for (PeerChanges.Row row : step.rows()) {
                latest.put(row.key(), row);
                tables.add(row.key().table());
                weight += RowChange.weight(row.values());
            }
        }
        if (weight > mostRows || sent.all().size() > mostRows) {
            throw new PeerChanges.GapException();
        }
    }

    void noteSent(String transaction, Changes commit) {
        sent.add(transaction, commit);
    }

    /** For changes that a restored database had sent before. */
    void noteForgotten(Changes changes, Installation installation) {
        ForgottenSteps.Match match = forgotten().match(changes, installation, key -> key);
        sent.add(Outbox.NO_TRANSACTION, changes);
        for (RowChange change : changes.list()) {
            if (change.before() == null
                    && match.lifeOf(change) instanceof PeerLives.Life life
                    && sent.at(change.key()) instanceof SentRows.Row row) {
                row.life = life;
                recalled.add(life);
            }
        }
    }

    ForgottenSteps forgotten() {
        if (forgotten == null) {
            forgotten = new ForgottenSteps(this, lives);
        }
        return forgotten;
    }

    List<String> transactionsOf(int step) {
        return transactions.get(step);
    }

    boolean isOwnButNotSent(int step) {
        return transactions.get(step).stream().anyMatch(name -> name.startsWith(origin) && !sent.has(name));
    }

    boolean isForgottenInsert(PeerLives.Life life) {
        return life.isNew && isOwnButNotSent(life.states.firstKey()) && !recalled.contains(life);
    }

    /** The number of the peer's latest transaction of its own among them, or 0. */
    long lastOwn() {
        return ownSteps.isEmpty() ? 0 : ownSteps.lastKey();
    }

    /** The same for the transactions of all origins. */
    long lastOfAll() {
        return transactions.stream()
                .flatMap(List::stream)
                .mapToLong(Outbox::numberOf)
                .max()
                .orElse(0);
    }

    boolean mentions(String table) {
        return tables.contains(table);
    }

    boolean isEmpty() {
        return transactions.isEmpty();
    }

    /** What is under each key that a step mentions. */
    Collection<PeerChanges.Row> latest() {
        return latest.values();
    }

    /** The peer may show other rows under these keys than it was sent, with no step that says so. */
    List<RowKey> unmentionedKeys() {
        return sent.keys().stream().filter(key -> !lives.mentions(key)).toList();
    }

    /** The keys under which PostgreSQL may have a row that the steps change. */
    Set<RowKey> keys() {
        return Sets.union(latest.keySet(), sent.keys());
    }

    /**
     * A new commit, under the keys that its rows have at the peer.
     *
     * @param orphans gets the changes whose rows are gone and have left their keys to others
     */
    Changes translate(Changes commit, List<RowChange> orphans) {
        // A new child of a row that has moved waits for that arrival, whose Crossing takes it along at both sides.
        commit.requireNoNewChildOf(key -> isAnothers(key)
                || (lifeOf(key) instanceof PeerLives.Life parent
                        && !parent.key.equals(key)
                        && lives.at(parent.key, HEAD) == parent));
        return commit.map(change -> {
            if (change.oldKey() instanceof RowKey key) {
                RowKey there = lifeOf(key) instanceof PeerLives.Life life ? life.key : key;
                if (lives.at(there, HEAD) instanceof PeerLives.Life holder
                        && (holder != lifeOf(key) || (holder.isNew && sent.at(key) == null))) {
                    orphans.add(change);
                    return null;
                }
                return change.from(there);
            }
            if (lives.at(change.key(), HEAD) instanceof PeerLives.Life holder
                    && holder.firstKey != null
                    && !holder.firstKey.equals(holder.key)
                    && !(commit.vacates(change.key()) && holder == lifeOf(change.key()))) {
                throw Changes.ClashException.ofKey(change.shared(), change.key());
            }
            return change;
        });
    }

    /** Those of the steps that have changed the row which has this key at the peer. */
    Stream<String> transactionsAt(RowKey key) {
        return Stream.ofNullable(lives.at(key, HEAD))
                .flatMap(life -> life.states.keySet().stream())
                .flatMap(step -> transactions.get(step).stream());
    }

    /** Whether the steps have brought a row to this key that PostgreSQL has not sent. */
    boolean hasBrought(RowKey key) {
        return lives.at(key, HEAD) instanceof PeerLives.Life holder
                && holder.isNew
                && !(sent.at(key) instanceof SentRows.Row row && lifeOf(row) == holder);
    }

    private boolean isAnothers(RowKey key) {
        return lives.at(key, HEAD) instanceof PeerLives.Life holder && holder != lifeOf(key);
    }

    /** Of the row that has this key in PostgreSQL. Null if no step tells of it. */
    PeerLives.@Nullable Life lifeOf(RowKey key) {
        return sent.at(key) instanceof SentRows.Row row ? lifeOf(row) : lives.at(key, -1);
    }

    /** A move that no step names is held at the peer. An insert that none names may have met its like. */
    private PeerLives.@Nullable Life lifeOf(SentRows.Row row) {
        for (int i = row.placings.size() - 1; i >= 0; i--) {
            SentRows.Placing placing = row.placings.get(i);
            if (i == 0 && row.life instanceof PeerLives.Life life) {
                return life;
            }
            if ((ownSteps.containsKey(Outbox.numberOf(placing.transaction())) || (i == 0 && row.firstKey == null))
                    && lives.at(placing.key(), stepOf(placing.transaction())) instanceof PeerLives.Life life) {
                return life;
            }
        }
        return row.firstKey == null ? null : lives.at(row.firstKey, -1);
    }

    /** The step that shows a transaction, or else the last one that can have come before it. */
    private int stepOf(String transaction) {
        long number = Outbox.numberOf(transaction);
        var next = number < 0 ? null : ownSteps.ceilingEntry(number);
        return next == null ? HEAD : next.getValue() - (next.getKey() == number ? 0 : 1);
    }

    /** What the steps change in PostgreSQL, which has these rows. */
    List<StepSorter.Arrival> changes(Map<RowKey, List<Value>> known) {
        StepSorter sorter = new StepSorter(transactions);
        Map<PeerLives.Life, SentRows.Row> partners = new HashMap<>();
        for (SentRows.Row row : sent.all()) {
            SentRows.Row spare = row;
            if (lifeOf(row) instanceof PeerLives.Life life) {
                spare = row.isDeleted && partners.containsKey(life) ? null : partners.put(life, row);
            }
            if (spare != null && !spare.isDeleted) {
                sorter.addRemoval(spare.shared, known.get(spare.key), stepOf(row.lastTransaction));
            }
        }
        for (PeerLives.Life life : lives.all()) {
            List<Value> first =
                    life.firstKey == null || sent.keys().contains(life.firstKey) ? null : known.get(life.firstKey);
            NavigableMap<Integer, @Nullable List<Value>> states = Placeholders.withLaterIds(life.shared, life.states);
            if (partners.get(life) instanceof SentRows.Row row) {
                List<Value> own = row.isDeleted ? null : known.get(row.key);
                // The peer has made one row of two.
                sorter.addRemoval(life.shared, first, stepOf(row.lastTransaction));
                sorter.add(life.shared, life.birth, own, around(row, own, states));
            } else {
                sorter.add(life.shared, life.birth, first, states);
            }
        }
        return sorter.arrivals();
    }

    /** A step that came before a commit changes nothing that the commit has written, but for a value that has beaten it. */
    private NavigableMap<Integer, @Nullable List<Value>> around(
            SentRows.Row row, @Nullable List<Value> own, NavigableMap<Integer, @Nullable List<Value>> states) {
        var decided = states.floorEntry(stepOf(row.lastTransaction));
        if (decided == null) {
            return states;
        }
        NavigableMap<Integer, @Nullable List<Value>> shown = new TreeMap<>(states.tailMap(decided.getKey(), true));
        states.headMap(decided.getKey(), false).forEach((step, state) -> {
            if (own != null && state != null) {
                List<Integer> kept = row.written.stream()
                        .filter(i -> row.shared.key().contains(i)
                                || !(decided.getValue() instanceof List<Value> last
                                        && last.get(i).equals(state.get(i))))
                        .toList();
                shown.put(step, SharedTable.withCells(state, kept, own));
            }
        });
        return shown;
    }
}

package org.crosswalk.tools.postgres;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds in the peer's history which key a row has got, where the stream of changes is lost. */
final class PastMoves {
    private static final int TRANSACTIONS_KEPT = 10_000;

    /** @param next where the row has gone; null if it is still there, or deleted */
    private record Stay(
            List<PeerRows.Past> entries,
            PeerRows.@Nullable Past end,
            @Nullable RowKey next) {}

    /**
     * What has become of a row.
     *
     * @param changes each starts from the row that the one before has left, so a new key is a move. The first only brings the row
     * @param now null if it is deleted
     * @param had how many of the values that it was looked for by it has had
     */
    record Life(List<PeerRows.Past> changes, @Nullable List<Value> now, long had) {
        static final Life UNKNOWN = new Life(List.of(), null, -1);

        @Nullable
        RowKey key() {
            return changes.isEmpty() ? null : changes.getLast().change().newKey();
        }
    }

    private final PeerRows peer;

    /** By table and transaction, the new key for each old one. */
    private final Cache<List<String>, BiMap<RowKey, RowKey>> moves =
            CacheBuilder.newBuilder().maximumSize(TRANSACTIONS_KEPT).build();

    /** By their keys in the bases, the rows as the peer has had them before moves that were not sent again. */
    private final Map<RowKey, List<Value>> origins = new HashMap<>();

    private RowSource copy = _ -> Map.of();

    PastMoves(PeerRows peer) {
        this.peer = peer;
    }

    /** A restored database may have a row under a key that it has never had at the peer, if a second reload was sent with the first. */
    void recallForgottenMoves(Outbox outbox) throws SQLException, IOException {
        origins.clear();
        for (Outbox.Batch batch : outbox.sentInThisRound()) {
            boolean isForgotten = batch.source() == Outbox.Source.FORGOTTEN;
            if (isForgotten || !origins.isEmpty()) {
                Changes changes = Changes.inTurn(outbox.commits(batch.id()));
                Map<RowKey, List<Value>> moved = new HashMap<>();
                for (RowChange change : changes.list()) {
                    if (isForgotten && change.isMove()) {
                        moved.put(change.newKey(), origins.getOrDefault(change.key(), change.before()));
                    }
                }
                origins.keySet().removeIf(key -> changes.vacates(key) || changes.fills(key));
                origins.putAll(moved);
            }
        }
    }

    /** Whether a forgotten move has brought a row to this key of the bases. Its values there may be none that the peer has shown. */
    boolean isReachedByAForgottenMove(RowKey key) {
        return origins.containsKey(key);
    }

    /** The peer goes on during a comparison, so its history may lead further than the copy of its tables. */
    void stopAt(RowSource copyOfThePeer) {
        copy = copyOfThePeer;
    }

    /** Null unless it lives on under another key. */
    @Nullable
    RowKey newKeyOf(SharedTable shared, List<Value> row) throws SQLException, IOException {
        RowKey found = keyOf(shared, row);
        return shared.keyOf(row).equals(found) ? null : found;
    }

    /** The one that it has in the copy. Null if it is deleted. */
    @Nullable
    RowKey keyOf(SharedTable shared, List<Value> row) throws SQLException, IOException {
        Life life = lifeOf(shared, row);
        if (life.now != null
                && life.changes.stream().anyMatch(past -> past.change().isMove())) {
            List<List<Value>> states = Lists.transform(
                    life.changes, past -> Objects.requireNonNull(past.change().after()));
            var copied = copy.find(states.stream()
                    .map(shared::keyOf)
                    .filter(RowKey::isReal)
                    .distinct()
                    .toList());
            for (List<Value> state : states.reversed()) {
                if (copied.get(shared.keyOf(state)) instanceof List<Value> there
                        && shared.all().stream()
                                .allMatch(i -> Placeholders.mayShowAs(shared, i, state.get(i), there.get(i)))) {
                    return shared.keyOf(state);
                }
            }
        }
        return life.key();
    }

    /** Of the rows that have had its key, it is the last that has had most of its values. */
    Life lifeOf(SharedTable shared, List<Value> inBase) throws IOException {
        List<Value> row = origins.getOrDefault(shared.keyOf(inBase), inBase);
        Life found = Life.UNKNOWN;
        for (Stay start : stays(shared, shared.keyOf(row), row)) {
            List<PeerRows.Past> changes = new ArrayList<>();
            List<Value> now = follow(shared, start, changes);
            long had = shared.all().stream()
                    .filter(i -> changes.stream()
                            .anyMatch(past -> past.change().after() instanceof List<Value> state
                                    && state.get(i).equals(row.get(i))))
                    .count();
            if (had >= found.had) {
                found = new Life(changes, now, had);
            }
        }
        return found;
    }

    /** The row as it is now, if its key has had no other since it had just these values, or else none at all. Otherwise null. */
    @Nullable
    List<Value> stillUnderItsKey(SharedTable shared, List<Value> row) throws IOException {
        List<PeerRows.Past> history = peer.history(shared, shared.keyOf(row), true);
        int start = Math.max(
                0,
                Lists.transform(history, past -> row.equals(past.change().after()))
                        .lastIndexOf(true));
        return !history.isEmpty()
                        && history.stream()
                                .skip(start + 1L)
                                .allMatch(past ->
                                        past.change().isUpdate() && !past.isReplacement() && past.movedFrom() == null)
                        && history.get(start).change().after() != null
                        && (history.getFirst().change().before() == null
                                || row.equals(history.get(start).change().after()))
                ? history.getLast().change().after()
                : null;
    }

    /** Whether the history has the end of this row, and does not lead from there to this key. */
    boolean hasEndedElsewhereThan(RowKey key, SharedTable shared, List<Value> row) throws SQLException, IOException {
        return peer.history(shared, shared.keyOf(row)).stream()
                        .anyMatch(past -> past.change().after() == null)
                && !key.equals(newKeyOf(shared, row));
    }

    /** Gives the row as it is now, or null, and adds its changes. */
    private @Nullable List<Value> follow(SharedTable shared, Stay stay, List<PeerRows.Past> changes)
            throws IOException {
        stay.entries.forEach(past -> add(changes, past, past.change().after()));
        if (stay.end == null) {
            return changes.getLast().change().after();
        }
        if (stay.next != null) {
            for (Stay later : stays(shared, stay.next, List.of())) {
                PeerRows.Past first = later.entries.getFirst();
                if (first.transaction().equals(stay.end.transaction())
                        && first.time().equals(stay.end.time())) {
                    return follow(shared, later, changes);
                }
            }
        }
        add(changes, stay.end, null);
        return null;
    }

    private static void add(List<PeerRows.Past> changes, PeerRows.Past past, @Nullable List<Value> after) {
        List<Value> before =
                changes.isEmpty() ? null : changes.getLast().change().after();
        changes.add(
                new PeerRows.Past(past.transaction(), past.time(), past.change().with(before, after), null, false));
    }

    /** The rows that have had a key, since it last showed just these values. */
    private List<Stay> stays(SharedTable shared, RowKey key, List<Value> since) throws IOException {
        List<PeerRows.Past> history = peer.history(shared, key, true);
        int start = Math.max(
                0,
                Lists.transform(history, past -> since.equals(past.change().after()))
                        .lastIndexOf(true));
        List<Stay> stays = new ArrayList<>();
        for (PeerRows.Past past : history.subList(start, history.size())) {
            if (!stays.isEmpty()
                    && stays.getLast().end == null
                    && (past.change().after() == null || past.isReplacement() || past.movedFrom() != null)) {
                stays.add(new Stay(
                        stays.removeLast().entries, past, movesBeside(past).get(key)));
            }
            if (past.change().after() != null) {
                if (stays.isEmpty() || stays.getLast().end != null) {
                    stays.add(new Stay(new ArrayList<>(), null, null));
                }
                stays.getLast().entries.add(past);
            }
        }
        return stays;
    }

    private BiMap<RowKey, RowKey> movesBeside(PeerRows.Past entry) throws IOException {
        List<String> name = List.of(entry.change().key().table(), entry.transaction());
        if (moves.getIfPresent(name) instanceof BiMap<RowKey, RowKey> known) {
            return known;
        }
        BiMap<RowKey, RowKey> found = movesIn(peer.historyBeside(entry));
        moves.put(name, found);
        return found;
    }

    /** The history has a key that passes on in one transaction as an update. Its new row is the one that had those values. */
    private static BiMap<RowKey, RowKey> movesIn(List<PeerRows.Past> transaction) {
        Map<RowKey, RowChange> byKey = new HashMap<>();
        ListMultimap<List<Value>, RowKey> byValues = ArrayListMultimap.create();
        for (RowChange change : Lists.transform(transaction, PeerRows.Past::change)) {
            byKey.put(change.key(), change);
            if (change.before() != null) {
                byValues.put(besideTheKey(change.shared(), change.before()), change.key());
            }
        }
        BiMap<RowKey, RowKey> found = HashBiMap.create();
        for (PeerRows.Past past : transaction) {
            BiMap<RowKey, RowKey> chain = HashBiMap.create();
            RowKey to = past.change().key();
            for (RowKey from = past.movedFrom();
                    from != null && !chain.containsKey(from) && !found.containsKey(from); ) {
                chain.put(from, to);
                to = from;
                List<Value> successor = byKey.get(to) instanceof RowChange change ? change.after() : null;
                // A row that has only been updated may have had the same values, unless it has left its key empty.
                if (chain.size() == 1 || successor == null) {
                    chain.forEach(found::forcePut);
                }
                List<RowKey> alike = successor == null
                        ? List.of()
                        : byValues.get(besideTheKey(past.change().shared(), successor));
                from = alike.size() == 1 ? alike.getFirst() : null;
            }
        }
        return found;
    }

    private static List<Value> besideTheKey(SharedTable shared, List<Value> row) {
        return shared.withKey(row, Collections.nCopies(shared.key().size(), Value.NULL));
    }
}

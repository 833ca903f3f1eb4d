package org.crosswalk.tools.postgres;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/**
 * Finds in the peer's history, where the stream of changes is lost, which keys the rows of PostgreSQL have got since the last arrival. It asks
 * for no values, since two exams may differ in nothing but whose they are.
 */
final class UnseenMoves {
    /** What has been read of one table. A row is known by its key in PostgreSQL, and by the one at the peer. */
    private static final class Trail {
        final BiMap<RowKey, RowKey> keys = HashBiMap.create();

        /** The rows that have moved, and then been deleted. */
        final Set<RowKey> ended = new HashSet<>();

        /** The peer's keys whose rows have come since, other than by a commit of PostgreSQL's. */
        final Set<RowKey> newcomers = new HashSet<>();

        long last;
    }

    private final Outbox outbox;
    private final PeerRows peer;
    private final long seen;
    private final Set<RowKey> askedParents = new HashSet<>();
    private final Map<String, Trail> trails = new HashMap<>();

    UnseenMoves(Outbox outbox, PeerRows peer) throws SQLException {
        this.outbox = outbox;
        this.peer = peer;
        seen = LaterRows.lastSeen(outbox.session());
    }

    /** Reads what the peer has done since the last call. Tells whether a row has left a key in that. */
    boolean catchUp() throws SQLException, IOException {
        boolean hasFound = false;
        // A restored database may have moves that it does not remember having sent. PastMoves knows those by their
        // values.
        boolean isRestored = outbox.hasForgottenChanges();
        for (SharedTable shared : seen == 0
                ? List.<SharedTable>of()
                : outbox.installation().tables().values()) {
            Trail trail = trails.computeIfAbsent(shared.table().name(), _ -> new Trail());
            long since = Math.max(seen, trail.last);
            Map<String, List<PeerRows.Past>> transactions = new LinkedHashMap<>();
            peer.historySince(shared, since, past -> {
                long number = Outbox.numberOf(past.transaction());
                trail.last = Math.max(trail.last, number);
                if (number > since && (leaves(past) || comes(past))) {
                    transactions
                            .computeIfAbsent(past.transaction(), _ -> new ArrayList<>())
                            .add(past);
                }
            });
            for (var transaction : transactions.entrySet()) {
                add(
                        trail,
                        transaction.getValue(),
                        peer.isOwn(transaction.getKey()) && (isRestored || outbox.knows(transaction.getKey())));
                hasFound |= transaction.getValue().stream().anyMatch(UnseenMoves::leaves);
            }
        }
        return hasFound;
    }

    /**
     * A move that was made before the last arrival and has come after it, as from a laptop, is in no part of the history that is read. So the parents of a commit's
     * rows are also looked for by their values, if the peer has other ones under their keys.
     */
    void findLateMoves(Collection<Changes> commits, PastMoves pastMoves) throws SQLException, IOException {
        List<RowKey> parents = commits.stream()
                .flatMap(commit -> commit.list().stream()
                        .flatMap(
                                change -> change
                                        .with(null, change.after() == null ? change.before() : change.after())
                                        .newParents()
                                        .stream())
                        .filter(key -> !commit.fills(key)))
                .filter(key -> key.isReal()
                        && trails.containsKey(key.table())
                        && keyNow(key).equals(key)
                        && askedParents.add(key))
                .toList();
        var known = outbox.session().findInBases(outbox.installation(), parents);
        var there = peer.find(known.keySet());
        for (var parent : known.entrySet()) {
            RowKey key = parent.getKey();
            SharedTable shared = outbox.installation().table(key.table());
            PastMoves.Life life = parent.getValue().equals(there.get(key))
                    ? PastMoves.Life.UNKNOWN
                    : pastMoves.lifeOf(shared, parent.getValue());
            if (life.had() == shared.columns().size()
                    && life.changes().stream()
                            .noneMatch(past -> past.change().isMove() && peer.isOwn(past.transaction()))) {
                Trail trail = Objects.requireNonNull(trails.get(key.table()));
                if (life.key() instanceof RowKey now && !now.equals(key)) {
                    trail.keys.forcePut(key, now);
                }
            }
        }
    }

    private static boolean leaves(PeerRows.Past past) {
        return past.change().before() != null && (past.change().after() == null || isAnotherRow(past));
    }

    private static boolean comes(PeerRows.Past past) {
        return past.change().after() != null && (past.change().before() == null || isAnotherRow(past));
    }

    private static boolean isAnotherRow(PeerRows.Past past) {
        return past.isReplacement() || past.movedFrom() != null;
    }

    /** @param isShared PostgreSQL has made it, so its rows have the same keys at both sides but for their parents' */
    private static void add(Trail trail, List<PeerRows.Past> transaction, boolean isShared) {
        Map<RowKey, RowKey> leavers = new HashMap<>();
        for (PeerRows.Past past : transaction) {
            RowKey key = past.change().key();
            if (leaves(past) && !trail.newcomers.remove(key)) {
                RowKey first = trail.keys.inverse().remove(key);
                leavers.put(key, first == null ? key : first);
            }
        }
        for (PeerRows.Past past : transaction) {
            RowKey key = past.change().key();
            if (comes(past) && !isShared) {
                if (!(leavers.remove(past.movedFrom()) instanceof RowKey first)) {
                    trail.newcomers.add(key);
                } else if (!first.equals(key)) {
                    trail.keys.forcePut(first, key);
                }
            } else if (comes(past)) {
                trail.ended.remove(key);
            }
        }
        leavers.forEach((key, first) -> {
            if (!isShared && !first.equals(key)) {
                trail.ended.add(first);
            }
        });
    }

    /** Whether some row of a commit, or some parent that it gives one, is under another key at the peer, or has left its own to such a row. */
    boolean concern(Changes commit) {
        return Stream.concat(commit.keys().stream(), commit.newParents().stream())
                .anyMatch(key -> !keyNow(key).equals(key) || isTaken(key));
    }

    /** Whether a row that PostgreSQL has under another key has this one at the peer. */
    boolean isTaken(RowKey key) {
        return trails.get(key.table()) instanceof Trail trail && trail.keys.containsValue(key);
    }

    /** Whether the row that PostgreSQL has under this key is gone, and has left the key that it would have to another. */
    boolean isReplaced(RowKey key) {
        return trails.get(key.table()) instanceof Trail trail
                && !trail.keys.containsKey(key)
                && (isTaken(keyNow(key)) || trail.ended.contains(key));
    }

    /** A row that PostgreSQL has entered since has no move of its own, but was sent under the keys of its parents. */
    RowKey keyNow(RowKey key) {
        if (trails.get(key.table()) instanceof Trail trail && trail.keys.get(key) instanceof RowKey moved) {
            return moved;
        }
        SharedTable shared = outbox.installation().table(key.table());
        List<Value> values = new ArrayList<>(key.values());
        for (Table.ForeignKey reference : shared.naming().references()) {
            if (shared.key().containsAll(reference.columns()) && isEarlier(reference.parent(), key.table())) {
                List<Integer> places = Lists.transform(reference.columns(), shared.key()::indexOf);
                RowKey parent = keyNow(new RowKey(reference.parent(), SharedTable.pick(key.values(), places)));
                for (int i = 0; i < places.size(); i++) {
                    values.set(places.get(i), parent.values().get(i));
                }
            }
        }
        return new RowKey(key.table(), values);
    }

    /** References may go round in a circle. */
    private boolean isEarlier(String table, String other) {
        List<String> order = List.copyOf(outbox.installation().tables().keySet());
        return order.indexOf(table) < order.indexOf(other);
    }

    /** By their keys in PostgreSQL. */
    Map<RowKey, RowKey> in(SharedTable shared) {
        return trails.get(shared.table().name()) instanceof Trail trail ? trail.keys : Map.of();
    }
}

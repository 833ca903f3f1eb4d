package org.crosswalk.tools.postgres;

import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds, where the stream of changes is lost, the keys that have passed to rows which PostgreSQL cannot have had, whatever their values. Such a
 * key has been empty, if only within a transaction, and its row was entered, after the latest transaction that has arrived.
 */
final class LaterRows {
    /** Of one table. Values decide for the rest. */
    private static final int MOST_KEYS = 500_000;

    private final PeerRows peer;
    private final Installation installation;

    /** No transaction that has arrived has a higher number. It is 0 if that is not known. */
    private final long seen;

    private final Map<String, Map<RowKey, String>> refilled = new HashMap<>();

    LaterRows(Session session, Installation installation, PeerRows peer) throws SQLException {
        this.peer = peer;
        this.installation = installation;
        seen = lastSeen(session);
    }

    static long lastSeen(Session session) throws SQLException {
        return Long.parseLong(
                session.texts("SELECT coalesce(seen, 0) FROM crosswalk.state").getFirst());
    }

    /** The keys that have been empty since and have got a row again, with the transaction that brought it. As of the first question. */
    Map<RowKey, String> refilledIn(String table) throws IOException {
        if (refilled.get(table) instanceof Map<RowKey, String> known) {
            return known;
        }
        Map<RowKey, String> keys = new HashMap<>();
        Set<RowKey> emptied = new HashSet<>();
        Map<RowKey, RowKey> firstKeys = new HashMap<>();
        if (seen > 0) {
            peer.historySince(installation.table(table), seen, past -> {
                RowKey key = past.change().key();
                boolean isGone = past.change().after() == null;
                boolean isRetyped = past.isReplacement() && past.movedFrom() == null;
                if ((isGone || isRetyped) && emptied.size() < MOST_KEYS) {
                    emptied.add(key);
                }
                if (!isGone && (isRetyped || past.change().before() == null || past.movedFrom() != null)) {
                    firstKeys.compute(
                            key,
                            (_, _) -> past.movedFrom() instanceof RowKey old ? firstKeys.getOrDefault(old, old) : null);
                    keys.compute(
                            key,
                            (_, _) -> emptied.contains(key) && !key.equals(firstKeys.get(key))
                                    ? past.transaction()
                                    : null);
                }
            });
        }
        refilled.put(table, keys);
        return keys;
    }

    /** A row that an undo has brought back rests on its first insert. */
    boolean has(RowKey key) throws IOException {
        if (!(refilledIn(key.table()).get(key) instanceof String transaction)) {
            return false;
        }
        Set<String> inserts = peer.supportsOf(key, false);
        return inserts.contains(transaction)
                && inserts.stream().allMatch(name -> !peer.isOwn(name) && Outbox.numberOf(name) > seen);
    }

    /** Those whose rows a commit changes, or newly refers to. */
    Set<RowKey> in(Changes commit) throws IOException {
        Set<RowKey> later = new HashSet<>();
        for (RowKey key : commit.list().stream()
                .flatMap(change -> Stream.concat(Stream.ofNullable(change.oldKey()), change.newParents().stream()))
                .distinct()
                .toList()) {
            if (has(key)) {
                later.add(key);
            }
        }
        return later;
    }
}

package org.crosswalk.tools.postgres;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;

/**
 * Finds, where the stream of changes is lost, the keys that have passed to rows which PostgreSQL cannot have had, whatever their values. Such a
 * key has been empty, and its row was entered, after the latest transaction that has arrived.
 */
final class LaterRows {
    /** Of one table. Values decide for the rest. */
    private static final int MOST_KEYS = 500_000;

    private final PeerRows peer;
    private final Installation installation;

    /** No transaction that has arrived has a higher number. It is 0 if that is not known. */
    private final long seen;

    private final Map<String, Set<RowKey>> emptied = new HashMap<>();

    LaterRows(Session session, Installation installation, PeerRows peer) throws SQLException {
        this.peer = peer;
        this.installation = installation;
        seen = lastSeen(session);
    }

    static long lastSeen(Session session) throws SQLException {
        return Long.parseLong(session.texts("SELECT coalesce(seen, 0) FROM crosswalk.state").getFirst());
    }

    /** The keys that have been empty since, as of the first question. */
    Set<RowKey> emptiedIn(String table) throws IOException {
        if (emptied.get(table) instanceof Set<RowKey> known) {
            return known;
        }
        Set<RowKey> keys = new HashSet<>();
        if (seen > 0) {
            peer.historySince(installation.table(table), Instant.ofEpochMilli(Tau.stamp(seen, 0).wallMs()), past -> {
                if (past.change().after() == null && keys.size() < MOST_KEYS) {
                    keys.add(past.change().key());
                }
            });
        }
        emptied.put(table, keys);
        return keys;
    }

    boolean has(RowKey key) throws IOException {
        Set<String> inserts = emptiedIn(key.table()).contains(key) ? peer.supportsOf(key, false) : Set.of();
        return !inserts.isEmpty() && inserts.stream().allMatch(name -> !peer.isOwn(name) && Outbox.numberOf(name) > seen);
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

package org.crosswalk.tools.postgres;

import com.google.common.collect.Collections2;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.crosswalk.model.value.Value;

/** The peer's tables as temporary tables of a session of its own, to be compared with the bases. */
final class PeerCopy {
    private static final int TRIES_WHILE_OTHERS_WAIT = 5;

    private final Session copy;
    private final PeerRows peer;
    private final Installation installation;

    /** The rows that PostgreSQL cannot store as they are. */
    private final Map<RowKey, List<Value>> unfit = new LinkedHashMap<>();

    PeerCopy(Session copy, Installation installation, PeerRows peer) throws SQLException {
        this.peer = peer;
        this.copy = copy;
        this.installation = installation;
        copy.run("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ");
        for (SharedTable shared : installation.tables().values()) {
            copy.run("CREATE TABLE %s (LIKE %s)".formatted(copyOf(shared).name(), shared.base()));
        }
    }

    private static SharedTable copyOf(SharedTable shared) {
        return shared.likeBase("pg_temp.copy_" + shared.oid());
    }

    void add(SharedTable shared, List<RowChange> rows) throws SQLException {
        List<RowChange> inserts = new ArrayList<>();
        List<RowChange> refused = new ArrayList<>();
        for (RowChange row : rows) {
            (Placeholders.lackingIds(shared, row.after()).isEmpty() ? inserts : refused)
                    .add(row.with(null, Placeholders.withStandIns(shared, row.after(), null)));
        }
        refused.addAll(copy.attemptEach(inserts, some -> {
            copy.requireSameSpelling(shared, Lists.transform(some, RowChange::key));
            copy.write(copyOf(shared), some);
        }));
        refused.forEach(row -> unfit.put(row.key(), Objects.requireNonNull(row.after())));
    }

    void update(Collection<PeerChanges.Row> rows) throws SQLException {
        Map<RowKey, List<Value>> present = new HashMap<>();
        for (PeerChanges.Row row : rows) {
            unfit.remove(row.key());
            if (row.values() != null) {
                present.put(row.key(), row.values());
            }
        }
        replace(Collections2.transform(rows, PeerChanges.Row::key), present);
    }

    private void replace(Collection<RowKey> keys, Map<RowKey, List<Value>> rows) throws SQLException {
        for (var some : Multimaps.index(keys, RowKey::table).asMap().entrySet()) {
            SharedTable shared = installation.table(some.getKey());
            var _ = copy.attemptEach(
                    some.getValue().stream().map(RowKey::values).toList(), part -> copy.delete(copyOf(shared), part));
            add(
                    shared,
                    some.getValue().stream()
                            .filter(rows::containsKey)
                            .map(key -> new RowChange(shared, null, rows.get(key)))
                            .toList());
        }
    }

    /**
     * In the place of the held arrivals. The caller commits.
     *
     * @param moves the keys in the copy of those rows of a base that are known to have another
     */
    void writeDifferences(
            Session session,
            Function<SharedTable, Map<RowKey, RowKey>> moves,
            Arrivals.Lanes lanes,
            RowWriter writer,
            Reporter reporter,
            Set<Consent> consents)
            throws SQLException, IOException, InterruptedException {
        RefusedTransactions holds = lanes.heldArrivals();
        Changes heldBefore = holds.all();
        holds.clear();
        Writing writing = new Writing(session, writer, holds);
        List<Changes> pieces =
                new ArrayList<>(takeExceptions(lanes.heldCommits().all()));
        for (SharedTable shared : installation.tables().values()) {
            copy.run("ANALYZE " + copyOf(shared).name());
        }
        List<Changes> lookalikes =
                lookalikes(writer.unshared(), lanes.heldCommits().all());
        writer.unshared().pastMoves().stopAt(keys -> copy.findIn(name -> copyOf(installation.table(name)), keys));
        writer.unshared().pastMoves().recallForgottenMoves(new Outbox(session, installation));
        // After the first copy the parts share one transaction, since any of the peer's may span them all.
        boolean isFirst = session.texts("SELECT round FROM crosswalk.state").contains("0");
        Differences differences = new Differences(
                copy,
                installation,
                new Pairing(copy, PeerCopy::copyOf, Pairing::atThePeer, trail(writer.unshared(), moves, reporter)));
        var _ = differences.read("Writing PostgreSQL", reporter, part -> {
            if (isFirst || differences.isInParts()) {
                writing.settle(pieces);
                pieces.clear();
                writing.settle(part);
            } else {
                pieces.addAll(part);
            }
            if (isFirst) {
                session.commit();
            }
        });
        pieces.addAll(lookalikes);
        if (isFirst || differences.isInParts()) {
            writing.settle(pieces);
        } else if (!pieces.isEmpty() && !writing.settleAsOne(pieces)) {
            // Nothing is written yet, and no application is to wait for its rows while the history is read.
            session.commit();
            writing.settle(new PastTransactions(peer, reporter).join(pieces));
        }
        // A row may have been refused for want of a later part.
        holds.retryInThisTransaction(writing);
        if (!isFirst && differences.isInParts() && !consents.contains(Consent.IN_PARTS)) {
            requireNoNewHold(session, heldBefore, holds.all());
        }
    }

    private static void requireNoNewHold(Session session, Changes before, Changes now) throws SQLException {
        for (RowChange held : now.list()) {
            if (!isAmong(before, held)) {
                throw new IllegalArgumentException(
                        """
                        PostgreSQL refuses %s among more arriving rows than can be held together, so none of them has been written. \
                        Correct that row at the peer, or the rule, and start attach again. \
                        If these rows need not show together, run attach with --in-parts. It says: %s""".formatted(
                                        held.shared().describe(held.key()),
                                        String.join(
                                                "; ",
                                                session.texts(
                                                        "SELECT reason FROM crosswalk.held WHERE refused_by = 'PostgreSQL' ORDER BY number LIMIT 3"))));
            }
        }
    }

    /** One of the two may have stand-ins for placeholders. */
    private static boolean isAmong(Changes all, RowChange change) {
        if (!(change.after() instanceof List<Value> row)) {
            return all.vacates(change.oldKey());
        }
        return all.to(change.newKey()) instanceof RowChange other
                && Naming.fit(
                        row,
                        Objects.requireNonNull(other.after()),
                        change.shared().all());
    }

    /** A delete and an insert for each row with unshared columns that a later one with just its values has replaced. */
    private List<Changes> lookalikes(UnsharedValues unshared, Changes heldCommits) throws SQLException, IOException {
        List<Changes> replacements = new ArrayList<>();
        for (SharedTable shared : Iterables.filter(installation.tables().values(), unshared::areIn)) {
            Set<RowKey> refilled = Sets.difference(
                    unshared.laterRows().refilledIn(shared.table().name()).keySet(), heldCommits.keys());
            for (List<RowKey> keys : Iterables.partition(refilled, Session.ROWS_A_FETCH)) {
                var ofThePeer = copy.findIn(_ -> copyOf(shared), keys);
                for (var row : copy.findInBases(installation, keys).entrySet()) {
                    if (row.getValue().equals(ofThePeer.get(row.getKey()))
                            && unshared.laterRows().has(row.getKey())) {
                        RowChange delete = new RowChange(shared, row.getValue(), null);
                        replacements.add(Changes.of(List.of(delete, delete.reversed())));
                    }
                }
            }
        }
        return replacements;
    }

    /** Only a row with unshared columns loses anything if its new key is taken for another row, so only those are also looked for by their values. */
    private KeyTrail trail(UnsharedValues unshared, Function<SharedTable, Map<RowKey, RowKey>> moves, Reporter reporter)
            throws SQLException, IOException {
        KeyTrail trail = new KeyTrail(Map.of());
        for (SharedTable shared : installation.tables().values()) {
            moves.apply(shared).forEach(trail::noteMoved);
        }
        for (SharedTable shared : Iterables.filter(installation.tables().values(), unshared::areIn)) {
            String cells = shared.each(shared.all(), "v.#", ", ");
            try (ResultSet rows = copy.open(
                    "SELECT %1$s FROM %2$s v LEFT JOIN %3$s t ON %4$s WHERE ROW(%1$s)::text <> ROW(%5$s)::text"
                            .formatted(
                                    cells,
                                    shared.base(),
                                    copyOf(shared).name(),
                                    shared.sameKey(),
                                    shared.each(shared.all(), "t.#", ", ")))) {
                while (rows.next()) {
                    List<Value> row = Objects.requireNonNull(shared.row(rows, 0));
                    if (!moves.apply(shared).containsKey(shared.keyOf(row))
                            && unshared.pastMoves().newKeyOf(shared, row) instanceof RowKey key
                            && !moves.apply(shared).containsValue(key)) {
                        trail.noteMoved(shared.keyOf(row), key);
                    }
                    reporter.noteMove();
                }
            }
        }
        return trail;
    }

    /** The changes of the unfit rows, and of those whose bases have held commits. The copy then agrees with the bases under their keys. */
    private List<Changes> takeExceptions(Changes heldCommits) throws SQLException {
        List<RowKey> keys = List.copyOf(Sets.union(unfit.keySet(), heldCommits.keys()));
        RowSource base = some -> copy.findInBases(installation, some);
        var before = base.after(heldCommits.map(RowChange::reversed)).find(keys);
        var after = copy.findIn(name -> copyOf(installation.table(name)), heldCommits.keys());
        after.putAll(unfit);
        var inBase = base.find(keys);
        replace(
                Collections2.filter(
                        keys,
                        key -> inBase.containsKey(key) || heldCommits.keys().contains(key)),
                inBase);
        return Changes.of(Lists.transform(
                        keys, key -> new RowChange(installation.table(key.table()), before.get(key), after.get(key))))
                .pieces(installation);
    }

    private record Writing(Session session, RowWriter writer, RefusedTransactions holds)
            implements RefusedTransactions.Side {
        /** They are parted only to find those that PostgreSQL refuses. */
        void settle(List<Changes> part) throws SQLException, IOException, InterruptedException {
            if (!part.isEmpty() && !settleAsOne(part)) {
                settle(part.subList(0, part.size() / 2));
                settle(part.subList(part.size() / 2, part.size()));
            }
        }

        /** A single one may be held, and is then retried like any arrival. So it must say by itself which rows are others. */
        boolean settleAsOne(List<Changes> part) throws SQLException, IOException, InterruptedException {
            return holds.settle(
                    UUID.randomUUID(),
                    part.size() == 1 ? List.of(writer.unshared().withReplacements(part.getFirst())) : part,
                    this);
        }

        /** Waits for an application's lock, but gives all its own up if an application waits for those. */
        @Override
        public Optional<String> apply(UUID id, Changes changes) throws SQLException, IOException {
            for (int tries = 1; ; tries++) {
                try {
                    return writer.applyCompared(changes);
                } catch (RowWriter.BusyException e) {
                    if (tries >= TRIES_WHILE_OTHERS_WAIT
                            && !session.texts(
                                            "SELECT pid FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))")
                                    .isEmpty()) {
                        throw new SQLException(
                                "an application has locked a row of a large arrival", e.getSQLState(), e);
                    }
                }
            }
        }
    }
}

package org.crosswalk.tools.postgres;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Writes the peer's changes to the tables and their bases, around what the applications have written and the peer has not taken. */
final class RowWriter implements RefusedTransactions.Side {
    /** Far below the default deadlock_timeout, so that in a deadlock the application goes on. */
    private static final Duration LOCK_TIMEOUT = Duration.ofMillis(100);

    /** PostgreSQL takes its rows back from an attach that has frozen while it had them locked. */
    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(20);

    /** An application has a lock that is needed. Nothing has been written. */
    static final class BusyException extends SQLException {
        private static final long serialVersionUID = 1;
    }

    private final Session session;
    private final Installation installation;
    private final Capture capture;
    private final RefusedTransactions heldCommits;
    private final ForeignKeys foreignKeys;
    private final UnsharedValues unshared;

    RowWriter(
            Session session,
            Installation installation,
            Capture capture,
            RefusedTransactions heldCommits,
            RemoteTables remote)
            throws SQLException {
        this.session = session;
        this.installation = installation;
        this.capture = capture;
        this.heldCommits = heldCommits;
        unshared = new UnsharedValues(session, installation, remote);
        foreignKeys = new ForeignKeys(session, installation);
    }

    UnsharedValues unshared() {
        return unshared;
    }

    /** Whether the bases have commits that are neither sent nor held. */
    boolean hasTakenCommits() {
        return !capture.waiting().isEmpty();
    }

    @Override
    public Optional<String> apply(UUID id, Changes arrival) throws SQLException, IOException {
        // PostgreSQL counts from when it has put the old rows into the line's buffers.
        long chars = arrival.list().stream()
                .map(RowChange::before)
                .filter(Objects::nonNull)
                .flatMap(List::stream)
                .mapToLong(value -> value instanceof Value.Text(String text) ? text.length() : Long.BYTES)
                .sum();
        session.run("SET LOCAL idle_in_transaction_session_timeout = "
                + LONGEST_SILENCE.plus(Line.timeInBuffers(chars)).toMillis());
        return apply(arrival, false);
    }

    /** For the differences that a comparison has found, which may take a row with a new key for two. */
    Optional<String> applyCompared(Changes arrival) throws SQLException, IOException {
        return apply(unshared.withReplacements(arrival), true);
    }

    /** Once the rows are locked and the log is read to its end, they are equal to their bases. */
    private Optional<String> apply(Changes arrival, boolean isCompared) throws SQLException, IOException {
        List<RowChange> changes = arrival.list();
        for (RowChange change : changes) {
            List<Integer> lacking = Placeholders.lackingIds(change.shared(), change.after());
            if (!lacking.isEmpty()) {
                return Optional.of(change.shared().describe(change.key()) + " has a placeholder in "
                        + change.shared().names(lacking)
                        + ", for which PostgreSQL makes no ids; fill it in at the peer");
            }
        }
        session.mark(installation.ownMark());
        session.run("SET LOCAL lock_timeout = " + LOCK_TIMEOUT.toMillis());
        Set<RowKey> locked = new HashSet<>();
        while (true) {
            Crossing crossing = Crossing.ofArrival(arrival, List.of(heldCommits, capture));
            if (capture.inDoubt().concern(crossing.onward().list())) {
                return Optional.of(RowsInDoubt.WAITS);
            }
            if (!locked.addAll(crossing.onward().keys())) {
                Optional<String> refusal = attempt(() -> write(crossing.onward(), isCompared));
                if (refusal.isEmpty()) {
                    crossing.conclude();
                    var _ = new Outbox(session, installation).orphan(UUID.randomUUID(), crossing.orphans());
                }
                return refusal;
            }
            Optional<String> refusal = attempt(() -> lock(crossing.onward()));
            if (refusal.isPresent()) {
                return refusal;
            }
            capture.takeMore();
        }
    }

    private Optional<String> attempt(Session.Work<IOException> work) throws SQLException, IOException {
        try {
            return session.attempt(work).map(SQLException::getMessage);
        } catch (SQLException e) {
            throw Session.isAboutALock(e) ? new BusyException() : e;
        }
    }

    /** A row that gives up its key must get no child from now on, since that would pass to the key's next owner. */
    private void lock(Changes arrival) throws SQLException {
        Predicate<RowKey> leaves = key -> arrival.from(key) instanceof RowChange change && change.freesAName();
        lock(Sets.filter(arrival.keys(), leaves::test), "UPDATE");
        lock(Sets.filter(arrival.keys(), leaves.negate()::test), "NO KEY UPDATE");
    }

    /** The lock of a table keeps out new rules and columns too. */
    private void lock(Set<RowKey> keys, String mode) throws SQLException {
        for (var some : RowKey.byTable(keys).entrySet()) {
            SharedTable shared = installation.table(some.getKey());
            session.runFor(
                    some.getValue(),
                    "LOCK %1$s IN ROW EXCLUSIVE MODE; SELECT FROM %1$s t JOIN %2$s ON %3$s FOR %4$s OF t"
                            .formatted(shared.name(), shared.given(shared.key()), shared.sameKey(), mode));
        }
    }

    private void write(Changes arrivals, boolean isCompared) throws SQLException, IOException {
        var base = session.findInBases(installation, arrivals.keys());
        Map<String, Value> defaults = new HashMap<>();
        List<RowChange> changes = new ArrayList<>();
        for (RowChange arrival : arrivals.list()) {
            List<Value> present = base.get(arrival.oldKey());
            List<Value> row = arrival.appliedTo(present);
            changes.add(
                    arrival.with(present, row == null ? null : withDefaults(arrival.shared(), present, row, defaults)));
        }
        changes.removeIf(RowChange::isEmpty);
        for (List<RowChange> some : RowChange.byTable(changes)) {
            SharedTable shared = some.getFirst().shared();
            session.requireSameSpelling(
                    shared,
                    some.stream()
                            .filter(change -> !change.staysPut())
                            .map(RowChange::newKey)
                            .filter(Objects::nonNull)
                            .toList());
            unshared.save(shared, some, isCompared);
            var returning = unshared.takeBack(shared, some);
            session.inZoneOfApplications(() -> new TableWriter(session, shared)
                    .write(some.stream()
                            .filter(change -> !returning.containsKey(change.after()))
                            .toList()));
            unshared.insert(shared, returning);
            session.writeBases(some);
            respellBase(shared, some);
        }
        foreignKeys.check(changes);
    }

    /** A default such as now() stands in for a placeholder once, and then stays. */
    private List<Value> withDefaults(
            SharedTable shared, @Nullable List<Value> present, List<Value> row, Map<String, Value> evaluated)
            throws SQLException {
        List<Value> full = new ArrayList<>(row);
        for (int i = 0; i < row.size(); i++) {
            if (row.get(i) instanceof Value.Null
                    && shared.table().columns().get(i).notNull()
                    && shared.columns().get(i).generator() instanceof String generator) {
                String typed = generator + shared.columns().get(i).type();
                Value value = present != null ? present.get(i) : evaluated.get(typed);
                full.set(
                        i,
                        value != null ? value : session.evaluate(shared, i, 1).getFirst());
                if (present == null && shared.table().isByClock(i)) {
                    evaluated.put(typed, full.get(i));
                }
            }
        }
        return full;
    }

    /** Where the base has texts, it must have them as the table spells them. */
    private void respellBase(SharedTable shared, List<RowChange> changes) throws SQLException {
        List<Integer> texts = shared.all().stream()
                .filter(i ->
                        shared.columns().get(i).isTextInBase() && !shared.key().contains(i))
                .toList();
        if (!texts.isEmpty()) {
            Changes written = Changes.of(changes);
            List<RowChange> respelt = new ArrayList<>();
            session.findIn(_ -> shared, written.keys()).forEach((key, row) -> {
                if (written.to(key) instanceof RowChange change && change.after() != null) {
                    respelt.add(change.with(change.after(), SharedTable.withCells(change.after(), texts, row)));
                }
            });
            session.writeBases(respelt);
        }
    }
}

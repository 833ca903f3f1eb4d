package org.crosswalk.tools.postgres;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Writes the peer's changes to the tables and their bases, around what the applications have written and the peer has not taken. */
final class RowWriter implements RefusedTransactions.Side {
    /** Far below the default deadlock_timeout, so that in a deadlock the application goes on. */
    private static final Duration LOCK_TIMEOUT = Duration.ofMillis(100);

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

    /** Once the rows are locked and the log is read to its end, they are equal to their bases. */
    @Override
    public Optional<String> apply(UUID id, Collection<RowChange> all) throws SQLException, IOException {
        List<RowChange> changes =
                all.stream().filter(change -> !change.isEmpty()).toList();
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
        Optional<String> refusal = attempt(() -> lock(changes));
        if (refusal.isPresent()) {
            return refusal;
        }
        capture.takeMore();
        return attempt(() -> write(changes));
    }

    private Optional<String> attempt(Session.Work<IOException> work) throws SQLException, IOException {
        try {
            return session.attempt(work).map(SQLException::getMessage);
        } catch (SQLException e) {
            throw Set.of("55P03", "40P01").contains(String.valueOf(e.getSQLState())) ? new BusyException() : e;
        }
    }

    private void lock(List<RowChange> changes) throws SQLException {
        for (List<RowChange> some : RowChange.byTable(changes)) {
            SharedTable shared = some.getFirst().shared();
            session.runFor(
                    keys(some),
                    "SELECT FROM %s t JOIN %s ON %s FOR NO KEY UPDATE OF t"
                            .formatted(shared.name(), shared.given(shared.key()), shared.sameKey()));
        }
    }

    private void write(List<RowChange> arrivals) throws SQLException, IOException {
        var base = session.findInBases(installation, Lists.transform(arrivals, RowChange::key));
        Map<String, String> defaults = new HashMap<>();
        List<RowChange> changes = new ArrayList<>();
        for (RowChange arrival : arrivals) {
            List<Value> present = base.get(arrival.key());
            RowChange change = arrival.with(present, arrival.appliedTo(present));
            change = keeping(heldCommits.changeOf(arrival.key()), change);
            change = keeping(capture.unsent(arrival.key()), change);
            List<Value> row = change.after();
            changes.add(
                    change.with(present, row == null ? null : withDefaults(arrival.shared(), present, row, defaults)));
        }
        changes.removeIf(RowChange::isEmpty);
        session.writeBases(changes);
        for (List<RowChange> some : RowChange.byTable(changes)) {
            SharedTable shared = some.getFirst().shared();
            requireSameKeys(shared, some);
            unshared.save(shared, some);
            writeTable(shared, some);
            unshared.restore(shared, some);
        }
        foreignKeys.check(changes);
    }

    /** An arrival with what an application's change has left in PostgreSQL. An update does not pass to another row under its key. */
    private static RowChange keeping(@Nullable RowChange own, RowChange arrival) {
        if (own == null || (own.isUpdate() && arrival.isReplacement())) {
            return arrival;
        }
        return arrival.inPlace()
                .with(arrival.before(), own.isUpdate() ? own.appliedTo(arrival.after()) : arrival.before());
    }

    /** A default such as now() stands in for a placeholder once, and then stays. */
    private List<Value> withDefaults(
            SharedTable shared, @Nullable List<Value> present, List<Value> row, Map<String, String> evaluated)
            throws SQLException {
        List<Value> full = new ArrayList<>(row);
        for (int i = 0; i < row.size(); i++) {
            if (row.get(i) instanceof Value.Null
                    && shared.table().columns().get(i).notNull()
                    && shared.columns().get(i).generator() instanceof String generator) {
                if (present == null && !evaluated.containsKey(generator)) {
                    evaluated.put(generator, session.evaluate(generator, 1).getFirst());
                }
                full.set(
                        i,
                        present != null
                                ? present.get(i)
                                : shared.value(
                                        i,
                                        shared.table().isByClock(i)
                                                ? evaluated.get(generator)
                                                : evaluated.remove(generator)));
            }
        }
        return full;
    }

    private void requireSameKeys(SharedTable shared, List<RowChange> changes) throws SQLException {
        List<RowChange> inserts = changes.stream()
                .filter(change -> change.before() == null
                        && !change.key().values().stream().allMatch(Value.Int.class::isInstance))
                .toList();
        var stored = session.find(shared, keys(inserts));
        for (RowChange insert : inserts) {
            if (!stored.containsKey(insert.key())) {
                throw new SQLException(
                        "PostgreSQL would spell the key of " + shared.describe(insert.key()) + " otherwise", "22000");
            }
        }
    }

    /** PostgreSQL checks UNIQUE row by row, so rows that exchange values are taken out and put back, with their unshared columns. */
    private void writeTable(SharedTable shared, List<RowChange> changes) throws SQLException {
        Optional<SQLException> refusal = session.attempt(() -> session.write(shared, shared.name(), changes));
        if (refusal.isEmpty()) {
            return;
        }
        List<RowChange> updates = changes.stream().filter(RowChange::isUpdate).toList();
        if (!"23505".equals(refusal.get().getSQLState()) || updates.isEmpty()) {
            throw refusal.get();
        }
        session.run("CREATE TABLE pg_temp.moved (LIKE " + shared.name() + ")");
        session.runFor(
                keys(updates),
                "WITH gone AS (DELETE FROM %s t USING %s WHERE %s RETURNING t.*) INSERT INTO pg_temp.moved TABLE gone"
                        .formatted(shared.name(), shared.given(shared.key()), shared.sameKey()));
        session.write(shared, "pg_temp.moved", updates);
        session.write(
                shared,
                shared.name(),
                changes.stream().filter(change -> !change.isUpdate()).toList());
        String columns = session.texts("""
                SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute
                WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''""", shared.oid()).getFirst();
        session.run(
                "INSERT INTO %1$s (%2$s) OVERRIDING SYSTEM VALUE SELECT %2$s FROM pg_temp.moved; DROP TABLE pg_temp.moved"
                        .formatted(shared.name(), columns));
    }

    private static List<List<Value>> keys(List<RowChange> changes) {
        return changes.stream().map(change -> change.key().values()).toList();
    }
}

package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.crosswalk.model.value.Value;

/** Writes the changes of one table, also if rows exchange values. PostgreSQL checks UNIQUE row by row. */
record TableWriter(Session session, SharedTable shared) {
    /** A UNIQUE or EXCLUDE rule that is broken halfway through a statement, and a column that is GENERATED ALWAYS. */
    private static final Set<String> OBSTACLES_TO_AN_UPDATE = Set.of("23505", "23P01", "428C9");

    /** Some thousand more still fit a smallint. */
    private static final long FIRST_SPARE_NUMBER = -29_000;

    void write(List<RowChange> changes) throws SQLException {
        Optional<SQLException> refusal = session.attempt(() -> session.write(shared, changes));
        if (refusal.isEmpty()) {
            return;
        }
        if (!OBSTACLES_TO_AN_UPDATE.contains(String.valueOf(refusal.get().getSQLState()))
                || changes.stream().noneMatch(RowChange::isUpdate)) {
            throw refusal.get();
        }
        if (session.attempt(() -> stepAside(changes)).isPresent()) {
            takeOutAndPutBack(changes);
            // A statement that waits for one of these rows would find it deleted. With this lock there is none.
            session.run("LOCK " + shared.name() + " IN EXCLUSIVE MODE");
        }
    }

    private void stepAside(List<RowChange> changes) throws SQLException {
        List<RowChange> there = new ArrayList<>();
        List<RowChange> back = new ArrayList<>();
        for (RowChange change : changes) {
            List<Value> aside = change.before() == null ? null : new ArrayList<>(change.before());
            for (int column : change.changedColumns()) {
                if (shared.key().contains(column)
                        || Iterables.contains(Iterables.concat(shared.table().uniques()), column)) {
                    Objects.requireNonNull(aside).set(column, spare(column, there.size()));
                }
            }
            there.add(change.with(change.before(), aside));
            back.add(change.with(aside, change.after()));
        }
        session.write(shared, there);
        session.write(shared, back);
    }

    private Value spare(int column, int number) {
        if (!shared.table().columns().get(column).notNull()) {
            return Value.NULL;
        }
        return switch (shared.table().columns().get(column).type().kind()) {
            case INTEGER, REAL, DECIMAL -> new Value.Int(FIRST_SPARE_NUMBER - number);
            case DATE, TIMESTAMP -> new Value.Date(LocalDate.of(9000, 1, 1).plusDays(number));
            case TEXT, BOOLEAN -> new Value.Text("\1" + Integer.toString(number, Character.MAX_RADIX));
        };
    }

    /** With their unshared columns. */
    private void takeOutAndPutBack(List<RowChange> changes) throws SQLException {
        List<RowChange> updates = changes.stream().filter(RowChange::isUpdate).toList();
        session.run("CREATE TABLE pg_temp.moved (LIKE " + shared.name() + ")");
        session.runFor(
                keys(updates),
                "WITH gone AS (DELETE FROM %s t USING %s WHERE %s RETURNING t.*) INSERT INTO pg_temp.moved TABLE gone"
                        .formatted(shared.name(), shared.given(shared.key()), shared.sameKey()));
        session.write(shared.with("pg_temp.moved", shared.columns()), updates);
        session.write(
                shared, changes.stream().filter(change -> !change.isUpdate()).toList());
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

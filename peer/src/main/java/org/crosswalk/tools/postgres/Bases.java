package org.crosswalk.tools.postgres;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives the bases the columns of their tables, and keeps their values as they were. */
record Bases(Session session) {
    /** A new table starts empty in the base, and a new column as it does at the peer. So what the applications have written there gets a first copy. */
    SharedTable fit(SharedTable shared) throws SQLException {
        Map<String, String> present = new HashMap<>();
        session.read("""
                SELECT quote_ident(attname), format_type(atttypid, atttypmod) FROM pg_attribute
                WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped""", row -> present.put(row.getString(1), row.getString(2)), shared.base());
        List<String> changes = new ArrayList<>();
        List<SharedTable.Column> columns = new ArrayList<>();
        boolean isNew = present.isEmpty();
        for (SharedTable.Column column : shared.columns()) {
            if (present.remove(column.name()) instanceof String type) {
                columns.add(retype(shared, column, type));
            } else {
                String value = SharedTable.text(
                        shared.table().columns().get(columns.size()).defaultValue());
                changes.add("ADD %s %s DEFAULT %s"
                        .formatted(
                                column.name(),
                                column.isTextInBase() ? "text" : column.type(),
                                session.texts("SELECT quote_nullable(?::text)", isNew ? null : value)
                                        .getFirst()));
                columns.add(column);
            }
        }
        if (isNew) {
            changes.add("ADD PRIMARY KEY (" + shared.names(shared.key()) + ")");
        } else if (!present.isEmpty() && !changes.isEmpty()) {
            throw new IllegalArgumentException(
                    "%s has lost %s and gained other columns; first rename or drop the same in %s"
                            .formatted(shared.name(), present.keySet(), shared.base()));
        }
        present.keySet().forEach(name -> changes.add("DROP " + name));
        if (!changes.isEmpty()) {
            session.run("CREATE TABLE IF NOT EXISTS %1$s (); ALTER TABLE %1$s %2$s"
                    .formatted(shared.base(), String.join(", ", changes)));
            session.run("UPDATE crosswalk.state SET event = NULL");
            Installation.haveCompared(session);
        }
        return shared.with(shared.name(), columns);
    }

    /** A base keeps texts for as long as it has values that the column's new type would change. */
    private SharedTable.Column retype(SharedTable shared, SharedTable.Column column, String type) throws SQLException {
        if (type.equals(column.isTextInBase() ? "text" : column.type())) {
            return column;
        }
        List<String> fits = new ArrayList<>();
        var _ = session.attempt(() -> fits.addAll(session.texts(
                "SELECT NOT EXISTS (SELECT FROM %s WHERE %2$s::text::%3$s::text::%4$s::text <> %2$s::text)"
                        .formatted(shared.base(), column.name(), column.type(), type))));
        boolean isText = column.isTextInBase() || !fits.contains("t");
        if (!isText || !type.equals("text")) {
            session.run("ALTER TABLE %s ALTER %2$s DROP DEFAULT, ALTER %2$s TYPE %3$s USING %2$s::text::%3$s"
                    .formatted(shared.base(), column.name(), isText ? "text" : column.type()));
        }
        return isText ? column.asTextInBase() : column;
    }

    void dropAllBut(Collection<SharedTable> tables) throws SQLException {
        for (String unshared : session.texts(
                """
                SELECT oid::regclass FROM pg_class WHERE relnamespace = 'crosswalk'::regnamespace AND relkind = 'r'
                  AND relname ~ '^_' AND oid <> ALL (?::text[]::regclass[])""", (Object) tables.stream().map(SharedTable::base).toArray(String[]::new))) {
            session.run("DROP TABLE " + unshared);
        }
    }

    /** If a policy hides some shared rows, only their owner may read the copies. Row security without a policy does that. */
    void hideIfSecured(Collection<SharedTable> tables) throws SQLException {
        for (String open : session.texts(
                """
                SELECT oid::regclass FROM pg_class WHERE relnamespace = 'crosswalk'::regnamespace AND relkind = 'r' AND NOT relrowsecurity
                  AND EXISTS (SELECT FROM pg_class WHERE relrowsecurity AND oid = ANY (?::text[]::regclass[]))""", (Object) tables.stream().map(SharedTable::name).toArray(String[]::new))) {
            session.run("ALTER TABLE " + open + " ENABLE ROW LEVEL SECURITY");
        }
    }
}

package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.value.Values;

/**
 * A row leaves PostgreSQL while the peer holds its insert, as when it has lost a UNIQUE value to a more trusted campus. The peer does not
 * have its unshared columns, so the row waits in {@code crosswalk.set_aside}, and gets them back when it returns.
 */
final class UnsharedValues {
    private final Session session;
    private final RemoteTables remote;

    /** The unshared columns of each table that has any. */
    private final Map<Long, String> columns = new HashMap<>();

    UnsharedValues(Session session, Installation installation, RemoteTables remote) throws SQLException {
        this.session = session;
        this.remote = remote;
        for (SharedTable shared : installation.tables().values()) {
            session.texts(
                            """
                    SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute WHERE attrelid = ?::oid AND attnum > 0
                      AND NOT attisdropped AND attgenerated = '' AND attidentity <> 'a' AND quote_ident(attname) <> ALL (?)""",
                            shared.oid(),
                            shared.columns().stream()
                                    .map(SharedTable.Column::name)
                                    .toArray(String[]::new))
                    .forEach(names -> columns.put(shared.oid(), names));
        }
    }

    /** Before these changes are written. */
    void save(SharedTable shared, List<RowChange> changes) throws SQLException, IOException {
        List<RowChange> removals = changes.stream()
                .filter(change -> change.before() != null && !change.isUpdate())
                .toList();
        if (removals.isEmpty()
                || !columns.containsKey(shared.oid())
                || remote.client().status().held() == 0) {
            return;
        }
        for (RowChange removal : removals) {
            for (String insert : inserts(removal, true)) {
                session.run(
                        "INSERT INTO crosswalk.set_aside SELECT ?::oid, ?, ?, to_jsonb(t.*) FROM %s t JOIN %s ON %s"
                                .formatted(shared.name(), shared.given(shared.key()), shared.sameKey()),
                        ObjectArrays.concat(
                                new Object[] {shared.oid(), keyOf(removal), insert},
                                Session.arrays(List.of(removal.key().values())),
                                Object.class));
            }
        }
    }

    /** After they are written. */
    void restore(SharedTable shared, List<RowChange> changes) throws SQLException, IOException {
        if (!(columns.get(shared.oid()) instanceof String names)) {
            return;
        }
        Map<String, RowChange> arrived = Maps.uniqueIndex(
                Iterables.filter(changes, change -> change.after() != null && !change.isUpdate()),
                UnsharedValues::keyOf);
        for (String key : session.texts(
                "SELECT DISTINCT key FROM crosswalk.set_aside WHERE relation = ?::oid AND key = ANY (?)",
                shared.oid(),
                arrived.keySet().toArray(String[]::new))) {
            RowChange row = Objects.requireNonNull(arrived.get(key));
            session.run(
                    """
                    WITH back AS (DELETE FROM crosswalk.set_aside WHERE relation = ?::oid AND key = ? AND transaction = ANY (?) RETURNING cells)
                    UPDATE %1$s t SET (%2$s) = (SELECT %2$s FROM jsonb_populate_record(t.*, back.cells)) FROM back, %3$s WHERE %4$s""".formatted(shared.name(), names, shared.given(shared.key()), shared.sameKey()),
                    ObjectArrays.concat(
                            new Object[] {shared.oid(), key, inserts(row, false).toArray(String[]::new)},
                            Session.arrays(List.of(row.key().values())),
                            Object.class));
        }
    }

    /** The transactions that support a row, and are held or are not. */
    private Set<String> inserts(RowChange row, boolean areHeld) throws IOException {
        return remote.why(row.shared().table(), row.key().values())
                .path("existence")
                .valueStream()
                .filter(source -> source.path("state").asText().equals("held") == areHeld)
                .map(source -> source.path("transaction").asText())
                .collect(Collectors.toSet());
    }

    private static String keyOf(RowChange row) {
        return row.key().values().stream().map(Values::text).collect(Collectors.joining(", "));
    }
}

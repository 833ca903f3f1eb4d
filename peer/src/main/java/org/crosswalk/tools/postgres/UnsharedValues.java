package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/**
 * A row leaves PostgreSQL while the peer holds its insert, as when it has lost a UNIQUE value to a more trusted campus. The peer does not
 * have its unshared columns, so the row waits in {@code crosswalk.set_aside}, and gets them back when it returns.
 */
final class UnsharedValues {
    private final Session session;
    private final RemoteTables remote;

    /** The unshared columns of each table that has any. */
    private final Map<Long, List<String>> columns = new HashMap<>();

    UnsharedValues(Session session, Installation installation, RemoteTables remote) throws SQLException {
        this.session = session;
        this.remote = remote;
        for (SharedTable shared : installation.tables().values()) {
            session.texts(
                            """
                    SELECT quote_ident(attname) FROM pg_attribute WHERE attrelid = ?::oid AND attnum > 0
                      AND NOT attisdropped AND attgenerated = ''  AND quote_ident(attname) <> ALL (?)""",
                            shared.oid(),
                            shared.columns().stream()
                                    .map(SharedTable.Column::name)
                                    .toArray(String[]::new))
                    .forEach(name -> columns.computeIfAbsent(shared.oid(), _ -> new ArrayList<>())
                            .add(name));
        }
    }

    /** A comparison takes a later row under a key for an update, which would leave it the unshared columns of the earlier one. */
    Changes withReplacements(Changes compared) throws IOException {
        List<RowChange> changes = new ArrayList<>();
        for (RowChange change : compared.list()) {
            if (change.staysPut()
                    && columns.containsKey(change.shared().oid())
                    && isOfAnEarlierRow(change, Objects.requireNonNull(change.before()))) {
                changes.add(change.with(change.before(), null));
                changes.add(change.with(null, change.after()));
            } else {
                changes.add(change);
            }
        }
        return Changes.of(changes);
    }

    /** Whether the key has been empty at the peer, and has not had one of the row's values since. */
    private boolean isOfAnEarlierRow(RowChange update, List<Value> row) throws IOException {
        List<Integer> telling = update.changedColumns().stream()
                .filter(i -> row.get(i).isReal() && update.shared().tellsRowsApart(i, row.get(i)))
                .toList();
        List<Integer> unseen = new ArrayList<>();
        for (PeerRows.Past past : telling.isEmpty()
                ? List.<PeerRows.Past>of()
                : new PeerRows(remote).history(update.shared(), update.key())) {
            if (past.change().after() instanceof List<Value> had
                    && update.key().equals(past.change().newKey())) {
                unseen.removeIf(i -> had.get(i).equals(row.get(i)));
            } else if (update.key().equals(past.change().oldKey())) {
                unseen = new ArrayList<>(telling);
            }
        }
        return !unseen.isEmpty();
    }

    /** Before these changes are written. A comparison cannot be sure that a row is gone, so what it removes is kept too. So is a row
     * whose place one with the same values takes, since its author may have meant no change. */
    void save(SharedTable shared, List<RowChange> changes, boolean isCompared) throws SQLException, IOException {
        List<RowChange> removals =
                changes.stream().filter(change -> change.after() == null).toList();
        if (removals.isEmpty() || !columns.containsKey(shared.oid())) {
            return;
        }
        Set<List<Value>> entered = changes.stream()
                .filter(change -> change.before() == null)
                .map(change -> Objects.requireNonNull(change.after()))
                .collect(Collectors.toSet());
        boolean mayBeHeld = remote.client().status().held() > 0;
        for (RowChange removal : removals) {
            Set<String> inserts = mayBeHeld ? inserts(removal, true) : Set.of();
            for (String insert :
                    inserts.isEmpty() && (isCompared || entered.contains(removal.before())) ? Set.of("") : inserts) {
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

    /** Those of these inserts whose rows were set aside, each with all its former cells. */
    Map<List<Value>, String> takeBack(SharedTable shared, List<RowChange> changes) throws SQLException, IOException {
        Map<List<Value>, String> returning = new HashMap<>();
        if (!columns.containsKey(shared.oid())) {
            return returning;
        }
        Map<String, Collection<RowChange>> arrived = Multimaps.index(
                        Iterables.filter(changes, change -> change.before() == null), UnsharedValues::keyOf)
                .asMap();
        for (String key : session.texts(
                "SELECT DISTINCT key FROM crosswalk.set_aside WHERE relation = ?::oid AND key = ANY (?)",
                shared.oid(),
                arrived.keySet().toArray(String[]::new))) {
            for (RowChange row : Objects.requireNonNull(arrived.get(key))) {
                session.texts(
                                "DELETE FROM crosswalk.set_aside WHERE relation = ?::oid AND key = ? AND transaction = ANY (?) RETURNING cells",
                                shared.oid(),
                                key,
                                inserts(row, false).toArray(String[]::new))
                        .forEach(cells -> returning.put(Objects.requireNonNull(row.after()), cells));
            }
        }
        return returning;
    }

    /** A column that is newer than the row's leaving gets its default. */
    void insert(SharedTable shared, Map<List<Value>, String> returning) throws SQLException {
        for (var row : returning.entrySet()) {
            List<String> names =
                    new ArrayList<>(session.texts("SELECT quote_ident(jsonb_object_keys(?::jsonb))", row.getValue()));
            names.retainAll(Objects.requireNonNull(columns.get(shared.oid())));
            session.run(
                    "INSERT INTO %1$s (%2$s%3$s) OVERRIDING SYSTEM VALUE SELECT v.*%4$s FROM jsonb_populate_record(NULL::%1$s, ?::jsonb) kept, %5$s"
                            .formatted(
                                    shared.name(),
                                    shared.names(shared.all()),
                                    String.join("", Lists.transform(names, name -> ", " + name)),
                                    String.join("", Lists.transform(names, name -> ", kept." + name)),
                                    shared.given(shared.all())),
                    ObjectArrays.concat(row.getValue(), Session.arrays(List.of(row.getKey()))));
        }
    }

    /** The transactions that support a row, and are held or are not. */
    private Set<String> inserts(RowChange row, boolean areHeld) throws SQLException, IOException {
        // A session that has locks is ended if it stays silent.
        session.run("SELECT");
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

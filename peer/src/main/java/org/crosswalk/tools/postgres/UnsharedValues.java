package org.crosswalk.tools.postgres;

import com.google.common.base.Strings;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * A row leaves PostgreSQL while the peer holds its insert, as when it has lost a UNIQUE value to a more trusted campus. The peer does not
 * have its unshared columns, so the row waits in {@code crosswalk.set_aside}, and gets them back when it returns. A deleted row is
 * kept in {@code crosswalk.deleted}, since its delete may be undone.
 */
final class UnsharedValues {
    /** The cells that have been kept, for each column that has some. One that has been renamed since is known by its number. */
    private static final String KEPT = """
            SELECT quote_ident(attname), CASE WHEN names IS NULL THEN format('(jsonb_populate_record(NULL::%s, kept.cells)).%I', attrelid::regclass, attname)
              ELSE format('(kept.cells ->> %L)::%s', name, format_type(atttypid, -1)) END
            FROM pg_attribute, CAST(? AS jsonb) cells, CAST(? AS jsonb) names,
              LATERAL (SELECT CASE WHEN jsonb_exists(cells, attname) THEN attname::text ELSE names ->> attnum::text END AS name) n
            WHERE attrelid = ?::oid AND quote_ident(attname) = ANY (?) AND name IS NOT NULL""";

    /** @param names by the columns' numbers. With them the cells are texts. Format 12 had none, and kept what to_jsonb gave */
    record Kept(String cells, @Nullable String names) {}

    private final Session session;
    private final RemoteTables remote;
    private final LaterRows laterRows;
    private final PastMoves pastMoves;
    private final Outbox outbox;

    /** The tables to which an unshared one refers. */
    private final Set<Long> parentsOfUnshared = new HashSet<>();

    /** The former keys of the rows that a comparison has taken for moved, and which have ended. */
    private final Set<RowKey> ended = new HashSet<>();

    /** The unshared columns of each table that has any. */
    private final Map<Long, List<String>> columns = new HashMap<>();

    UnsharedValues(Session session, Installation installation, RemoteTables remote) throws SQLException {
        this.session = session;
        this.remote = remote;
        laterRows = new LaterRows(session, installation, new PeerRows(remote));
        pastMoves = new PastMoves(new PeerRows(remote));
        outbox = new Outbox(session, installation);
        session.read("""
                SELECT confrelid FROM pg_constraint WHERE contype = 'f' AND conparentid = 0
                  AND coalesce(pg_partition_root(conrelid)::oid, conrelid) <> ALL (?::oid[])""", row -> parentsOfUnshared.add(row.getLong(1)), (Object) installation.tables().values().stream()
                .map(shared -> String.valueOf(shared.oid()))
                .toArray(String[]::new));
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

    LaterRows laterRows() {
        return laterRows;
    }

    PastMoves pastMoves() {
        return pastMoves;
    }

    /** In its columns or in its children. */
    boolean areIn(SharedTable shared) {
        return columns.containsKey(shared.oid()) || parentsOfUnshared.contains(shared.oid());
    }

    /** A comparison takes a later row with the key or the name of another for an update, which would leave it all that is unshared of that one. */
    Changes withReplacements(Changes compared) throws SQLException, IOException {
        List<RowChange> changes = new ArrayList<>();
        for (RowChange change : compared.list()) {
            if (isOfTwoRows(change)) {
                changes.add(change.with(change.before(), null));
                changes.add(change.with(null, change.after()));
            } else {
                changes.add(change);
            }
        }
        return Changes.of(changes);
    }

    private boolean isOfTwoRows(RowChange change) throws SQLException, IOException {
        SharedTable shared = change.shared();
        if (change.before() == null || !(change.newKey() instanceof RowKey key)) {
            return false;
        }
        if (pastMoves.isReachedByAForgottenMove(change.key())) {
            return !key.equals(pastMoves.keyOf(shared, change.before()));
        }
        if (change.staysPut()) {
            return areIn(shared) && (laterRows.has(key) || isOfAnEarlierRow(change, change.before()));
        }
        boolean followsAParent = shared.naming().references().stream()
                .anyMatch(reference -> !Collections.disjoint(reference.columns(), shared.key())
                        && !SharedTable.agree(
                                change.before(), Objects.requireNonNull(change.after()), reference.columns()));
        if (!Collections.disjoint(ended, change.with(null, change.before()).newParents())
                || (!followsAParent && pastMoves.hasEndedElsewhereThan(key, shared, change.before()))) {
            ended.add(change.key());
        }
        return ended.contains(change.key());
    }

    /** Whether the key has been empty at the peer or got its present row, and has not had one of the row's values since. */
    private boolean isOfAnEarlierRow(RowChange update, List<Value> row) throws SQLException, IOException {
        List<Integer> telling = update.changedColumns().stream()
                .filter(i -> row.get(i).isReal() && update.shared().tellsRowsApart(i, row.get(i)))
                .toList();
        List<Integer> unseen = new ArrayList<>();
        Set<String> supports = telling.isEmpty() ? Set.of() : inserts(update, false);
        boolean hasCome = false;
        PeerRows peer = new PeerRows(remote);
        for (PeerRows.Past past :
                telling.isEmpty() ? List.<PeerRows.Past>of() : peer.history(update.shared(), update.key())) {
            if (!hasCome && supports.contains(past.transaction())) {
                hasCome = true;
                unseen = past.change().isUpdate() ? new ArrayList<>(telling) : unseen;
            }
            if (past.change().after() instanceof List<Value> had
                    && update.key().equals(past.change().newKey())) {
                unseen.removeIf(i -> had.get(i).equals(row.get(i)));
            } else if (update.key().equals(past.change().oldKey())) {
                unseen = new ArrayList<>(telling);
            }
            // PostgreSQL has had the row that this left under the key, as after a reload that has brought it here.
            if (!unseen.isEmpty()
                    && peer.isOwn(past.transaction())
                    && past.change().after() != null
                    && outbox.knows(past.transaction())) {
                unseen.clear();
            }
        }
        return !unseen.isEmpty();
    }

    /** Before these changes are written. A comparison cannot be sure that a row is gone, so what it removes is kept too.  */
    void save(SharedTable shared, List<RowChange> changes, boolean isCompared) throws SQLException, IOException {
        List<RowChange> removals =
                changes.stream().filter(change -> change.after() == null).toList();
        if (removals.isEmpty() || !columns.containsKey(shared.oid())) {
            return;
        }
        boolean mayBeHeld = remote.client().status().held() > 0;
        List<Map.Entry<RowChange, String>> waiting = new ArrayList<>();
        List<Map.Entry<RowChange, String>> deleted = new ArrayList<>();
        for (RowChange removal : removals) {
            Set<String> inserts = mayBeHeld ? inserts(removal, true) : Set.of();
            inserts.forEach(insert -> waiting.add(Map.entry(removal, insert)));
            if (inserts.isEmpty()) {
                (isCompared ? waiting : deleted).add(Map.entry(removal, Strings.nullToEmpty(removal.birth())));
            }
        }
        keep(shared, "crosswalk.set_aside", waiting);
        keep(shared, "crosswalk.deleted", deleted);
    }

    /** Each row comes with the sign by which it will be known. */
    private void keep(SharedTable shared, String list, List<Map.Entry<RowChange, String>> rows) throws SQLException {
        if (rows.isEmpty()) {
            return;
        }
        String cellsAndNames = session.texts("""
                SELECT format('jsonb_object(%L, ARRAY[%s]), %L', array_agg(attname), string_agg(format('t.%I::text', attname), ', '), jsonb_object_agg(attnum, attname))
                FROM pg_attribute WHERE attrelid = ?::oid AND attnum > 0 AND NOT attisdropped""", shared.oid()).getFirst();
        session.runEach(
                "INSERT INTO %s SELECT ?::oid, ?, ?, %s FROM %s t JOIN %s ON %s"
                        .formatted(list, cellsAndNames, shared.name(), shared.given(shared.key()), shared.sameKey()),
                Lists.transform(
                        rows,
                        row -> Stream.concat(
                                        Stream.of(shared.oid(), keyOf(row.getKey()), row.getValue()),
                                        Stream.of(Session.arrays(
                                                List.of(row.getKey().key().values()))))
                                .toList()));
    }

    /** Those of these inserts whose rows have been kept. */
    Map<List<Value>, Kept> takeBack(SharedTable shared, List<RowChange> changes) throws SQLException, IOException {
        Map<List<Value>, Kept> returning = new HashMap<>();
        if (!columns.containsKey(shared.oid())) {
            return returning;
        }
        var arrived =
                Multimaps.index(Iterables.filter(changes, change -> change.before() == null), UnsharedValues::keyOf);
        for (String key : session.texts(
                "SELECT DISTINCT key FROM (SELECT relation, key FROM crosswalk.set_aside UNION ALL SELECT relation, key FROM crosswalk.deleted) k"
                        + " WHERE relation = ?::oid AND key = ANY (?)",
                shared.oid(),
                arrived.keySet().toArray(String[]::new))) {
            for (RowChange row : arrived.get(key)) {
                Session.Reader reader = kept -> returning.put(
                        Objects.requireNonNull(row.after()), new Kept(kept.getString(1), kept.getString(2)));
                String take =
                        "DELETE FROM crosswalk.%s WHERE relation = ?::oid AND key = ? AND %s RETURNING cells, names";
                session.read(take.formatted("deleted", "birth = ?"), reader, shared.oid(), key, row.birth());
                if (!returning.containsKey(row.after())) {
                    session.read(
                            take.formatted("set_aside", "transaction = ANY (?)"),
                            reader,
                            shared.oid(),
                            key,
                            inserts(row, false).toArray(String[]::new));
                }
            }
        }
        return returning;
    }

    /** A column that is newer than the row's leaving gets its default. */
    void insert(SharedTable shared, Map<List<Value>, Kept> returning) throws SQLException {
        for (var row : returning.entrySet()) {
            Kept kept = row.getValue();
            List<List<String>> cells = session.rows(
                    KEPT,
                    kept.cells,
                    kept.names,
                    shared.oid(),
                    Objects.requireNonNull(columns.get(shared.oid())).toArray(String[]::new));
            session.run(
                    "INSERT INTO %s (%s%s) OVERRIDING SYSTEM VALUE SELECT v.*%s FROM (SELECT ?::jsonb AS cells) kept, %s"
                            .formatted(
                                    shared.name(),
                                    shared.names(shared.all()),
                                    String.join("", Lists.transform(cells, cell -> ", " + cell.getFirst())),
                                    String.join("", Lists.transform(cells, cell -> ", " + cell.getLast())),
                                    shared.given(shared.all())),
                    ObjectArrays.concat(kept.cells, Session.arrays(List.of(row.getKey()))));
        }
    }

    /** The transactions that support a row, and are held or are not. */
    private Set<String> inserts(RowChange row, boolean areHeld) throws SQLException, IOException {
        // A session that has locks is ended if it stays silent.
        session.run("SELECT");
        return new PeerRows(remote).supportsOf(row.key(), areHeld);
    }

    private static String keyOf(RowChange row) {
        return row.key().values().stream().map(Values::text).collect(Collectors.joining(", "));
    }
}

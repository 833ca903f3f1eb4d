package org.crosswalk.tools.postgres;

import com.google.common.collect.Streams;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Moves a sequence that a restore or a failover has set back past the ids that it has given, of which only the peer still knows. Each commit
 * in the base must have been sent or held.
 */
record Sequences(Session session, Installation installation, RemoteTables remote, Changes heldCommits) {
    private static final Pattern NEXTVAL = Pattern.compile("nextval\\(('(?:[^']|'')+')(?:::regclass)?\\)");

    /** The peer's own ids lie above. */
    private static final long MOST = 99_999_999_999_999L;

    void catchUp(Reporter reporter) throws SQLException, IOException {
        for (SharedTable shared : installation.tables().values()) {
            for (int column : shared.key()) {
                Matcher call = NEXTVAL.matcher(
                        String.valueOf(shared.columns().get(column).generator()));
                if (call.matches()
                        && shared.table().columns().get(column).type().kind() == Type.Kind.INTEGER) {
                    catchUp(shared, column, call.group(1) + "::regclass", reporter);
                }
            }
        }
        session.commit();
    }

    private void catchUp(SharedTable shared, int column, String sequence, Reporter reporter)
            throws SQLException, IOException {
        for (List<String> range : session.rows("""
                SELECT coalesce(pg_sequence_last_value(seqrelid), seqstart - seqincrement), least(seqmax - 1, ?), seqincrement FROM pg_sequence
                WHERE seqrelid = %s AND seqincrement > 0 AND has_sequence_privilege(seqrelid, 'UPDATE')""".formatted(sequence), MOST)) {
            if (lastGiven(
                            shared,
                            column,
                            Long.parseLong(range.get(0)),
                            Long.parseLong(range.get(1)),
                            Long.parseLong(range.get(2)))
                    instanceof RowKey key) {
                long id = idIn(key, shared, column);
                session.run("SELECT setval(%1$s, greatest(?, pg_sequence_last_value(%1$s)))".formatted(sequence), id);
                reporter.note(
                        "The sequence of " + shared.name() + " had been set back, and now goes on after " + id + ".");
            }
        }
    }

    /** Other campuses may have the higher ids, if ids travel. */
    private @Nullable RowKey lastGiven(SharedTable shared, int column, long above, long upTo, long step)
            throws SQLException, IOException {
        String isDrawn =
                "(%s - (%d)) %% %d = 0".formatted(SqlText.columns(shared.table(), List.of(column)), above, step);
        if (!(find(shared, column, isDrawn, above + 1, upTo, "ASC") instanceof RowKey next
                && isForgotten(shared, next))) {
            return null;
        }
        RowKey last = null;
        long low = above;
        long high = find(shared, column, isDrawn, low + 1, upTo, "DESC") instanceof RowKey key
                ? idIn(key, shared, column)
                : low;
        while (low < high) {
            long middle = low + Math.ceilDiv(high - low, 2);
            if (find(shared, column, isDrawn, middle, high, "ASC") instanceof RowKey key && isForgotten(shared, key)) {
                last = key;
                low = idIn(key, shared, column);
            } else {
                high = middle - 1;
            }
        }
        return last;
    }

    private boolean isForgotten(SharedTable shared, RowKey key) throws SQLException, IOException {
        return session.findInBases(installation, List.of(key)).isEmpty()
                && !heldCommits.vacates(key)
                && (!shared.naming().travels() || new PeerRows(remote).wasEnteredHere(shared, key));
    }

    private @Nullable RowKey find(SharedTable shared, int column, String condition, long from, long to, String order)
            throws IOException {
        Table table = shared.table();
        List<List<Value>> rows = remote.query(
                        "SELECT %s FROM %s WHERE %3$s BETWEEN %4$d AND %5$d AND %7$s ORDER BY %3$s %6$s LIMIT 1"
                                .formatted(
                                        SqlText.columns(table, table.key()),
                                        SqlText.name(table.name()),
                                        SqlText.columns(table, List.of(column)),
                                        from,
                                        to,
                                        order,
                                        condition))
                .rows();
        return rows.isEmpty()
                ? null
                : new RowKey(
                        table.name(),
                        Streams.zip(
                                        table.key().stream(),
                                        rows.getFirst().stream(),
                                        (i, cell) ->
                                                table.columns().get(i).type().fitOrKeep(cell))
                                .toList());
    }

    private static long idIn(RowKey key, SharedTable shared, int column) {
        return ((Value.Int) key.values().get(shared.key().indexOf(column))).value();
    }
}

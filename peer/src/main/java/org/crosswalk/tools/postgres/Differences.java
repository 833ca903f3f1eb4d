package org.crosswalk.tools.postgres;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The changes that lead from the bases to some relations. They are one part if a transaction of the peer's can have that many, and
 * otherwise small parts in an order that foreign keys allow.
 */
final class Differences {
    /** The peer commits fewer than 2,048 rows in one turn. */
    private static final int ROWS_A_PART = 2_000;

    interface Reader {
        /** Its pieces follow each other, and mostly have one row each. */
        void read(List<Changes> part) throws SQLException, IOException, InterruptedException;
    }

    interface Check {
        /** @param pairs see {@link Pairing#pairs} */
        void look(SharedTable shared, String pairs) throws SQLException, IOException;
    }

    /** A reference to a table that comes later, or to its own, is set when all rows are there. */
    private enum Pass {
        DELETES,
        /** Those that take each other's keys, and so cannot be parted. */
        CHAINS_OF_MOVES,
        MOVES,
        ROWS,
        LATE_REFERENCES
    }

    private final Session session;
    private final List<SharedTable> tables;
    private final Pairing pairing;
    private final List<Changes> waiting = new ArrayList<>();
    private final int rowsOfAPart;

    private Check check = (_, _) -> {};
    private @Nullable RowsInDoubt inDoubt;

    /** It only looks for the rows that depend on those in doubt. */
    private boolean isScouting;

    private double room;
    private long done;
    private int parts;
    private boolean isInParts;

    Differences(Session session, Installation installation, Pairing pairing) {
        this.session = session;
        this.tables = List.copyOf(installation.tables().values());
        this.pairing = pairing;
        room = installation.mostRows();
        rowsOfAPart = Math.min(ROWS_A_PART, installation.mostRows());
    }

    /** For rows that need not show together.  */
    void inSmallParts() {
        room = rowsOfAPart - 1;
    }

    /** All tables are checked before any part is read. What has to do with the rows that the check doubts is in no part. */
    void checkedBy(Check ofPairs, RowsInDoubt doubted) {
        check = ofPairs;
        inDoubt = doubted;
    }

    /** Whether the part that is being read may not be the only one. */
    boolean isInParts() {
        return isInParts;
    }

    /** Gives the number of parts. */
    int read(String activity, Reporter reporter, Reader reader) throws SQLException, IOException, InterruptedException {
        SequencedMap<SharedTable, String> pairs = new LinkedHashMap<>();
        long count = 0;
        for (SharedTable shared : tables) {
            if (pairing.pairs(shared) instanceof String relation) {
                check.look(shared, relation);
                pairs.put(shared, relation);
                count += Long.parseLong(
                        session.texts("SELECT count(*) FROM " + relation + " p").getFirst());
            }
            reporter.progress(activity, 0, count);
        }

        long total = count;
        Runnable progress = () -> reporter.progress(activity, done, total);
        isScouting = true;
        for (int known = 0; inDoubt != null && inDoubt.size() > known; ) {
            known = inDoubt.size();
            readPasses(pairs, reporter::noteMove, reader);
        }
        isScouting = false;
        done = 0;
        readPasses(pairs, progress, reader);
        if (!waiting.isEmpty()) {
            reader.read(waiting);
            parts++;
        }
        return parts;
    }

    private void readPasses(SequencedMap<SharedTable, String> pairs, Runnable progress, Reader reader)
            throws SQLException, IOException, InterruptedException {
        for (List<Pass> passes : List.of(
                List.of(Pass.DELETES),
                List.of(Pass.CHAINS_OF_MOVES, Pass.MOVES, Pass.ROWS),
                List.of(Pass.LATE_REFERENCES))) {
            for (var table : (passes.contains(Pass.DELETES) ? pairs.reversed() : pairs).entrySet()) {
                for (Pass pass : passes) {
                    read(pass, table.getKey(), table.getValue(), progress, reader);
                }
            }
        }
    }

    private static String query(Pass pass, SharedTable shared, String pairs) {
        String oldKey = Pairing.each(shared.key(), i -> "v" + i);
        String newKey = Pairing.each(shared.key(), i -> "t" + i);
        String moves = "(" + oldKey + ") <> (" + newKey + ")";
        String chained = """
                (WITH m AS MATERIALIZED (SELECT * FROM %s p WHERE %s)
                 SELECT m.*, coalesce(a.v%3$d, b.v%3$d) IS NOT NULL AS chained FROM m LEFT JOIN m a ON (%4$s) = (%5$s) LEFT JOIN m b ON (%6$s) = (%7$s))""".formatted(
                        pairs,
                        moves,
                        shared.key().getFirst(),
                        Pairing.each(shared.key(), i -> "a.v" + i),
                        Pairing.each(shared.key(), i -> "m.t" + i),
                        Pairing.each(shared.key(), i -> "b.t" + i),
                        Pairing.each(shared.key(), i -> "m.v" + i));
        return "SELECT %s, %s FROM %s ORDER BY %s"
                .formatted(
                        Pairing.each(shared.all(), i -> "v" + i),
                        Pairing.each(shared.all(), i -> "t" + i),
                        switch (pass) {
                            case DELETES -> pairs + " p WHERE (" + newKey + ") IS NULL";
                            case CHAINS_OF_MOVES -> chained + " p WHERE chained";
                            case MOVES -> chained + " p WHERE NOT chained";
                            case ROWS ->
                                pairs + " p WHERE (" + newKey + ") IS NOT NULL AND (" + moves + ") IS NOT TRUE";
                            case LATE_REFERENCES -> pairs + " p WHERE (" + newKey + ") IS NOT NULL";
                        },
                        pass == Pass.DELETES ? Pairing.each(shared.key(), i -> "v" + i + " DESC") : newKey);
    }

    private List<Integer> lateColumns(SharedTable shared) {
        List<String> later = Lists.transform(
                tables.subList(tables.indexOf(shared), tables.size()),
                other -> other.table().name());
        return shared.table().foreignKeys().stream()
                .filter(key -> later.contains(key.parent()))
                .flatMap(key -> key.columns().stream())
                .filter(column -> !shared.table().columns().get(column).notNull())
                .toList();
    }

    private void read(Pass pass, SharedTable shared, String pairs, Runnable progress, Reader reader)
            throws SQLException, IOException, InterruptedException {
        List<Integer> late = lateColumns(shared);
        if (pass == Pass.LATE_REFERENCES && late.isEmpty()) {
            return;
        }
        List<RowChange> chains = new ArrayList<>();
        try (ResultSet rows = session.open(query(pass, shared, pairs))) {
            while (rows.next()) {
                List<Value> before = shared.row(rows, 0);
                List<Value> after = shared.row(rows, shared.columns().size());
                List<Value> between = after == null ? null : new ArrayList<>(after);
                if (between != null) {
                    late.forEach(column -> between.set(column, before == null ? Value.NULL : before.get(column)));
                }
                RowChange change = pass == Pass.LATE_REFERENCES
                        ? new RowChange(shared, between, after)
                        : new RowChange(shared, before, between);
                if (pass == Pass.CHAINS_OF_MOVES) {
                    chains.add(change);
                } else {
                    add(List.of(change), reader);
                }
                done += pass == Pass.LATE_REFERENCES ? 0 : 1;
                progress.run();
            }
        }
        add(chains, reader);
    }

    private void add(List<RowChange> piece, Reader reader) throws SQLException, IOException, InterruptedException {
        boolean isChange = !piece.stream().allMatch(RowChange::isEmpty);
        if (isChange && inDoubt != null && inDoubt.takeInDifferences(piece)) {
            if (!isScouting) {
                inDoubt.leaveOut(Changes.of(piece));
            }
        } else if (isChange && !isScouting) {
            waiting.add(Changes.of(piece));
            piece.forEach(
                    change -> room -= Math.max(RowChange.weight(change.before()), RowChange.weight(change.after())));
        }
        if (room < 0) {
            isInParts = true;
            for (List<Changes> part : Lists.partition(waiting, rowsOfAPart)) {
                reader.read(part);
                parts++;
            }
            waiting.clear();
            room = rowsOfAPart - 1;
        }
    }
}

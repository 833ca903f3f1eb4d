package org.crosswalk.lab.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;

/**
 * Judges every read by promise 2. Each peer has a column of its own in every row, where it enters ever higher marks, so a cell tells how
 * much of that peer's work shows. A peer is owed a mark if it has that, or a higher one, in the end.
 */
final class CorrectionLedger implements Observer {
    private static final int SITTING = 2;
    private static final int FIRST_MARK = 3;

    record Cell(String table, Value student, Value sitting, int column) {
        static Cell of(String table, List<Value> row, int column) {
            return new Cell(table, row.getFirst(), row.get(SITTING), column);
        }
    }

    private record Correction(String transaction, long mark, Set<Cell> cells) {
        int column() {
            return cells.iterator().next().column;
        }
    }

    /** It has every cell of each row that shows, and 0 for an empty one. */
    private record Read(Map<Cell, Long> marks, Set<String> held, String when) {
        long mark(Cell cell) {
            return marks.getOrDefault(cell, -1L);
        }
    }

    private final List<String> tables;
    private final List<Correction> corrections = new ArrayList<>();
    private final Map<String, List<Read>> reads = new TreeMap<>();
    private final Map<Step, Set<String>> heldAfter = new IdentityHashMap<>();

    /** By table, student and mark: the one sitting in which that may show. */
    private final Map<List<Object>, Value> sittings = new HashMap<>();

    CorrectionLedger(List<String> tables) {
        this.tables = tables;
    }

    /** Of a peer that is named by a letter and its number. */
    static int columnOf(String peer) {
        return FIRST_MARK + Integer.parseInt(peer.substring(1));
    }

    void acknowledged(String transaction, long mark, Set<Cell> cells) {
        corrections.add(new Correction(transaction, mark, cells));
    }

    int size() {
        return corrections.size();
    }

    @Override
    public void turned(String peer, Engine engine, List<Step> steps) {
        if (!steps.isEmpty() && engine.status().state().equals("ready")) {
            Set<String> held = engine.held(null, Integer.MAX_VALUE).stream()
                    .map(Hold::transaction)
                    .collect(Collectors.toSet());
            steps.forEach(step -> heldAfter.put(step, held));
        }
    }

    @Override
    public void stepped(String peer, Step step, Tables shown) {
        if (heldAfter.remove(step) instanceof Set<String> held) {
            reads.computeIfAbsent(peer, _ -> new ArrayList<>())
                    .add(new Read(marks(shown), held, peer + " after " + step.transactions()));
        }
    }

    private Map<Cell, Long> marks(Tables shown) {
        Map<Cell, Long> marks = new HashMap<>();
        for (String table : tables) {
            for (List<Value> row : shown.rows(table).values()) {
                for (int column = FIRST_MARK; column < row.size(); column++) {
                    marks.put(
                            Cell.of(table, row, column), row.get(column) instanceof Value.Int mark ? mark.value() : 0L);
                }
            }
        }
        return marks;
    }

    /** The first of each peer, once the network is at rest. */
    List<String> breaches(Cluster cluster) {
        return reads.entrySet().stream()
                .flatMap(ofPeer -> breaches(
                                ofPeer.getValue(),
                                marks(cluster.host(ofPeer.getKey()).tables()))
                        .limit(1))
                .toList();
    }

    private Stream<String> breaches(List<Read> all, Map<Cell, Long> last) {
        List<String> found = new ArrayList<>();
        Map<Cell, Long> reached = new HashMap<>();
        for (Read read : all) {
            reached.forEach((cell, mark) -> {
                if (read.mark(cell) < mark && last.getOrDefault(cell, -1L) >= mark) {
                    found.add("%s: %s goes back from %d to %d".formatted(read.when, cell, mark, read.mark(cell)));
                }
            });
            reached.putAll(read.marks);
            read.marks.forEach((cell, mark) -> {
                if (!cell.sitting.isReal()) {
                    found.add("%s: %s shows without its values".formatted(read.when, cell));
                } else if (mark > 0
                        && !sittings.computeIfAbsent(List.of(cell.table, cell.student, mark), _ -> cell.sitting)
                                .equals(cell.sitting)) {
                    found.add("%s: %s shows %d, which another sitting has had".formatted(read.when, cell, mark));
                }
            });
            corrections.forEach(correction -> check(correction, read, last, found));
        }
        return found.stream();
    }

    private static void check(Correction correction, Read read, Map<Cell, Long> last, List<String> found) {
        List<Cell> lacking = correction.cells.stream()
                .filter(cell -> read.mark(cell) >= 0
                        && read.mark(cell) < correction.mark
                        && last.getOrDefault(cell, -1L) >= correction.mark)
                .toList();
        if (lacking.isEmpty()) {
            return;
        }
        if (correction.cells.stream().anyMatch(cell -> read.mark(cell) == correction.mark)) {
            found.add("%s: %s (%d) shows without %s"
                    .formatted(read.when, correction.transaction, correction.mark, lacking));
        } else if (!read.held.contains(correction.transaction)
                && read.marks.entrySet().stream()
                        .anyMatch(each ->
                                each.getKey().column == correction.column() && each.getValue() > correction.mark)) {
            found.add("%s: %s (%d) is passed, and not listed: %s"
                    .formatted(read.when, correction.transaction, correction.mark, lacking));
        }
    }
}

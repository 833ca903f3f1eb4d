package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.program.Taint;

/** Tells values apart by who entered them, as far as some peer's trust does. */
final class Authors {
    private final Atlas atlas;

    Authors(Atlas atlas) {
        this.atlas = atlas;
    }

    List<Statement> tainted(List<Statement> statements) {
        return atlas.suspects().isEmpty()
                ? statements
                : statements.stream()
                        .map(one -> new Statement(
                                one.source(), one.said(), one.claim().mapped(this::tainted), one.members()))
                        .toList();
    }

    List<Mark> taintedMarks(List<Mark> marks) {
        return atlas.suspects().isEmpty()
                ? marks
                : marks.stream()
                        .map(mark -> new Mark(mark.birth(), mark.column(), tainted(mark.cell())))
                        .toList();
    }

    /** With its author's taint, who may have been trusted by all when it was entered. */
    private Cell tainted(Cell cell) {
        Taint taint = cell.author().clock() > 0
                ? cell.taint().with(atlas.taint(cell.author().origin()))
                : cell.taint();
        return cell.tainted(taint).before(cell.next() instanceof Cell next ? tainted(next) : null);
    }

    /** The best value of each class that some peer's trust tells apart. With no trust settings, that is the winner alone. */
    List<Cell> front(List<Cell> cells) {
        List<Cell> front = new ArrayList<>(2);
        for (Cell cell : cells) {
            boolean isNew = front.isEmpty() || cell.kind() != Cell.Kind.NULL;
            for (Cell better : front) {
                isNew &= !better.taint().equals(cell.taint()) || classOf(better) != classOf(cell);
            }
            if (isNew) {
                front.add(cell);
            }
        }
        return front;
    }

    /** Takes the values out that a table refuses. If only such an edit can have replaced the rest, they count as entered there. */
    static void dropDistrusted(List<Cell> cells, Taint distrusted) {
        Cell winner = cells.isEmpty() ? null : cells.getFirst();
        cells.removeIf(cell -> cell.taint().meets(distrusted));
        if (winner != null
                && winner.taint().meets(distrusted)
                && !winner.isInsert()
                && cells.stream()
                        .noneMatch(cell ->
                                cell.kind() == Cell.Kind.ENTERED || cell.age().isAfter(winner.age()))) {
            cells.replaceAll(cell -> cell.kind() == Cell.Kind.REPLACED && !cell.route().isCopy
                    ? cell.with(cell.content(), Cell.Kind.ENTERED)
                    : cell);
        }
    }

    private int classOf(Cell cell) {
        return atlas.isRanked(cell.author().origin()) ? cell.author().origin() : -1;
    }
}

package org.crosswalk.plan;

import static org.crosswalk.plan.Relation.EXISTS;

import java.util.HashSet;
import java.util.Set;
import org.crosswalk.plan.CellFlows.Cell;

/**
 * Whether what some peers send back to the one that supplies them with a subject's rows is only an echo: each value returns to the
 * column that it left, where a copy that is no worse has been all along.
 *
 * @param open the names of the mappings that may fire for the subject
 * @param entered the tables in which somebody has made entries about it
 */
record Returns(Subjects subjects, String supplier, Set<String> peers, Set<String> open, Set<Relation> entered) {
    /** {@code mayOpen} says whether the stuck rows may be all that a value in the cell lacks to get to the supplier. */
    private record Source(Cell cell, boolean mayOpen) {}

    /** @param routes whether the stuck rows are of a table that routes */
    boolean addsNothing(Subjects.Step step, boolean routes) {
        for (Head head : step.heads()) {
            for (Rule.Cell cell : subjects.cellsOf(step, head)) {
                boolean onlyNames = onlyNames(head, cell);
                Cell start = new Cell(head.relation(), onlyNames ? EXISTS : cell.column());
                if (!(onlyNames && isParent(step, head))
                        && !leftFrom(step, head, new Source(start, routes), start, new HashSet<>())) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Whether all that a head can newly put in a cell has come from one cell of the supplier, under the same key. */
    private boolean leftFrom(Subjects.Step step, Head head, Source made, Cell start, Set<Source> seen) {
        for (Rule.Cell cell : subjects.cellsOf(step, head)) {
            if (cell.column() == made.cell().column()) {
                Cell carrier = new Cell(
                        step.body().atoms().get(cell.carrier().atom()).relation(),
                        cell.carrier().column());
                boolean mayOpen = made.mayOpen() || cell.reads().stream().anyMatch(read -> isFilter(step, cell, read));
                if (!head.key().stream().allMatch(term -> isKept(step.body(), term))
                        || !leftFrom(new Source(carrier, mayOpen), start, seen)) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean leftFrom(Source source, Cell start, Set<Source> seen) {
        Relation table = source.cell().table();
        if (!peers.contains(table.peer())) {
            return source.cell().equals(start);
        }
        if (!seen.add(source)) {
            return true;
        }
        return subjects.of(table) != null
                && !(source.mayOpen() && entered.contains(table))
                && subjects.writersOf(table).stream()
                        .filter(step -> open.contains(step.name()))
                        .allMatch(step -> step.heads().stream()
                                .filter(head -> head.relation().equals(table))
                                .allMatch(head -> leftFrom(step, head, source, start, seen)));
    }

    /** Whether a value needs more of its subject than its own row, the parents of that, and the rows that route it. */
    private boolean isFilter(Subjects.Step step, Rule.Cell cell, Rule.Read read) {
        Body.Atom atom = step.body().atoms().get(read.atom());
        Relation table = atom.relation();
        boolean isName = new Subjects.Register(table, read.column()).equals(subjects.registerOf(table));
        return subjects.of(table) != null
                && !subjects.routes(table)
                && !read.equals(cell.carrier())
                && !(cell.column() == EXISTS && read.atom() == cell.carrier().atom())
                && !((read.column() == EXISTS || isName)
                        && (read.atom() == cell.carrier().atom() || Guard.isParent(step.body(), atom)));
    }

    /** Whether it says no more than that the row exists. */
    private static boolean onlyNames(Head head, Rule.Cell cell) {
        return cell.column() == EXISTS
                || cell.isStopgap()
                || head.key().stream()
                        .anyMatch(term -> term instanceof Term.Invented id
                                && id.arguments().contains(cell.term()));
    }

    /** A row that the supplier has, has its parents there. */
    private static boolean isParent(Subjects.Step step, Head parent) {
        return step.heads().stream()
                .filter(child -> !child.relation().equals(parent.relation()))
                .anyMatch(child -> child.relation().table().foreignKeys().stream()
                        .anyMatch(key -> key.parent()
                                        .equals(parent.relation().table().name())
                                && key.columns().stream()
                                        .allMatch(column -> child.relation().keyPosition(column) >= 0)
                                && Term.slotsOf(child.termsOf(key.columns())).equals(Term.slotsOf(parent.key()))));
    }

    private static boolean isKept(Body body, Term term) {
        return term instanceof Term.Invented id
                ? id.sort() == Names.Sort.NAMED && id.arguments().stream().allMatch(each -> isKept(body, each))
                : Subject.copiedBy(body, term) >= 0;
    }
}

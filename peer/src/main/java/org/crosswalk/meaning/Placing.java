package org.crosswalk.meaning;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.value.Expression.Variable;
import org.crosswalk.value.Value;

/** Puts an entry under its key, with its pointers resolved. A ghost goes where it may still be wanted, and an orphan on a list. */
public final class Placing extends Rule {
    private final Register register;
    private final Rel orphans;
    private final int[] atomOf;

    Placing(Register register, Rel orphans) {
        super(Stage.PLACING);
        this.register = register;
        this.orphans = orphans;
        atomOf = new int[register.width];
        reads = withDirectories(register, column -> true, atomOf, new ArrayList<>());
    }

    /** An entry, joined with the directory for each of these columns that can have pointers. {@code atomOf} is told their atoms. */
    static List<Read> withDirectories(Register register, java.util.function.IntPredicate columns, int[] atomOf, List<Term> ofEntry) {
        List<Read> reads = new ArrayList<>(List.of(new Read(register.entries, ofEntry, false)));
        for (int c = 0; c < register.width; c++) {
            if (register.resolvers[c] != null && columns.test(c)) {
                atomOf[c] = reads.size();
                ofEntry.add(new Term(register.pointerColumn(c), new Variable(c)));
                reads.add(byKey(register.resolvers[c].directory, c));
            }
        }
        return reads;
    }

    static Read byKey(Rel hidden, int variable) {
        return new Read(hidden, List.of(new Term(hidden.width, new Variable(variable))), true);
    }

    @Override
    public void give(Claim[] images, List<Output> outputs) {
        Claim entry = images[0];
        if (entry.is(Claim.STOPPED)) {
            outputs.add(Output.STOP);
        }
        if ((!entry.exists() || entry.is(Claim.DEAD)) && entry.lastCorrection(true) > entry.since() && entry.deletes() == null) {
            outputs.add(new Output(orphans, Ids.key(Ids.mix(entry.id(), register.number)), 1,
                    new Claim(entry.id(), 0, register.rows.index, 0, entry.lastCorrection(true), List.of(), Claim.NO_CELLS)));
        }
        if (!entry.exists()) {
            return;
        }
        Claim placed = images.length == 1 ? entry : resolve(register, entry, column -> images[atomOf[column]]);
        if (!entry.is(Claim.GHOST) || register.isLookedUp || Merge.mayBequeath(entry)) {
            outputs.add(new Output(register.rows, register.keyOf(placed), entry.id(), placed));
        }
        if (entry.is(Claim.GHOST) && register.left != null && (entry.is(Claim.TOOK_BACK) || entry.lastCorrection(false) != 0
                || !entry.is(Claim.DEAD) && register.takesParentsValuesTo.stream().anyMatch(entry.route()::has))) {
            outputs.add(new Output(register.left, Ids.key(entry.id()), entry.id(), placed));
        }
    }

    /** {@code bindings} gives the image of a column's pointer in its directory, or null. Readers do this with what they see. */
    public static Claim resolve(Register register, Claim entry, IntFunction<Claim> bindings) {
        Cell[] cells = entry.cells();
        int clash = 0;
        for (int c = 0; c < register.width; c++) {
            Claim binding = register.resolvers[c] == null || cells[c] == null ? null : bindings.apply(c);
            Cell bound = binding == null ? null : binding.cells()[0];
            if (bound == null || bound.value().equals(cells[c].value())) {
                continue;
            }
            Cell cell = cells[c];
            if (c == register.idColumn && Naming.isNative(cell) && !entry.is(Claim.GHOST)) {
                continue;
            }
            Value value = register.table.columns().get(c).type().fitOrKeep(bound.value());
            cells = cells == entry.cells() ? cells.clone() : cells;
            // An id that a name has brought is news for the peers that copy it. A void fill travels on, to be judged there too.
            cells[c] = c == register.idColumn && !cell.value().isReal() ? bound.before(cell)
                    : new Cell(value, cell.kind(), cell.by(), cell.route(), cell.value(), 0, cell.next());
            clash |= c == register.idColumn ? binding.flags() & Claim.CLASH : 0;
        }
        return cells == entry.cells() ? entry : entry.with(cells).flagged(clash, entry.since());
    }
}

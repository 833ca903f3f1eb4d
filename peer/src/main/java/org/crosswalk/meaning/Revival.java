package org.crosswalk.meaning;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.network.Table;
import org.crosswalk.value.Expression.Variable;

/** A parent that mappings bring only with its children, and that was deleted here, is back while it has a later child. */
final class Revival extends Rule {
    private final Register parent;

    Revival(Register child, Table.ForeignKey reference, Register parent) {
        super(Stage.WITHIN);
        this.parent = parent;
        anchor = 1;
        reads = List.of(new Read(child.rows, terms(reference.columns()), false), new Read(parent.rows, terms(reference.parentColumns()), false));
    }

    private static List<Term> terms(List<Integer> columns) {
        List<Term> terms = new ArrayList<>();
        columns.forEach(column -> terms.add(new Term(column, new Variable(terms.size()))));
        return terms;
    }

    private static boolean isDeleted(Claim row) {
        return row != null && row.is(Claim.DELETED | Claim.REVIVED);
    }

    @Override
    public boolean readsAlike(int atom, Claim one, Claim other) {
        return atom == 1 && !isDeleted(one) && !isDeleted(other) || super.readsAlike(atom, one, other);
    }

    @Override
    public void give(Claim[] rows, List<Output> outputs) {
        if (!isDeleted(rows[1]) || rows[0].is(Claim.GHOST) || rows[0].support().isOwn()) {
            return;
        }
        long came = Math.max(rows[0].since(), rows[0].cells()[reads.getFirst().terms().getFirst().column()].stamp());
        if (came > rows[1].since() || rows[1].is(Claim.REVIVED)) {
            rows[1].supports().stream().filter(support -> support.born() != 0 || rows[1].is(Claim.COUNTED)).map(Support::id).distinct().forEach(id ->
                    outputs.add(new Output(parent.entries, Ids.key(id), 0, new Claim(id, 0, Plan.REVIVAL, 0, 0, List.of(), new Cell[parent.width + 1]), 0, 0)));
        }
    }
}

package org.crosswalk.meaning;

import java.util.List;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.network.Table;
import org.crosswalk.value.Expression.Variable;
import org.crosswalk.value.Value;

/**
 * For a column that gets placeholders for unknown things. A real value that beats one in its cell replaces it everywhere. Until then a
 * foreign key gets a placeholder parent, which stays once it has been edited.
 */
final class Unknowns extends Rule {
    private final Register register;
    private final Register resolver;
    private final int column;
    private final Table.ForeignKey reference;
    private final Register parent;

    /** {@code reference} and {@code parent} are null if the column is no foreign key. */
    Unknowns(Register register, int column, Table.ForeignKey reference, Register parent) {
        super(Stage.WITHIN);
        this.register = register;
        this.column = column;
        this.reference = reference;
        this.parent = parent;
        resolver = register.resolvers[column];
        int unknown = register.rows.computedColumn("unknown " + column, row -> new Value.Int(resolver.pointee(placeholder(row).spelled())));
        reads = List.of(new Read(register.rows, List.of(new Term(unknown, new Variable(0))), false),
                Placing.byKey(resolver.directory, 0), Placing.byKey(resolver.entries, 0));
    }

    private Cell placeholder(Claim row) {
        Cell cell = row.cells()[column];
        while (cell != null && cell.kind() != Cell.Kind.PLACEHOLDER) {
            cell = cell.next();
        }
        return cell == null ? Cell.EMPTY : cell;
    }

    @Override
    public void give(Claim[] images, List<Output> outputs) {
        Claim row = images[0];
        Cell placeholder = placeholder(row);
        long id = resolver.pointee(placeholder.spelled());
        if (id == 0 || row.is(Claim.GHOST) || id == row.id() && parent == register) {
            return;
        }
        boolean isEdited = images[2] != null && images[2].lastCorrection(false) != 0;
        Cell winner = row.cells()[column];
        if (winner != placeholder && winner.value().isReal() && !isEdited) {
            outputs.add(new Output(resolver.directory, Ids.key(id), Ids.mix(row.id(), Route.place(register.number, column)),
                    new Claim(id, 0, Plan.UNKNOWN_PARENT, 0, 0, List.of(), new Cell[] {new Cell(winner.value(), winner.kind(), winner.by(), winner.route())})));
        } else if (parent != null && (images[1] == null || images[1].via() != Plan.UNKNOWN_PARENT)) {
            outputs.add(row.support().depth() > Address.MOST_DEPTH / 8 && row.route().has(parent.number) ? Output.STOP : parentOf(row, placeholder, id));
        }
    }

    private Output parentOf(Claim row, Cell placeholder, long id) {
        Cell[] cells = new Cell[parent.width + 1];
        for (int i = 0; i < reference.columns().size(); i++) {
            int from = reference.columns().get(i);
            Cell cell = from == column ? placeholder : row.cells()[from] != null ? row.cells()[from] : Cell.EMPTY;
            cells[reference.parentColumns().get(i)] = new Cell(cell.spelled(), cell.kind(), Author.NOBODY, cell.route());
        }
        Support child = row.support();
        Support support = new Support(id, 0, 0, 0, child.route().thenTable(register.number), List.of(), child.depth() + 1, child.taint(), child.route().length() + 1);
        return new Output(parent.entries, Ids.key(id), Ids.mix(row.id(), Route.place(register.number, column)),
                new Claim(id, 0, Plan.UNKNOWN_PARENT, 0, 0, List.of(support), cells));
    }
}

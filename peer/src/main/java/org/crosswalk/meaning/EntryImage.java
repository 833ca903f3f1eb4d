package org.crosswalk.meaning;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.network.Table;
import org.crosswalk.value.Value;

/** The stateless merge of one {@link Entry}: whether it lives, what supports it, and the values of each cell in their order. */
final class EntryImage {
    private final Entry entry;
    private final Register register;
    /** The statements that stand, or else those that ended last. */
    private final List<Claim> basis = new ArrayList<>(2);
    private boolean isStated;
    /** Own edits and patches before this belong to an earlier life. Only a fill outlasts that. */
    private long lifeBegan;

    EntryImage(Entry entry, Register register) {
        this.entry = entry;
        this.register = register;
    }

    /** Without a support it is an orphan: edits of a row that has never come. */
    Claim make() {
        findBasis();
        if (basis.isEmpty()) {
            return entry.own == null || entry.own.lastCorrection(true) == 0 ? null : entry.own.flagged(Claim.GHOST, 0);
        }
        List<Support> supports = supports();
        Cell delete = entry.own == null ? null : entry.own.deletes();
        boolean isDeleted = delete != null && delete.stamp() > lastNews();
        lifeBegan = delete == null || isDeleted ? lifeBegan : Math.max(lifeBegan, Tau.justAfter(delete.stamp()));
        Cell[] cells = new Cell[register.width + 1];
        for (int c = 0; c < cells.length; c++) {
            cells[c] = cell(c);
        }
        int flags = (entry.tookBack || hasLostAnUpdate(cells) ? Claim.TOOK_BACK : 0) | Claim.COUNTED;
        for (int i = 0; i < basis.size(); i++) {
            flags &= basis.get(i).flags() | ~Claim.COUNTED;
        }
        if (isStated && !isDeleted) {
            return new Claim(entry.id, flags | (delete != null ? Claim.REVIVED : 0), 0, 0, entry.settled, supports, cells);
        }
        flags |= Claim.GHOST | (isDeleted && isStated ? Claim.DELETED : 0) | (entry.dead() != 0 ? Claim.DEAD : 0);
        long left = Math.min(isDeleted ? delete.stamp() : Long.MAX_VALUE, isStated ? Long.MAX_VALUE : basis.getFirst().since());
        return new Claim(entry.id, flags, 0, 0, left, supports, cells);
    }

    /** Whether a child that has gone, or has been undone, had updated this parent later than what it shows now. */
    private boolean hasLostAnUpdate(Cell[] cells) {
        for (Claim claim : entry.claims.all()) {
            for (int c = 0; claim.is(Claim.GHOST) && claim.is(Claim.COUNTED) && c < register.width; c++) {
                if (claim.cells()[c] instanceof Cell lost && !lost.isInsert() && (cells[c] == null || cells[c].stamp() < lost.stamp())) {
                    return true;
                }
            }
        }
        return false;
    }

    private void findBasis() {
        isStated = entry.isInserted();
        long left = 0;
        for (Claim claim : entry.claims.all()) {
            isStated |= claim.exists() && !claim.is(Claim.GHOST);
            left = claim.is(Claim.GHOST) ? Math.max(left, claim.since()) : left;
        }
        if (entry.isInserted()) {
            basis.add(entry.own);
        }
        for (Claim claim : entry.claims.all()) {
            if (claim.exists() && claim.since() == (isStated ? 0 : left)) {
                basis.add(claim);
            }
        }
    }

    private List<Support> supports() {
        List<Support> supports = new ArrayList<>(basis.size());
        lifeBegan = Long.MAX_VALUE;
        for (int i = 0; i < basis.size(); i++) {
            Claim claim = basis.get(i);
            Support support = claim.support().living(claim.is(Claim.GATHERED) ? entry.born : claim.support().born(), entry.arrived);
            lifeBegan = Math.min(lifeBegan, support.born());
            if (!supports.contains(support)) {
                supports.add(support);
            }
        }
        if (supports.size() > 1) {
            supports.sort(Support::compare);
        }
        return supports;
    }

    /** A gathered row that was deleted here is back when something new is inserted about it, or a later child needs it. */
    private long lastNews() {
        long last = lifeBegan;
        for (Claim claim : entry.claims.all()) {
            last = claim.via() == Plan.REVIVAL ? Math.max(last, claim.since()) : last;
            for (Cell cell : lifeBegan != 0 && claim.exists() ? claim.cells() : Claim.NO_CELLS) {
                last = cell != null && cell.by().isGathered() ? Math.max(last, cell.stamp()) : last;
            }
        }
        return last;
    }

    private Cell cell(int column) {
        Cell stated = entry.own == null && entry.claims.all().length == 1 ? basis.getFirst().cells()[column] : null;
        if (stated != null && stated.next() == null) {
            return stated;
        }
        Merge merge = new Merge(register, column);
        boolean isLeftOut = false;
        long oldest = column == register.idColumn ? 0 : lifeBegan;
        for (int i = 0; i < basis.size(); i++) {
            Claim statement = basis.get(i);
            isLeftOut |= statement.cells()[column] == null;
            for (Cell cell = statement.cells()[column]; cell != null && statement != entry.own; cell = cell.next()) {
                if (isStated || !cell.isCorrection() || !isPatchedBy(statement.via())) {
                    merge.add(cell);
                }
            }
        }
        Cell own = entry.own == null ? null : entry.own.cells()[column];
        if (own != null && own.stamp() >= oldest && (column < register.width || own.isCorrection() && own.isOwn())) {
            merge.add(own);
        }
        for (Claim patch : entry.claims.all()) {
            for (Cell cell = patch.exists() ? null : patch.cells()[column]; cell != null; cell = cell.next()) {
                if (cell.isInsert() || cell.stamp() >= oldest) {
                    merge.add(cell);
                }
            }
        }
        if (isLeftOut && column < register.width && (register.invents(column) || !merge.hasValue())) {
            merge.add(filler(column));
        }
        return merge.result();
    }

    /** A sender whose row has left too says its corrections again, or takes them back. */
    private boolean isPatchedBy(int head) {
        for (Claim claim : entry.claims.all()) {
            if (!claim.exists() && claim.via() == head) {
                return true;
            }
        }
        return false;
    }

    /** What a column shows that a statement leaves out. An unknown parent in a table that refers to itself is its own parent. */
    private Cell filler(int column) {
        Table.Column declared = register.table.columns().get(column);
        if (declared.defaultValue().isReal() && column != register.idColumn) {
            return new Cell(declared.defaultValue(), Cell.Kind.DEFAULT, Author.NOBODY, Route.EMPTY);
        } else if (!declared.notNull() && (column != register.idColumn || entry.isInserted())) {
            return null;
        }
        Register parent = register.invents(column) ? register.resolvers[column] : null;
        boolean isOwnParent = parent == register && (column == register.idColumn || basis.getFirst().via() == Plan.UNKNOWN_PARENT);
        long unknown = isOwnParent ? entry.id : Ids.mix(entry.id, Route.place(register.number, column));
        Value value = parent != null ? parent.pointerTo(unknown) : Ids.blank(unknown);
        return new Cell(value, Cell.Kind.PLACEHOLDER, Author.NOBODY, Route.EMPTY);
    }
}

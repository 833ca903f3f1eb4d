package org.crosswalk.core.meaning;

import java.util.List;

/** A peer's update of a cell ends its earlier value there, also on the routes that have yet to hear of it. That goes for a NULL too. */
final class OutdatedCopies {
    private OutdatedCopies() {}

    /** Takes them from the values that these supports give in a column. */
    static void drop(Rel rel, List<Image.Witness> supports, int column, List<Cell> values) {
        for (Image.Witness support : supports) {
            Claim fresh = support.claim();
            for (Cell update = fresh.cell(column); update != null; update = update.next()) {
                if (!update.isInsert()
                        && !update.route().isCopy
                        && isOneEdit(update)
                        && fresh.birth().isSome()
                        && rel.trust.trusts(update)) {
                    for (Image.Witness other : supports) {
                        if (!other.is(support) && other.claim().birth().equals(fresh.birth())) {
                            drop(rel, update, other.claim(), column, values);
                        }
                    }
                }
            }
        }
    }

    /** The undo of a move brings back an older insert. Its parent would lose to the one that copies on longer routes still have. */
    static void dropUndoneMoves(Rel rel, List<Image.Witness> supports, int column, List<Cell> values) {
        for (Image.Witness back : rel.isReference[column] && rel.isName(column) ? supports : List.<Image.Witness>of()) {
            Claim first = back.claim();
            for (Image.Witness copy :
                    first.is(Claim.MOVED) && first.cell(column) != null ? supports : List.<Image.Witness>of()) {
                if (Sameness.isCopyOf(copy.claim(), first.birth())
                        && first.root().isBefore(copy.claim().root())
                        && back.part().life().since.isAfter(copy.part().life().since)
                        && copy.claim().cell(column) instanceof Cell parent
                        && parent.isInsert()) {
                    values.remove(parent.before(null));
                }
            }
        }
    }

    private static void drop(Rel rel, Cell update, Claim copy, int column, List<Cell> values) {
        int author = update.author().origin();
        for (Cell old = copy.cell(column); old != null; old = old.next()) {
            if (old.author().origin() == author
                    && old.author().isBefore(update.author())
                    && isOneEdit(old)
                    && old.route().sharesAColumn(update.route(), table -> rel.atlas.isTableOf(author, table))) {
                values.remove(old.before(null));
            }
        }
    }

    /** It is neither computed from several cells, nor read from a parent that another edit has chosen. */
    static boolean isOneEdit(Cell cell) {
        return cell.causes().size() == 1
                && cell.needs().size() <= 1
                && cell.route().recentSize() == cell.route().size();
    }
}

package org.crosswalk.core.meaning;

import java.util.List;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Gives a placeholder that stands in a foreign key a parent, until some row is stated for it. */
final class PlaceholderParents {
    private final Speaker speaker;
    private final Plan plan;
    private final Rel rel;

    PlaceholderParents(Speaker speaker) {
        this.speaker = speaker;
        plan = speaker.plan;
        rel = speaker.rel;
    }

    void speak(Image row) {
        for (int c = 0;
                c < rel.width;
                c++) { // Where no key can bind it, a placeholder that has lost to a value would keep its parent for
            // good.
            for (Cell cell : rel.mayBeUnknown[c] ? row.cells().get(c) : List.of(row.winner(c))) {
                if (Unknown.SHARED.is(cell.value())) {
                    addParents(row, c, cell.value());
                }
            }
        }
    }

    private void addParents(Image child, int column, Value placeholder) {
        for (Table.ForeignKey reference : rel.table.foreignKeys()) {
            Rel parent = plan.rel(reference.parent());
            if (!reference.columns().contains(column)
                    || !reference.parentColumns().equals(parent.table.key())) {
                continue;
            }
            List<Value> key = reference.columns().stream()
                    .map(c -> c == column ? placeholder : child.winner(c).value())
                    .toList();
            List<Cell> offers = speaker.tables.binding.offers(placeholder);
            boolean isElsewhere =
                    (!offers.isEmpty() && offers.getFirst().isInsert()) || (parent == rel && key.equals(speaker.key));
            if (!isElsewhere && !key.contains(Value.NULL) && !isStated(speaker.tables.row(parent, key))) {
                Claim claim = support(child.support(), parent, speaker.tables.row(parent, key));
                speaker.give(new Given(
                        plan.self,
                        Plan.SCOUT,
                        key,
                        List.of(new Value.Int(parent.index), Value.NULL),
                        0,
                        speaker.source(-2 - parent.index),
                        claim));
            }
        }
    }

    /** If the parent has come from where the child has, this support counts as that copy. So it keeps nothing alive there. */
    private static Claim support(Claim child, Rel parent, @Nullable Image row) {
        int depth = child.depth() + 1;
        Claim copy = row == null
                ? null
                : row.witnesses().stream()
                        .map(Image.Witness::claim)
                        .filter(claim ->
                                claim.cells().length > 0 && !claim.homes().isEmpty() && claim.depth() <= depth)
                        .findFirst()
                        .orElse(null);
        Route route = copy != null ? copy.route() : child.route().plus(Route.place(parent.id, -1));
        return new Claim(
                Binding.BIRTH,
                child.support().by(route, child.support().taint()).referringTo(Stamps.NONE),
                copy != null ? copy.homes() : List.of(),
                Tau.NONE,
                // At the same depth it could displace that copy, as a repetition.
                copy != null ? Math.max(depth, copy.depth() + 1) : depth,
                0,
                Tau.NONE,
                new Cell[0]);
    }

    private static boolean isStated(@Nullable Image parent) {
        return parent != null
                && parent.witnesses().stream()
                        .anyMatch(witness -> !witness.claim().birth().equals(Binding.BIRTH));
    }
}

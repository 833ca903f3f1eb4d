package org.crosswalk.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;

/**
 * What a rule adds to the depth of its entries. It is 0 unless the rule makes values that could make rows without end, and
 * rises with the rows that one more lap could make.
 *
 * @param reinvented the slots that it makes a value from, and that this value can come back into
 * @param fromPlaceholder what it adds if one of those holds a placeholder
 */
public record Toll(int fromRealValues, int fromPlaceholder, List<Integer> reinvented) {
    static final Toll NONE = new Toll(0, 0, List.of());

    private static final int ONLY_ONCE = Rule.MAX_DEPTH / 2 + 1;
    private static final int NEVER = Rule.MAX_DEPTH + 1;
    private static final int MOST_FOR_BRANCHING = 16;
    private static final int FEWEST_STEPS = 12;

    /**
     * @param mappings how many the rule's peer runs
     * @param translates whether it takes rows round a cycle under other keys, so that their depth has to tell of that
     */
    static Toll of(Body body, Head head, Flows flows, int mappings, boolean translates) {
        int fromRealValues = translates ? 1 : 0;
        int fromPlaceholder = Rule.MAX_DEPTH;
        List<Integer> reinvented = new ArrayList<>();
        Relation target = head.relation();
        for (Map.Entry<Integer, Term> cell : head.terms().entrySet()) {
            int column = cell.getKey();
            Term term = cell.getValue();
            if (!flows.isEndless(body, target, column, term)) {
                continue;
            }
            List<Integer> returning = term.slots().stream()
                    .filter(slot -> flows.returns(body, slot, target, column))
                    .toList();
            reinvented.addAll(returning);
            if (!flows.makesRowsFromRealValues(target, column)) {
                continue;
            }
            int inventors = flows.inventors(target, column);
            if (inventors > 0 && inventors + flows.makers(target, column) > 1) {
                fromPlaceholder = NEVER;
            }
            if (squaresRows(body, returning)) {
                fromRealValues = Math.max(fromRealValues, ONLY_ONCE);
            } else if (term instanceof Term.Computed) {
                fromRealValues = Math.max(fromRealValues, computing(flows, target, column, mappings));
            }
        }
        return new Toll(fromRealValues, fromPlaceholder, List.copyOf(reinvented));
    }

    public int forMatch(Value[] slots) {
        for (int slot : reinvented) {
            if (slots[slot] instanceof Value.Placeholder) {
                return fromPlaceholder;
            }
        }
        return fromRealValues;
    }

    /** A cycle may be gone round twice. The more ways there are to go on, the sooner it is stopped: after some thousand rows. */
    private static int computing(Flows flows, Relation target, int column, int mappings) {
        int columns = flows.columnsOnCycle(target, column);
        // A text that is made from itself does not count, but grows.
        boolean isCounter = columns == 1 && target.type(column).kind() != Type.Kind.TEXT;
        int steps = isCounter ? Rule.MAX_DEPTH : Math.clamp(2L * columns, FEWEST_STEPS, Rule.MAX_DEPTH);
        int ways = Math.min(mappings, flows.makers(target, column));
        return Math.clamp(Math.round(8 * Math.log(ways) / Math.log(2)), Rule.MAX_DEPTH / steps, MOST_FOR_BRANCHING);
    }

    /** Whether each lap would combine the rows of the last with each other. */
    private static boolean squaresRows(Body body, List<Integer> returning) {
        return body.atoms().stream().noneMatch(atom -> atom.slots().toList().containsAll(returning))
                || body.atoms().stream().map(Body.Atom::relation).distinct().count()
                        < body.atoms().size();
    }
}

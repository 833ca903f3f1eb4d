package org.crosswalk.plan;

import java.util.List;
import java.util.Set;

/**
 * The inputs of a head's cell that its value may belong to. Of those that count in a firing, the latest edit carries it.
 *
 * @param returning where it matters, the origins whose values can reach the inputs only by way of the head's table
 * @param stopped the origins for which the cell has no fact, since that would be an echo in the wrong place: a guess at the parts
 *     of a total that they gave, or their own value under another key
 * @param isOnCycle whether the value can flow back into an input
 */
public record Carriers(List<Input> inputs, Set<Integer> returning, Set<Integer> stopped, boolean isOnCycle) {
    public record Input(Rule.Read read, Role role) {}

    /** When an input counts. */
    public enum Role {
        ALWAYS,
        /** It chooses a joined row, and counts once that choice has been changed. */
        CHOOSER,
        /** It is added to a cycle, and counts while all the inputs on that have returning origins. */
        ADDED
    }

    static Carriers only(Rule.Read read) {
        return new Carriers(List.of(new Input(read, Role.ALWAYS)), Set.of(), Set.of(), false);
    }

    /** The place of a read among the inputs, or -1. */
    public int placeOf(Rule.Read read) {
        return inputs.stream().map(Input::read).toList().indexOf(read);
    }
}

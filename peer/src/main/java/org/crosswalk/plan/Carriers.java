package org.crosswalk.plan;

import java.util.List;
import java.util.Set;

/** The inputs of a head's cell that its value may belong to. Of those that count in a firing, the latest edit carries it. */
public record Carriers(List<Input> inputs, Cycle cycle) {
    public record Input(Rule.Read read, Role role) {}

    /** When an input counts. */
    public enum Role {
        ALWAYS,
        /** It chooses a joined row, and counts once that choice has been changed. */
        CHOOSER,
        /** It is added to a cycle, and counts while all the inputs on that have returning origins. */
        ADDED,
        /** It is looked up by an id that a mapping has invented, and counts once it has been changed. */
        ANSWER,
        /** The same, in a UNIQUE column. Rows that only restate it have chosen the parent by it, and changed nothing. */
        NAME;

        boolean isLookedUp() {
            return this == ANSWER || this == NAME;
        }
    }

    /**
     * What follows if the value can flow back into an input.
     *
     * @param returning where it matters, the origins whose values can reach the inputs only by way of the head's table
     * @param stopped the origins for which the cell has no fact, since that would be an echo in the wrong place: a guess at the
     *     parts of a total that they gave, or their own value under another key
     * @param combines whether it can flow back into several
     * @param withParts the origins whose parts may also come by another way, so that a guess at them counts only as a default
     * @param flat where there are choosers, the tables that have the value in a column. A row that was entered in one of them takes
     *     its own value to its next parent, so moving it makes no other value new
     */
    public record Cycle(
            boolean exists,
            Set<Integer> returning,
            Set<Integer> stopped,
            boolean combines,
            Set<Integer> withParts,
            Set<Integer> flat) {
        static final Cycle NONE = new Cycle(false, Set.of(), Set.of(), false, Set.of(), Set.of());
        static final Cycle PLAIN = new Cycle(true, Set.of(), Set.of(), false, Set.of(), Set.of());
    }

    static Carriers only(Rule.Read read) {
        return new Carriers(List.of(new Input(read, Role.ALWAYS)), Cycle.NONE);
    }

    boolean hasAnswers() {
        return inputs.stream().anyMatch(input -> input.role().isLookedUp());
    }

    Role roleOf(Rule.Read read) {
        return inputs.get(placeOf(read)).role();
    }

    /** The place of a read among the inputs, or -1. */
    public int placeOf(Rule.Read read) {
        return inputs.stream().map(Input::read).toList().indexOf(read);
    }
}

package org.crosswalk.core.program;

import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Which invented values can lead to more of their own kind, as {@link Makers} finds.
 *
 * @param marks by mapping, and by the slot of each variable that can
 */
public record Inventions(List<Map<Integer, Integer>> marks) {
    /** The mark of a value that cannot. */
    public static final int FINITE = 1;

    /** What this variable's placeholders are marked with: {@link #FINITE}, or a number that all on one endless cycle share. */
    public int mark(Rule rule, int slot) {
        return marks.get(rule.number).getOrDefault(slot, FINITE);
    }

    public boolean mayNotEnd(Rule rule) {
        Map<Integer, Integer> ofRule = marks.get(rule.number);
        return !ofRule.isEmpty()
                && Collections.min(ofRule.keySet()) < rule.mapping.variables().size();
    }
}

package org.crosswalk.meaning;

import java.util.List;

/**
 * The edit that a value belongs to.
 *
 * @param stamp by which it competes
 * @param isGathered many rows may repeat it, so it travels without a stamp, and gets that of its first arrival
 * @param taint a bit for each peer that had a hand in it and that somebody distrusts
 * @param needs the other edits that it was computed from
 * @param saw for an own value: those up to this stamp are replaced by it
 */
public record Author(long stamp, int origin, Verb verb, boolean isGathered, long taint, List<Long> needs, long saw) {
    /** A correction is an update of a row that its author did not insert. */
    public enum Verb { INSERT, UPDATE, CORRECTION }

    /** Of defaults, and of the placeholders for columns that are left out. */
    static final Author NOBODY = of(0, Verb.INSERT, 0, 0);

    public static Author of(long stamp, Verb verb, long taint, long saw) {
        return new Author(stamp, Tau.origin(stamp), verb, false, taint, List.of(), saw);
    }

    Author at(long otherStamp) {
        return new Author(otherStamp, origin, verb, isGathered, taint, needs, saw);
    }

    Author undated() {
        return new Author(0, origin, verb, true, taint, List.of(), 0);
    }

    /** As it leaves this peer. */
    Author sent(long allTaint, List<Long> allNeeds) {
        return saw == 0 && taint == allTaint && needs == allNeeds ? this : new Author(stamp, origin, verb, isGathered, allTaint, allNeeds, 0);
    }

    // Written out, since the generated ones are slow until the optimising compiler has had them.
    @Override
    public boolean equals(Object other) {
        return this == other || other instanceof Author a && stamp == a.stamp && origin == a.origin && verb == a.verb
                && isGathered == a.isGathered && taint == a.taint && saw == a.saw && needs.equals(a.needs);
    }

    @Override
    public int hashCode() {
        return (Long.hashCode(stamp + taint) * 31 + origin) * 31 + verb.ordinal();
    }
}

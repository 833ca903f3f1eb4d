package org.crosswalk.admission;

import org.crosswalk.exchange.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * What can be held: a remote transaction, or one of the two parts of an own one.
 *
 * @param isDirect true for the edits of an own transaction; false for what mappings derive from them, and for all others
 */
public record Unit(Stamp stamp, boolean isDirect) implements Comparable<Unit> {
    static Unit later(@Nullable Unit a, Unit b) {
        return a == null || a.compareTo(b) < 0 ? b : a;
    }

    @Override
    public int compareTo(Unit other) {
        int order = stamp.compareTo(other.stamp);
        return order != 0 ? order : Boolean.compare(other.isDirect, isDirect);
    }
}

package org.crosswalk.replay;

import java.util.Objects;
import org.crosswalk.meaning.Claim;
import org.crosswalk.meaning.State;

/** A row's timeline: its image from each tau on, latest first. It is computed from the events, and never stored. */
public record Line(long tau, Claim image, long dead, Line earlier) {
    static final Line NEVER = new Line(0, null, 0, null);
    static final long SAME = Long.MAX_VALUE;

    Line then(long at, Claim next, State state) {
        return dead == state.dead() && Objects.equals(image, next) ? this : new Line(at, next, state.dead(), this);
    }

    Line at(long moment) {
        Line line = this;
        while (line.tau > moment && line.earlier != null) {
            line = line.earlier;
        }
        return line;
    }

    /** The next stretch back that still lasts into the moment before {@code from}. */
    Line back(long from) {
        return tau < from ? null : earlier;
    }

    /** When the row began. Readers count the matches of a gathered row themselves, so that gives 0. */
    long since() {
        return Claim.isLive(image) && !image.is(Claim.COUNTED) ? image.since() : 0;
    }

    boolean isEmptySince(long from) {
        for (Line line = this; line != null; line = line.back(from)) {
            if (line.image != null) {
                return false;
            }
        }
        return true;
    }

    /** The first tau at which two lines differ, or {@link #SAME}. */
    static long firstDifference(Line a, Line b, java.util.function.BiPredicate<Claim, Claim> areAlike) {
        long first = SAME;
        while (a != b && a != null && b != null) {
            long tau = Math.max(a.tau, b.tau);
            first = a.dead == b.dead && areAlike.test(a.image, b.image) ? first : tau;
            a = a.tau == tau ? a.earlier : a;
            b = b.tau == tau ? b.earlier : b;
        }
        return first;
    }
}

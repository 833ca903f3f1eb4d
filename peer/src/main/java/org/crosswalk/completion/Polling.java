package org.crosswalk.completion;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The transactions that have been put off, and have to be decided again after any news. Under load thousands can be after each
 * other, and there is news in every turn. So a decision that puts many off is followed by a rest for those, in proportion to
 * what they cost. Transactions in flight, and stable ones, are decided meanwhile as ever.
 *
 * <p>Judging a transaction reads all its rows, and each message that brings more of them is news. So one that lacks parts also has a
 * rest of its own, in proportion to its rows.
 */
final class Polling {
    private final Set<Pending> polled = new LinkedHashSet<>();
    private final int costPerMs;
    private long restsUntilMs;

    Polling(int costPerMs) {
        this.costPerMs = costPerMs;
    }

    /** One, and one for each that it is after. */
    static int costOf(Pending next) {
        return 1 + next.after.size();
    }

    void add(Pending next) {
        polled.add(next);
    }

    boolean isEmpty() {
        return polled.isEmpty();
    }

    List<Pending> takeAll() {
        List<Pending> all = List.copyOf(polled);
        polled.clear();
        return all;
    }

    boolean rests(long nowMs) {
        return nowMs < restsUntilMs;
    }

    /** When the decision is due that a rest has left out. */
    long dueAtMs() {
        return polled.isEmpty() ? Long.MAX_VALUE : restsUntilMs;
    }

    /** A decision has looked at these once more, in vain. */
    void restAfter(Collection<Pending> putOffAgain, long nowMs) {
        long cost = putOffAgain.stream().mapToLong(Polling::costOf).sum();
        restsUntilMs = nowMs + Math.min(cost / costPerMs, Decision.PATIENCE_MS);
    }

    /** One that is only after others must be decided whenever they are, since they may be after it too. */
    void restAlone(Pending putOff, long nowMs) {
        boolean lacksParts = putOff.obstacle != null || putOff.isArriving;
        putOff.restsUntilMs = lacksParts ? nowMs + putOff.rowCount() / costPerMs : 0;
    }

    void endRest() {
        restsUntilMs = 0;
        polled.forEach(each -> each.restsUntilMs = 0);
    }
}

package org.crosswalk.completion;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;

/**
 * The shown transactions of which more has come, and is hidden. All that needs one is hidden as long. A transaction that has been
 * joined with one must therefore wait for it, or it would show its ends without what replaces them.
 */
final class LateParts {
    private final Exchange.Parts parts;
    private final Set<Stamp> late = new HashSet<>();

    LateParts(Exchange.Parts parts) {
        this.parts = parts;
    }

    /** What is made of an own edit shows at once, and a repair is waited for anyway. */
    void add(Stamp transaction) {
        if (!transaction.isRepair() && !parts.policy().isOwn(transaction)) {
            late.add(transaction);
        }
    }

    void remove(Stamp transaction) {
        late.remove(transaction);
    }

    /** Puts those that would show after the late ones that they need and that would not. Returns whether there were any. */
    boolean keepBack(Collection<Pending> members, Decision decision) {
        if (late.stream().allMatch(decision::shows)) {
            return false;
        }
        boolean hasChanged = false;
        for (Pending next : members) {
            if (decision.shows(next.stamp) && !next.isAdmitted) {
                Set<Stamp> after = new LinkedHashSet<>(next.after);
                for (RowId row : next.rows(parts.batch())) {
                    parts.rows().get(row).neededWith(next.stamp).stream()
                            .filter(other -> late.contains(other) && !decision.shows(other))
                            .forEach(after::add);
                }
                hasChanged |= after.size() > next.after.size();
                next.after = List.copyOf(after);
            }
        }
        return hasChanged;
    }
}

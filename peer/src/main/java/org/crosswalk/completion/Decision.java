package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.crosswalk.exchange.Stamp;
import org.jspecify.annotations.Nullable;

/** Sorts some sealed transactions into those that show now, those that wait for a peer, and those that are kept back for a moment. */
final class Decision {
    enum Outcome {
        SHOWS,
        WAITS,
        KEPT_BACK
    }

    /** How things stand outside this decision. */
    interface Context {
        Outcome outcome(Stamp transaction);

        /** Whether it must not be shown before its origin's earlier transactions are shown or listed. */
        boolean isInLine(Pending pending);
    }

    /** After this, a transaction that is kept back is listed, and lets its origin's later ones go. */
    static final long PATIENCE_MS = 4_000;

    private final NavigableMap<Stamp, Pending> members;
    private final Set<Stamp> inside;
    private final Context context;
    private final Map<Stamp, Outcome> outcomes = new HashMap<>();
    private final Map<Stamp, Outcome> outside = new HashMap<>();

    /** For each that does not show, the transaction that it is after; none if it is stuck itself or only in line. */
    private final Map<Stamp, Stamp> blockers = new HashMap<>();

    private final Set<Stamp> timedOut = new HashSet<>();

    Decision(NavigableMap<Stamp, Pending> members, Context context, long nowMs) {
        this.members = members;
        inside = new HashSet<>(members.keySet());
        this.context = context;
        for (Pending next : members.values()) {
            if (next.obstacle != null || isKeptItself(next)) {
                outcomes.put(next.stamp, isKeptItself(next) ? Outcome.KEPT_BACK : Outcome.WAITS);
            }
        }
        // What only waits in line is not listed for that, so time runs out only on one that is after a transaction in
        // flight.
        do {
            spread();
        } while (giveUp(nowMs));
    }

    Outcome of(Stamp transaction) {
        return inside.contains(transaction)
                ? outcomes.getOrDefault(transaction, Outcome.SHOWS)
                : outside.computeIfAbsent(transaction, context::outcome);
    }

    boolean shows(Stamp transaction) {
        return of(transaction) == Outcome.SHOWS;
    }

    @Nullable
    Stamp blocker(Stamp transaction) {
        return blockers.get(transaction);
    }

    /** Whether one that is set aside could show by itself, once those have that show now. */
    boolean standsAlone(Pending large) {
        return large.after.stream().allMatch(this::shows)
                && members.headMap(large.stamp).keySet().stream()
                        .noneMatch(other -> other.origin() == large.stamp.origin() && of(other) == Outcome.KEPT_BACK);
    }

    private static boolean isKeptItself(Pending next) {
        return next.isArriving || next.isSetAside;
    }

    /** Whether it waits only because time ran out. What it is after may then wait only for it. */
    boolean hasTimedOut(Stamp transaction) {
        return timedOut.contains(transaction);
    }

    private void spread() {
        for (boolean hasChanged = true; hasChanged; ) {
            hasChanged = false;
            for (Pending next : members.values()) {
                hasChanged |= of(next.stamp) != Outcome.WAITS && follows(next, Outcome.WAITS);
            }
        }
        outcomes.entrySet()
                .removeIf(each -> each.getValue() == Outcome.KEPT_BACK
                        && !isKeptItself(requireNonNull(members.get(each.getKey())))
                        && forget(each.getKey()));
        for (boolean hasChanged = true; hasChanged; ) {
            hasChanged = false;
            Set<Integer> stopped = new HashSet<>();
            for (Pending next : members.values()) {
                boolean isInLine = !next.isAdmitted && context.isInLine(next);
                if (of(next.stamp) != Outcome.WAITS && !blockers.containsKey(next.stamp)) {
                    hasChanged |= follows(next, Outcome.KEPT_BACK);
                }
                if (of(next.stamp) == Outcome.SHOWS && isInLine && stopped.contains(next.stamp.origin())) {
                    outcomes.put(next.stamp, Outcome.KEPT_BACK);
                    hasChanged = true;
                }
                if (isInLine && of(next.stamp) == Outcome.KEPT_BACK && next.state == Pending.State.IN_FLIGHT) {
                    stopped.add(next.stamp.origin());
                }
            }
        }
    }

    private boolean forget(Stamp transaction) {
        blockers.remove(transaction);
        return true;
    }

    private boolean follows(Pending next, Outcome outcome) {
        if (next.isAdmitted) {
            // An earlier decision has let it show, and its step is made.
            return false;
        }
        for (Stamp other : next.after) {
            if (of(other) == outcome) {
                outcomes.put(next.stamp, outcome);
                blockers.put(next.stamp, other);
                return true;
            }
        }
        return false;
    }

    private boolean giveUp(long nowMs) {
        boolean hasGivenUp = false;
        for (Pending next : members.values()) {
            if (next.state == Pending.State.IN_FLIGHT
                    && of(next.stamp) == Outcome.KEPT_BACK
                    && blockers.containsKey(next.stamp)
                    && nowMs - next.sealedAtMs >= PATIENCE_MS) {
                outcomes.put(next.stamp, Outcome.WAITS);
                timedOut.add(next.stamp);
                hasGivenUp = true;
            }
        }
        return hasGivenUp;
    }
}

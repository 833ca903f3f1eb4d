package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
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

    /** For a member, those that are after it and have been passed over. They are looked at again if it turns out not to show. */
    private final ListMultimap<Stamp, Pending> passed = ArrayListMultimap.create();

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

    /** Reliances run both ways in time, so laps over all members could take as many laps as there are members. */
    private void spread() {
        Queue<Pending> open = new ArrayDeque<>(members.values());
        for (Pending next = open.poll(); next != null; next = open.poll()) {
            if (of(next.stamp) != Outcome.WAITS && follows(next, Outcome.WAITS)) {
                open.addAll(passed.removeAll(next.stamp));
            }
        }
        passed.clear();
        outcomes.entrySet()
                .removeIf(each -> each.getValue() == Outcome.KEPT_BACK
                        && !isKeptItself(requireNonNull(members.get(each.getKey())))
                        && forget(each.getKey()));
        ListMultimap<Integer, Pending> lines = ArrayListMultimap.create();
        members.values().stream().filter(this::isInLine).forEach(next -> lines.put(next.stamp.origin(), next));
        open.addAll(members.values());
        for (Pending next = open.poll(); next != null; next = open.poll()) {
            if (of(next.stamp) != Outcome.WAITS && !blockers.containsKey(next.stamp)) {
                follows(next, Outcome.KEPT_BACK);
            }
            if (of(next.stamp) == Outcome.KEPT_BACK) {
                open.addAll(passed.removeAll(next.stamp));
                open.addAll(keepBackLater(next, lines.get(next.stamp.origin())));
            }
        }
        passed.clear();
    }

    private boolean isInLine(Pending next) {
        return !next.isAdmitted && context.isInLine(next);
    }

    /** Takes those behind one that is kept back out of its origin's line, and returns the ones that would have shown. */
    private List<Pending> keepBackLater(Pending kept, List<Pending> line) {
        List<Pending> later = new ArrayList<>();
        if (kept.state == Pending.State.IN_FLIGHT && isInLine(kept)) {
            while (!line.isEmpty() && kept.stamp.isBefore(line.getLast().stamp)) {
                Pending last = line.removeLast();
                if (outcomes.putIfAbsent(last.stamp, Outcome.KEPT_BACK) == null) {
                    later.add(last);
                }
            }
        }
        return later;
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
        next.after.stream().filter(inside::contains).forEach(other -> passed.put(other, next));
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

package org.crosswalk.completion;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.crosswalk.exchange.Gate;
import org.crosswalk.exchange.Seals;
import org.crosswalk.exchange.Stamp;

/**
 * Keeps back a transaction that has {@linkplain Gate#crowded joined a crowd} until those that it met there are sealed, and
 * those that they met. Nobody has worked out what it would do without them. Seals wait for nothing that is shown, so this
 * cannot deadlock.
 */
final class Crowds {
    private final Seals seals;
    /** For each transaction that has yet to be judged, those that it has met. */
    private final NavigableMap<Stamp, Set<Stamp>> met = new TreeMap<>(Crowds::byOrigin);

    private final Set<Integer> keptBack = new HashSet<>();
    private final Meetings meetings = new Meetings();
    private Set<Stamp> sealedLastTime = Set.of();
    private long prunedAtMs;

    Crowds(Seals seals) {
        this.seals = seals;
    }

    Meetings meetings() {
        return meetings;
    }

    void note(Meeting meeting, long nowMs) {
        if (met.computeIfAbsent(meeting.newcomer(), _ -> new HashSet<>()).addAll(meeting.crowd())) {
            meetings.add(meeting, nowMs);
        }
    }

    /** Now and then drops the crowds that have long been sealed. A newcomer that brings nothing here is never judged. */
    void prune(long nowMs, long patienceMs) {
        if (nowMs - prunedAtMs >= patienceMs) {
            prunedAtMs = nowMs;
            meetings.forgetBefore(nowMs - patienceMs);
            List<Stamp> sealed = met.entrySet().stream()
                    .filter(each -> each.getValue().stream().allMatch(seals::has))
                    .map(Map.Entry::getKey)
                    .toList();
            sealed.stream().filter(sealedLastTime::contains).forEach(met::remove);
            sealedLastTime = Set.copyOf(sealed);
        }
    }

    /** Returns whether it was in a crowd. */
    boolean judged(Stamp transaction) {
        return !met.isEmpty() && met.remove(transaction) != null;
    }

    /**
     * It waits only while it, or one that lacks its seal, has had news lately, since a seal may never come. If this returns true, its origin is
     * among those to be {@linkplain #takeKeptBack asked about again}.
     */
    boolean keepsBack(Stamp transaction, Predicate<Stamp> hasNewsLately) {
        if (met.isEmpty() || !met.containsKey(transaction)) {
            return false;
        }
        boolean lacksSeal = false;
        boolean isMoving = false;
        Set<Stamp> seen = new HashSet<>(Set.of(transaction));
        for (Queue<Stamp> open = new ArrayDeque<>(seen); !open.isEmpty(); ) {
            Stamp member = open.remove();
            lacksSeal |= !seals.has(member);
            isMoving |= (member.equals(transaction) || !seals.has(member)) && hasNewsLately.test(member);
            if (lacksSeal && isMoving) {
                keptBack.add(transaction.origin());
                return true;
            }
            // It cannot show before the earlier ones of its origin.
            Map<Stamp, Set<Stamp>> ahead = met.subMap(new Stamp(0, member.origin()), true, member, true);
            ahead.values().forEach(others -> others.stream().filter(seen::add).forEach(open::add));
        }
        return false;
    }

    boolean keepsAnyBack() {
        return !keptBack.isEmpty();
    }

    List<Integer> takeKeptBack() {
        List<Integer> origins = new ArrayList<>(keptBack);
        keptBack.clear();
        return origins;
    }

    private static int byOrigin(Stamp a, Stamp b) {
        return a.origin() == b.origin() ? a.compareTo(b) : Integer.compare(a.origin(), b.origin());
    }
}

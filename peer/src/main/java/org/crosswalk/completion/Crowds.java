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
    private List<Stamp> sealedLastTime = List.of();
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

    /** Now and then drops the newcomers that have long been sealed. One that brings nothing here is never judged. */
    void prune(long nowMs, long patienceMs) {
        if (nowMs - prunedAtMs >= patienceMs) {
            prunedAtMs = nowMs;
            meetings.forgetBefore(nowMs - patienceMs);
            sealedLastTime.forEach(met::remove);
            sealedLastTime = met.keySet().stream().filter(seals::has).toList();
        }
    }

    /** Returns whether it was in a crowd. */
    boolean judged(Stamp transaction) {
        return !met.isEmpty() && met.remove(transaction) != null;
    }

    /** If it returns true, its origin is among those to be {@linkplain #takeKeptBack asked about again}. */
    boolean keepsBack(Stamp transaction) {
        if (met.isEmpty() || !met.containsKey(transaction)) {
            return false;
        }
        Set<Stamp> seen = new HashSet<>(Set.of(transaction));
        for (Queue<Stamp> open = new ArrayDeque<>(seen); !open.isEmpty(); ) {
            Stamp member = open.remove();
            if (!seals.has(member)) {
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

package org.crosswalk.lab.week;

import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** Matches what the registries show and hold with what was sent, and so times every edit. Any thread may call it. */
final class Tracker {
    /** How the deliveries ended. A delivery is one transaction at one registry other than its origin. */
    record Verdict(long deliveries, long cutOff, long heldNeedlessly, List<Lost> lost, long unexpectedSteps) {}

    /** A delivery that no step has named. */
    record Lost(String transaction, Campus campus, List<String> kinds) {
        @Override
        public String toString() {
            return transaction + " never showed at " + campus.name() + " " + kinds;
        }
    }

    private record Sighting(int campus, long nanos) {}

    private final Map<String, Flight> flying = new LinkedHashMap<>();
    private final Map<String, Flight> awaitingHolds = new HashMap<>();
    private final Map<Grade, Flight> firstClaims = new HashMap<>();
    private final List<Flight> unnamed = new ArrayList<>();

    /** A registry can show a transaction before its answer has been read. */
    private final Map<String, List<Sighting>> unmatched = new HashMap<>();

    private long deliveries;
    private long unexpectedSteps;
    private boolean over;

    synchronized void answered(Flight flight, Transaction transaction, long waitedNanos) {
        if (over) {
            return;
        }
        String id = flight.answer.transaction();
        flight.lane.acknowledged.record(waitedNanos, transaction.size());
        deliveries += flight.deliveries();
        flying.put(id, flight);
        if (!flight.heldAt.isEmpty()) {
            awaitingHolds.put(id, flight);
        }
        List<Sighting> early = unmatched.remove(id);
        if (early != null) {
            early.forEach(sighting -> shown(id, sighting.campus(), sighting.nanos()));
        }
        if (transaction.contested != null) {
            contest(transaction.contested, flight);
        }
        landIfDone(flight);
    }

    private void contest(Grade grade, Flight flight) {
        Flight rival = firstClaims.remove(grade);
        if (rival == null) {
            firstClaims.put(grade, flight);
        } else if (rival.answer.stamp().compareTo(flight.answer.stamp()) < 0) {
            rival.loseTo(flight);
            landIfDone(rival);
        } else {
            flight.loseTo(rival);
        }
    }

    /** A step at a registry other than the transaction's origin has named it. */
    synchronized void shown(String transaction, int campus, long nanos) {
        Flight flight = flying.get(transaction);
        if (flight == null) {
            unmatched.computeIfAbsent(transaction, _ -> new ArrayList<>(1)).add(new Sighting(campus, nanos));
            return;
        }
        unexpectedSteps += flight.stop(campus, nanos) ? 0 : 1;
        landIfDone(flight);
        if (flight.loser != null) {
            flight.loser.stop(campus, nanos);
            landIfDone(flight.loser);
        }
    }

    /** A registry lists the transaction as held for a broken CHECK. That ends its wait only where the model agrees. */
    synchronized void held(String transaction, int campus, long nanos) {
        Flight flight = flying.get(transaction);
        if (flight != null && flight.heldAt.get(campus)) {
            flight.stop(campus, nanos);
            landIfDone(flight);
        }
    }

    /** The registries that should be about to hold something. */
    synchronized BitSet expectingHolds() {
        BitSet campuses = new BitSet();
        for (Flight flight : awaitingHolds.values()) {
            Arrays.stream(flight.awaited()).filter(flight.heldAt::get).forEach(campuses::set);
        }
        return campuses;
    }

    private void landIfDone(Flight flight) {
        if (flight.landed() && flying.remove(flight.answer.transaction()) != null) {
            awaitingHolds.remove(flight.answer.transaction());
            flight.record();
            flight.lane.underWay.decrementAndGet();
        }
    }

    /**
     * Stops all clocks. A delivery that is still awaited is excused if a campus on its way is down, if the registry
     * says that it holds it, or if it only deletes what the registry may never have had. A transaction with any other is
     * left for {@link #timeTheRest}.
     */
    synchronized Verdict finish(BitSet down, IntFunction<Set<String>> heldAt, Consortium consortium) {
        over = true;
        long cutOff = 0;
        long heldNeedlessly = 0;
        List<Lost> lost = new ArrayList<>();
        for (Flight flight : flying.values()) {
            String id = flight.answer.transaction();
            for (int campus : flight.awaited()) {
                if (flight.cutOff(campus, down)) {
                    cutOff++;
                    flight.excuse(campus);
                } else if (heldAt.apply(campus).contains(id)) {
                    heldNeedlessly++;
                    flight.excuse(campus);
                } else if (flight.mayHaveNothingFor(campus)) {
                    flight.excuse(campus);
                } else {
                    lost.add(new Lost(id, consortium.campus(campus), flight.kindsFor(campus)));
                }
            }
            if (flight.landed()) {
                flight.record();
            } else {
                unnamed.add(flight);
            }
        }
        flying.clear();
        awaitingHolds.clear();
        long late = unmatched.values().stream().mapToLong(List::size).sum();
        return new Verdict(deliveries, cutOff, heldNeedlessly, lost, unexpectedSteps + late);
    }

    /** These deliveries are infinitely late. The others that no step has named needed none, and have no time. */
    synchronized void timeTheRest(List<Lost> missing) {
        var byTransaction = Multimaps.index(missing, Lost::transaction);
        for (Flight flight : unnamed) {
            List<Lost> its = byTransaction.get(flight.answer.transaction());
            Arrays.stream(flight.awaited())
                    .filter(campus ->
                            its.stream().noneMatch(lost -> lost.campus().index() == campus))
                    .forEach(flight::excuse);
            flight.record();
        }
        unnamed.clear();
    }
}

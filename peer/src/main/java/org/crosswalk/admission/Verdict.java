package org.crosswalk.admission;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;

/** What a finished trial leaves behind: the reason for each hold, and its accused, split into independent disputes. */
record Verdict(SortedMap<Stamp, Holds.Reason> holds, List<Disputes.Dispute> disputes) {
    static Verdict of(Trial trial, Catalogue catalogue, Policy policy) {
        SortedMap<Stamp, Holds.Reason> holds = new TreeMap<>();
        trial.held().forEach((unit, fault) -> {
            boolean direct = trial.held().containsKey(new Unit(unit.stamp(), true));
            boolean derived = trial.held().containsKey(new Unit(unit.stamp(), false));
            Violation violation = fault.violation();
            holds.put(
                    unit.stamp(),
                    new Holds.Reason(direct, derived, violation.reason().code(), violation.message(), fault.row()));
            String message = "it comes after " + unit.stamp().name(catalogue)
                    + ", which is held, and strict_order names its origin";
            trial.touchedBy(unit.stamp())
                    .tailMap(unit.stamp(), false)
                    .forEach((later, rows) -> rows.stream()
                            .filter(row -> trial.scene.histories.of(row).isChangedBy(later))
                            .findFirst()
                            .ifPresent(row -> holds.putIfAbsent(
                                    later,
                                    new Holds.Reason(
                                            false,
                                            true,
                                            Violation.Reason.ROW_HELD.code(),
                                            message,
                                            row.isOfTable() ? row : fault.row()))));
        });
        return new Verdict(holds, split(trial, policy, holds.keySet()));
    }

    private static List<Disputes.Dispute> split(Trial trial, Policy policy, Set<Stamp> held) {
        SortedMap<Stamp, Footprint> footprints = new TreeMap<>();
        trial.accused().forEach((unit, involved) -> {
            Footprint footprint = footprints.computeIfAbsent(unit.stamp(), _ -> new Footprint());
            footprint.add(unit.stamp(), policy);
            Set<RowId> rows = trial.rowsOf(unit.stamp());
            boolean isDoomed = Doom.isDoomed(unit.stamp(), rows, trial.scene.histories);
            Set<RowId> own = Set.copyOf(rows);
            rows.addAll(involved);
            rows.forEach(
                    row -> footprint.add(trial.scene.actor(row), trial.scene.histories, isDoomed && own.contains(row)));
            trial.touchedBy(unit.stamp()).values().stream()
                    .flatMap(Set::stream)
                    .filter(row -> !row.isOfTable())
                    .forEach(footprint::addAlias);
        });
        MutableGraph<Stamp> ties = ties(footprints);
        List<Disputes.Dispute> disputes = new ArrayList<>();
        Set<Stamp> done = new HashSet<>();
        for (Stamp first : footprints.keySet()) {
            if (!done.contains(first)) {
                Set<Stamp> accused = new TreeSet<>(Graphs.reachableNodes(ties, first));
                Set<Stamp> heldHere = new TreeSet<>();
                Set<Long> watches = new HashSet<>();
                for (Stamp stamp : accused) {
                    watches.addAll(
                            footprints.getOrDefault(stamp, new Footprint()).watches());
                    trial.touchedBy(stamp).keySet().stream()
                            .filter(held::contains)
                            .forEach(heldHere::add);
                }
                done.addAll(accused);
                disputes.add(new Disputes.Dispute(List.copyOf(accused), List.copyOf(heldHere), List.copyOf(watches)));
            }
        }
        return disputes;
    }

    /** All who probe or watch a fact that is both probed and watched are tied together. */
    private static MutableGraph<Stamp> ties(Map<Stamp, Footprint> footprints) {
        MutableGraph<Stamp> ties =
                GraphBuilder.undirected().allowsSelfLoops(true).build();
        Map<Long, Stamp> watchers = new HashMap<>();
        footprints.forEach(
                (stamp, footprint) -> footprint.watches().forEach(fact -> watchers.putIfAbsent(fact, stamp)));
        footprints.forEach((stamp, footprint) -> {
            ties.addNode(stamp);
            footprint.probes().forEach(fact -> ties.putEdge(stamp, watchers.getOrDefault(fact, stamp)));
        });
        return ties;
    }
}

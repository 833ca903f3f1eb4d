package org.crosswalk.lab.scenario;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Step;

/** Keeps each peer's steps, and checks the schema after every one. Streams of real peers call it from their threads. */
final class History implements Observer {
    private final Map<String, List<Step>> steps = new HashMap<>();
    private final List<String> faults = new ArrayList<>();

    @Override
    public synchronized void stepped(String peer, Step step, Tables tables) {
        steps.computeIfAbsent(peer, _ -> new ArrayList<>()).add(step);
        var rows = new HashSet<>();
        if (!step.changes().stream()
                .allMatch(change -> rows.add(List.of(change.table().name(), change.key())))) {
            faults.add("a step at " + peer + " changes one row twice");
        }
        if (step.changes().isEmpty()) {
            faults.add("a step at " + peer + " changes nothing");
        }
        judge(tables);
    }

    @Override
    public void startedOver(String peer, Tables tables) {
        judge(tables);
    }

    synchronized void judge(Tables tables) {
        faults.addAll(Constraints.broken(tables));
    }

    synchronized void forget() {
        steps.clear();
    }

    synchronized List<Step> of(String peer) {
        return List.copyOf(steps.getOrDefault(peer, List.of()));
    }

    synchronized void requireNoFault() {
        if (!faults.isEmpty()) {
            throw new AssertionError("a reader could see that " + faults.getFirst());
        }
    }
}

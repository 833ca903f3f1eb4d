package org.crosswalk.lab.simulation.check;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.lab.sequential.Contrast;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.value.Tau;

/**
 * Promise 2, exactly, between two quiet phases in which one origin has edited and nothing has failed. After each step, another peer's tables
 * are as they are after some of those transactions, in their order. Nobody waits for a laptop, so none may have mappings of its own, unless it
 * is that origin.
 */
final class StepsShowWholeTransactions implements Checker {
    private final Scene scene;
    private final Map<String, List<Set<String>>> shown = new TreeMap<>();
    /** For the peers that can be judged, their tables after each transaction. */
    private final Map<String, List<Set<String>>> whole = new TreeMap<>();

    private boolean isDisturbed;

    StepsShowWholeTransactions(Scene scene) {
        this.scene = scene;
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        shown.computeIfAbsent(peer, _ -> new ArrayList<>()).add(Contrast.rows(tables));
    }

    @Override
    public void disturbed() {
        isDisturbed = true;
    }

    @Override
    public void settled(long workMs) {
        whole.forEach((peer, states) -> judge(peer, requireNonNull(shown.get(peer)), states));
        shown.clear();
        whole.clear();
        isDisturbed = false;
    }

    /** Takes what was expected at the last quiet phase through the transactions since, if it can judge those. */
    void follow(Expectation expected, Log log) {
        List<Tau> fresh = List.copyOf(expected.run().rest(log));
        List<String> origins =
                fresh.stream().map(expected.run()::origin).distinct().toList();
        if (isDisturbed
                || origins.size() != 1
                || !expected.run().isBeginningOf(log)
                || hasGivingLaptop(origins.getFirst())) {
            return;
        }
        shown.remove(origins.getFirst());
        note(expected);
        fresh.forEach(stamp -> note(expected.after(log.upTo(stamp))));
    }

    /** Both lists are in the order of time. */
    private void judge(String peer, List<Set<String>> states, List<Set<String>> allowed) {
        List<Set<String>> left = allowed;
        for (Set<String> state : states) {
            if (!left.contains(state)) {
                String nearest = left.stream()
                        .map(rows ->
                                Contrast.of("the nearest differ", rows, state).orElseThrow())
                        .min(Comparator.comparingInt(String::length))
                        .orElseThrow();
                throw new Violation(
                        this, "a step at %s shows no whole transactions, or goes back; %s".formatted(peer, nearest));
            }
            left = left.subList(left.indexOf(state), left.size());
            scene.count("steps judged exactly", 1);
        }
    }

    private void note(Expectation expected) {
        for (String peer : shown.keySet()) {
            Tables tables = Tables.readFrom(
                    expected.fresh().engine(peer), scene.network().peer(peer));
            whole.computeIfAbsent(peer, _ -> new ArrayList<>()).add(Contrast.rows(tables));
        }
    }

    private boolean hasGivingLaptop(String origin) {
        return scene.network().mappings().stream()
                .map(Mapping::source)
                .anyMatch(source ->
                        !source.equals(origin) && scene.network().peer(source).link() == null);
    }
}

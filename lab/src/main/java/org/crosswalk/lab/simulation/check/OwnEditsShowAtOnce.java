package org.crosswalk.lab.simulation.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.lab.sequential.Contrast;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.simulation.script.Change;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Step;

/**
 * Promise 3: by the time a transaction is acknowledged, its origin has shown all of its edits together. A transaction that lifts
 * a hold is left out, since that may bring better values that its author could not see.
 */
final class OwnEditsShowAtOnce implements Checker {
    private final Scene scene;
    private final Map<Attempt, List<Tables>> shownSinceSent = new HashMap<>();
    private final Map<String, Tables> lastShown = new HashMap<>();
    private final Map<String, Tables> shownBefore = new HashMap<>();
    private final Set<String> shownWithOthers = new HashSet<>();
    private final Map<String, Set<String>> lastHeld = new HashMap<>();
    /** The attempts during which their peer has lifted a hold. */
    private final Set<Attempt> lifting = new HashSet<>();

    /** A peer may stop between taking a step and publishing it, and then start over. A retry is answered only after that. */
    private final Map<String, NavigableMap<Long, Step>> unpublished = new HashMap<>();

    OwnEditsShowAtOnce(Scene scene) {
        this.scene = scene;
    }

    @Override
    public void submitted(Attempt attempt) {
        shownSinceSent.put(
                attempt,
                new ArrayList<>(
                        List.of(scene.cluster().host(attempt.peer()).tables().copy())));
    }

    @Override
    public void turned(String peer, Engine engine, List<Step> steps) {
        if (!engine.status().state().equals("recovering")) {
            steps.forEach(step -> {
                unpublished(peer).tailMap(step.number()).clear();
                unpublished(peer).put(step.number(), step);
            });
        }
        Set<String> held = Scene.holds(engine).stream().map(Hold::transaction).collect(Collectors.toSet());
        if (!held.containsAll(Objects.requireNonNullElse(lastHeld.put(peer, held), Set.of()))) {
            shownSinceSent.keySet().stream()
                    .filter(attempt -> attempt.peer().equals(peer))
                    .forEach(lifting::add);
        }
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        unpublished(peer).headMap(step.number(), true).clear();
        if (step.transactions().size() > 1) {
            step.transactions().stream().filter(id -> id.startsWith(peer + ":")).forEach(shownWithOthers::add);
        }
        Tables before = lastShown.getOrDefault(peer, new Tables(tables.peer()));
        step.transactions().stream()
                .filter(id -> id.startsWith(peer + ":"))
                .forEach(id -> shownBefore.putIfAbsent(id, before));
        show(peer, tables);
    }

    @Override
    public void startedOver(String peer, Tables tables) {
        for (Step step : List.copyOf(unpublished(peer).values())) {
            Tables after =
                    lastShown.getOrDefault(peer, new Tables(tables.peer())).copy();
            after.apply(step.changes());
            stepped(peer, step, after);
        }
        show(peer, tables);
    }

    private NavigableMap<Long, Step> unpublished(String peer) {
        return unpublished.computeIfAbsent(peer, _ -> new TreeMap<>());
    }

    private void show(String peer, Tables tables) {
        Tables copy = tables.copy();
        lastShown.put(peer, copy);
        shownSinceSent.forEach((attempt, shown) -> {
            if (attempt.peer().equals(peer) && !attempt.isAnswered()) {
                shown.add(copy);
            }
        });
    }

    @Override
    public void acknowledged(Attempt attempt, String transaction) {
        List<Tables> shown = Objects.requireNonNull(shownSinceSent.remove(attempt));
        // What a lifted hold brings may be just what the edits took away. There is then no step to name it.
        boolean liftsHold = shownBefore.containsKey(transaction)
                ? shownWithOthers.contains(transaction)
                : lifting.contains(attempt);
        // Another transaction of the peer may have gone first.
        Tables before = Objects.requireNonNullElse(shownBefore.remove(transaction), shown.getFirst());
        OwnEdits edits = new OwnEdits(scene.network(), attempt.changes(), before);
        if (!liftsHold
                && shown.stream().allMatch(tables -> edits.missingFrom(tables).isPresent())) {
            Tables last = shown.getLast();
            Change missing = edits.missingFrom(last).orElseThrow();
            String row = Contrast.row(last.rows(missing.table()).get(missing.key()));
            List<String> held = Scene.holds(scene.cluster().host(attempt.peer()).engine()).stream()
                    .map(hold -> hold.transaction() + " as " + hold.reason())
                    .toList();
            throw new Violation(
                    this,
                    "%s was acknowledged, but after %s it shows %s, and holds %s"
                            .formatted(attempt, missing, row, held));
        }
    }
}

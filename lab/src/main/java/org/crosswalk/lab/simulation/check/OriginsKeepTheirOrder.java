package org.crosswalk.lab.simulation.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.simulation.script.Mark;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Step;
import org.jspecify.annotations.Nullable;

/**
 * Promise 2, under any fault: when a ticket shows, each earlier ticket of its origin that can come here shows too, or its
 * transaction is listed as held. And a ticket that has shown goes away only for a constraint. The list of holds can be
 * read only between turns, so the last step of each turn is judged.
 */
final class OriginsKeepTheirOrder implements Checker {
    private record Moment(String peer, long step) {}

    private record Sighting(String peer, Attempt attempt, String side) {}

    private final Scene scene;
    private final Map<Moment, List<Hold>> holds = new HashMap<>();
    private final Set<Sighting> sighted = new HashSet<>();

    OriginsKeepTheirOrder(Scene scene) {
        this.scene = scene;
    }

    @Override
    public void turned(String peer, Engine engine, List<Step> steps) {
        // A power cut may have taken back an unpublished step with the same number.
        steps.forEach(step -> holds.remove(new Moment(peer, step.number())));
        if (!steps.isEmpty()) {
            holds.put(new Moment(peer, steps.getLast().number()), Scene.holds(engine));
        }
    }

    @Override
    public void startedOver(String peer, Tables tables) {
        sighted.removeIf(sighting -> sighting.peer().equals(peer));
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        List<Hold> held = holds.remove(new Moment(peer, step.number()));
        Map<String, Attempt> later = new HashMap<>();
        for (Attempt attempt : scene.attempts().reversed()) {
            Attempt overtaker = later.get(attempt.peer());
            for (String side : Mark.SIDES) {
                Sighting sighting = new Sighting(peer, attempt, side);
                if (attempt.showsIn(tables, side)) {
                    sighted.add(sighting);
                    later.put(attempt.peer(), attempt);
                } else if (held != null
                        && attempt.marks(side)
                        && attempt.transaction().isPresent()
                        && !attempt.mayBeLost()) {
                    judgeAbsence(sighting, held, overtaker);
                }
            }
        }
    }

    private void judgeAbsence(Sighting absent, List<Hold> held, @Nullable Attempt overtaker) {
        Attempt attempt = absent.attempt();
        List<String> reasons = held.stream()
                .filter(hold -> hold.transaction().equals(attempt.transaction().orElseThrow()))
                .map(Hold::reason)
                .toList();
        if (sighted.contains(absent) && reasons.stream().allMatch("waiting_for_peer"::equals)) {
            throw new Violation(this, "%s showed %s, and no longer does".formatted(absent.peer(), attempt));
        }
        if (overtaker != null && reasons.isEmpty() && scene.reaches(attempt.peer(), absent.side(), absent.peer())) {
            throw new Violation(
                    this, "%s shows %s, but neither shows nor holds %s".formatted(absent.peer(), overtaker, attempt));
        }
    }
}

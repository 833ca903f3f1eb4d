package org.crosswalk.lab.simulation.check;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.crosswalk.lab.sequential.Contrast;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.simulation.script.Mark;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Promises 2 and 4, under any fault: an origin's dial is as the last of its transactions whose ticket shows has left it.
 * So no deleted row comes back, and no earlier value replaces a later one.
 */
record DeletesStayDone(Scene scene) implements Checker {
    @Override
    public void stepped(String peer, Step step, Tables tables) {
        for (String side : Mark.SIDES) {
            Map<String, Attempt> latest = new TreeMap<>();
            scene.attempts().stream()
                    .filter(attempt -> attempt.showsIn(tables, side))
                    .forEach(attempt -> latest.put(attempt.peer(), attempt));
            for (String origin : scene.network().peers().keySet()) {
                Attempt last = latest.get(origin);
                List<Value> dial = tables.rows(side).get(Mark.dial(origin));
                if (!Objects.equals(
                        last == null ? null : serialLeftBy(last, side), dial == null ? null : dial.getLast())) {
                    throw new Violation(
                            this,
                            "step %d at %s shows %s on %s, where the last ticket of %s is from %s"
                                    .formatted(step.number(), peer, Contrast.row(dial), side, origin, last));
                }
            }
        }
    }

    private static @Nullable Value serialLeftBy(Attempt attempt, String side) {
        return attempt.changes().stream()
                .filter(change -> change.table().equals(side) && change.key().equals(Mark.dial(attempt.peer())))
                .findFirst()
                .orElseThrow()
                .cells()
                .get("serial");
    }
}

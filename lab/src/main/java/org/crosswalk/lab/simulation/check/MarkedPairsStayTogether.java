package org.crosswalk.lab.simulation.check;

import java.util.List;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.simulation.script.Mark;
import org.crosswalk.model.api.Step;

/** Promise 2, under any fault: where both tickets of a transaction can come, by whatever routes, both show or neither. */
record MarkedPairsStayTogether(Scene scene) implements Checker {
    @Override
    public void stepped(String peer, Step step, Tables tables) {
        for (Attempt attempt : scene.attempts()) {
            List<String> showing = Mark.SIDES.stream()
                    .filter(side -> attempt.showsIn(tables, side))
                    .toList();
            if (showing.size() == 1
                    && Mark.SIDES.stream()
                            .allMatch(side -> attempt.marks(side) && scene.reaches(attempt.peer(), side, peer))) {
                throw new Violation(
                        this, "step %d at %s shows %s on %s only".formatted(step.number(), peer, attempt, showing));
            }
        }
    }
}

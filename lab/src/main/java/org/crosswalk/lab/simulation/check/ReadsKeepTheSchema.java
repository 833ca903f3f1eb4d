package org.crosswalk.lab.simulation.check;

import java.util.List;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Step;

/** Promise 3: after every step, a peer's tables keep all of its constraints. */
public final class ReadsKeepTheSchema implements Checker {
    @Override
    public void stepped(String peer, Step step, Tables tables) {
        startedOver(peer, tables);
    }

    @Override
    public void startedOver(String peer, Tables tables) {
        List<String> broken = Constraints.broken(tables);
        if (!broken.isEmpty()) {
            throw new Violation(this, String.join("\n", broken));
        }
    }
}

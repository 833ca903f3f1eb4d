package org.crosswalk.lab.simulation.check;

import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.lab.holds.HoldsOracle;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.api.Hold;

/** Promises 2 and 3: in a quiet network, each peer shows the meaning of what it does not hold, and holds what it must and no more. */
record HoldsKeepToTheRules(Scene scene) implements Expectation.Judge {
    @Override
    public void judge(Host host, Expectation expected) {
        // What an edition brings is held with the transactions that wrote it, which the oracle does not know.
        if (host.network().edition() != null) {
            return;
        }
        Set<String> held =
                Scene.holds(host.engine()).stream().map(Hold::transaction).collect(Collectors.toSet());
        HoldsOracle oracle = new HoldsOracle(expected.run().at(host.name()));
        oracle.judge(host.tables(), held).ifPresent(objection -> {
            throw new Violation(this, objection.broken().name(), objection.text() + reasons(host));
        });
        if (!held.isEmpty()) {
            scene.count("sets of holds judged " + (oracle.isExact() ? "exactly" : "by their properties"), 1);
        }
    }

    private static String reasons(Host host) {
        return Scene.holds(host.engine()).stream()
                .map(hold -> "\n  %s is held for %s%s: %s"
                        .formatted(
                                hold.transaction(), hold.table().name(), Constraints.text(hold.key()), hold.message()))
                .collect(Collectors.joining());
    }
}

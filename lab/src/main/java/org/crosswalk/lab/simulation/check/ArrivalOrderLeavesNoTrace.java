package org.crosswalk.lab.simulation.check;

import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.lab.sequential.Contrast;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Tables;

/** Promise 5: in a quiet network, tables, holds and their reasons are those of fresh engines that get one transaction at a time. */
final class ArrivalOrderLeavesNoTrace implements Expectation.Judge {
    @Override
    public void judge(Host host, Expectation expected) {
        if (expected.fresh().keepsOtherRows()) {
            return;
        }
        Engine twin = expected.fresh().engine(host.name());
        String what = host.name() + " differs from an engine that got one transaction at a time";
        Violation.throwIf(this, Contrast.of(what + ", in its holds", holds(twin), holds(host.engine())));
        Tables tables = Tables.readFrom(twin, host.tables().peer());
        Violation.throwIf(this, Contrast.of(what, Contrast.rows(tables), Contrast.rows(host.tables())));
    }

    private static Set<String> holds(Engine engine) {
        return Scene.holds(engine).stream()
                .map(hold -> hold.transaction() + " as " + hold.reason())
                .collect(Collectors.toSet());
    }
}

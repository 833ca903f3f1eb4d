package org.crosswalk.lab.simulation.check;

import java.util.List;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.lab.sim.Host;

/** Promise 4: in a quiet network, no peer has stored work left to do. */
final class NothingIsLeftOnDisk implements Expectation.Judge {
    @Override
    public void judge(Host host, Expectation expected) {
        for (Space space : List.of(Space.OUTBOX, Space.SLIP, Space.JOB)) {
            new Batch(host.disk()).forEach(space.key(), (_, _) -> {
                throw new Violation(this, host.name() + " is at rest, but has a record in " + space);
            });
        }
    }
}

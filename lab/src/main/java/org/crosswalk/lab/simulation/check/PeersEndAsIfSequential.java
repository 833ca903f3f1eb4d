package org.crosswalk.lab.simulation.check;

import java.util.List;
import java.util.Map;
import org.crosswalk.lab.sequential.Contrast;
import org.crosswalk.lab.sim.Host;

/** Promises 4 and 5: in a quiet network, every item, ghosts too, is as if the transactions had run one at a time. */
record PeersEndAsIfSequential(Scene scene) implements Expectation.Judge {
    @Override
    public void judge(Host host, Expectation expected) {
        Map<List<Object>, Object> lives = expected.run().at(host.name()).now().lives();
        Violation.throwIf(
                this,
                Contrast.of(
                        host.name() + " differs from the sequential run",
                        lives.entrySet(),
                        host.core().images().entrySet()));
        scene.count("items compared", lives.size());
    }
}

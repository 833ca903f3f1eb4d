package org.crosswalk.lab.simulation.check;

import java.util.List;
import org.crosswalk.lab.sequential.FreshEngines;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sequential.SequentialRun;
import org.crosswalk.lab.sim.Host;

/** What a quiet network's logs should have led to, worked out in two ways. */
public record Expectation(SequentialRun run, FreshEngines fresh) {
    /** Judges one peer of a quiet network. */
    interface Judge {
        void judge(Host host, Expectation expected);
    }

    public static Expectation of(Log log, FreshEngines.Redefinition redefinition) {
        SequentialRun run = new SequentialRun(log);
        return new Expectation(run, new FreshEngines(log, run, redefinition));
    }

    /** Throws a {@link Violation} unless all peers meet it. Wrong items come first, since they explain wrong holds. */
    public void require(Scene scene) {
        for (Judge judge : List.of(
                new NothingIsLeftOnDisk(), new PeersEndAsIfSequential(scene), new ArrivalOrderLeavesNoTrace())) {
            scene.hosts().forEach(host -> judge.judge(host, this));
        }
    }
}

package org.crosswalk.lab.simulation.check;

import java.util.List;
import org.crosswalk.lab.sequential.FreshEngines;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sequential.SequentialRun;
import org.crosswalk.lab.sim.Host;

/** What a network's logs should have led to, worked out in two ways. It goes on from one quiet phase to the next. */
public record Expectation(SequentialRun run, FreshEngines fresh) {
    /** Judges one peer of a quiet network. */
    interface Judge {
        void judge(Host host, Expectation expected);
    }

    public static Expectation of(Log log, FreshEngines.Redefinition redefinition) {
        return new Expectation(new SequentialRun(log), new FreshEngines(log, redefinition)).after(log);
    }

    /** Runs what is new in the log, or all of it again if its beginning has changed. */
    Expectation after(Log log) {
        if (!run.isBeginningOf(log)) {
            return of(log, FreshEngines.Redefinition.PLAIN);
        }
        run.catchUp(log);
        fresh.catchUp(log, run);
        return this;
    }

    /** Throws a {@link Violation} unless all peers meet it. Wrong items come first, since they explain wrong holds. */
    public void require(Scene scene) {
        for (Judge judge : List.of(
                new NothingIsLeftOnDisk(),
                new PeersEndAsIfSequential(scene),
                new ArrivalOrderLeavesNoTrace(),
                new HoldsKeepToTheRules(scene))) {
            scene.hosts().forEach(host -> judge.judge(host, this));
        }
    }
}

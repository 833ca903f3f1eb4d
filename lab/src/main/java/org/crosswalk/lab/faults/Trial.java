package org.crosswalk.lab.faults;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.crosswalk.lab.process.Api;
import org.crosswalk.lab.process.Fleet;
import org.crosswalk.lab.process.Machine;
import org.crosswalk.lab.process.Patience;
import org.crosswalk.lab.process.Ports;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Status;

/**
 * One run of the fault test: load and faults for a while, then calm until the network is at rest.
 *
 * @param rate entries a second at each campus, at most; an entry has about five edits
 * @param faultsAtOnce how many faults may overlap
 */
record Trial(Ring ring, int seconds, int rate, List<Harm> harms, int faultsAtOnce, int longestFaultMs, long seed) {
    private static final int LOOK_EVERY_MS = 400;
    private static final int HOLDS_IN_A_PAGE = 100;
    private static final int STILL_MS = 1_000;

    private interface Job {
        void run() throws IOException;
    }

    Logbook run() throws IOException, InterruptedException {
        Logbook logbook = new Logbook(ring);
        try (Fleet fleet = new Fleet(ring.files(Ports::free), logbook)) {
            fleet.start(ring.names());
            runTogether(jobs(fleet, logbook));
            logbook.calmSinceMs = logbook.nowMs();
            Patience.await("the network is at rest", () -> standsStill(fleet));
            for (Machine machine : fleet.machines()) {
                Patience.await("a stream has caught up", machine.follower()::hasCaughtUp);
                look(machine.api(), logbook);
            }
        }
        return logbook;
    }

    private List<Job> jobs(Fleet fleet, Logbook logbook) {
        SplittableRandom random = new SplittableRandom(seed);
        long endMs = logbook.nowMs() + seconds * 1_000L;
        Map<String, Clerk> clerks = new HashMap<>();
        Saboteur saboteur = new Saboteur(fleet, logbook, clerks, harms, longestFaultMs);
        // On a slow machine the time may be over before each harm has had its turn.
        BooleanSupplier goesOn = () -> logbook.nowMs() < endMs || (faultsAtOnce > 0 && !saboteur.hasBegunEachHarm());
        List<Job> jobs = new ArrayList<>();
        for (Machine machine : fleet.machines()) {
            Clerk clerk = new Clerk(machine.api(), logbook, random.split());
            clerks.put(machine.name(), clerk);
            jobs.add(() -> clerk.workWhile(goesOn, 1_000 / rate));
            jobs.add(() -> watchWhile(goesOn, machine.api(), logbook));
        }
        for (int i = 0; i < faultsAtOnce; i++) {
            SplittableRandom own = random.split();
            jobs.add(() -> saboteur.workWhile(goesOn, own));
        }
        return jobs;
    }

    /** The first failure ends them all. */
    private static void runTogether(List<Job> jobs) throws InterruptedException {
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
        CompletionService<Job> ends = new ExecutorCompletionService<>(threads);
        try {
            for (Job job : jobs) {
                Callable<Job> task = () -> {
                    job.run();
                    return job;
                };
                var _ = ends.submit(task);
            }
            for (int ended = 0; ended < jobs.size(); ended++) {
                ends.take().get();
            }
        } catch (ExecutionException e) {
            throw new AssertionError("the run broke off: " + e.getCause(), e);
        } finally {
            threads.shutdownNow();
            threads.close();
        }
    }

    private static void watchWhile(BooleanSupplier goesOn, Api api, Logbook logbook) {
        while (goesOn.getAsBoolean()) {
            try {
                look(api, logbook);
            } catch (IOException _) {
                // The peer is down or recovering.
            }
            Patience.sleep(LOOK_EVERY_MS);
        }
    }

    private static void look(Api api, Logbook logbook) throws IOException {
        long beganMs = logbook.nowMs();
        Tables before = api.read();
        List<Hold> held = api.held(HOLDS_IN_A_PAGE);
        Tables after = api.read();
        logbook.looks(api.peer().name()).add(new Logbook.Look(beganMs, before, held, after, logbook.nowMs()));
    }

    private static boolean standsStill(Fleet fleet) throws IOException {
        Map<String, Status> before = fleet.statuses();
        Patience.sleep(STILL_MS);
        return fleet.atRest(before) && before.equals(fleet.statuses());
    }
}

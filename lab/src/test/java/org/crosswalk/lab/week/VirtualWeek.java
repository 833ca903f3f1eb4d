package org.crosswalk.lab.week;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.http.Bodies;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.protocol.Step;

/** A small grading week in virtual time. It is judged as an audited one is, and nothing that shows may be held again. */
final class VirtualWeek implements Observer {
    private static final int STUDENTS_AT_A_TIME = 20;

    final Cluster cluster;
    final List<String> breaches = new ArrayList<>();
    private final Registers registers;
    private final Traffic traffic;
    private final Schedule schedule;
    private final Map<String, Set<String>> shown = new HashMap<>();
    private final Map<String, Replay> replays = new HashMap<>();
    private final List<Transaction> sent = new ArrayList<>();
    private int second;

    VirtualWeek(Path folder, int peers, int rows, int rate, long seed) throws IOException {
        registers = Intake.generate(new Plan(peers, rows, seed, List.of("127.0.0.1"), 10_000));
        NetworkFolder.write(registers.plan, registers.consortium, folder.resolve("network"));
        cluster = new Cluster(NetworkReader.read(folder.resolve("network")), seed, Timing.USUAL, this);
        cluster.startAll();
        load();
        for (Campus campus : registers.consortium.campuses()) {
            Tables tables = host(campus.index()).tables();
            Replay replay = new Replay(tables.peer(), campus.family(), this::found);
            List<Step.Change> start = new ArrayList<>();
            for (Table table : tables.peer().tables().values()) {
                tables.rows(table.name()).forEach((key, row) -> start.add(new Step.Change(table, key, row)));
            }
            replay.step(0, List.of(), start);
            replays.put(campus.name(), replay);
        }
        SplittableRandom random = new SplittableRandom(seed);
        traffic = new Traffic(registers, 100, random);
        schedule = new Schedule(rate, random);
    }

    private void load() {
        for (Campus campus : registers.consortium.campuses()) {
            commit(campus, Loader.courses(new Rows(registers, campus)));
        }
        cluster.runUntilQuiet();
        for (Campus campus : registers.consortium.campuses()) {
            for (List<Student> some : Lists.partition(registers.own(campus), STUDENTS_AT_A_TIME)) {
                Rows rows = new Rows(registers, campus);
                commit(
                        campus,
                        some.stream()
                                .flatMap(student -> Loader.edits(rows, student).stream())
                                .toList());
            }
        }
        cluster.runUntilQuiet();
    }

    Host host(int campus) {
        return cluster.host(registers.consortium.campus(campus).name());
    }

    void run(int seconds) {
        for (int end = second + seconds; second < end; second++) {
            long startMs = cluster.nowMs() - 1_000L * second;
            for (Schedule.Slot slot : schedule.second(second)) {
                cluster.runFor(Math.max(0, startMs + slot.dueNanos() / 1_000_000 - cluster.nowMs()));
                for (Transaction transaction : traffic.write(slot)) {
                    if (commit(transaction.origin, transaction.edits) instanceof Outcome.Committed done) {
                        transaction.answer = new Transaction.Answer(done.transaction(), done.stamp());
                        transaction.onAnswer.accept(transaction.answer);
                        sent.add(transaction);
                    }
                }
            }
            cluster.runFor(Math.max(0, startMs + 1_000L * (second + 1) - cluster.nowMs()));
            cluster.hosts().forEach(this::lookAtHolds);
        }
    }

    /** How many holds there are for each reason. */
    Map<String, Integer> holds() {
        Map<String, Integer> counts = new TreeMap<>();
        cluster.hosts().forEach(host -> held(host).forEach(hold -> counts.merge(hold.reason(), 1, Integer::sum)));
        return counts;
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        shown.computeIfAbsent(peer, _ -> new HashSet<>()).addAll(step.transactions());
        if (replays.containsKey(peer)) {
            replays.get(peer).step((int) step.number(), step.transactions(), step.changes());
        }
    }

    /** Lets the network come to rest, and returns all that was wrong. */
    List<String> audit() {
        cluster.runUntilQuiet();
        Writes writes = new Writes(sent);
        for (Campus campus : registers.consortium.campuses()) {
            new Hearing(campus, replays.get(campus.name()).timeline, writes, this::found).judge();
        }
        return breaches;
    }

    private void found(Breach breach) {
        breaches.add(breach.kind() + " " + breach.evidence());
    }

    private void lookAtHolds(Host host) {
        for (Hold hold : held(host)) {
            if (shown.getOrDefault(host.name(), new HashSet<>()).remove(hold.transaction())) {
                breaches.add("second %d: %s holds %s again: %s"
                        .formatted(second, host.name(), hold.transaction(), hold.message()));
            }
        }
    }

    private static List<Hold> held(Host host) {
        return host.engine().held(null, Integer.MAX_VALUE);
    }

    private Outcome commit(Campus campus, List<Edit> edits) {
        Host host = cluster.host(campus.name());
        Outcome outcome = cluster.commit(
                host.name(),
                null,
                Bodies.edits(Commits.body("any", edits), host.tables().peer()));
        if (!(outcome instanceof Outcome.Committed)) {
            breaches.add("second %d: %s answers %s".formatted(second, host.name(), outcome));
        }
        return outcome;
    }
}

package org.crosswalk.lab.week;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.http.Bodies;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;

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
    private final List<Transaction> unsent = new ArrayList<>();
    private final Multiset<String> steps = HashMultiset.create();

    /** For a peer that has lost its disk and shown no step since, what a read would give, and since when. */
    private final Map<String, Read> firstReads = new HashMap<>();

    /** The last step of each engine that is ahead of its readers, and so has holds that no client could see yet. */
    private final Map<String, Long> unpublished = new HashMap<>();

    private record Read(List<Step.Change> rows, long nanos) {}

    private int second;

    VirtualWeek(Path folder, int peers, int rows, int rate, long seed) throws IOException {
        this(folder, peers, rows, rate, seed, Timing.USUAL);
    }

    VirtualWeek(Path folder, int peers, int rows, int rate, long seed, Timing timing) throws IOException {
        this(folder, peers, rows, rate, seed, timing, Habits.STANDARD);
    }

    VirtualWeek(Path folder, int peers, int rows, int rate, long seed, Timing timing, Habits habits)
            throws IOException {
        registers = Intake.generate(new Plan(peers, rows, seed, List.of("127.0.0.1"), 10_000), habits);
        NetworkFolder.write(registers.plan, registers.consortium, folder.resolve("network"));
        cluster = new Cluster(NetworkReader.read(folder.resolve("network")), seed, timing, this);
        cluster.startAll();
        load();
        for (Campus campus : registers.consortium.campuses()) {
            Tables tables = host(campus.index()).tables();
            Replay replay = new Replay(tables.peer(), campus.family(), this::found);
            replay.step(0, List.of(), rows(tables));
            replays.put(campus.name(), replay);
        }
        SplittableRandom random = new SplittableRandom(seed);
        traffic = new Traffic(registers, 100, random);
        schedule = new Schedule(registers, rate, random);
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

    int campuses() {
        return registers.plan.peers();
    }

    Host host(int campus) {
        return cluster.host(registers.consortium.campus(campus).name());
    }

    void run(int seconds) {
        for (int end = second + seconds; second < end; second++) {
            long startMs = cluster.nowMs() - 1_000L * second;
            for (Schedule.Slot slot : schedule.second(second)) {
                cluster.runFor(Math.max(0, startMs + slot.dueNanos() / 1_000_000 - cluster.nowMs()));
                registers.consortium.campuses().forEach(campus -> traffic.closed.set(campus.index(), !serves(campus)));
                unsent.addAll(traffic.write(slot));
                send();
            }
            cluster.runFor(Math.max(0, startMs + 1_000L * (second + 1) - cluster.nowMs()));
            cluster.hosts().stream().filter(VirtualWeek::serves).forEach(this::lookAtHolds);
        }
    }

    /** Replaces a campus's disk, unless that would lose a transaction. */
    boolean wipe(Host host) {
        if (!serves(host) || host.engine().status().onOneDisk() > 0) {
            return false;
        }
        host.wipe();
        host.start();
        return true;
    }

    /** What a campus cannot take just now stays, in its order. */
    private void send() {
        Set<Campus> away = new HashSet<>();
        for (Transaction transaction : List.copyOf(unsent)) {
            if (away.contains(transaction.origin) || !serves(transaction.origin)) {
                away.add(transaction.origin);
                continue;
            }
            unsent.remove(transaction);
            transaction.dueNanos = nowNanos();
            if (commit(transaction.origin, transaction.edits) instanceof Outcome.Committed done) {
                transaction.answer = new Transaction.Answer(done.transaction(), done.stamp());
                transaction.onAnswer.accept(transaction.answer);
                sent.add(transaction);
            }
        }
    }

    private boolean serves(Campus campus) {
        return serves(host(campus.index()));
    }

    static boolean serves(Host host) {
        return host.isUp() && !host.isPaused() && host.engine().status().state().equals("ready");
    }

    private long nowNanos() {
        return TimeUnit.MILLISECONDS.toNanos(cluster.nowMs());
    }

    /** How many holds there are for each reason. */
    Map<String, Integer> holds() {
        Map<String, Integer> counts = new TreeMap<>();
        cluster.hosts().forEach(host -> held(host).forEach(hold -> counts.merge(hold.reason(), 1, Integer::sum)));
        return counts;
    }

    /** The share of the deliveries with none of these campuses on their way that are held, as {@link Outage} counts it. */
    double heldWithNothingMissing(BitSet down) {
        Lane lane = new Lane();
        int complete = 0;
        int held = 0;
        for (Campus campus : registers.consortium.campuses()) {
            int index = campus.index();
            Set<String> holds = new HashSet<>();
            if (!down.get(index)) {
                held(host(index)).forEach(hold -> holds.add(hold.transaction()));
            }
            for (Transaction transaction : sent) {
                Flight flight = new Flight(transaction, requireNonNull(transaction.answer), 0, lane);
                if (flight.stop(index, 0) && !flight.cutOff(index, down)) {
                    complete++;
                    held += holds.contains(flight.answer.transaction()) && !transaction.heldAt.get(index) ? 1 : 0;
                }
            }
        }
        return (double) held / complete;
    }

    @Override
    public void turned(String peer, Engine engine, List<Step> taken) {
        taken.forEach(step -> unpublished.put(peer, step.number()));
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        unpublished.remove(peer, step.number());
        shown.computeIfAbsent(peer, _ -> new HashSet<>()).addAll(step.transactions());
        if (replays.containsKey(peer)) {
            bridgeGap(peer);
            replays.get(peer).step(steps.add(peer, 1) + 1, step.transactions(), step.changes());
        }
    }

    @Override
    public void startedOver(String peer, Tables tables) {
        if (replays.containsKey(peer)) {
            firstReads.put(peer, new Read(rows(tables), nowNanos()));
        }
    }

    private void bridgeGap(String peer) {
        Read read = firstReads.remove(peer);
        if (read != null) {
            int step = steps.add(peer, 1) + 1;
            replays.get(peer).leap(step, List.of(), read.rows());
            replays.get(peer).timeline.gap(step, read.nanos());
        }
    }

    private static List<Step.Change> rows(Tables tables) {
        List<Step.Change> rows = new ArrayList<>();
        for (Table table : tables.peer().tables().values()) {
            tables.rows(table.name()).forEach((key, row) -> rows.add(new Step.Change(table, key, row)));
        }
        return rows;
    }

    /** Lets the network come to rest, and returns all that was wrong. */
    List<String> audit() {
        cluster.runUntilQuiet();
        send();
        cluster.runUntilQuiet();
        replays.keySet().forEach(this::bridgeGap);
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
        if (!unpublished.containsKey(host.name())) {
            bridgeGap(host.name());
            int step = steps.count(host.name());
            Set<String> listed = new HashSet<>(Lists.transform(held(host), Hold::transaction));
            replays.get(host.name()).timeline.looks.add(new Timeline.Look(step, step, 0, listed));
        }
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

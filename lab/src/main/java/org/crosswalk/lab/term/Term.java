package org.crosswalk.lab.term;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.lab.scenario.Scenario;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.jspecify.annotations.Nullable;

/** One seed's term. Each peer has a clerk, who sends a transaction again, under its id, until it has an answer. */
final class Term implements Observer {
    /**
     * @param rate transactions a second, at all peers together
     * @param students no more are registered, so that edits of one student cross each other
     */
    record Settings(
            List<String> shapes,
            List<Keys> kinds,
            List<Work> work,
            List<Mishaps.Fault> faults,
            int seconds,
            int rate,
            int students,
            int commonCourses) {}

    private static final int FAULTS_AT_ONCE = 2;
    private static final int RETRY_MS = 200;
    private static final int READ_EVERY_MS = 1_000;
    private static final int PATIENCE_MS = 600_000;
    private static final int SECONDS_AFTER_A_SCRIPT = 3;
    private static final int FIRST_VALUE_OF_A_SCRIPT = 10_000;
    private static final int VALUES_IN_A_MS = 10;
    /** A row that the clerk has read may have changed before its transaction is taken. */
    private static final Set<String> RIGHTFUL_REFUSALS = Set.of("stale", "missing_row");

    /** To compile one takes longer than a short script does. */
    private static final Cache<Registries, Network> NETWORKS =
            CacheBuilder.newBuilder().maximumSize(16).build();

    final Registries registries;
    final List<Breach> breaches = new ArrayList<>();

    private final Settings settings;
    private final SplittableRandom random;
    private final Roll roll = new Roll();
    private final Map<String, Witness> witnesses = new TreeMap<>();
    private final Set<Host> asked = new HashSet<>();
    private final List<Sent> putOff = new ArrayList<>();
    private final List<Work> deck;
    private final Cluster cluster;
    private final Mishaps mishaps;
    private final long endMs;

    private final @Nullable Script script;

    private Term(Settings settings, long seed, @Nullable Script script) throws IOException {
        this.settings = settings;
        this.script = script;
        random = new SplittableRandom(seed);
        registries = script != null
                ? script.registries()
                : Registries.draw(settings.shapes, settings.kinds, settings.commonCourses, random);
        registries.peers().forEach(peer -> witnesses.put(peer, new Witness(peer, registries, roll)));
        deck = settings.work.stream()
                .flatMap(work -> Collections.nCopies(work.weight, work).stream())
                .toList();
        cluster = new Cluster(networkOf(registries), seed, Timing.USUAL, this);
        endMs = cluster.nowMs() + settings.seconds * 1_000L;
        mishaps = new Mishaps(cluster, settings.faults, random.split(), asked::contains, endMs);
    }

    private static Network networkOf(Registries registries) throws IOException {
        Network network = NETWORKS.getIfPresent(registries) instanceof Network known
                ? known
                : Scenario.networkOf(registries.setting());
        NETWORKS.put(registries, network);
        return network;
    }

    static Term play(Settings settings, long seed) {
        return play(settings, seed, null);
    }

    /** The seed gives only the delays. */
    static Term play(Script script, long seed) {
        long lastMs = script.lines().stream().mapToLong(Script.Line::atMs).max().orElse(0);
        int seconds = (int) (lastMs / 1_000) + SECONDS_AFTER_A_SCRIPT;
        return play(new Settings(List.of(), List.of(), List.of(), List.of(), seconds, 0, 0, 0), seed, script);
    }

    private static Term play(Settings settings, long seed, @Nullable Script script) {
        try {
            Term term = new Term(settings, seed, script);
            term.run();
            return term;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void run() {
        try {
            open();
            cluster.runFor(endMs - cluster.nowMs());
            if (!cluster.runUntil(() -> mishaps.areOver() && asked.isEmpty(), PATIENCE_MS)) {
                throw new AssertionError("a peer never became ready");
            }
            cluster.runUntilQuiet();
            tryAgain();
        } catch (AssertionError e) {
            breaches.add(new Breach("failure", Throwables.getStackTraceAsString(Throwables.getRootCause(e)), 0));
            return;
        }
        cluster.hosts().forEach(host -> breaches.addAll(witness(host.name()).judge(view(host.read()), holds(host))));
        cluster.hosts().forEach(this::judgeStatus);
    }

    private void open() {
        cluster.startAll();
        for (String campus : registries.campuses().keySet()) {
            Sent courses = new Sent(campus, Work.REGISTER, cluster.nowMs());
            clerk(cluster.host(campus), courses).enterCourses(registries.coursesOf(campus));
            if (!(cluster.commit(campus, null, courses.edits) instanceof Outcome.Committed)) {
                throw new AssertionError(campus + " refused its courses");
            }
        }
        for (Host host : cluster.hosts()) {
            work(host);
            watch(host);
        }
        IntStream.range(0, FAULTS_AT_ONCE).forEach(_ -> mishaps.plan());
        if (script != null) {
            script.lines().forEach(line -> cluster.after(Math.max(0, line.atMs() - cluster.nowMs()), () -> act(line)));
        }
    }

    private void act(Script.Line line) {
        Host host = cluster.host(line.peer());
        if (line.isFault()) {
            mishaps.inflict(line);
        } else if (asked.contains(host)) {
            cluster.after(1, () -> act(line));
        } else if (serves(host)) {
            Sent sent = new Sent(host.name(), Work.valueOf(line.deed()), cluster.nowMs());
            sent.words.addAll(line.words());
            sent.isScripted = true;
            roll.skipTo(FIRST_VALUE_OF_A_SCRIPT + line.atMs() * VALUES_IN_A_MS);
            clerk(host, sent).write();
            submit(host, sent);
        }
    }

    Script script() {
        return new Script(
                registries,
                Stream.concat(
                                mishaps.lines.stream(),
                                roll.sent.stream()
                                        .map(sent ->
                                                new Script.Line(sent.atMs, sent.peer, sent.work.name(), sent.words)))
                        .sorted(Comparator.comparingLong(Script.Line::atMs))
                        .toList());
    }

    private Clerk clerk(Host host, Sent sent) {
        return new Clerk(registries, roll, random, host.tables().peer(), view(host.tables()), sent);
    }

    private boolean serves(Host host) {
        return host.isUp() && !host.isPaused() && !mishaps.isWiping(host);
    }

    private void work(Host host) {
        if (script != null) {
            return;
        }
        cluster.after(1 + random.nextInt(2_000 * witnesses.size() / settings.rate), () -> {
            if (cluster.nowMs() >= endMs) {
                return;
            }
            Sent sent = new Sent(host.name(), deck.get(random.nextInt(deck.size())), cluster.nowMs());
            if (serves(host) && (sent.work != Work.REGISTER || roll.students.size() < settings.students)) {
                clerk(host, sent).write();
            }
            submit(host, sent);
        });
    }

    private void submit(Host host, Sent sent) {
        if (sent.edits.isEmpty()) {
            work(host);
        } else {
            roll.sent.add(sent);
            asked.add(host);
            send(host, "request-" + roll.sent.size(), sent);
        }
    }

    private void send(Host host, String id, Sent sent) {
        if (!host.isUp()) {
            cluster.after(RETRY_MS, () -> send(host, id, sent));
            return;
        }
        cluster.submit(host.name(), id, sent.edits, answer -> {
            if (answer instanceof Outcome.Unavailable) {
                cluster.after(RETRY_MS, () -> send(host, id, sent));
                return;
            }
            sent.answer = answer;
            if (!(answer instanceof Outcome.Refused refusal)) {
                sent.then.run();
            } else if (waitsForADelete(sent, refusal)) {
                putOff.add(sent);
            } else if (!RIGHTFUL_REFUSALS.contains(refusal.code())) {
                breaches.add(new Breach(
                        "refused",
                        sent + ": " + refusal,
                        sent.students.stream().findFirst().orElse(0L)));
            }
            asked.remove(host);
            work(host);
        });
    }

    /** It is a known issue that a new number is refused until another peer's delete of one of her exams shows. */
    private boolean waitsForADelete(Sent sent, Outcome.Refused refusal) {
        return sent.work == Work.RENUMBER
                && refusal.message().endsWith("Try again when that delete shows")
                && roll.sent.stream()
                        .anyMatch(other -> other.work == Work.STRIKE
                                && !other.peer.equals(sent.peer)
                                && other.students.equals(sent.students));
    }

    /** At rest, each of those must be taken. */
    private void tryAgain() {
        for (Sent refused : List.copyOf(putOff)) {
            putOff.remove(refused);
            act(new Script.Line(cluster.nowMs(), refused.peer, refused.work.name(), refused.words));
            cluster.runUntil(asked::isEmpty, PATIENCE_MS);
            cluster.runUntilQuiet();
        }
        putOff.forEach(again -> breaches.add(new Breach("refused", again + " at rest", 0)));
    }

    private void watch(Host host) {
        if (serves(host)) {
            witness(host.name()).read(cluster.nowMs(), view(host.read()), holds(host));
            judgeStatus(host);
        }
        if (cluster.nowMs() < endMs) {
            cluster.after(READ_EVERY_MS, () -> watch(host));
        }
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        witness(peer).step(cluster.nowMs(), view(tables), step.transactions());
    }

    @Override
    public void recovered(String peer, Tables tables) {
        witness(peer).step(cluster.nowMs(), view(tables));
    }

    private Witness witness(String peer) {
        return Objects.requireNonNull(witnesses.get(peer));
    }

    private View view(Tables tables) {
        return new View(tables, registries.keys(tables.peer().name()));
    }

    /** No mapping on a cycle computes a key or invents a row, so none has a reason to withhold one. */
    private void judgeStatus(Host host) {
        host.engine()
                .status()
                .stopped()
                .forEach(mapping -> breaches.add(
                        new Breach("stopped", host.name() + " at " + cluster.nowMs() + " ms names " + mapping, 0)));
    }

    private static List<Hold> holds(Host host) {
        return host.engine().held(null, Integer.MAX_VALUE);
    }

    int committed() {
        return (int) roll.sent.stream().filter(Sent::isCommitted).count();
    }

    /** The faults, and the transactions that concern a student, or with 0 all of them, in the order of time. */
    List<String> story(long student) {
        return Stream.concat(
                        mishaps.log.stream(),
                        roll.sent.stream()
                                .filter(sent -> student == 0 || sent.students.contains(student))
                                .map(Sent::toString))
                .sorted(Comparator.comparingLong(line -> Long.parseLong(line.substring(0, line.indexOf(' ')))))
                .toList();
    }
}

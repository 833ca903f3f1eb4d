package org.crosswalk.lab.chase;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.lab.simulation.check.Insides;
import org.crosswalk.lab.simulation.check.Scene;
import org.crosswalk.lab.simulation.check.Violation;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Plays one case on real engines. */
final class ChaseTrial implements Observer {
    private static final long MOST_BYTES = 2_000_000;

    private final ChaseCase played;
    private final boolean isLarge;
    private final Network network;
    private final Cluster cluster;
    private long sentBytes;

    private ChaseTrial(ChaseCase played, boolean isLarge) {
        this.played = played;
        this.isLarge = isLarge;
        network = played.network();
        Timing timing = played.races() ? Timing.drawn(new Random(played.seed())) : Timing.USUAL;
        cluster = new Cluster(network, played.seed(), timing, this);
    }

    /** A large case may send any number of bytes, and prints what each transaction has cost. */
    static Finding play(ChaseCase played, boolean isLarge, boolean isAlsoSequential) {
        try {
            ChaseTrial trial = new ChaseTrial(played, isLarge);
            Finding finding = trial.play();
            if (isAlsoSequential && finding.equals(Finding.EQUAL)) {
                new Insides(new Scene(trial.network, trial.cluster)).settled(0);
            }
            return finding;
        } catch (Violation violation) {
            return new Finding("not sequential", violation.checker() + ": " + violation.getMessage());
        } catch (AssertionError | RuntimeException e) {
            return new Finding("error", e + " " + Violation.frames(e).limit(4).toList());
        }
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        sentBytes += frame.length;
        if (sentBytes > MOST_BYTES && !isLarge) {
            throw new AssertionError("over " + MOST_BYTES + " bytes of frames");
        }
    }

    private Finding play() {
        cluster.startAll();
        cluster.runUntilQuiet();
        Set<Atom> facts = Set.of();
        Finding finding = Finding.EQUAL;
        for (int t = 0; t < played.transactions().size() && finding.equals(Finding.EQUAL); t++) {
            long beganNanos = System.nanoTime();
            facts = commit(facts, played.transactions().get(t));
            if (!played.races() || t + 1 == played.transactions().size()) {
                long quietMs = cluster.runUntilQuiet();
                long tookMs = (System.nanoTime() - beganNanos) / 1_000_000;
                // Shrinking may leave a case that has no solution.
                Optional<Facts> expected = Textbook.chase(facts, played.tgds());
                finding = expected.map(this::compare).orElse(new Finding("no solution", ""));
                if (isLarge) {
                    System.out.printf(
                            "%d facts give %d: %d ms, %d virtual ms, %d kB sent so far%n",
                            facts.size(),
                            expected.orElseThrow().all().size() - facts.size(),
                            tookMs,
                            quietMs,
                            sentBytes / 1000);
                }
            }
        }
        return finding;
    }

    private Set<Atom> commit(Set<Atom> before, List<Atom> changed) {
        Set<Atom> after = ChaseCase.toggled(before, changed);
        List<Edit> edits =
                changed.stream().map(fact -> edit(fact, after.contains(fact))).toList();
        Outcome outcome = cluster.commit(Relation.SOURCE, null, edits);
        if (!(outcome instanceof Outcome.Committed)) {
            throw new AssertionError("the source did not commit: " + outcome);
        }
        return after;
    }

    private Edit edit(Atom fact, boolean inserts) {
        Table table = requireNonNull(
                network.peer(Relation.SOURCE).tables().get(fact.relation().name()));
        List<Value> values = fact.terms().stream().<Value>map(Value.Int::new).toList();
        return inserts
                ? new Edit.Upsert(
                        table, IntStream.range(0, values.size()).boxed().collect(Collectors.toMap(c -> c, values::get)))
                : new Edit.Delete(table, values);
    }

    private Finding compare(Facts expected) {
        List<String> stopped = new ArrayList<>();
        for (Host host : cluster.hosts()) {
            for (Hold hold : host.engine().held(null, 1)) {
                return new Finding("held", hold.message());
            }
            stopped.addAll(host.engine().status().stopped());
        }
        return Finding.comparing(expected, shown(), stopped);
    }

    private Facts shown() {
        Map<Value, Long> nulls = new HashMap<>();
        Function<Value, Long> term = value -> value instanceof Value.Int(long number)
                ? number
                : nulls.computeIfAbsent(value, _ -> -1L - nulls.size());
        Facts shown = new Facts(List.of());
        for (Relation relation : played.relations()) {
            for (List<Value> row :
                    cluster.host(relation.peer()).tables().rows(relation.name()).values()) {
                shown.add(new Atom(relation, row.stream().map(term).toList()));
            }
        }
        return shown;
    }
}

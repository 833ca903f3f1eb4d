package org.crosswalk.lab.tracing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.host.client.Whereabouts;
import org.crosswalk.host.client.Whereabouts.Place;
import org.crosswalk.host.client.Whereabouts.State;
import org.crosswalk.host.http.EngineInformants;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random edits and undos on networks like the demo's, some while a peer is offline. What {@code arrived} says must agree with what happens to the
 * tables. {@code -Dseeds=1000} plays more.
 */
class RandomReceiptsTest {
    private static final int TRANSACTIONS = 14;
    private static final Set<State> PASSING = Set.of(State.SHOWS, State.UNCONCERNED);

    /** A row at a peer. */
    private record Address(String peer, Table table, List<Value> key) {}

    private final List<String> script = new ArrayList<>();
    private final List<String> committed = new ArrayList<>();

    /** By row: the transaction that has last changed its grade, if it did nothing but regrade. */
    private final Map<Address, String> graders = new HashMap<>();

    private final SetMultimap<String, String> namedInStream = HashMultimap.create();
    private boolean hasHeld;

    @SuppressWarnings("NullAway.Init")
    private Network network;

    @SuppressWarnings("NullAway.Init")
    private Cluster cluster;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 30));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void arrivedAgreesWithTheTables(int seed) throws Exception {
        RandomGenerator random = new SplittableRandom(seed);
        VisitingExams exams = new VisitingExams(random);
        network = exams.network;
        script.add(exams.features.toString());
        cluster = new Cluster(network, seed, Timing.USUAL, new Observer() {
            @Override
            public void stepped(String peer, Step step, Tables tables) {
                namedInStream.putAll(peer, step.transactions());
            }
        });
        cluster.startAll();
        cluster.runUntilQuiet();
        for (Edit edit : exams.firstRows()) {
            play("north", List.of(edit), null);
        }
        List<String> peers = List.copyOf(network.peers().keySet());
        for (int i = 0; i < TRANSACTIONS; i++) {
            String away = random.nextInt(3) == 0 ? exams.oneOf(peers) : null;
            String peer = exams.oneOf(List.of("north", "south", exams.oneOf(peers), exams.oneOf(peers)));
            if (random.nextInt(6) == 0) {
                play(originOf(committed.getLast()), List.of(new Edit.Undo(committed.getLast(), null, List.of())), away);
            } else {
                play(peer, exams.edits(cluster.host(peer).tables()), away);
            }
        }
        for (String transaction : committed) {
            requireNoWait(transaction);
        }
    }

    private void play(String peer, List<Edit> edits, @Nullable String away) throws Exception {
        Map<Address, List<Value>> before = rows();
        Stream.ofNullable(away).forEach(name -> cluster.host(name).setOffline(true));
        Outcome outcome = cluster.commit(peer, null, edits);
        script.add("%n%s, with %s away: %s, %s"
                .formatted(peer, away, Lists.transform(edits, VisitingExams::inWords), outcome));
        cluster.runFor(away == null ? 0 : Cluster.QUIET_MS);
        Map<Address, List<Value>> early = rows();
        boolean hadArrived = away != null && outcome instanceof Outcome.Committed done && passes(done.transaction());
        Stream.ofNullable(away).forEach(name -> cluster.host(name).setOffline(false));
        cluster.runUntilQuiet();

        if (outcome instanceof Outcome.Committed done) {
            committed.add(done.transaction());
            require(!hadArrived || early.equals(rows()), "it had arrived, and then changed rows");
            requireNoWait(done.transaction());
            judgePlaces(done.transaction(), before);
            if (edits.stream().anyMatch(edit -> isRetyping(peer, edit, before))) {
                graders.clear();
            }
            judgeLosses(done.transaction(), VisitingExams.isRegrade(edits), before);
        } else {
            require(
                    !VisitingExams.isRegrade(edits)
                            || hasHeld
                            || (outcome instanceof Outcome.Refused refusal
                                    && refusal.code().equals("check")),
                    "a valid regrade is refused");
        }
    }

    private void judgePlaces(String transaction, Map<Address, List<Value>> before) throws Exception {
        Set<String> changed = changedSince(before).map(Address::peer).collect(Collectors.toSet());
        Map<String, Place> places = whereabouts(transaction);
        hasHeld |=
                cluster.hosts().stream().anyMatch(host -> host.engine().status().held() > 0);
        places.forEach((peer, place) -> {
            boolean isHeld = cluster.host(peer).engine().held(null, 100).stream()
                    .anyMatch(hold -> hold.transaction().equals(transaction));
            require(!isHeld || place.state() == State.HOLDS, "it is held, and said to be " + place + " at " + peer);
            if (changed.contains(peer) && !hasHeld) {
                require(place.state() != State.UNCONCERNED, "it has changed rows, and is not meant for " + peer);
                require(
                        namedInStream.containsEntry(peer, transaction),
                        "it has changed rows, and is in no event of " + peer);
            }
        });
    }

    /** A grade that a third peer replaces has lost. Its own peer and the row's home may correct it. */
    private void judgeLosses(String transaction, boolean isRegrade, Map<Address, List<Value>> before) throws Exception {
        String origin = originOf(transaction);
        for (Address row : changedSince(before).toList()) {
            String loser = graders.remove(row);
            if (isRegrade
                    && !hasHeld
                    && before.containsKey(row)
                    && rows().containsKey(row)
                    && VisitingExams.hasGrades(row.table)) {
                graders.put(row, transaction);
                require(
                        loser == null || origin.equals("north") || origin.equals(originOf(loser)) || !passes(loser),
                        "a replaced grade passes: " + loser + " at " + row.peer);
            }
        }
    }

    /** That takes a grade over from the transaction that had entered it, and changes no row. */
    private static boolean isRetyping(String peer, Edit edit, Map<Address, List<Value>> before) {
        return edit instanceof Edit.Update update
                && before.get(new Address(peer, update.table(), update.key())) instanceof List<Value> row
                && VisitingExams.isRegrade(List.of(edit))
                && update.cells().entrySet().stream()
                        .allMatch(cell -> row.get(cell.getKey()).equals(cell.getValue()));
    }

    private void requireNoWait(String transaction) throws Exception {
        whereabouts(transaction)
                .forEach((peer, place) -> require(
                        place.state() != State.IS_TO_GET && place.state() != State.MAY_GET,
                        "at rest it is " + place + " at " + peer + ": " + transaction));
    }

    private void require(boolean holds, String otherwise) {
        assertThat(holds).as("%s, after %s", otherwise, script).isTrue();
    }

    private boolean passes(String transaction) throws Exception {
        return whereabouts(transaction).values().stream().allMatch(place -> PASSING.contains(place.state()));
    }

    private Map<String, Place> whereabouts(String transaction) throws Exception {
        return Whereabouts.of(new EngineInformants(cluster), network, originOf(transaction), transaction);
    }

    private static String originOf(String transaction) {
        return TransactionId.parse(transaction).orElseThrow().origin();
    }

    private Stream<Address> changedSince(Map<Address, List<Value>> before) {
        return Sets.symmetricDifference(before.entrySet(), rows().entrySet()).stream()
                .map(Map.Entry::getKey)
                .distinct();
    }

    private Map<Address, List<Value>> rows() {
        Map<Address, List<Value>> all = new LinkedHashMap<>();
        for (Host host : cluster.hosts()) {
            for (Table table : network.peer(host.name()).tables().values()) {
                host.tables()
                        .rows(table.name())
                        .forEach((key, row) -> all.put(new Address(host.name(), table, key), row));
            }
        }
        return all;
    }
}

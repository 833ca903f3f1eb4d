package org.crosswalk.lab.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.host.client.Trail;
import org.crosswalk.host.client.Whereabouts;
import org.crosswalk.host.client.Whereabouts.Place;
import org.crosswalk.host.client.Whereabouts.State;
import org.crosswalk.host.http.EngineInformants;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;

/** Plays a scenario, asks {@code arrived} before each sentence and {@code why} at the end, and compares the answers with the peers' steps. */
final class TracedScenario {
    private static final int MOST_TRANSACTIONS = 24;
    private static final int MOST_ROWS = 8;
    private static final Set<State> DONE = Set.of(State.SHOWS, State.UNCONCERNED, State.UNREACHABLE_UNCONCERNED);

    /** For one transaction: how many steps each peer had taken when it was first said to have arrived, and how many transactions there were. */
    private record Arrival(Map<String, Progress> steps, int transactions) {}

    /** A step is announced only after its sync, and so is an answer of a real peer. */
    private record Progress(int announced, long taken) {}

    private final Network network;
    private final History history = new History();
    private final EngineBackend backend;
    private final Cluster cluster;
    private final EngineInformants peers;
    private final Map<String, Arrival> arrivals = new HashMap<>();
    private final Set<String> faults = new LinkedHashSet<>();

    private TracedScenario(Network network, long seed) {
        this.network = network;
        backend = new EngineBackend(network, seed, history);
        cluster = backend.cluster();
        peers = new EngineInformants(cluster);
    }

    static Set<String> faults(Scenario scenario, long seed) throws IOException {
        TracedScenario traced = new TracedScenario(scenario.virtualNetwork(), seed);
        scenario.play(new Story(traced.network), traced.backend, traced.history, "seed " + seed, _ -> {
            traced.checkThatNothingFollowsAnArrival();
            return true;
        });
        traced.heal();
        traced.checkThatNothingFollowsAnArrival();
        traced.checkAtRest();
        return traced.faults;
    }

    private void heal() {
        cluster.hosts().stream().filter(Host::isPaused).forEach(Host::resume);
        cluster.hosts().stream().filter(host -> !host.isUp()).forEach(Host::start);
        for (Host host : cluster.hosts()) {
            host.setOffline(false);
            host.neighbours().forEach(neighbour -> cluster.setCut(host.name(), neighbour, false));
        }
        cluster.runUntilQuiet();
    }

    private List<String> transactions() {
        return network.peers().keySet().stream()
                .flatMap(peer -> history.of(peer).stream())
                .flatMap(step -> step.transactions().stream())
                .distinct()
                .toList();
    }

    private Map<String, Place> whereabouts(String transaction) {
        try {
            return Whereabouts.of(peers, network, originOf(transaction), transaction);
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private static String originOf(String transaction) {
        return TransactionId.parse(transaction).orElseThrow().origin();
    }

    /** Only a further transaction can make a peer show more of one that has arrived. */
    private void checkThatNothingFollowsAnArrival() {
        List<String> all = transactions();
        arrivals.values().removeIf(arrival -> arrival.transactions < all.size());
        arrivals.forEach((transaction, arrival) -> arrival.steps.forEach((peer, before) -> {
            if (history.of(peer).stream()
                    .skip(before.announced)
                    .dropWhile(step -> step.number() <= before.taken)
                    .anyMatch(step -> step.transactions().equals(List.of(transaction)))) {
                faults.add(transaction + " had arrived, and then changed rows at " + peer);
            }
        }));
        for (String transaction : all.subList(0, Math.min(all.size(), MOST_TRANSACTIONS))) {
            if (!arrivals.containsKey(transaction)
                    && whereabouts(transaction).values().stream().allMatch(place -> DONE.contains(place.state()))) {
                arrivals.put(
                        transaction,
                        new Arrival(
                                network.peers().keySet().stream()
                                        .collect(Collectors.toMap(peer -> peer, this::progress)),
                                all.size()));
            }
        }
    }

    private Progress progress(String peer) {
        Host host = cluster.host(peer);
        return new Progress(
                history.of(peer).size(), peers.answers(host) ? host.engine().lastStep() : 0);
    }

    private void checkAtRest() throws IOException {
        Map<String, Map<String, Place>> places = new HashMap<>();
        transactions().stream()
                .limit(MOST_TRANSACTIONS)
                .forEach(transaction -> places.put(transaction, whereabouts(transaction)));
        places.forEach((transaction, byPeer) -> byPeer.forEach((peer, place) -> {
            boolean isHeldInVain = place.state() == State.HOLDS
                    && cluster.host(peer).engine().status().held() == 0;
            if (place.state() == State.IS_TO_GET || isHeldInVain) {
                faults.add("at rest, " + transaction + " is " + place + " at " + peer);
            }
        }));
        for (Host host : cluster.hosts()) {
            for (Table table : network.peer(host.name()).tables().values()) {
                for (Step.Change row : host.engine().rows(table, null, MOST_ROWS)) {
                    checkRow(host.name(), peers.why(host.name(), table, row.key()), places);
                }
            }
        }
    }

    /** Each value has a source that shows, whose transaction is meant for this peer, and whose trail leads to its origin. */
    private void checkRow(String peer, JsonNode row, Map<String, Map<String, Place>> places) {
        String name = peer + "." + row.path("table").asText() + row.path("key");
        for (JsonNode cell : row.path("cells")) {
            JsonNode value = row.path("row").path(cell.path("column").asText());
            List<JsonNode> shown = cell.path("sources")
                    .valueStream()
                    .filter(source -> source.path("state").asText().equals("shown"))
                    .toList();
            if (!shown.stream()
                    .map(source -> source.path("value"))
                    .toList()
                    .equals(value.isNull() ? List.of() : List.of(value))) {
                faults.add(name + " shows " + value + ", but has " + cell);
            }
            shown.stream()
                    .map(source -> source.path("transaction").asText())
                    .filter(transaction ->
                            places.getOrDefault(transaction, Map.of()).get(peer) instanceof Place place
                                    && place.state() == State.UNCONCERNED)
                    .forEach(transaction -> faults.add(
                            name + " shows " + value + " of " + transaction + ", which is not meant for there"));
        }
        for (Trail trail : Trail.behind(row, peers, network)) {
            if (trail.hops().stream().anyMatch(hop -> hop.problem() != null)
                    || !trail.hops().getLast().peer().equals(originOf(trail.transaction()))) {
                faults.add("the trail of " + trail.transaction() + " from " + name + " is "
                        + trail.hops().stream()
                                .limit(8)
                                .map(hop -> hop.mapping() + (hop.problem() == null ? "" : " (no rows)"))
                                .toList());
            }
        }
    }
}

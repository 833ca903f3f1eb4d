package org.crosswalk.lab.reference;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Catalogue;
import org.jspecify.annotations.Nullable;

/** All peers after some transactions, which have run one at a time and each in phases. */
final class Chase {
    /** What all chases of one network share. */
    record Setting(Catalogue catalogue, Firings firings, Budget budget) {}

    /** A fact on its way from one peer to another, or to itself. */
    record Shipment(String sender, String receiver, Statement statement, int depth, Stamp insertedIn) {}

    /** How the links of an absence stand: the chases with and without the transactions that they have missed. */
    private record Lag(Absence absence, Chase whole, Chase without) {
        Lag then(Transaction transaction) {
            boolean isMissed = absence.misses(transaction.stamp());
            return new Lag(absence, whole.then(transaction), isMissed ? without : without.then(transaction));
        }

        Stream<Shipment> carried() {
            return without.shipments().stream()
                    .filter(each -> absence.stops(each.sender(), each.receiver()))
                    .filter(each -> !absence.hasRetracted() || whole.shipments().contains(each));
        }
    }

    private static final int QUIET_PHASES = 2;

    private final Setting setting;
    private final Map<String, State> states = new TreeMap<>();
    private final Map<Transaction, Chase> sequels = new HashMap<>();
    private final Map<Absence, Chase> absences = new HashMap<>();
    private final @Nullable Lag lag;
    private @Nullable Set<Shipment> shipments;

    Chase(Setting setting) {
        this.setting = setting;
        lag = null;
        Catalogue catalogue = setting.catalogue();
        catalogue.network().peers().keySet().forEach(peer -> states.put(peer, new State(new Site(catalogue, peer))));
    }

    private Chase(Chase earlier, @Nullable Lag lag) {
        this.lag = lag;
        setting = earlier.setting;
        earlier.states.forEach((peer, state) -> states.put(peer, new State(state)));
    }

    Meaning meaning(String peer) {
        return state(peer).history().meaning();
    }

    /** The chase after one more transaction. This one stays as it is, so histories share their common start. */
    Chase then(Transaction transaction) {
        return sequels.computeIfAbsent(transaction, _ -> {
            Chase next = new Chase(this, lag == null ? null : lag.then(transaction));
            next.run(transaction);
            return next;
        });
    }

    /** The same, for transactions that come during an absence. */
    Chase during(Absence absence) {
        return lag != null
                ? this
                : absences.computeIfAbsent(absence, _ -> new Chase(this, new Lag(absence, this, this)));
    }

    /** All that the links carry in the end. */
    private Set<Shipment> shipments() {
        if (shipments == null) {
            Set<Shipment> all = new LinkedHashSet<>();
            deriveFromLogs(all::add);
            shipments = all;
        }
        return shipments;
    }

    private void run(Transaction transaction) {
        State origin = state(setting.catalogue().peer(transaction.stamp().origin()));
        if (origin.log(transaction, true)) {
            states.values().forEach(state -> state.beginPhase(-1));
            deriveFromLogs(_ -> {}).forEach((peer, derived) -> {
                State state = state(peer);
                state.endPhase(derived.facts());
                state.cuts().accept(state.before());
            });
        }
        origin.log(transaction, false);
        runPhases();
        states.values().forEach(state -> state.endTransaction(transaction.stamp()));
    }

    private void runPhases() {
        Map<String, Derivation> derived = Map.of();
        boolean cutsMore = true;
        for (int phase = 0, quiet = 0; quiet < QUIET_PHASES; phase++) {
            for (State state : states.values()) {
                state.beginPhase(phase);
            }
            quiet++;
            // With the same cuts and the same verdicts, a phase has the same facts as the last.
            if (cutsMore || !derived.values().stream().allMatch(Derivation::stillHolds)) {
                derived = deriveFromLogs(_ -> {});
                cutsMore = false;
                for (Map.Entry<String, Derivation> peer : derived.entrySet()) {
                    State state = state(peer.getKey());
                    if (state.endPhase(peer.getValue().facts())) {
                        quiet = 0;
                        cutsMore |= state.cuts().accept(state.before());
                    }
                }
            }
        }
    }

    /** The least fixpoint. Verdicts and cuts depend only on the phase before, so the order of the steps does not matter. */
    private Map<String, Derivation> deriveFromLogs(Consumer<Shipment> watcher) {
        Map<String, Derivation> peers = new LinkedHashMap<>();
        Consumer<Shipment> arrival = each -> Objects.requireNonNull(peers.get(each.receiver()))
                .arrive(each.statement(), each.depth(), each.insertedIn());
        Consumer<Shipment> links = watcher.andThen(each -> {
            if (lag == null || !lag.absence().stops(each.sender(), each.receiver())) {
                arrival.accept(each);
            }
        });
        states.forEach((name, state) -> peers.put(name, new Derivation(state, setting, links)));
        if (lag != null) {
            lag.carried().forEach(arrival);
        }
        boolean goesOn;
        do {
            goesOn = false;
            for (Derivation peer : peers.values()) {
                goesOn |= peer.step();
            }
        } while (goesOn);
        return peers;
    }

    private State state(String peer) {
        return Objects.requireNonNull(states.get(peer), peer);
    }
}

package org.crosswalk.lab.reference;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Catalogue;

/** All peers after some transactions, which have run one at a time and each in phases. */
final class Chase {
    /** What all chases of one network share. */
    record Setting(Catalogue catalogue, Firings firings, Budget budget) {}

    private static final int QUIET_PHASES = 2;

    private final Setting setting;
    private final Map<String, State> states = new TreeMap<>();
    private final Map<Transaction, Chase> sequels = new HashMap<>();

    Chase(Setting setting) {
        this.setting = setting;
        Catalogue catalogue = setting.catalogue();
        catalogue.network().peers().keySet().forEach(peer -> states.put(peer, new State(new Site(catalogue, peer))));
    }

    private Chase(Chase earlier) {
        setting = earlier.setting;
        earlier.states.forEach((peer, state) -> states.put(peer, new State(state)));
    }

    Meaning meaning(String peer) {
        return state(peer).history().meaning();
    }

    /** The chase after one more transaction. This one stays as it is, so histories share their common start. */
    Chase then(Transaction transaction) {
        return sequels.computeIfAbsent(transaction, _ -> {
            Chase next = new Chase(this);
            next.run(transaction);
            return next;
        });
    }

    private void run(Transaction transaction) {
        state(setting.catalogue().peer(transaction.stamp().origin())).log(transaction);
        Map<String, Derivation> derived = Map.of();
        boolean cutsMore = true;
        for (int phase = 0, quiet = 0; quiet < QUIET_PHASES; phase++) {
            for (State state : states.values()) {
                state.beginPhase(phase);
            }
            quiet++;
            // With the same cuts and the same verdicts, a phase has the same facts as the last.
            if (cutsMore || !derived.values().stream().allMatch(Derivation::stillHolds)) {
                derived = deriveFromLogs();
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
        states.values().forEach(state -> state.endTransaction(transaction.stamp()));
    }

    /** The least fixpoint. Verdicts and cuts depend only on the phase before, so the order of the steps does not matter. */
    private Map<String, Derivation> deriveFromLogs() {
        Map<String, Derivation> peers = new LinkedHashMap<>();
        states.forEach((name, state) ->
                peers.put(name, new Derivation(state, setting, peer -> Objects.requireNonNull(peers.get(peer)))));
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

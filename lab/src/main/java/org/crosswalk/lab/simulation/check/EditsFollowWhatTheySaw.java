package org.crosswalk.lab.simulation.check;

import java.util.HashMap;
import java.util.Map;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Step;

/** Promise 5: a transaction is later than all that its origin had shown when it was sent, however wrong the clocks are. */
final class EditsFollowWhatTheySaw implements Checker {
    private final Map<String, Long> latestShown = new HashMap<>();
    private final Map<Attempt, Long> latestSeen = new HashMap<>();

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        step.transactions().forEach(transaction -> latestShown.merge(peer, clock(transaction), Math::max));
    }

    @Override
    public void startedOver(String peer, Tables tables) {
        latestShown.remove(peer);
        latestSeen.keySet().removeIf(attempt -> attempt.peer().equals(peer));
    }

    @Override
    public void submitted(Attempt attempt) {
        latestSeen.put(attempt, latestShown.getOrDefault(attempt.peer(), 0L));
    }

    @Override
    public void acknowledged(Attempt attempt, String transaction) {
        long seen = latestSeen.getOrDefault(attempt, 0L);
        if (clock(transaction) <= seen) {
            throw new Violation(this, attempt + " is not later than " + seen + ", which its origin had shown");
        }
    }

    private static long clock(String transaction) {
        return Long.parseLong(transaction.substring(transaction.indexOf(':') + 1));
    }
}

package org.crosswalk.lab.faults;

import java.util.function.Consumer;
import org.crosswalk.model.api.Hold;

/** Promises 2 and 5. Nothing is listed as waiting for a peer unless there is a fault, or was one a short while before. */
record WaitingEnds(long withinMs) implements Checker {
    @Override
    public void check(Logbook logbook, String peer, Consumer<String> complain) {
        for (Logbook.Look look : logbook.looks(peer)) {
            if (logbook.faults.stream().noneMatch(fault -> fault.overlaps(look.beganMs() - withinMs, look.endedMs()))) {
                look.held().stream()
                        .filter(hold -> hold.reason().equals("waiting_for_peer"))
                        .map(Hold::message)
                        .forEach(message -> complain.accept(
                                "at %d ms all peers are there, but %s".formatted(look.beganMs(), message)));
            }
        }
    }
}

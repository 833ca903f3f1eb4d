package org.crosswalk.lab.faults;

import com.google.common.base.Splitter;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.crosswalk.model.api.Hold;

/** Promise 2. However long one peer stays away, no wait names only others. */
record WaitsNameAbsentPeers(long withinMs) implements Checker {
    /** Until then a silent peer cannot be told from a slow one: a heartbeat, and four seconds of patience. */
    private static final long UNNOTICED_MS = 5_000;

    @Override
    public List<String> peers(Ring ring) {
        return ring.namesWithLaptops();
    }

    @Override
    public void check(Logbook logbook, String peer, Consumer<String> complain) {
        for (Logbook.Look look : logbook.looks(peer)) {
            List<String> absent = logbook.faultsAndLags()
                    .filter(fault -> fault.overlaps(look.beganMs() - withinMs, look.endedMs()))
                    .flatMap(fault -> fault.touched().stream())
                    .flatMap(away -> Stream.of(away, Offices.laptopOf(Ring.index(away))))
                    .toList();
            // One that is cut off itself cannot know better.
            for (Hold hold : absent.contains(peer) || hasJustLeft(logbook, look) ? List.<Hold>of() : look.held()) {
                if (hold.reason().equals("waiting_for_peer")
                        && Collections.disjoint(absent, Splitter.on(' ').splitToList(hold.message()))) {
                    complain.accept("at %d ms only %s are away, but %s says: %s"
                            .formatted(look.beganMs(), absent, hold.transaction(), hold.message()));
                }
            }
        }
    }

    private static boolean hasJustLeft(Logbook logbook, Logbook.Look look) {
        return logbook.faults.stream()
                .anyMatch(fault -> logbook.ring.names().containsAll(fault.touched())
                        && fault.fromMs() > look.beganMs() - UNNOTICED_MS
                        && fault.fromMs() <= look.endedMs());
    }
}

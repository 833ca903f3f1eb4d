package org.crosswalk.lab.faults;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Holds the record of a run against one promise, a peer at a time. */
interface Checker {
    /** A broken state tends to last for many views, and the first few complaints say it all. */
    int COMPLAINTS_KEPT = 3;

    /** All the checkers, for peers that must converge within this time. */
    static List<Checker> all(long withinMs) {
        return List.of(
                new NothingAcknowledgedIsLost(),
                new TransactionsAreWhole(),
                new OriginsKeepTheirOrder(),
                new ReadsKeepTheSchema(),
                new RowsHaveSupport(),
                new RemarksStand(),
                new TimetablesMatchTheirSheets(),
                new TimetablesConverge(),
                new ReportCardsAreWhole(),
                new WaitingEnds(withinMs),
                new WaitsNameAbsentPeers(withinMs),
                new PeersConverge(withinMs),
                new ConnectedPeersGoOn(withinMs));
    }

    void check(Logbook logbook, String peer, Consumer<String> complain);

    default List<String> peers(Ring ring) {
        return ring.names();
    }

    default List<String> complaints(Logbook logbook) {
        return peers(logbook.ring).parallelStream()
                .flatMap(peer -> {
                    List<String> found = new ArrayList<>();
                    check(logbook, peer, complaint -> {
                        if (found.size() < COMPLAINTS_KEPT) {
                            found.add(peer + ": " + complaint);
                        }
                    });
                    return found.stream();
                })
                .toList();
    }

    static void compare(String what, Set<?> expected, Set<?> actual, Consumer<String> complain) {
        if (!expected.equals(actual)) {
            complain.accept(
                    "%s: missing %s, extra %s".formatted(what, someOf(expected, actual), someOf(actual, expected)));
        }
    }

    private static List<?> someOf(Set<?> these, Set<?> butNot) {
        return these.stream()
                .filter(one -> !butNot.contains(one))
                .limit(COMPLAINTS_KEPT)
                .toList();
    }
}

package org.crosswalk.lab.simulation.second;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.completion.Gap;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.protocol.Hold;
import org.jspecify.annotations.Nullable;

/**
 * What a peer has after one turn, and what it says of the transactions that have been committed anywhere.
 *
 * @param shown those that have had their turn here, whether or not a constraint holds them
 * @param doubtful more of those, in order, that were on a lost disk. Any from some point on may have been lost with it.
 * @param pending those that have not had their turn
 * @param shownBefore those that it said it showed at its last sight, unless a crash or an old copy may have undone that
 * @param gaps where more may come of those that it shows
 * @param isMisled whether an old copy that nobody has noticed keeps it from knowing what it shows
 * @param previous its last sight, on the same terms as {@code shownBefore}
 */
public record Sight(
        Tables tables,
        List<Hold> holds,
        List<Transaction> shown,
        List<Transaction> doubtful,
        List<Transaction> pending,
        Set<Stamp> shownBefore,
        List<Gap> gaps,
        boolean isMisled,
        @Nullable Sight previous) {
    /** Whether its tables must be just the meaning of what it shows. */
    boolean isExact() {
        return gaps.isEmpty();
    }

    String peer() {
        return tables.peer().name();
    }

    /** Every set that it may really show, the largest first. */
    List<List<Transaction>> readings() {
        return IntStream.rangeClosed(0, doubtful.size())
                .mapToObj(lost -> Stream.concat(
                                shown.stream(), doubtful.stream().limit(doubtful.size() - lost))
                        .toList())
                .toList();
    }
}

package org.crosswalk.recovery;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.crosswalk.completion.Completion;
import org.crosswalk.exchange.Carriers;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Resender;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Seals;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** Sends some neighbours everything again, a chunk at a time, and goes on after a restart where it had got to. */
final class Resending {
    private final Batch batch;
    private final Resender resender;
    private final Completion completion;

    private final Seals seals;

    /** What was claimed when the current repair began. A later claim is on a message that takes its usual course. */
    private @Nullable Set<Stamp> claimed;

    Resending(Recovery.Parts parts) {
        batch = parts.shared().batch();
        resender = parts.exchange().resender();
        completion = parts.completion();
        seals = parts.shared().seals();
    }

    /** Notes the tokens that this start draws as ones that no retraction may take back. */
    void noteSeries(long series) {
        batch.put(Space.SERIES.key().fixed64(series), Batch.NOTHING);
    }

    /** A job is named by the id of the peer that has started over. */
    void rewind(int job) {
        batch.delete(key(job));
        claimed = null;
    }

    /** Returns whether there was anything left. */
    boolean next(int job, Collection<Neighbour> neighbours, Stamp repair) {
        return next(job, neighbours, repair, _ -> false);
    }

    /**
     * The same for a peer that has dropped messages. A stuck repair holds nothing, so the transactions that they may have been
     * of travel under their own stamps, and are claimed wherever they get stuck. So do the unsealed ones of their
     * origins, which would otherwise overtake them. A new claim on one that was complete would have a recovering peer hold it.
     */
    boolean nextAfterLoss(int job, Collection<Neighbour> neighbours, Stamp repair) {
        Set<Stamp> stuck = claimed == null
                ? completion.claimedHere().stream()
                        .filter(stamp -> !stamp.isRepair())
                        .collect(Collectors.toSet())
                : claimed;
        Set<Integer> origins = stuck.stream().map(Stamp::origin).collect(Collectors.toSet());
        boolean hasMore = next(
                job,
                neighbours,
                repair,
                stamp -> stuck.contains(stamp)
                        || (!seals.has(stamp)
                                && (stamp.origin() == repair.origin() || origins.contains(stamp.origin()))));
        claimed = hasMore ? stuck : null;
        return hasMore;
    }

    private boolean next(int job, Collection<Neighbour> neighbours, Stamp repair, Predicate<Stamp> isInFlight) {
        Set<String> names = new HashSet<>();
        neighbours.forEach(neighbour -> names.add(neighbour.name));
        byte[] reached = batch.get(key(job));
        Resender.Chunk chunk = resender.after(reached == null ? null : RowId.read(new Decoder(reached)), names, repair);
        RowId last = chunk.last();
        if (last != null) {
            batch.put(key(job), last.write(new Encoder()));
            var inFlight = Carriers.extract(chunk.outgoing(), isInFlight, seals);
            // News goes first, so that no twin arrives before its end and is passed on as if it lived.
            inFlight.forEach((stamp, all) ->
                    completion.relay(stamp, only(all, whole -> new Delivery(whole.row(), List.of(), whole.news()))));
            inFlight.forEach((stamp, all) ->
                    completion.relay(stamp, only(all, whole -> new Delivery(whole.row(), whole.adverts(), List.of()))));
            completion.spread(repair, chunk.outgoing());
        }
        return last != null;
    }

    /** Sends the last message of a repair, which may tell the neighbour to take back all from before this peer started over. */
    void finish(Neighbour neighbour, Stamp repair, boolean retracts) {
        completion.post(neighbour.name, repair, retracts ? Errands.retract(series()) : Errands.giveBack(List.of()));
        neighbour.set(Neighbour.Fact.RETRACTION, neighbour.port.last());
    }

    /** The tokens that no retraction may take back. */
    long[] series() {
        List<Long> series = new ArrayList<>();
        batch.forEach(
                Space.SERIES.key(), (key, _) -> series.add(Decoder.ofKey(key).fixed64()));
        return Longs.toArray(series);
    }

    private static Map<String, List<Delivery>> only(
            Map<String, List<Delivery>> outgoing, UnaryOperator<Delivery> part) {
        return Maps.transformValues(
                outgoing,
                deliveries -> deliveries.stream()
                        .map(part)
                        .filter(some ->
                                !(some.adverts().isEmpty() && some.news().isEmpty()))
                        .toList());
    }

    private static Encoder key(int job) {
        return Space.RESENT.key().fixed32(job);
    }
}

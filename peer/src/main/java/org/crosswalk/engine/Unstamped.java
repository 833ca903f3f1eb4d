package org.crosswalk.engine;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.crosswalk.exchange.Amendment;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Gate;
import org.crosswalk.exchange.Reader;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Writer;
import org.crosswalk.request.Intake;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * A transaction that a {@link Job} has prepared. Its stamp must come after those that were given meanwhile, and so was not
 * known. It has run under a <em>blank</em> instead: a random clock after all real ones, which never leaves this process.
 * Clocks are always written as eight plain bytes, so the real one can be put in its place.
 */
@SuppressWarnings("ArrayRecordComponent")
record Unstamped(
        Stamp blank,
        Intake.Accepted request,
        byte[] page,
        Map<String, List<byte[]>> outgoing,
        List<Amendment> amendments,
        Showing showing)
        implements Prepared {
    private static final int DELIVERIES_PER_PIECE = 100;

    static Stamp blank(int origin, long nonce) {
        Stamp repair = new Stamp(new SplittableRandom(nonce).nextLong(1L << 62, 7L << 60), origin).nextRepair();
        return new Stamp(repair.clock() - 1, origin);
    }

    static Unstamped of(Prepared.Commit commit) {
        Map<String, List<byte[]>> outgoing = new LinkedHashMap<>();
        commit.outgoing()
                .forEach((neighbour, deliveries) -> outgoing.put(
                        neighbour,
                        Lists.partition(deliveries, DELIVERIES_PER_PIECE).stream()
                                .map(Unstamped::encode)
                                .toList()));
        return new Unstamped(
                commit.stamp(), commit.request(), commit.page(), outgoing, commit.amendments(), commit.showing());
    }

    /** Fills in the stamp, here and in the batch that has just taken over the job's writes. */
    Prepared.Commit stamp(Stamp stamp, Batch batch) {
        byte[] from = Longs.toByteArray(blank.clock());
        byte[] to = Longs.toByteArray(stamp.clock());
        batch.patch(bytes -> replace(bytes, from, to));
        replace(page, from, to);
        Map<String, List<Delivery>> deliveries = new LinkedHashMap<>();
        outgoing.forEach((neighbour, pieces) -> {
            pieces.forEach(piece -> replace(piece, from, to));
            deliveries.put(
                    neighbour,
                    pieces.stream().flatMap(piece -> decode(piece).stream()).toList());
        });
        return new Prepared.Commit(
                stamp, request, page, deliveries, amendments, showing(any -> any.equals(blank) ? stamp : any));
    }

    private Showing showing(UnaryOperator<Stamp> fill) {
        Set<Exchange.Arrival> closed = new LinkedHashSet<>();
        for (Exchange.Arrival arrival : showing.closed()) {
            Gate gate = arrival.gate();
            List<Stamp> needs = gate.needs().stream().map(fill).toList();
            closed.add(new Exchange.Arrival(
                    arrival.row(),
                    new Gate(fill.apply(gate.carrier()), needs, gate.edits(), gate.returned(), false, gate.crowded())));
        }
        return new Showing(
                Set.copyOf(showing.transactions().stream().map(fill).toList()),
                showing.changes(),
                showing.rows(),
                closed);
    }

    private static byte[] encode(List<Delivery> deliveries) {
        Encoder out = new Encoder();
        return out.list(deliveries, new Writer(out)::delivery).toBytes();
    }

    private static List<Delivery> decode(byte[] piece) {
        Decoder in = new Decoder(piece);
        return in.list(new Reader(in)::delivery);
    }

    private static boolean replace(byte[] bytes, byte[] from, byte[] to) {
        boolean isFound = false;
        for (int i = 0; i + from.length <= bytes.length; i++) {
            if (bytes[i] == from[0] && Arrays.equals(bytes, i, i + from.length, from, 0, from.length)) {
                System.arraycopy(to, 0, bytes, i, to.length);
                isFound = true;
            }
        }
        return isFound;
    }
}

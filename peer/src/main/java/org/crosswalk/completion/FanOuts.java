package org.crosswalk.completion;

import java.util.ArrayDeque;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.FanOut;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.log.Log;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/** The fan-outs that are not yet all made. Each is a debt of its wave, over a restart too, and they take turns. */
final class FanOuts {
    /** {@code horizon} is the peer's clock when it was cut off. */
    private record Open(long number, Wave wave, long horizon, FanOut fanOut) {}

    /** Most have little left, and each keeps its origin's later transactions unsealed, however long the turns are. */
    private static final int SLICES_PER_TURN = 4;

    private final Batch batch;
    private final Exchange exchange;
    private final Debts debts;
    private final Queue<Open> open = new ArrayDeque<>();
    private long lastNumber;

    FanOuts(Batch batch, Exchange exchange, Debts debts) {
        this.batch = batch;
        this.exchange = exchange;
        this.debts = debts;
        batch.forEach(Space.FAN_OUT.key(), (key, value) -> {
            Decoder in = new Decoder(value);
            lastNumber = Decoder.ofKey(key).fixed64();
            list(new Open(lastNumber, new Wave(Stamp.read(in), in.integer()), in.number(), FanOut.read(in)));
        });
    }

    void add(Wave wave, FanOut fanOut) {
        Open next = new Open(++lastNumber, wave, Log.clockIn(batch), fanOut);
        Encoder out = wave.carrier().write(new Encoder()).number(wave.depth()).number(next.horizon());
        batch.put(key(next), fanOut.write(out));
        list(next);
    }

    /** The clocks of the own transactions whose own messages are not all made. */
    NavigableSet<Long> own() {
        NavigableSet<Long> clocks = new TreeSet<>();
        for (Open next : open) {
            if (next.wave().depth() == 1) {
                clocks.add(next.wave().carrier().clock());
            }
        }
        return clocks;
    }

    boolean hasAny(Predicate<Wave> maySend) {
        return !open.isEmpty() && open.stream().anyMatch(next -> maySend.test(next.wave()));
    }

    /** Makes and hands over one slice each of the next few fan-outs whose waves may be sent. */
    void advance(Predicate<Wave> maySend, BiConsumer<Wave, Exchange.Result> send) {
        for (int tries = open.size(), slices = 0; tries > 0 && slices < SLICES_PER_TURN; tries--) {
            Open next = open.remove();
            if (maySend.test(next.wave())) {
                slices++;
                send.accept(
                        next.wave(), exchange.goOn(next.fanOut(), next.wave().carrier(), next.horizon()));
            }
            if (next.fanOut().isDone()) {
                batch.delete(key(next));
                debts.pay(next.wave());
            } else {
                open.add(next);
            }
        }
    }

    private void list(Open next) {
        open.add(next);
        debts.add(next.wave());
    }

    private static Encoder key(Open next) {
        return Space.FAN_OUT.key().fixed64(next.number());
    }
}

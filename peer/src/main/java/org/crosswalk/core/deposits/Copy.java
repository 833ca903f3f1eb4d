package org.crosswalk.core.deposits;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/** What one neighbour has of one log: all that was short of copies when it was sent, up to {@link #kept}. */
final class Copy {
    private static final int MOST_UNCONFIRMED = 2_000;
    private static final int MOST_UNCONFIRMED_BYTES = 1 << 20;

    /** On a new connection, which on a poor line may not last for a large frame. The window grows by what is confirmed. */
    private static final int FIRST_WINDOW_BYTES = 12 << 10;

    private record Sent(Tau stamp, int bytes, long atMs) {}

    private final Deque<Sent> unconfirmed = new ArrayDeque<>(2);
    private int unconfirmedBytes;
    private int windowBytes = FIRST_WINDOW_BYTES;
    private Tau kept = Tau.NONE;
    private Tau sent = Tau.NONE;
    private boolean isRefilling;

    /** Confirmations up to this one are still to come for what is forgotten. Nothing is sent meanwhile, which they would vouch for too. */
    private Tau stale = Tau.NONE;

    /** One that has nothing, and is sent the whole log. */
    static Copy toRefill() {
        Copy copy = new Copy();
        copy.isRefilling = true;
        return copy;
    }

    static Copy read(Decoder in) {
        Copy copy = new Copy();
        copy.sent = copy.kept = in.tau();
        copy.isRefilling = in.flag();
        return copy;
    }

    void write(Encoder out) {
        out.tau(kept).flag(isRefilling);
    }

    Tau kept() {
        return kept;
    }

    Tau sent() {
        return sent;
    }

    boolean isRefilling() {
        return isRefilling;
    }

    void endRefill() {
        isRefilling = false;
    }

    /** When the oldest deposit that it has not confirmed was sent. */
    OptionalLong oldestUnconfirmedMs() {
        return unconfirmed.isEmpty() ? OptionalLong.empty() : OptionalLong.of(unconfirmed.element().atMs);
    }

    /** Sends the entries between these two, as far as there is room. Returns whether that is all. A refill skips none. */
    boolean send(BiConsumer<Tau, byte[]> deposit, Entries entries, Tau after, Tau upTo, long nowMs) {
        sent = isRefilling ? sent : Tau.max(sent, after);
        if (sent.isBefore(upTo) && hasRoom()) {
            entries.scan(sent, (stamp, encrypted) -> {
                deposit.accept(stamp, encrypted);
                sent = stamp;
                unconfirmed.add(new Sent(stamp, encrypted.length, nowMs));
                unconfirmedBytes += encrypted.length;
                return sent.isBefore(upTo) && hasRoom();
            });
        }
        return sent.isAtLeast(upTo);
    }

    private boolean hasRoom() {
        return unconfirmed.size() < MOST_UNCONFIRMED && unconfirmedBytes < windowBytes;
    }

    /** Tells of each entry that is newly confirmed. */
    void confirm(Tau upTo, Consumer<Tau> each) {
        stale = upTo.isAtLeast(stale) ? Tau.NONE : stale;
        while (!unconfirmed.isEmpty() && unconfirmed.element().stamp.isAtMost(upTo)) {
            Sent first = unconfirmed.remove();
            unconfirmedBytes -= first.bytes;
            windowBytes = Math.min(MOST_UNCONFIRMED_BYTES, windowBytes + first.bytes);
            kept = first.stamp;
            each.accept(kept);
        }
    }

    /** It is to be sent all again, on the same connection. */
    void forget() {
        Tau awaited = unconfirmed.isEmpty() ? stale : unconfirmed.getLast().stamp;
        kept = Tau.NONE;
        disconnected();
        stale = awaited;
    }

    /** Whether it cannot be sent anything until it has answered. */
    boolean isStale() {
        return stale.isSome();
    }

    void disconnected() {
        stale = Tau.NONE;
        sent = kept;
        unconfirmed.clear();
        unconfirmedBytes = 0;
        windowBytes = FIRST_WINDOW_BYTES;
    }
}

package org.crosswalk.recovery;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import org.crosswalk.exchange.Stamp;
import org.jspecify.annotations.Nullable;

/** One connection, from when it opens or either end starts over. */
final class Session {
    /** {@code number} is its place among the deposits of this session. */
    record InFlight(long number, long clock, int bytes) {}

    final long connection;
    /** Completion's frames of this turn, which leave once the turn's version is known. */
    final List<byte[]> frames = new ArrayList<>();

    @Nullable
    Hello heard;

    Hello.@Nullable Progress told;
    boolean isOpen;
    /** The neighbour has, or has been sent, every {@link LogEnd} from before this turn. */
    boolean hasLogEnds;

    /** The neighbour has been sent the {@link GivenDefaults}, if there are any. */
    boolean hasDefaults;

    /** Deposits that leave with this turn. */
    final List<Deposit> deposits = new ArrayList<>();

    final Queue<InFlight> unconfirmed = new ArrayDeque<>();
    long unconfirmedBytes;
    /** All own transactions after the first of these clocks and up to the second have been sent. */
    long sentAfter;

    long sent;
    long accompanied;
    /** The latest transactions of other origins whose messages have left. */
    final SequencedSet<Stamp> relayed = new LinkedHashSet<>();
    /** How many deposits have left. */
    long deposited;

    /** How many have come. */
    long kept;

    long keptTold;

    /** What {@link Memory} sends with this turn. */
    final List<Stamp> showings = new ArrayList<>();

    boolean isKeeper;

    /** When its latest frame came, by the count of all frames. */
    long heardAt;

    Session(long connection) {
        this.connection = connection;
    }

    /** Goes on as if no transaction had been sent yet. */
    void rewind() {
        unconfirmed.clear();
        unconfirmedBytes = 0;
        sentAfter = 0;
        sent = 0;
    }
}

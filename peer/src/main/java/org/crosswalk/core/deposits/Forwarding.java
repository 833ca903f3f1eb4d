package org.crosswalk.core.deposits;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/** Sends a transaction's entry ahead of the first message that names it, so that a campus with a part of it can give all of it back. */
final class Forwarding {
    private static final int MOST_REMEMBERED = 256;

    private final int self;
    private final Batch batch;
    private final OwnLog log;
    private final KeptEntries kept;
    /** By neighbour: the latest entries that have crossed its connection. */
    private final List<SequencedSet<Tau>> crossings = new ArrayList<>();

    /**
     * Some entries for which the store has the message with which a neighbour is sure to have them. Each is its stamp's hash plus its
     * connection's mark. Messages name ever more old transactions as the rows age, and this spares a read for most.
     */
    private final long[] recorded = new long[1 << 14];

    /** By neighbour: a number that no other connection has had. */
    private final long[] connectionMarks;

    private final SplittableRandom marks = new SplittableRandom(0);

    Forwarding(int self, Batch batch, List<? extends Neighbour> neighbours, OwnLog log, KeptEntries kept) {
        this.self = self;
        this.batch = batch;
        this.log = log;
        this.kept = kept;
        neighbours.forEach(_ -> crossings.add(new LinkedHashSet<>()));
        connectionMarks = marks.longs(neighbours.size()).toArray();
    }

    /**
     * Returns whether the message with this number may follow. A laptop gets no entries: a few rows of each large import would cost it all
     * of them, on a line that may be slow.
     */
    boolean sendAhead(Neighbour neighbour, long message, List<Tau> named) {
        if (neighbour.isLaptop()) {
            return true;
        }
        SequencedSet<Tau> crossed = crossings.get(neighbour.index());
        for (Tau stamp : named) {
            long mark = stamp.hash() + connectionMarks[neighbour.index()];
            int place = (int) (mark >>> 32) & recorded.length - 1;
            if (stamp.origin() == neighbour.peer() || recorded[place] == mark) {
                continue;
            }
            if (!hasGoneBefore(neighbour, stamp, message)) {
                boolean hasCrossed = crossed.contains(stamp);
                if (!hasCrossed && neighbour.room() == 0) {
                    return false;
                }
                if (!hasCrossed && !send(neighbour, stamp)) {
                    continue;
                }
                batch.put(key(neighbour, stamp), new Encoder().number(message));
            }
            crossed.addLast(stamp);
            recorded[place] = mark;
        }
        while (crossed.size() > MOST_REMEMBERED) {
            crossed.removeFirst();
        }
        return true;
    }

    private static Encoder key(Neighbour neighbour, Tau stamp) {
        return Space.FORWARDED.key().tau(stamp).number(neighbour.index());
    }

    /** Whoever takes a message has all that went ahead of the earlier ones. One that is sent again has its entries sent again. */
    private boolean hasGoneBefore(Neighbour neighbour, Tau stamp, long message) {
        long first = batch.get(key(neighbour, stamp)) instanceof byte[] record ? new Decoder(record).number() : 0;
        return first > neighbour.lastLostMessage() && first < message;
    }

    /** Returns whether there is such an entry. A repair has none. */
    private boolean send(Neighbour neighbour, Tau stamp) {
        byte[] encrypted = stamp.origin() == self ? log.encrypted(stamp) : kept.get(stamp);
        if (encrypted != null) {
            DepositSection.FORWARD.sayTo(neighbour).tau(stamp).bytes(encrypted);
        }
        return encrypted != null;
    }

    /** Asks a keeper to confirm an entry. It goes without its bytes if it has just crossed the connection. */
    void deposit(Neighbour keeper, Tau stamp, byte[] encrypted) {
        DepositSection.DEPOSIT.sayTo(keeper).tau(stamp).bytes(noteCrossing(keeper, stamp) ? encrypted : Batch.NOTHING);
    }

    void take(Neighbour giver, Tau stamp, byte[] encrypted) {
        if (encrypted.length > 0) {
            noteCrossing(giver, stamp);
            kept.put(stamp, encrypted);
        }
    }

    /** Returns whether that is news. Nothing is forgotten while a message that names more than are remembered waits for room. */
    private boolean noteCrossing(Neighbour neighbour, Tau stamp) {
        SequencedSet<Tau> crossed = crossings.get(neighbour.index());
        boolean isNew = crossed.add(stamp);
        if (isNew && crossed.size() == MOST_REMEMBERED + 1) {
            crossed.removeFirst();
        }
        return isNew;
    }

    void disconnected(Neighbour neighbour) {
        crossings.get(neighbour.index()).clear();
        connectionMarks[neighbour.index()] = marks.nextLong();
    }
}

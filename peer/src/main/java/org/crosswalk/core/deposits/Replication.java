package org.crosswalk.core.deposits;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/** How far one origin's log has been copied from here. Any neighbours will do as keepers, and they may change from turn to turn. */
final class Replication {
    private static final long PATIENCE_MS = 1_500;

    interface Sender {
        void deposit(Neighbour keeper, Tau stamp, byte[] encrypted);
    }

    private final int origin;
    private final Entries entries;
    private final int copiesWanted;
    private final List<? extends Neighbour> neighbours;
    private final Sender sender;
    private final Copy[] copies;
    private Tau safe = Tau.NONE;

    /** @param copiesWanted 1 or 2 */
    Replication(int origin, Entries entries, int copiesWanted, List<? extends Neighbour> neighbours, Sender sender) {
        this.origin = origin;
        this.entries = entries;
        this.sender = sender;
        this.copiesWanted = copiesWanted;
        this.neighbours = neighbours;
        copies = neighbours.stream().map(_ -> new Copy()).toArray(Copy[]::new);
    }

    void read(Decoder in) {
        safe = in.tau();
        while (in.hasMore()) {
            copies[in.integer()] = Copy.read(in);
        }
    }

    Encoder write(Encoder out) {
        out.tau(safe);
        for (int i = 0; i < copies.length; i++) {
            if (copies[i].isRefilling() || copies[i].kept().isAfter(safe)) {
                copies[i].write(out.number(i));
            }
        }
        return out;
    }

    /** All up to here have had enough copies. */
    Tau safe() {
        return safe;
    }

    /** All up to here have had one. */
    Tau furthest() {
        Tau furthest = safe;
        for (Copy copy : copies) {
            furthest = Tau.max(furthest, copy.kept());
        }
        return furthest;
    }

    void forgetAll() {
        safe = Tau.NONE;
        Arrays.stream(copies).forEach(Copy::forget);
    }

    void skipTo(Tau stamp) {
        safe = Tau.max(safe, stamp);
    }

    boolean isComplete() {
        return safe.isAtLeast(entries.last());
    }

    Copy at(Neighbour neighbour) {
        return copies[neighbour.index()];
    }

    /** When a keeper is passed over, unless it confirms its oldest deposit. */
    long dueMs(Neighbour keeper) {
        OptionalLong sentMs = at(keeper).oldestUnconfirmedMs();
        return sentMs.isPresent() ? sentMs.getAsLong() + PATIENCE_MS : Long.MAX_VALUE;
    }

    /** The best of those that are there and not overdue, as many as are wanted. */
    List<Neighbour> keepers(long nowMs) {
        List<Neighbour> keepers = new ArrayList<>();
        for (Neighbour neighbour : neighbours) {
            if (neighbour.isGreeted()
                    && !neighbour.isFormer()
                    && neighbour.peer() != origin
                    && !at(neighbour).isStale()
                    && nowMs < dueMs(neighbour)) {
                keepers.add(neighbour);
            }
        }
        keepers.sort(Comparator.comparingInt(neighbour -> -merit(neighbour)));
        return keepers.subList(0, Math.min(keepers.size(), copiesWanted));
    }

    /** Prefers a campus, then one that has begun and is not busy with a refill, then one that keeps up, then one that gets a frame anyway. */
    private int merit(Neighbour neighbour) {
        return (neighbour.isLaptop() ? 0 : 16)
                + (at(neighbour).isRefilling() ? 0 : 8)
                + (at(neighbour).sent().isAfter(safe) ? 4 : 0)
                + (neighbour.hasBacklog() ? 0 : 2)
                + (neighbour.frameBytes() > 0 ? 1 : 0);
    }

    /** Sends what is short of copies, up to this stamp. Returns whether that is all sent. */
    boolean send(Neighbour keeper, Tau upTo, long nowMs) {
        return at(keeper)
                .send(
                        (stamp, encrypted) -> sender.deposit(keeper, stamp, encrypted),
                        entries,
                        safe,
                        Tau.min(upTo, entries.last()),
                        nowMs);
    }

    void sendRefills(long nowMs) {
        for (int i = 0; i < copies.length; i++) {
            if (copies[i].isRefilling() && neighbours.get(i).isGreeted()) {
                send(neighbours.get(i), Tau.NEVER, nowMs);
            }
        }
    }

    /** Tells of each entry that this keeper has newly confirmed. */
    void confirm(Neighbour keeper, Tau upTo, Consumer<Tau> each) {
        Copy copy = at(keeper);
        copy.confirm(upTo, each);
        for (Copy other : copies) {
            if (other != copy || copiesWanted == 1) {
                skipTo(Tau.min(copy.kept(), other.kept()));
            }
        }
    }

    /** Forgets what this neighbour has. Unless there was nothing to have, it is sent the whole log. */
    void beginAnew(Neighbour neighbour, boolean refills) {
        copies[neighbour.index()] = refills ? Copy.toRefill() : new Copy();
    }

    boolean isAnyRefilling() {
        return IntStream.range(0, copies.length).anyMatch(i -> copies[i].isRefilling());
    }
}

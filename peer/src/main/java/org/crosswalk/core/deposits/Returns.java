package org.crosswalk.core.deposits;

import java.util.List;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.store.Decoder;
import org.crosswalk.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Gets back what this peer has left with its neighbours while it recovers, and gives them theirs. Each page is asked for.
 *
 * <p>A relay that recovers too has lost the logs that it had passed on, and first has to get them back. Two such peers must not wait
 * for each other, so each gives what it has at once, and all again when every other neighbour has done that much.
 */
@SuppressWarnings("EnumOrdinal") // Its order is part of the format.
final class Returns {
    private enum Extent {
        NONE,
        /** What the giver had on its disk. */
        OWN_DISK,
        /** Also what it had passed on. */
        ALL
    }

    /** All but {@code received} is of one connection. */
    private static final class Exchange {
        Extent received = Extent.NONE;
        boolean hasAsked;
        boolean isAsked;
        Extent given = Extent.NONE;
        /** What the pass that is under way will amount to, and its last entry so far. */
        Extent giving = Extent.NONE;

        @Nullable
        Tau lastGiven;
    }

    private final int self;
    private final Meta meta;
    private final List<? extends Neighbour> neighbours;
    private final OwnLog log;
    private final KeptEntries kept;
    private final Losses losses;
    private final Exchange[] exchanges;
    private boolean hasKeptAll;

    Returns(int self, Meta meta, List<? extends Neighbour> neighbours, OwnLog log, KeptEntries kept, Losses losses) {
        this.self = self;
        this.meta = meta;
        this.neighbours = neighbours;
        this.log = log;
        this.kept = kept;
        this.losses = losses;
        exchanges = neighbours.stream().map(_ -> new Exchange()).toArray(Exchange[]::new);
    }

    void noteThatAllIsKept() {
        hasKeptAll = true;
    }

    boolean hasAllFrom(Neighbour neighbour) {
        return !neighbour.isAwaited() || exchanges[neighbour.index()].received == Extent.ALL;
    }

    void disconnected(Neighbour neighbour) {
        Extent received = exchanges[neighbour.index()].received;
        exchanges[neighbour.index()] = new Exchange();
        exchanges[neighbour.index()].received = received;
    }

    void send() {
        for (int i = 0; i < exchanges.length; i++) {
            Neighbour neighbour = neighbours.get(i);
            if (meta.isRecovering && neighbour.isGreeted() && !hasAllFrom(neighbour) && !exchanges[i].hasAsked) {
                exchanges[i].hasAsked = true;
                Section.ASK.sayTo(neighbour);
            }
            if (exchanges[i].isAsked && exchanges[i].given != available(neighbour)) {
                givePage(neighbour, exchanges[i]);
            }
        }
    }

    private Extent available(Neighbour taker) {
        return meta.isRecovering && neighbours.stream().anyMatch(other -> !other.equals(taker) && hasNothingFrom(other))
                ? Extent.OWN_DISK
                : Extent.ALL;
    }

    boolean hasNothingFrom(Neighbour neighbour) {
        return neighbour.isAwaited() && exchanges[neighbour.index()].received == Extent.NONE;
    }

    private void givePage(Neighbour taker, Exchange exchange) {
        Tau after = exchange.giving == available(taker) ? exchange.lastGiven : null;
        exchange.giving = available(taker);
        exchange.lastGiven = null;
        kept.scanGivenBy(taker.peer(), after, (stamp, encrypted) -> {
            Section.RETURN.sayTo(taker).tau(stamp).bytes(encrypted);
            exchange.lastGiven = taker.frameBytes() < Section.MOST_FRAME_BYTES ? null : stamp;
            return exchange.lastGiven == null;
        });
        exchange.given = exchange.lastGiven == null ? exchange.giving : exchange.given;
        exchange.isAsked = false;
        Section.RETURNED.sayTo(taker).number(exchange.given.ordinal()).flag(meta.isRecovering && !hasKeptAll);
    }

    void readAsk(Neighbour taker) {
        exchanges[taker.index()].isAsked = true;
    }

    /** Once the repair has begun, the log is what it is. */
    void readReturn(Neighbour giver, Tau stamp, byte[] encrypted) {
        if (stamp.origin() != self) {
            kept.put(stamp.origin(), stamp, encrypted);
        } else if (meta.isRecovering && meta.repair.isNone() && !log.takeBack(stamp, encrypted)) {
            losses.note(giver.name());
        }
    }

    Runnable decodeReturned(Neighbour giver, Decoder in) {
        Extent extent = Extent.values()[in.integer()];
        boolean hasLostCopies = in.flag();
        return () -> returned(giver, extent, hasLostCopies);
    }

    private void returned(Neighbour giver, Extent extent, boolean hasLostCopies) {
        Exchange exchange = exchanges[giver.index()];
        exchange.received = extent.compareTo(exchange.received) > 0 ? extent : exchange.received;
        exchange.hasAsked = false;
        if (hasLostCopies) {
            losses.note(giver.name());
        }
    }
}

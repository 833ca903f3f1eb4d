package org.crosswalk.core.deposits;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.value.Tau;

/**
 * Gets a recovering peer's log back from its neighbours, and gives them theirs. Each page is asked for.
 *
 * <p>A neighbour that recovers too has lost what it had passed on. So it asks its own neighbours for that log, and a log comes back through
 * any number of lost disks. Two such peers must not wait for each other: each answers once its healthy neighbours have, and again whenever
 * it gets more. An origin that has gone on with less starts over. It cannot have become ready, since no message passes a page.
 * Among such peers a log moves only towards its origin. Else each would end with all logs when a whole network is restored.
 */
final class Returns {
    /** One origin's log, between this peer and one neighbour. */
    private static final class Exchange {
        final int origin;
        final Neighbour neighbour;
        boolean isReceived;
        /** The neighbour was not recovering when it gave all, so it will get no more. */
        boolean isFinal;
        /** By how many links the neighbour is from the origin, if it has asked. */
        int distance = FAR;

        // These are of one connection.
        int toldDistance = FAR;
        boolean awaitsPage;
        boolean owesPage;
        boolean isWanted;
        Tau lastGiven = Tau.NONE;
        boolean isGiven;

        Exchange(int origin, Neighbour neighbour) {
            this.origin = origin;
            this.neighbour = neighbour;
        }

        boolean isAwaited() {
            return !isReceived && neighbour.isAwaited() && neighbour.peer() != origin;
        }
    }

    private static final int FAR = 1 << 20;

    private final int self;
    private final Meta meta;
    private final List<? extends Neighbour> neighbours;
    private final OwnLog log;
    private final KeptEntries kept;
    private final Losses losses;
    /** For each log that anybody here has asked for, by neighbour. */
    private final Map<Integer, List<Exchange>> byOrigin = new TreeMap<>();

    private boolean hasGotOwnEntry;
    private boolean hasMissedOwnEntry;
    private boolean hasKeptAll;

    Returns(int self, Meta meta, List<? extends Neighbour> neighbours, OwnLog log, KeptEntries kept, Losses losses) {
        this.self = self;
        this.meta = meta;
        this.neighbours = neighbours;
        this.log = log;
        this.kept = kept;
        this.losses = losses;
        if (meta.isRecovering) {
            askForOwnLog();
        }
    }

    void noteThatAllIsKept() {
        hasKeptAll = true;
    }

    private boolean hasLostCopies() {
        return meta.isRecovering && !hasKeptAll;
    }

    /** A peer that is ready asks only those that it has not waited for. */
    void askForOwnLog() {
        exchanges(self);
    }

    boolean hasOwnLogFrom(Neighbour neighbour) {
        return exchanges(self).get(neighbour.index()).isReceived;
    }

    private List<Exchange> exchanges(int origin) {
        return byOrigin.computeIfAbsent(
                origin,
                _ -> neighbours.stream().map(each -> new Exchange(origin, each)).toList());
    }

    private boolean any(Neighbour neighbour, Predicate<Exchange> test) {
        return byOrigin.values().stream().anyMatch(all -> test.test(all.get(neighbour.index())));
    }

    boolean awaits(Neighbour neighbour) {
        return any(neighbour, exchange -> exchange.isAwaited() && (exchange.origin == self || hasLostCopies()));
    }

    boolean owes(Neighbour neighbour) {
        return any(neighbour, exchange -> exchange.isWanted && !exchange.isGiven);
    }

    boolean hasGotOwnEntry() {
        return hasGotOwnEntry;
    }

    boolean hasMissedOwnEntry() {
        return hasMissedOwnEntry;
    }

    void disconnected(Neighbour neighbour) {
        for (List<Exchange> all : byOrigin.values()) {
            Exchange exchange = all.get(neighbour.index());
            exchange.awaitsPage = exchange.owesPage = exchange.isWanted = exchange.isGiven = false;
            exchange.lastGiven = Tau.NONE;
        }
    }

    /** Returns whether it has given the last page of a log, so that messages may follow. */
    boolean send() {
        boolean hasEnded = false;
        for (List<Exchange> all : byOrigin.values()) {
            int distance = distance(all);
            for (Exchange exchange : all) {
                askForPage(exchange, distance);
                if (exchange.owesPage && !exchange.isGiven && hasAllOfHealthyNeighbours(all)) {
                    givePage(exchange, !hasLostCopies() || exchange.distance < distance);
                    hasEnded |= exchange.isGiven;
                }
            }
        }
        return hasEnded;
    }

    /** By how many links this peer is from the origin, along the peers that ask. */
    private int distance(List<Exchange> all) {
        return all.stream()
                .mapToInt(each -> each.origin == self ? 0 : each.distance + 1)
                .min()
                .orElse(FAR);
    }

    private void askForPage(Exchange exchange, int distance) {
        Neighbour giver = exchange.neighbour;
        boolean isNeeded = exchange.origin == self
                ? meta.isRecovering || !giver.isAwaited()
                : hasLostCopies() && giver.peer() != exchange.origin;
        if (isNeeded
                && giver.isGreeted()
                && !exchange.isFinal
                && (!exchange.awaitsPage || distance < exchange.toldDistance)) {
            exchange.awaitsPage = true;
            exchange.toldDistance = distance;
            DepositSection.ASK.sayTo(giver).number(exchange.origin).number(distance);
        }
    }

    private boolean hasAllOfHealthyNeighbours(List<Exchange> all) {
        return !hasLostCopies() || all.stream().noneMatch(each -> each.isAwaited() && !each.neighbour.isRecovering());
    }

    private void givePage(Exchange exchange, boolean isTowardsOrigin) {
        Neighbour taker = exchange.neighbour;
        exchange.owesPage = false;
        exchange.isGiven = true;
        if (isTowardsOrigin) {
            kept.scanLogOf(exchange.origin, exchange.lastGiven, (stamp, encrypted) -> {
                DepositSection.RETURN.sayTo(taker).tau(stamp).bytes(encrypted);
                exchange.lastGiven = stamp;
                exchange.isGiven = taker.frameBytes() < DepositSection.MOST_FRAME_BYTES;
                return exchange.isGiven;
            });
        }
        DepositSection.RETURNED
                .sayTo(taker)
                .number(exchange.origin)
                .flag(exchange.isGiven)
                .flag(hasLostCopies());
    }

    void readAsk(Neighbour taker, int origin, int distance) {
        Exchange exchange = exchanges(origin).get(taker.index());
        exchange.isWanted = exchange.owesPage = true;
        exchange.isGiven &= distance >= exchange.distance;
        exchange.distance = Math.min(exchange.distance, distance);
    }

    void readReturn(Neighbour giver, Tau stamp, byte[] encrypted) {
        if (stamp.origin() == self) {
            takeOwn(giver, stamp, encrypted);
        } else if (kept.get(stamp) == null) {
            kept.put(stamp, encrypted);
            for (Exchange exchange : exchanges(stamp.origin())) {
                if (!exchange.neighbour.equals(giver)) {
                    exchange.lastGiven = Tau.min(exchange.lastGiven, stamp.previous());
                    exchange.isGiven = false;
                }
            }
        }
    }

    private void takeOwn(Neighbour giver, Tau stamp, byte[] encrypted) {
        if (log.has(stamp) || log.expects(stamp)) {
            return;
        }
        if (log.takeBack(stamp, encrypted)) {
            // The deposit with clock 1 is no transaction, but an earlier release's page of defaults.
            hasGotOwnEntry |= stamp.isDated();
            hasMissedOwnEntry |= stamp.isDated() && (!meta.isRecovering || meta.repair.isSome());
        } else {
            losses.note(giver.name());
        }
    }

    Runnable decodeReturned(Neighbour giver, Decoder in) {
        int origin = in.integer();
        boolean isAll = in.flag();
        boolean hasLostCopies = in.flag();
        return () -> returned(exchanges(origin).get(giver.index()), isAll, hasLostCopies);
    }

    private void returned(Exchange exchange, boolean isAll, boolean hasLostCopies) {
        exchange.awaitsPage = false;
        exchange.isReceived = isAll;
        exchange.isFinal = isAll && !hasLostCopies;
        if (hasLostCopies && exchange.origin == self) {
            losses.note(exchange.neighbour.name());
        }
    }
}

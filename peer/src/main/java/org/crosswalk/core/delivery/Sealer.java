package org.crosswalk.core.delivery;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.crosswalk.core.deposits.Deposits;
import org.crosswalk.core.deposits.OwnLog;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.api.Parts;
import org.crosswalk.model.value.Tau;

/**
 * Moves the marks of the pages that this peer writes: its own, unless it is a laptop, and its laptops'. A wave is sealed when it and all
 * earlier ones of its origin are launched, answered and deposited.
 */
final class Sealer {
    private static final class Origin {
        final TreeSet<Tau> unanswered = new TreeSet<>();

        /** Of a laptop: all of its transactions up to this one have been taken here. */
        Tau launched = Tau.NONE;

        /** Its latest repair. Nothing is sealed while that is unanswered. */
        Tau repair = Tau.NONE;
    }

    private static final String FIRST_PART = "first part";
    private static final String LAST_PART = "last part";

    private final int self;
    private final boolean isLaptop;
    private final Batch batch;
    private final Meta meta;
    private final List<Link> links;
    private final Pages pages;
    private final Deposits deposits;
    private final Map<Integer, Origin> origins = new TreeMap<>();

    /** Of the latest own transactions that are to show together. No mark lies between the two. The last is none until it has come. */
    private Tau firstPart, lastPart;

    Sealer(int self, boolean isLaptop, Batch batch, Meta meta, List<Link> links, Pages pages, Deposits deposits) {
        this.self = self;
        this.isLaptop = isLaptop;
        this.batch = batch;
        this.meta = meta;
        this.links = links;
        this.pages = pages;
        this.deposits = deposits;
        firstPart = batch.tau(FIRST_PART);
        lastPart = batch.tau(LAST_PART);
        origins.put(self, new Origin());
        for (Link link : links) {
            if (link.isLaptop) {
                Origin laptop = new Origin();
                laptop.launched = link.isClosed ? Tau.NEVER : batch.tau(link.nameOfLaunched());
                origins.put(link.peer, laptop);
            }
        }
    }

    private Origin origin(int peer) {
        return Objects.requireNonNull(origins.get(peer));
    }

    /** Whether the roots of this origin's waves are here. */
    boolean hasRootsOf(int peer) {
        return origins.containsKey(peer);
    }

    Tau lastTakenOf(Link laptop) {
        return origin(laptop.peer).launched;
    }

    boolean hasUnanswered(Link laptop) {
        return !origin(laptop.peer).unanswered.isEmpty();
    }

    void launched(Link laptop, Tau upTo) {
        Origin origin = origin(laptop.peer);
        if (upTo.isAfter(origin.launched)) {
            origin.launched = upTo;
            batch.setTau(laptop.nameOfLaunched(), upTo);
            // The neighbours get this seal too, and give it back if this peer loses its disk.
            links.stream()
                    .filter(link -> link.isGreeted && (!link.isLaptop || link.equals(laptop)))
                    .forEach(link -> pages.mention(link, upTo));
        }
    }

    /** An own transaction says whether more are to show with it. */
    void notePart(Tau stamp, boolean hasMore) {
        if (hasMore && (firstPart.isNone() || (lastPart.isSome() && pages.isSealed(lastPart)))) {
            firstPart = stamp;
        }
        if (hasMore || lastPart.isNone()) {
            lastPart = hasMore ? Tau.NONE : stamp;
        }
        batch.setTau(FIRST_PART, firstPart);
        batch.setTau(LAST_PART, lastPart);
    }

    Parts parts() {
        return isLaptop ? Parts.NONE : new Parts(firstPart, lastPart);
    }

    private Tau outsideParts(Tau mark) {
        boolean isAmongThem =
                firstPart.isSome() && mark.isAtLeast(firstPart) && (lastPart.isNone() || mark.isBefore(lastPart));
        return isAmongThem ? firstPart.previous() : mark;
    }

    void opened(Tau wave) {
        Origin origin = origin(wave.origin());
        origin.unanswered.add(wave);
        if (wave.isRepair()) {
            origin.repair = Tau.max(origin.repair, wave);
        }
    }

    void answered(Tau wave) {
        origin(wave.origin()).unanswered.remove(wave);
    }

    void seal() {
        if (meta.isRecovering
                || (meta.repair.isSome() && origin(self).unanswered.contains(meta.repair))) {
            return;
        }
        origins.forEach((peer, origin) -> {
            if (!origin.unanswered.contains(origin.repair)) {
                Tau upTo = Tau.min(lastLaunched(peer, origin), deposits.lastSealable(peer));
                Tau mark = origin.unanswered.isEmpty()
                        ? upTo
                        : Tau.min(upTo, origin.unanswered.first().previous());
                pages.seal(peer, peer == self ? outsideParts(mark) : mark);
            }
        });
    }

    private Tau lastLaunched(int peer, Origin origin) {
        if (peer == self) {
            return isLaptop ? Tau.NONE : OwnLog.lastWave(batch, meta);
        }
        if (origin.launched.equals(Tau.NEVER)) {
            // No more will come from a retired laptop. A mark cannot be taken back, and the laptop may be put back.
            origin.launched = Tau.stamp(meta.clock, peer);
        }
        return origin.launched;
    }
}

package org.crosswalk.core.delivery;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.core.delivery.Notice.StuckMessage;
import org.crosswalk.core.deposits.Deposits;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * Keeps the transactions that travel in a repair stuck, until that has arrived everywhere.
 *
 * <p>A message that a recovering peer takes is <i>put off</i>: it is answered when that peer's repair has ended. That goes for another
 * repair's messages too, so repairs can wait for each other. Those that wait for nothing else see that on their pages, and end.
 */
final class Repairs {
    private final Plan plan;
    private final int self;
    private final boolean isLaptop;
    private final Meta meta;
    private final List<Link> links;
    private final Pages pages;
    private final Deposits deposits;
    private final Trees trees;
    private final Sealer sealer;

    /** The pages that it has asked for, to see whether their repairs wait for this one. */
    private final Set<Tau> asked = new HashSet<>();

    Repairs(
            Plan plan,
            boolean isLaptop,
            Meta meta,
            List<Link> links,
            Pages pages,
            Deposits deposits,
            Trees trees,
            Sealer sealer) {
        this.plan = plan;
        self = plan.self;
        this.isLaptop = isLaptop;
        this.meta = meta;
        this.links = links;
        this.pages = pages;
        this.deposits = deposits;
        this.trees = trees;
        this.sealer = sealer;
    }

    /** Most of a repair is of settled transactions, which nobody further on lacks. */
    boolean putsOff(Message message) {
        if (!meta.isRecovering || (meta.repair.isSome() && message.wave().equals(meta.repair))) {
            return false;
        } else if (!message.is(Message.REPAIR)) {
            return true;
        } else if (message.wave().isNone()) {
            // One that was queued for an earlier life comes without its body.
            return message.changes().isEmpty() && message.note() == null;
        }
        return message.wave().isRepair()
                && !message.is(Message.FIRST | Message.CREDIT)
                && !message.changes().stream().allMatch(this::isSettled);
    }

    /**
     * Drops changes from a stuck message of a repair. An open transaction has its own notices, unless the repair's origin had yet to seal it,
     * and all that the repair has brought would wait for these too. But one that rests on itself may be mending what it has said too soon.
     */
    void keepWhatNeedsNotices(Message message, boolean isPutOff) {
        List<Change> changes = message.changes();
        Tau repair = message.wave();
        if (isPutOff || !message.rests().contains(repair) || changes.stream().allMatch(change -> change.count > 0)) {
            Tau mark = markBefore(repair);
            changes.removeIf(change -> !isSettled(change)
                    && (change.tau.origin() != repair.origin()
                            || change.tau.txn().isAtMost(mark)));
        }
        if (isPutOff) {
            changes.removeIf(this::isSettled);
        }
    }

    /** As a recovery ends. Nothing says where its laptops' unsealed transactions have got to, and their later ones must not wait for that. */
    void noticeThoseOfLaptops() {
        Encoder anything = new Encoder();
        links.stream()
                .filter(link -> !link.isLaptop)
                .forEach(link -> Notice.writeAnything(plan, link.peer, Notice.RIDER, anything));
        for (Link laptop : links.stream().filter(Link::isLaptop).toList()) {
            // A later one may send nothing, and is then not sealed until another follows it.
            Tau lastTaken = sealer.lastTakenOf(laptop);
            publishForEach(
                    unsealed(pages.mark(laptop.peer), Tau.stamp(Long.MAX_VALUE, laptop.peer)).stream()
                            .filter(lastTaken::isAtLeast)
                            .toList(),
                    anything.toBytes());
        }
    }

    private void publishForEach(List<Tau> transactions, byte[] notices) {
        transactions.stream()
                .filter(txn -> !pages.isStuck(txn) && !trees.hasRoot(txn))
                .forEach(txn -> pages.publish(txn, notices, meta.clock));
    }

    private List<Tau> unsealed(Tau mark, Tau before) {
        return deposits.stampsBetween(Tau.max(mark, Tau.stamp(Tau.FIRST_NEW_CLOCK, 0)), before);
    }

    private boolean isSettled(Change change) {
        return pages.isSealed(change.tau.txn()) && !pages.isStuck(change.tau.txn());
    }

    /** Puts the answer of a repair's root on its page. Returns whether that has changed what must be on disk. */
    boolean publish(Tau repair, byte[] notices) {
        boolean isNews = !isLaptop && pages.publish(repair, forPage(repair, notices), meta.clock);
        if (repair.equals(meta.repair) && notices.length == 0) {
            end();
            return true;
        }
        if (isNews && notices.length == 0 && meta.repair.isNone()) {
            freeThoseWithoutRoots();
        }
        return isNews;
    }

    /** What its origin had not sealed is stuck with it. Each is named on the page, so that all who wait can list it. */
    private byte[] forPage(Tau repair, byte[] notices) {
        if (notices.length == 0) {
            return notices;
        }
        if (!pages.isStuck(repair)) {
            publishForEach(unsealedIn(repair), Notice.NONE);
        }
        return Notice.after(markBefore(repair), notices);
    }

    /** The transactions that the earlier lives of a repair's origin had logged, and not sealed. */
    List<Tau> unsealedIn(Tau repair) {
        return unsealed(markBefore(repair), repair);
    }

    private Tau markBefore(Tau repair) {
        return pages.isStuck(repair) ? Notice.markOf(pages.notices(repair)) : pages.mark(repair.origin());
    }

    /** Once a turn. Returns whether this peer's repair has ended, as one of several that waited only for each other. */
    boolean endIfInACircle() {
        if (meta.repair.isNone() || !pages.isStuck(meta.repair)) {
            return false;
        }
        List<Integer> awaited = new ArrayList<>(List.of(self));
        for (int i = 0; i < awaited.size(); i++) {
            askForPageOf(awaited.get(i));
            List<StuckMessage> stuck = pages.stuckInRepairOf(awaited.get(i));
            if (stuck.isEmpty() || !stuck.stream().allMatch(StuckMessage::isPutOff)) {
                return false;
            }
            stuck.stream()
                    .map(StuckMessage::to)
                    .filter(peer -> !awaited.contains(peer))
                    .forEach(awaited::add);
        }
        end();
        return true;
    }

    private void askForPageOf(int peer) {
        Tau nextSeal = Tau.stamp(pages.mark(peer).clock() + 1, peer);
        if (peer != self && asked.add(nextSeal)) {
            pages.askAround(nextSeal, true);
        }
    }

    private void end() {
        meta.repair = Tau.NONE;
        asked.clear();
        if (!isLaptop) {
            freeThoseWithoutRoots();
        }
        for (Link link : links) {
            link.deferred = 0;
            link.isChanged = link.owesHello = true;
        }
    }

    /** A repair has done what the waves of earlier lives had left stuck. */
    private void freeThoseWithoutRoots() {
        List<Tau> stuck = new ArrayList<>();
        pages.forEachOpen(stuck::add);
        stuck.stream()
                .filter(wave -> sealer.hasRootsOf(wave.origin()) && !trees.hasRoot(wave))
                .forEach(wave -> pages.publish(wave, Batch.NOTHING, meta.clock));
    }
}

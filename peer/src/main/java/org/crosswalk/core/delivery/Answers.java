package org.crosswalk.core.delivery;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.crosswalk.core.delivery.Refinements.Refinement;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Answers debts. The answer is a function of the entries that name the debt: none yet while one is open, else the notices of those that are
 * left, else "done". It is given again whenever it changes, so an answer may come any number of times. A root's answer goes to its page.
 */
final class Answers {
    private static final long LONG_ANSWERS_EVERY_MS = 1_000;
    private static final int LONG_ANSWER_BYTES = 200;
    private static final long HUGE_ANSWERS_AFTER_MS = 4_000;
    private static final int HUGE_ANSWER_BYTES = 4_000;
    private static final int NOTICE_BYTES = 20;

    private final Plan plan;
    private final int self;
    private final boolean isLaptop;
    private final Meta meta;
    private final List<Link> links;
    private final Pages pages;
    private final Trees trees;
    private final Sealer sealer;
    private final Repairs repairs;
    private final Riders riders;
    private final LongSupplier clockMs;
    private final SequencedSet<Debt> due = new LinkedHashSet<>();

    /** Debts with news of what was stuck. An answer repeats all its notices, so long ones are given again only now and then. */
    private final Set<Debt> refined = new LinkedHashSet<>();

    /** The roots among them that stay stuck. Theirs go to all followers, so they wait as {@link Refinements} do. */
    private final Postponed<Debt> refinedRoots = new Postponed<>();

    /** Those whose answers are longer than a sheet's. A wave that has gone round a cycle would repeat all its notices in each lap, each second. */
    private final Postponed<Debt> refinedHuge = new Postponed<>();

    private long postponedDueMs = Long.MAX_VALUE;
    private long longAnswersDueMs;

    Answers(
            Plan plan,
            boolean isLaptop,
            Batch batch,
            Meta meta,
            List<Link> links,
            Pages pages,
            Trees trees,
            Sealer sealer,
            Repairs repairs,
            LongSupplier clockMs) {
        this.plan = plan;
        self = plan.self;
        this.isLaptop = isLaptop;
        this.meta = meta;
        this.links = links;
        this.pages = pages;
        this.trees = trees;
        this.sealer = sealer;
        this.repairs = repairs;
        this.clockMs = clockMs;

        riders = new Riders(batch, pages);
        pages.onStuckOrFree = insert -> riders.changed(insert, wave -> reviewRiders(wave, insert));
    }

    /** It may have nothing open any more. */
    void review(Debt debt) {
        due.add(debt);
    }

    /** One of its entries that were stuck has been answered. */
    void refine(Debt debt) {
        if ((debt.from != null || mayPostpone(debt)) && bytesOf(debt) > HUGE_ANSWER_BYTES) {
            refinedHuge.add(debt, clockMs.getAsLong());
        } else if (!debt.entries.isEmpty() && mayPostpone(debt)) {
            refinedRoots.add(debt, clockMs.getAsLong());
        } else {
            refined.add(debt);
        }
    }

    /** A rider that is new must be on the page at once. One that is left over only names an insert which no longer waits. */
    private void reviewRiders(Tau wave, Tau insert) {
        Debt root = trees.root(wave);
        boolean staysStuck = !root.entries.isEmpty() || riders.hasStuck(wave);
        if (!pages.isStuck(insert) && staysStuck && mayPostpone(root)) {
            refinedRoots.add(root, clockMs.getAsLong());
        } else {
            due.add(root);
        }
    }

    private boolean mayPostpone(Debt debt) {
        return debt.from == null
                && !isLaptop
                && !debt.wave.isRepair()
                && (pages.crowding.patienceMs() >= LONG_ANSWERS_EVERY_MS || isLong(debt));
    }

    boolean isIdle() {
        return refined.isEmpty() && refinedRoots.isEmpty() && refinedHuge.isEmpty();
    }

    /** For a message from a root: notes the changes whose rows' inserts are stuck, or may come to be. */
    void addRiders(Entry entry, Tau wave, List<Change> changes) {
        Map<Tau, List<Change>> byInsert = new TreeMap<>();
        for (Change change : changes) {
            Tau insert = change.body.root();
            if (change.kind == State.CHANGE
                    && !insert.equals(wave)
                    && insert.isDated()
                    && (pages.isStuck(insert) || (!pages.isSealed(insert) && sealer.hasRootsOf(insert.origin())))) {
                byInsert.computeIfAbsent(insert, _ -> new ArrayList<>()).add(change);
            }
        }
        byInsert.forEach((insert, edits) -> {
            Encoder out = new Encoder();
            Message message = new Message(0, wave, Tau.NONE, List.of(), edits);
            Notice.write(pages.listener, self, entry.link.peer, Notice.RIDER, insert, message, out);
            riders.add(wave, insert, token(entry), out);
        });
    }

    /** An entry that counted as stuck is answered by an addressee that does not know that, and so tells nobody else. */
    void answeredUnawares(Entry entry, byte @Nullable [] notices) {
        pages.lateAnswers.addOwn(new Refinement(
                Message.waveOf(trees.body(entry)), token(entry), notices == null ? Batch.NOTHING : notices));
    }

    /** The notices of an entry that has gone into its addressee's repair. */
    byte[] putOff(Entry entry) {
        return describe(entry, Notice.PUT_OFF, new Encoder()).toBytes();
    }

    private long token(Entry entry) {
        return Notice.token(self, entry.link.peer, meta.life, entry.seq);
    }

    private Encoder describe(Entry entry, long token, Encoder out) {
        Message message = Message.decode(trees.body(entry));
        if (message.wave().isRepair()) {
            repairs.keepWhatNeedsNotices(message, token == Notice.PUT_OFF);
        }
        if (message.is(Message.SWEEP) && !repairs.unsealedIn(message.wave()).isEmpty()) {
            // Only its answer says how far those have got that the neighbour had from an earlier life.
            Notice.writeAnything(plan, entry.link.peer, token, out);
        } else {
            Notice.write(pages.listener, self, entry.link.peer, token, Tau.NONE, message, out);
        }
        return out;
    }

    private byte[] notices(Debt debt) {
        if (debt.entries.isEmpty()) {
            return Batch.NOTHING;
        }
        Encoder out = new Encoder();
        for (Entry entry : debt.entries) {
            if (entry.notices != null) {
                out.raw(entry.notices);
            } else {
                describe(entry, token(entry), out);
            }
        }
        return out.toBytes();
    }

    /** Gives those that are due. Returns whether one of them must be on disk before it is told. */
    boolean give(long nowMs) {
        if (!refined.isEmpty()) {
            admitRefined(nowMs);
        }
        long patienceMs = pages.crowding.patienceMs();
        postponedDueMs = Math.min(
                refinedRoots.takeDue(nowMs, Math.max(LONG_ANSWERS_EVERY_MS, patienceMs), due::add),
                refinedHuge.takeDue(nowMs, Math.max(HUGE_ANSWERS_AFTER_MS, patienceMs), due::add));

        boolean mustSync = false;
        while (!due.isEmpty()) {
            Debt debt = due.removeFirst();
            // A rider may have brought it here. Once it is put away, this object no longer stands for it.
            refined.remove(debt);
            refinedRoots.remove(debt);
            refinedHuge.remove(debt);
            if (debt.open == 0 && debt.from == null) {
                mustSync |= publish(debt);
            } else if (debt.open == 0 && debt.from != null && debt.feed == debt.from.feed) {
                answer(debt, debt.from);
            }
        }
        riders.dropSettled();
        return mustSync;
    }

    /** Returns when to look again. */
    long spreadLate() {
        return Longs.min(
                refined.isEmpty() ? Long.MAX_VALUE : longAnswersDueMs, postponedDueMs, pages.lateAnswers.work());
    }

    private void admitRefined(long nowMs) {
        boolean isTime = nowMs >= longAnswersDueMs;
        for (Debt debt : refined) {
            boolean isLong = isLong(debt);
            if (isTime || !isLong) {
                due.add(debt);
            }
            if (isTime && isLong) {
                longAnswersDueMs = nowMs + LONG_ANSWERS_EVERY_MS;
            }
        }
        refined.removeIf(due::contains);
    }

    private static boolean isLong(Debt debt) {
        return bytesOf(debt) > LONG_ANSWER_BYTES;
    }

    /** Roughly, and of its first entries alone. */
    private static long bytesOf(Debt debt) {
        return debt.entries.stream()
                .limit(LONG_ANSWER_BYTES)
                .mapToLong(entry -> entry.notices == null ? (long) NOTICE_BYTES * entry.weight : entry.notices.length)
                .sum();
    }

    private void answer(Debt debt, Link from) {
        byte[] notices = notices(debt);
        say(from, debt.seq == 0 ? from.sweepSeq : debt.seq, debt.entries.isEmpty() ? null : notices);
        if (debt.lateWave.isSome()) {
            long token = Notice.token(from.peer, self, from.life, debt.seq);
            pages.lateAnswers.addOwn(new Refinement(debt.lateWave, token, notices));
        }
        // A hello that is on its way may have listed it.
        if (from.isGreeted || from.connection == Link.NO_CONNECTION || !debt.entries.isEmpty()) {
            trees.putAway(debt);
        }
    }

    /** Null says that the message is done. */
    private static void say(Link link, long seq, byte @Nullable [] notices) {
        if (link.isGreeted) {
            Encoder out = link.say(Section.ANSWER).number(seq).flag(notices != null);
            if (notices != null) {
                out.bytes(notices);
            }
        }
    }

    /** Returns whether it has changed what must be on disk. */
    private boolean publish(Debt root) {
        byte[] notices = isLaptop && !root.wave.equals(meta.repair) ? Batch.NOTHING : notices(root);
        boolean isNews = root.wave.isRepair()
                ? repairs.publish(root.wave, notices)
                : !isLaptop && pages.publish(root.wave, riders.addTo(notices, root.wave), meta.clock);
        sealer.answered(root.wave);
        for (int i = 0; i < links.size() && !root.laptopSeqs.isEmpty(); i++) {
            Link laptop = links.get(i);
            if (laptop.peer == root.wave.origin()) {
                root.laptopSeqs.forEach(seq -> say(laptop, seq, null));
                root.laptopSeqs.clear();
            }
        }
        trees.putAway(root);
        return isNews;
    }
}

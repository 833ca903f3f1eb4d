package org.crosswalk.core.delivery;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.crosswalk.core.deposits.Deposits;
import org.crosswalk.core.deposits.OwnLog;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Parts;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Queues messages, and counts what each debt still waits for: its unfinished work, and its <i>open</i> entries. An entry is open until it
 * is answered, or its link is behind. Nothing else is stored about a wave.
 */
public final class Outboxes {
    /** So many messages go out at once ahead of a paced one. */
    private static final int SHORT_BACKLOG = 200;

    /** An entry that no debt names is left to the disk if so many are ahead of it. */
    private static final int MOST_UNSENT_IN_HEAP = 100;

    private final Plan plan;
    private final int self;
    private final boolean isLaptop;
    /** The largest own wave counts for no more, so that it cannot keep all other commits waiting. The others count in full. */
    private final int mostOfOneWave;

    private final Set<Debt> largeWaves = new HashSet<>();

    private final Batch batch;
    private final Meta meta;
    private final List<Link> links;
    private final Pages pages;
    private final LongSupplier clockMs;
    final Trees trees;
    private final QueueOrder order;
    private final Sealer sealer;
    final Repairs repairs;
    private final Answers answers;
    private final Repetitions repetitions;

    /** At a laptop, its waves that have not queued all their messages yet. */
    private final TreeSet<Tau> unlaunched = new TreeSet<>();

    private int ownWeight;
    private boolean mustSync;

    Outboxes(
            Plan plan,
            Batch batch,
            Meta meta,
            List<Link> links,
            Pages pages,
            Deposits deposits,
            boolean isLaptop,
            int mostOfOneWave,
            LongSupplier clockMs) {
        this.plan = plan;
        self = plan.self;
        this.isLaptop = isLaptop;
        this.mostOfOneWave = mostOfOneWave;
        this.batch = batch;
        this.meta = meta;
        this.links = links;
        this.pages = pages;
        this.clockMs = clockMs;
        trees = new Trees(batch, links, clockMs);
        order = new QueueOrder(plan, batch);
        sealer = new Sealer(self, isLaptop, batch, meta, links, pages, deposits);
        repairs = new Repairs(plan, isLaptop, meta, links, pages, deposits, trees, sealer);
        answers = new Answers(plan, isLaptop, batch, meta, links, pages, trees, sealer, repairs, clockMs);
        repetitions = new Repetitions(trees, answers::review);
        trees.load(entry -> setOpen(entry, true));
    }

    /** See {@link Sealer#notePart}. */
    public void notePart(Tau stamp, boolean hasMore) {
        sealer.notePart(stamp, hasMore);
    }

    public Parts parts() {
        return sealer.parts();
    }

    public Debt root(Tau wave) {
        return trees.root(wave);
    }

    /** For a wave whose stamp has just been drawn. */
    public Debt newRoot(Tau wave) {
        return trees.newRoot(wave);
    }

    public Encoder writeCause(@Nullable Debt cause, Encoder out) {
        return Trees.writeCause(cause, out);
    }

    public @Nullable Debt readCause(Decoder in) {
        return trees.readCause(in);
    }

    /** How many changes of own transactions are under way on links that are waited for. Commits wait while it is high. */
    public int ownWeight() {
        if (largeWaves.isEmpty()) {
            return ownWeight;
        }
        int largest = largeWaves.stream().mapToInt(Debt::openWeight).max().orElseThrow();
        return ownWeight - (largest - mostOfOneWave);
    }

    /** Work for this debt begins, and keeps it open until {@link #finish}. */
    public void begin(@Nullable Debt debt) {
        if (debt != null) {
            debt.work++;
            count(debt, 1, 0);
            if (isFirstHop(debt)) {
                unlaunched.add(debt.wave);
            }
        }
    }

    public void finish(@Nullable Debt debt) {
        if (debt != null) {
            debt.work--;
            count(debt, -1, 0);
            if (debt.work == 0 && isFirstHop(debt)) {
                unlaunched.remove(debt.wave);
            }
        }
    }

    /** After sliced work a laptop says that the wave is whole. */
    public void announce(@Nullable Debt debt) {
        if (debt != null && isFirstHop(debt) && debt.work == 0) {
            send(links.getFirst(), debt, 0, debt.wave, Set.of(), List.of());
        }
    }

    public void send(
            Link link, @Nullable Debt cause, int flags, Tau wave, Collection<Tau> rests, List<Change> changes) {
        send(link, cause, flags, wave, rests, changes, null);
    }

    public void sendNote(Link link, @Nullable Debt cause, Tau wave, RepairNote note) {
        send(link, cause, Message.REPAIR | Message.NOTE, wave, List.of(), List.of(), note);
    }

    private void send(
            Link link,
            @Nullable Debt cause,
            int flags,
            Tau wave,
            Collection<Tau> rests,
            List<Change> changes,
            @Nullable RepairNote note) {
        if (link.isClosed) {
            return;
        }
        int first = isFirstHop(cause) ? Message.FIRST : 0;
        Message message = new Message(flags | first, wave, launched(link, wave), rests, changes, note);
        byte[] body = message.encode();
        long seq = order.take(link, message, link.isBehind() && cause != null && !link.isLaptop && !isLaptop);
        boolean isAwaited = !link.isLaptop
                || ((flags & Message.REPAIR) == 0
                        && changes.stream()
                                .anyMatch(change -> change.txn.equals(wave)
                                        && AcceptedDeletes.isAwaitedFrom(link.peer, plan, change)));
        Entry entry =
                trees.add(link, seq, isAwaited ? cause : null, changes.size() + 1, (flags & Message.REPAIR) != 0, body);
        entry.awaitedBy = link.isLaptop && wave.origin() == link.peer && !entry.isRepair ? cause : null;
        syncUnlessRecovering();
        link.pace.noteQueued(entry.weight);
        link.presence.noteQueued(entry.weight);
        if (entry.cause != null && entry.cause.from == null && !isLaptop && !entry.isRepair) {
            answers.addRiders(entry, wave, changes);
        }
        if (!link.isBehind()) {
            entry.body = body;
            setOpen(entry, true);
        }
        if (Message.isPaced(flags)) {
            pace(entry, changes);
        }
        if (entry.cause == null && !entry.isOpen && (link.isBehind() || link.unsent > MOST_UNSENT_IN_HEAP)) {
            link.entries.remove(entry.seq);
        }
    }

    /** By neighbour: the time of the wave of the first message that it is not known to have taken. */
    public Map<String, Instant> firstInLine() {
        Map<String, Instant> times = new HashMap<>();
        for (Link link : links) {
            long taken = link.isGreeted ? link.window.beforeUntaken() : 0;
            // What is sent again to a neighbour that recovers has no time.
            if (trees.entryAfter(link, taken) instanceof Entry entry
                    && Message.waveOf(trees.body(entry)).isSome()) {
                times.put(
                        link.name,
                        Instant.ofEpochMilli(Message.waveOf(trees.body(entry)).wallMs()));
            }
        }
        return times;
    }

    /** See {@link Message#launched}. */
    private Tau launched(Link link, Tau wave) {
        if (link.isLaptop && !meta.isRecovering) {
            return pages.lastWhole(wave.origin());
        }
        if (!isLaptop || meta.isRecovering) {
            return Tau.NONE;
        }
        return unlaunched.isEmpty()
                ? OwnLog.lastWave(batch, meta)
                : unlaunched.first().previous();
    }

    /** Were it to wait for a backlog's window, the horizon would pass it, and all later history would be rewritten for each of its hops. */
    private static void pace(Entry entry, List<Change> changes) {
        Link link = entry.link;
        if (link.isBehind() && (!link.isGreeted || link.isRecovering || link.unsent >= SHORT_BACKLOG)) {
            link.leeway += entry.weight;
        } else {
            Tau earliest = changes.stream()
                    .map(change -> change.tau)
                    .min(Tau::compareTo)
                    .orElseThrow();
            link.paced.add(new Link.Paced(entry.seq, earliest.endOfHop()));
        }
    }

    /** Whether this peer's only neighbour seals for it. */
    boolean isLaptop() {
        return isLaptop;
    }

    /** Whether what it causes goes from a laptop's commit to the root at its neighbour. */
    private boolean isFirstHop(@Nullable Debt debt) {
        return isLaptop && debt != null && debt.isRootOf(self);
    }

    /** Whether others have been told that it is stuck. */
    boolean isLate(Entry entry) {
        return !entry.isOpen && entry.cause != null && !isFirstHop(entry.cause);
    }

    boolean isSealingFor(Link link) {
        return link.isLaptop && sealer.hasUnanswered(link);
    }

    @Nullable
    Entry entryAfter(Link link, long seq) {
        return trees.entryAfter(link, seq);
    }

    byte[] body(Entry entry) {
        return trees.body(entry);
    }

    /** The messages of a neighbour that are taken and not done. */
    List<Long> owed(Link link) {
        return trees.owed(link).stream()
                .map(seq -> seq == 0 ? link.sweepSeq : seq)
                .toList();
    }

    /** The debt for a message that is being taken, or null if this peer's repair takes it over. */
    @Nullable
    Debt debtFor(Link link, long seq, Message message) {
        if (link.isLaptop) {
            sealer.launched(link, message.launched());
        }
        if (repairs.putsOff(message)) {
            return null;
        }
        if (message.is(Message.FIRST)) {
            Debt root = trees.root(message.wave());
            root.laptopSeqs.add(seq);
            return root;
        }
        if (message.is(Message.SWEEP)) {
            link.sweepSeq = seq;
            return trees.debt(link, 0);
        }
        return trees.newDebt(link, seq);
    }

    private void setOpen(Entry entry, boolean isOpen) {
        Debt waiter = entry.cause != null ? entry.cause : entry.awaitedBy;
        if (entry.isOpen != isOpen && waiter != null) {
            entry.isOpen = isOpen;
            entry.link.openEntries += isOpen ? 1 : -1;
            entry.link.lag.count(entry, waiter.isRootOf(self));
            count(waiter, isOpen ? 1 : -1, entry.weight);
        }
    }

    /** The debt waits for one thing more, or one less. */
    private void count(Debt debt, int more, int weight) {
        if (debt.from != null && (debt.open == 0 || debt.open + more == 0)) {
            debt.from.openDebts += more;
        } else if (debt.open == 0) {
            sealer.opened(debt.wave);
        }
        debt.open += more;
        debt.openWeight += more * weight;
        if (debt.isRootOf(self)) {
            ownWeight += more * weight;
            if (debt.openWeight > mostOfOneWave) {
                largeWaves.add(debt);
            } else {
                largeWaves.remove(debt);
            }
        }
        if (debt.open == 0) {
            answers.review(debt);
        }
    }

    /** The link has fallen behind, so all that is queued on it is stuck. */
    void giveUp(Link link) {
        link.paced.clear();
        for (Entry entry : link.entries.values()) {
            entry.body = null;
            setOpen(entry, false);
        }
    }

    /** With null, all that the entry caused has arrived. An answer to one that is done already is a repetition. */
    void answered(Link link, long seq, byte @Nullable [] notices) {
        if (trees.entry(link, seq) instanceof Entry entry) {
            if (isLate(entry) && !entry.isKnownAsLate && entry.cause != null && entry.cause.from != null) {
                answers.answeredUnawares(entry, notices);
            }
            note(entry, notices);
        }
    }

    private void note(Entry entry, byte @Nullable [] notices) {
        Link link = entry.link;
        long seq = entry.seq;
        link.window.answered(entry);
        if (entry.departure != null) {
            link.pace.answered(entry.departure, clockMs.getAsLong());
            entry.departure = null;
        }
        entry.notices = notices;
        if (notices == null) {
            if (QueueOrder.mayBePassed(seq)) {
                order.free(link, seq, Message.decode(trees.body(entry)));
            }
            trees.remove(entry);
        }
        // A start finds debts by their entries, so one that has lost its last must be answered in this turn.
        if (entry.cause != null && entry.isOpen) {
            answers.review(entry.cause);
        } else if (entry.cause != null) {
            answers.refine(entry.cause);
        }
        setOpen(entry, false);
    }

    /** At a hello: what the neighbour has taken and does not owe is done, unless it has gone into its repair. */
    void closeTaken(Link link, long taken, Set<Long> owed, long deferred) {
        List<Long> done = new ArrayList<>();
        List<Long> putOff = new ArrayList<>();
        trees.scan(link, 0, seq -> {
            if (seq <= taken && !owed.contains(seq)) {
                (seq <= deferred ? putOff : done).add(seq);
            }
            return seq <= taken;
        });
        done.forEach(seq -> answered(link, seq, null));
        for (long seq : putOff) {
            Entry entry = Objects.requireNonNull(trees.entry(link, seq));
            answered(link, seq, answers.putOff(entry));
        }
    }

    /** A connection begins, and the neighbour has taken this much. */
    void restart(Link link, long taken) {
        boolean isFirst = !link.window.hasBegun();
        link.window.restartAfter(taken);
        link.unsent = link.entryCount;
        trees.scan(link, 0, seq -> {
            link.unsent -= seq <= taken ? 1 : 0;
            return seq <= taken;
        });
        // A start has forgotten that the link was behind.
        if (isFirst && link.unsent - link.openEntries > SHORT_BACKLOG) {
            link.presence.fallBehind();
            giveUp(link);
        }
        repetitions.begin(link);
    }

    /** A neighbour that has lost its disk has lost its part of every tree. Its repair is not done until what hung from that is. */
    void beginFeed(Link link) {
        List<Entry> orphans = trees.owed(link).stream()
                .flatMap(seq -> trees.debt(link, seq).entries.stream())
                .toList();
        link.debts.clear();
        link.feed += Link.MOST;
        link.sweepSeq = 0;
        for (Entry entry : orphans) {
            boolean isOpen = entry.isOpen;
            setOpen(entry, false);
            Debt heir = trees.newDebt(link, 0);
            heir.entries.add(entry);
            entry.cause = heir;
            setOpen(entry, isOpen);
        }
        for (Debt root : trees.rootsInHeap()) {
            if (root.isRootOf(link.peer)) {
                root.laptopSeqs.clear();
            }
        }
    }

    /** Gives the answers that are due, and moves the marks. Returns when to look again. */
    long settle() {
        repetitions.advance();
        mustSync |= answers.give(clockMs.getAsLong());
        mustSync |= repairs.endIfInACircle();
        sealer.seal();
        long lateMs = answers.spreadLate();
        return repetitions.isDue() ? clockMs.getAsLong() : lateMs;
    }

    boolean isIdle() {
        return answers.isIdle() && !repetitions.isDue();
    }

    /** This turn's frames rest on something that it has written. */
    void requireSync() {
        mustSync = true;
    }

    /** A recovery that is cut short begins anew, and is sent all again. */
    void syncUnlessRecovering() {
        mustSync |= !meta.isRecovering;
    }

    boolean takeNeedToSync() {
        boolean must = mustSync;
        mustSync = false;
        return must;
    }
}

package org.crosswalk.core.delivery;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.crosswalk.core.delivery.Link.Entry;
import org.crosswalk.core.deposits.Deposits;
import org.crosswalk.core.deposits.OwnLog;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Tau;

/**
 * The tree of each wave. An entry names its cause and stays until all that it caused has arrived, so the answer to a message is a function
 * of the entries that name it: none yet while one is open, else the notices of those that are left. An answer may come any number of times.
 */
public final class Outboxes {
    /** The waves of one origin that this peer seals. */
    private static final class Sealing {
        final TreeSet<Tau> unanswered = new TreeSet<>();
        Tau launched = Tau.NONE;
        /** Its latest repair. Nothing is sealed while that is unanswered. */
        Tau repair = Tau.NONE;
    }

    private record LateAnswer(long dueMs, Tau wave, long token, byte[] notices) {}

    private static final long ORIGIN_PATIENCE_MS = 2_000;
    private static final long LONG_ANSWERS_EVERY_MS = 250;
    private static final int LONG_ANSWER_BYTES = 200, NOTICE_BYTES = 20;
    /** So many messages go out at once ahead of a paced one. */
    private static final int SHORT_BACKLOG = 200;

    /** Whether the only neighbour seals for this peer. */
    final boolean isWard;

    boolean mustSync;
    private final Plan plan;
    private final Batch batch;
    private final Meta meta;
    private final List<Link> links;
    private final Pages pages;
    private final Map<Tau, Debt> roots = new HashMap<>();
    private final Map<Integer, Sealing> sealings = new TreeMap<>();
    private final TreeSet<Tau> unlaunched = new TreeSet<>();
    private final Riders riders;
    private final SequencedSet<Debt> toSettle = new LinkedHashSet<>();
    /** Debts with news of what was stuck. An answer repeats all its notices, so long ones are given again only now and then. */
    private final Set<Debt> refined = new LinkedHashSet<>();

    private long longAnswersDueMs;
    private final Deque<LateAnswer> lateAnswers = new ArrayDeque<>();
    private int ownWeight;

    Outboxes(Plan plan, Batch batch, Meta meta, List<Link> links, Pages pages, boolean isWard) {
        this.plan = plan;
        this.batch = batch;
        this.meta = meta;
        this.links = links;
        this.pages = pages;
        this.isWard = isWard;
        riders = new Riders(batch, pages);
        pages.onStuckOrFree = insert -> riders.changed(insert, wave -> toSettle.add(root(wave)));
        sealings.put(plan.self, new Sealing());
        links.stream().filter(link -> link.isWard).forEach(link -> sealings.put(link.peer, new Sealing()));
        sealings.forEach((origin, sealing) -> sealing.launched = batch.tau("launched " + origin));
        links.stream()
                .filter(link -> link.isWard && link.isClosed)
                .forEach(link -> sealings.get(link.peer).launched = Tau.NEVER);
        batch.forEach(Space.OUTBOX.key(), (key, value) -> {
            Decoder name = Decoder.ofKey(key);
            Link link = links.get(name.integer());
            link.entryCount++;
            Decoder in = new Decoder(value);
            int feed = in.integer();
            if (feed != 1 && batch.get(feed == 0 ? keyOfRoot(in.tau()) : key(feed, in.number())) == null) {
                Entry entry = entry(link, name.fixed64(), value, null);
                setOpen(entry, entry.cause != null);
            }
        });
    }

    private static Encoder key(Debt debt) {
        return debt.from == null ? keyOfRoot(debt.wave) : key(debt.feed, debt.seq);
    }

    private static Encoder key(int feed, long seq) {
        return Space.DEBT.key().number(feed).fixed64(seq);
    }

    private static Encoder keyOfRoot(Tau wave) {
        return Space.DEBT.key().number(0).tau(wave);
    }

    public Debt root(Tau wave) {
        return roots.get(wave) instanceof Debt known ? known : bringBack(newRoot(wave));
    }

    public Debt newRoot(Tau wave) {
        return roots.computeIfAbsent(wave, _ -> new Debt(null, 0, wave));
    }

    /** A debt that is answered with notices is put away with its entries, and is brought back when one of those moves. */
    private Debt debt(Link from, long seq, boolean mayBeAway) {
        if (from.debts.get(seq) instanceof Debt known) {
            return known;
        }
        Debt debt = new Debt(from, seq, Tau.NONE);
        from.debts.put(seq, debt);
        return mayBeAway ? bringBack(debt) : debt;
    }

    private Debt bringBack(Debt debt) {
        if (batch.get(key(debt)) instanceof byte[] record) {
            batch.delete(key(debt));
            Decoder in = new Decoder(record);
            debt.lateWave = in.tau();
            while (in.hasMore()) {
                Link link = links.get(in.integer());
                long seq = in.number();
                entry(link, seq, batch.get(link.key(seq)), debt).notices = in.flag() ? in.bytes() : null;
            }
        }
        return debt;
    }

    private void putAway(Debt debt) {
        if (!debt.entries.isEmpty()) {
            if (debt.entries.stream().anyMatch(entry -> entry.isInWindow && entry.link.isGreeted)) {
                return;
            }
            Encoder out = new Encoder().tau(debt.lateWave);
            for (Entry entry : debt.entries) {
                out.number(entry.link.index).number(entry.seq).flag(entry.notices != null);
                out = entry.notices == null ? out : out.bytes(entry.notices);
                entry.link.entries.remove(entry.seq);
            }
            batch.put(key(debt), out);
        }
        if (debt.from == null) {
            roots.remove(debt.wave);
        } else {
            debt.from.debts.remove(debt.seq);
        }
    }

    Entry entry(Link link, long seq) {
        Entry entry = link.entries.get(seq);
        return entry == null && batch.get(link.key(seq)) instanceof byte[] record
                ? entry(link, seq, record, null)
                : entry;
    }

    private Entry entry(Link link, long seq, byte[] record, Debt known) {
        Decoder in = new Decoder(record);
        Debt cause = readCause(in);
        return link.entries.get(seq) instanceof Entry entry
                ? entry
                : enter(link, seq, known != null ? known : cause, in.integer(), in.flag());
    }

    Entry entryAfter(Link link, long seq) {
        if (entry(link, seq + 1) instanceof Entry next) {
            return next;
        }
        long[] found = {0};
        batch.scan(Space.OUTBOX.key().number(link.index), link.key(seq + 1), (key, _) -> (found[0] = lastOf(key)) < 0);
        return found[0] == 0 ? null : entry(link, found[0]);
    }

    private static long lastOf(byte[] key) {
        return new Decoder(key, key.length - Long.BYTES).fixed64();
    }

    /** The messages of a neighbour that are taken and not done. */
    List<Long> owed(Link link) {
        List<Long> seqs = new ArrayList<>(link.debts.keySet());
        batch.forEach(Space.DEBT.key().number(link.feed), (key, _) -> seqs.add(lastOf(key)));
        return seqs;
    }

    /** At a greeting: what the neighbour has taken and does not owe is done. */
    void closeTaken(Link link, long taken, Set<Long> owed, long deferred) {
        List<Long> done = new ArrayList<>();
        List<Long> putOff = new ArrayList<>();
        batch.scan(Space.OUTBOX.key().number(link.index), link.key(0), (key, value) -> {
            boolean isRepair = afterWeight(value).flag();
            long seq = lastOf(key);
            return seq <= taken && (owed.contains(seq) || (!isRepair && seq <= deferred ? putOff : done).add(seq));
        });
        done.forEach(seq -> answered(entry(link, seq), null));
        for (long seq : putOff) {
            Encoder out = new Encoder();
            Notice.write(
                    pages.listener,
                    plan.self,
                    link.peer,
                    Notice.PUT_OFF,
                    Tau.NONE,
                    Message.decode(body(entry(link, seq))),
                    out);
            answered(entry(link, seq), out.toBytes());
        }
    }

    /** The debt for a message that is being taken. */
    Debt debtFor(Link link, long seq, Message message) {
        if (link.isWard && message.launched().isAfter(sealings.get(link.peer).launched)) {
            batch.setTau("launched " + link.peer, sealings.get(link.peer).launched = message.launched());
        }
        if (meta.isRecovering && !message.is(Message.REPAIR)) {
            return null;
        } else if (message.is(Message.SWEEP) && !message.is(Message.FIRST)) {
            link.sweepSeq = seq;
            return debt(link, 0, true);
        } else if (!message.is(Message.FIRST)) {
            return debt(link, seq, false);
        }
        Debt root = root(message.wave());
        root.wardSeqs = root.wardSeqs == null ? new ArrayList<>() : root.wardSeqs;
        root.wardSeqs.add(seq);
        return root;
    }

    void noteLate(Debt debt, Tau wave) {
        if (debt != null && debt.from != null) {
            debt.lateWave = wave;
        }
    }

    /** If the origin has not passed on this peer's answer to a stuck message in time, it may be away, so this peer does. Returns when to look again. */
    long refine(long nowMs) {
        while (!lateAnswers.isEmpty() && lateAnswers.peek().dueMs <= nowMs) {
            LateAnswer answer = lateAnswers.remove();
            pages.refine(answer.wave, answer.token, answer.notices);
        }
        return Math.min(
                refined.isEmpty() ? Long.MAX_VALUE : longAnswersDueMs,
                lateAnswers.isEmpty() ? Long.MAX_VALUE : lateAnswers.peek().dueMs + 100);
    }

    boolean isIdle() {
        return lateAnswers.isEmpty() && refined.isEmpty();
    }

    public Encoder writeCause(Debt cause, Encoder out) {
        return cause == null
                ? out.number(1)
                : cause.from == null
                        ? out.number(0).tau(cause.wave)
                        : out.number(cause.feed).number(cause.seq);
    }

    public Debt readCause(Decoder in) {
        int feed = in.integer();
        if (feed < 2) {
            return feed == 0 ? root(in.tau()) : null;
        }
        long seq = in.number();
        Link from = links.get((feed - 2) % Link.MOST);
        return debt(from, from.feed == feed ? seq : 0, true);
    }

    /** Skips an entry's cause and weight. */
    private static Decoder afterWeight(byte[] entry) {
        Decoder in = new Decoder(entry);
        int feed = in.integer();
        if (feed == 0) {
            in.tau();
        } else if (feed > 1) {
            in.number();
        }
        in.number();
        return in;
    }

    /** Work for this debt begins, and keeps it open until {@link #finish}. */
    public void begin(Debt debt) {
        if (debt != null) {
            debt.work++;
            open(debt, 1, 0);
            if (isOwnRoot(debt) && isWard) {
                unlaunched.add(debt.wave);
            }
        }
    }

    public void finish(Debt debt) {
        if (debt != null) {
            open(debt, -1, 0);
            if (--debt.work == 0 && isOwnRoot(debt)) {
                unlaunched.remove(debt.wave);
            }
        }
    }

    /** After sliced work a ward says that the wave is whole. */
    public void announce(Debt debt) {
        if (isWard && isOwnRoot(debt) && debt.work == 0) {
            send(links.getFirst(), debt, 0, debt.wave, Set.of(), List.of());
        }
    }

    boolean isFirst(Entry entry) {
        return isWard && isOwnRoot(entry.cause);
    }

    boolean isSealingFor(Link ward) {
        return !sealings.get(ward.peer).unanswered.isEmpty();
    }

    private boolean isOwnRoot(Debt debt) {
        return debt != null && debt.from == null && debt.wave.origin() == plan.self;
    }

    private void open(Debt debt, int more, int weight) {
        if (debt.from != null && (debt.open == 0 || debt.open + more == 0)) {
            debt.from.openDebts += more;
        } else if (debt.open == 0) {
            Sealing sealing = sealings.get(debt.wave.origin());
            sealing.unanswered.add(debt.wave);
            sealing.repair = debt.wave.isRepair() ? Tau.max(sealing.repair, debt.wave) : sealing.repair;
        }
        debt.openWeight += more * weight;
        ownWeight += isOwnRoot(debt) ? more * weight : 0;
        if ((debt.open += more) == 0) {
            toSettle.add(debt);
        }
    }

    /** How many changes of own transactions are under way on live links. */
    public int ownWeight() {
        return ownWeight;
    }

    public void send(Link link, Debt cause, int flags, Tau wave, Collection<Tau> rests, List<Change> changes) {
        if (link.isClosed) {
            return;
        }
        Tau launched = link.isLaptop
                ? pages.lastWhole(wave.origin())
                : !isWard || meta.isRecovering
                        ? Tau.NONE
                        : unlaunched.isEmpty()
                                ? OwnLog.lastWave(batch, meta)
                                : unlaunched.first().previous();
        byte[] body = new Message(
                        flags | (isWard && isOwnRoot(cause) ? Message.FIRST : 0), wave, launched, rests, changes)
                .encode();
        Entry entry = enter(
                link, ++link.lastSeq, link.isLaptop ? null : cause, changes.size() + 1, (flags & Message.REPAIR) != 0);
        entry.body = link.isBehind ? null : body;
        if (entry.cause != null && cause.from == null && !isWard && !entry.isRepair) {
            addRiders(entry, wave, changes);
        }
        setOpen(entry, entry.cause != null && !link.isBehind);
        // Were it to wait for the window, the horizon would pass it, and all later history would be rewritten for each
        // of its hops.
        if (Message.isPaced(flags)
                && link.isBehind
                && !(link.isGreeted && !link.isRecovering && link.lastSeq - link.sent < SHORT_BACKLOG)) {
            link.leeway += entry.weight;
        } else if (Message.isPaced(flags)) {
            link.paced.add(new Link.Paced(
                    entry.seq,
                    changes.stream()
                            .map(change -> change.tau)
                            .min(Tau::compareTo)
                            .orElseThrow()
                            .endOfHop()));
        }
        link.entryCount++;
        link.isChanged = mustSync = true;
        batch.put(
                link.key(entry.seq),
                writeCause(entry.cause, new Encoder(body.length + 40))
                        .number(entry.weight)
                        .flag(entry.isRepair)
                        .bytes(body));
        if (entry.cause == null && (link.isBehind || link.lastSeq - link.sent > 100)) {
            link.entries.remove(entry.seq);
        }
    }

    private void addRiders(Entry entry, Tau wave, List<Change> changes) {
        Map<Tau, List<Change>> byInsert = new TreeMap<>();
        for (Change change : changes) {
            Tau insert = change.body.root();
            if (change.kind == State.CHANGE
                    && !insert.equals(wave)
                    && insert.clock() > 1
                    && (pages.isStuck(insert) || !pages.isSealed(insert) && sealings.containsKey(insert.origin()))) {
                byInsert.computeIfAbsent(insert, _ -> new ArrayList<>()).add(change);
            }
        }
        byInsert.forEach((insert, edits) -> {
            Encoder out = new Encoder();
            Notice.write(
                    pages.listener,
                    plan.self,
                    entry.link.peer,
                    Notice.RIDER,
                    insert,
                    new Message(0, wave, Tau.NONE, List.of(), edits),
                    out);
            riders.add(wave, insert, Notice.token(plan.self, entry.link.peer, meta.life, entry.seq), out);
        });
    }

    private Entry enter(Link link, long seq, Debt cause, int weight, boolean isRepair) {
        Entry entry = new Entry();
        entry.link = link;
        entry.seq = seq;
        entry.cause = cause;
        entry.weight = weight;
        entry.isRepair = isRepair;
        link.entries.put(seq, entry);
        if (cause != null) {
            cause.entries.add(entry);
        }
        return entry;
    }

    private void setOpen(Entry entry, boolean isOpen) {
        if (entry.isOpen != isOpen) {
            entry.isOpen = isOpen;
            entry.link.openEntries += isOpen ? 1 : -1;
            open(entry.cause, isOpen ? 1 : -1, entry.weight);
        }
    }

    byte[] body(Entry entry) {
        if (entry.body != null) {
            return entry.body;
        }
        Decoder in = afterWeight(batch.get(entry.link.key(entry.seq)));
        in.flag();
        return in.bytes();
    }

    void fallBehind(Link link) {
        link.isBehind = true;
        link.paced.clear();
        for (Entry entry : link.entries.values()) {
            entry.body = null;
            setOpen(entry, false);
        }
    }

    /** With null, all that the entry caused has arrived. */
    void answered(Entry entry, byte[] notices) {
        entry.link.windowWeight -= entry.isInWindow ? entry.weight : 0;
        entry.isInWindow = false;
        entry.notices = notices;
        if (notices == null) {
            entry.link.entries.remove(entry.seq);
            entry.link.entryCount--;
            batch.delete(entry.link.key(entry.seq));
        }
        if (entry.cause != null) {
            (entry.isOpen ? toSettle : refined).add(entry.cause);
            setOpen(entry, false);
            if (notices == null) {
                entry.cause.entries.remove(entry);
            }
        }
    }

    void answerAgain(Link link) {
        owed(link).forEach(seq -> toSettle.add(debt(link, seq, true)));
    }

    /** A neighbour that has lost its disk has lost its part of every tree. Its repair is not done until what hung from that is. */
    void beginFeed(Link link) {
        List<Entry> orphans = owed(link).stream()
                .flatMap(id -> debt(link, id, true).entries.stream())
                .toList();
        link.debts.clear();
        link.feed += Link.MOST;
        link.sweepSeq = 0;
        for (Entry entry : orphans) {
            boolean isOpen = entry.isOpen;
            setOpen(entry, false);
            (entry.cause = debt(link, 0, false)).entries.add(entry);
            setOpen(entry, isOpen);
        }
        roots.values().stream().filter(root -> root.wave.origin() == link.peer).forEach(root -> root.wardSeqs = null);
    }

    private void admitRefined(long nowMs) {
        boolean isTime = nowMs >= longAnswersDueMs;
        for (Debt debt : refined) {
            boolean isLong = debt.entries.stream()
                            .mapToLong(
                                    entry -> entry.notices == null ? NOTICE_BYTES * entry.weight : entry.notices.length)
                            .sum()
                    > LONG_ANSWER_BYTES;
            if (isTime || !isLong) {
                toSettle.add(debt);
                longAnswersDueMs = isLong ? nowMs + LONG_ANSWERS_EVERY_MS : longAnswersDueMs;
            }
        }
        refined.removeAll(toSettle);
    }

    /** Gives the answers that are due, and moves the watermarks. */
    void settle(Deposits deposits, Link[] byPeer, long nowMs) {
        if (!refined.isEmpty()) {
            admitRefined(nowMs);
        }
        while (!toSettle.isEmpty()) {
            Debt debt = toSettle.removeFirst();
            // A rider may have brought it here. Once it is put away, this object no longer stands for it.
            refined.remove(debt);
            if (debt.open == 0 && debt.from == null) {
                settleRoot(debt, byPeer[debt.wave.origin()]);
            } else if (debt.open == 0 && debt.feed == debt.from.feed) {
                byte[] notices = notices(debt);
                answer(
                        debt.from,
                        debt.seq == 0 ? debt.from.sweepSeq : debt.seq,
                        debt.entries.isEmpty() ? null : notices);
                if (debt.lateWave.isSome()) {
                    lateAnswers.add(new LateAnswer(
                            nowMs + ORIGIN_PATIENCE_MS,
                            debt.lateWave,
                            Notice.token(debt.from.peer, plan.self, debt.from.life, debt.seq),
                            notices));
                }
                // A hello that is on its way may have listed it.
                if (debt.from.isGreeted || debt.from.connection < 0 || !debt.entries.isEmpty()) {
                    putAway(debt);
                }
            }
        }
        riders.dropSettled();
        if (meta.isRecovering
                || meta.repair.isSome() && sealings.get(plan.self).unanswered.contains(meta.repair)) {
            return;
        }
        for (Map.Entry<Integer, Sealing> each : sealings.entrySet()) {
            Tau launched = each.getKey() == plan.self
                    ? isWard ? Tau.NONE : OwnLog.lastWave(batch, meta)
                    : meta.repair.isSome() ? Tau.NONE : each.getValue().launched;
            Tau upTo = Tau.min(launched, deposits.lastSealable(each.getKey()));
            TreeSet<Tau> unanswered = each.getValue().unanswered;
            if (!unanswered.contains(each.getValue().repair)) {
                pages.seal(
                        each.getKey(),
                        unanswered.isEmpty()
                                ? upTo
                                : Tau.min(upTo, unanswered.first().previous()));
            }
        }
    }

    private void settleRoot(Debt root, Link ward) {
        if (!isWard) {
            byte[] notices = riders.addTo(notices(root), root.wave);
            if (root.wave.isRepair() && notices.length > 0) {
                notices = Notice.after(
                        pages.isStuck(root.wave)
                                ? Notice.markOf(pages.notices(root.wave))
                                : pages.mark(root.wave.origin()),
                        notices);
            }
            mustSync |= pages.publish(root.wave, notices, meta.clock);
        }
        sealings.get(root.wave.origin()).unanswered.remove(root.wave);
        for (int i = 0; root.wardSeqs != null && i < root.wardSeqs.size(); i++) {
            answer(ward, root.wardSeqs.get(i), null);
        }
        root.wardSeqs = null;
        putAway(root);
        if (root.wave.equals(meta.repair) && Notice.isAllPutOff(notices(root))) {
            endRepair();
        }
    }

    private static void answer(Link link, long seq, byte[] notices) {
        if (link.isGreeted) {
            link.say(Link.ANSWER).number(seq).flag(notices != null).bytes(notices == null ? Batch.NOTHING : notices);
        }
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
                Notice.write(
                        pages.listener,
                        plan.self,
                        entry.link.peer,
                        Notice.token(plan.self, entry.link.peer, meta.life, entry.seq),
                        Tau.NONE,
                        Message.decode(body(entry)),
                        out);
            }
        }
        return out.toBytes();
    }

    private void endRepair() {
        meta.repair = Tau.NONE;
        mustSync = true;
        if (!isWard) {
            List<Tau> stuck = new ArrayList<>();
            pages.forEachOpen(stuck::add);
            stuck.stream()
                    .filter(wave -> sealings.containsKey(wave.origin())
                            && !roots.containsKey(wave)
                            && batch.get(keyOfRoot(wave)) == null)
                    .forEach(wave -> pages.publish(wave, Batch.NOTHING, meta.clock));
        }
        for (Link link : links) {
            link.deferred = 0;
            link.isChanged = link.owesHello = true;
        }
    }
}

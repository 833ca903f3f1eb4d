package org.crosswalk.delivery;

import java.util.*;
import org.crosswalk.delivery.Link.Entry;
import org.crosswalk.meaning.*;
import org.crosswalk.replay.Change;
import org.crosswalk.store.*;

/**
 * The tree of each wave. An entry names its cause and stays until all that it caused has arrived, so the answer to a message is a function
 * of the entries that name it: none yet while one is open, else the notices of those that are left. An answer may come any number of times.
 */
public final class Outboxes {
    /** The waves of one origin that this peer seals. */
    private static final class Sealing {
        final TreeSet<Long> unanswered = new TreeSet<>();
        long launched;
    }

    private record LateAnswer(long dueMs, long wave, long token, byte[] notices) {}

    private static final long ORIGIN_PATIENCE_MS = 2_000;

    /** Whether the only neighbour seals for this peer. */
    final boolean isWard;
    boolean mustSync;
    private final Plan plan;
    private final Batch batch;
    private final Meta meta;
    private final List<Link> links;
    private final Pages pages;
    private final Map<Long, Debt> roots = new HashMap<>();
    private final Map<Integer, Sealing> sealings = new TreeMap<>();
    private final TreeSet<Long> unlaunched = new TreeSet<>();
    private final Set<Debt> toSettle = new LinkedHashSet<>();
    private final Deque<LateAnswer> lateAnswers = new ArrayDeque<>();
    private int ownWeight;

    Outboxes(Plan plan, Batch batch, Meta meta, List<Link> links, Pages pages, boolean isWard) {
        this.plan = plan;
        this.batch = batch;
        this.meta = meta;
        this.links = links;
        this.pages = pages;
        this.isWard = isWard;
        sealings.put(plan.self, new Sealing());
        links.stream().filter(link -> link.isWard).forEach(link -> sealings.put(link.peer, new Sealing()));
        sealings.forEach((origin, sealing) -> sealing.launched = batch.counter("launched " + origin));
        batch.forEach(Space.OUTBOX.key(), (key, value) -> {
            Decoder name = Decoder.ofKey(key);
            Link link = links.get(name.integer());
            link.entryCount++;
            Decoder in = new Decoder(value);
            int feed = in.integer();
            if (feed != 1 && batch.get(key(feed, in.number())) == null) {
                Entry entry = entry(link, name.fixed64(), value, null);
                setOpen(entry, entry.cause != null);
            }
        });
    }

    private static Encoder key(int feed, long id) {
        return Space.DEBT.key().number(feed).fixed64(id);
    }

    public Debt root(long wave) {
        return debt(null, wave, true);
    }

    public Debt newRoot(long wave) {
        return debt(null, wave, false);
    }

    /** A debt that is answered with notices is put away with its entries, and is brought back when one of those moves. */
    private Debt debt(Link from, long id, boolean mayBeAway) {
        Map<Long, Debt> debts = from == null ? roots : from.debts;
        Debt debt = debts.get(id);
        if (debt == null) {
            debts.put(id, debt = new Debt(from, id));
            if (mayBeAway && batch.get(key(debt.feed, id)) instanceof byte[] record) {
                batch.delete(key(debt.feed, id));
                Decoder in = new Decoder(record);
                debt.lateWave = in.number();
                while (in.hasMore()) {
                    Link link = links.get(in.integer());
                    long seq = in.number();
                    entry(link, seq, batch.get(link.key(seq)), debt).notices = in.flag() ? in.bytes() : null;
                }
            }
        }
        return debt;
    }

    private void putAway(Debt debt) {
        if (!debt.entries.isEmpty()) {
            if (debt.entries.stream().anyMatch(entry -> entry.isInWindow && entry.link.isGreeted)) {
                return;
            }
            Encoder out = new Encoder().number(debt.lateWave);
            for (Entry entry : debt.entries) {
                out.number(entry.link.index).number(entry.seq).flag(entry.notices != null);
                out = entry.notices == null ? out : out.bytes(entry.notices);
                entry.link.entries.remove(entry.seq);
            }
            batch.put(key(debt.feed, debt.id), out);
        }
        (debt.from == null ? roots : debt.from.debts).remove(debt.id);
    }

    Entry entry(Link link, long seq) {
        Entry entry = link.entries.get(seq);
        return entry == null && batch.get(link.key(seq)) instanceof byte[] record ? entry(link, seq, record, null) : entry;
    }

    private Entry entry(Link link, long seq, byte[] record, Debt known) {
        Decoder in = new Decoder(record);
        Debt cause = readCause(in);
        return link.entries.get(seq) instanceof Entry entry ? entry : enter(link, seq, known != null ? known : cause, in.integer(), in.flag());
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
            Decoder in = new Decoder(value);
            boolean isRepair = in.number() >= 0 && in.number() >= 0 && in.number() >= 0 && in.flag();
            long seq = lastOf(key);
            return seq <= taken && (owed.contains(seq) || (!isRepair && seq <= deferred ? putOff : done).add(seq));
        });
        done.forEach(seq -> answered(entry(link, seq), null));
        for (long seq : putOff) {
            Encoder out = new Encoder();
            Notice.write(plan, link.peer, Notice.PUT_OFF, Message.decode(body(entry(link, seq))), out);
            answered(entry(link, seq), out.toBytes());
        }
    }

    /** The debt for a message that is being taken. */
    Debt debtFor(Link link, long seq, Message message) {
        if (link.isWard && message.launched() > sealings.get(link.peer).launched) {
            batch.setCounter("launched " + link.peer, sealings.get(link.peer).launched = message.launched());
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

    void noteLate(Debt debt, long wave) {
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
        return lateAnswers.isEmpty() ? Long.MAX_VALUE : lateAnswers.peek().dueMs + 100;
    }

    boolean isIdle() {
        return lateAnswers.isEmpty();
    }

    public Encoder writeCause(Debt cause, Encoder out) {
        return cause == null ? out.number(1).number(0) : out.number(cause.feed).number(cause.id);
    }

    public Debt readCause(Decoder in) {
        int feed = in.integer();
        long id = in.number();
        Link from = feed < 2 ? null : links.get((feed - 2) % links.size());
        return feed == 0 ? root(id) : from == null ? null : debt(from, from.feed == feed ? id : 0, true);
    }

    /** Work for this debt begins, and keeps it open until {@link #finish}. */
    public void begin(Debt debt) {
        if (debt != null) {
            debt.work++;
            open(debt, 1, 0);
            if (isOwnRoot(debt) && isWard) {
                unlaunched.add(debt.id);
            }
        }
    }

    public void finish(Debt debt) {
        if (debt != null) {
            open(debt, -1, 0);
            if (--debt.work == 0 && isOwnRoot(debt)) {
                unlaunched.remove(debt.id);
            }
        }
    }

    /** After sliced work a ward says that the wave is whole. */
    public void announce(Debt debt) {
        if (isWard && isOwnRoot(debt) && debt.work == 0) {
            send(links.getFirst(), debt, 0, debt.id, Set.of(), List.of());
        }
    }

    boolean isFirst(Entry entry) {
        return isWard && isOwnRoot(entry.cause);
    }

    boolean isSealingFor(Link ward) {
        return !sealings.get(ward.peer).unanswered.isEmpty();
    }

    private boolean isOwnRoot(Debt debt) {
        return debt != null && debt.from == null && Tau.origin(debt.id) == plan.self;
    }

    private void open(Debt debt, int more, int weight) {
        if (debt.from != null && (debt.open == 0 || debt.open + more == 0)) {
            debt.from.openDebts += more;
        } else if (debt.open == 0) {
            sealings.get(Tau.origin(debt.id)).unanswered.add(debt.id);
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

    public void send(Link link, Debt cause, int flags, long wave, Set<Long> rests, List<Change> changes) {
        long launched = link.isLaptop ? pages.lastWhole(Tau.origin(wave))
                : !isWard || meta.isRecovering ? 0 : unlaunched.isEmpty() ? meta.lastStamp : unlaunched.first() - 1;
        byte[] body = new Message(flags | (isWard && isOwnRoot(cause) ? Message.FIRST : 0), wave, launched, rests, changes).encode();
        Entry entry = enter(link, ++link.lastSeq, link.isLaptop ? null : cause, changes.size() + 1, (flags & Message.REPAIR) != 0);
        entry.body = link.isBehind ? null : body;
        setOpen(entry, entry.cause != null && !link.isBehind);
        link.entryCount++;
        link.isChanged = mustSync = true;
        batch.put(link.key(entry.seq), writeCause(entry.cause, new Encoder(body.length + 40)).number(entry.weight).flag(entry.isRepair).bytes(body));
        if (entry.cause == null && (link.isBehind || link.lastSeq - link.sent > 100)) {
            link.entries.remove(entry.seq);
        }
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
        Decoder in = new Decoder(batch.get(entry.link.key(entry.seq)));
        for (int field = 0; field < 4; field++) {
            in.number();
        }
        return in.bytes();
    }

    void fallBehind(Link link) {
        link.isBehind = true;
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
            setOpen(entry, false);
            toSettle.add(entry.cause);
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
        List<Entry> orphans = owed(link).stream().flatMap(id -> debt(link, id, true).entries.stream()).toList();
        link.debts.clear();
        link.feed += links.size();
        link.sweepSeq = 0;
        for (Entry entry : orphans) {
            boolean isOpen = entry.isOpen;
            setOpen(entry, false);
            (entry.cause = debt(link, 0, false)).entries.add(entry);
            setOpen(entry, isOpen);
        }
        roots.values().stream().filter(root -> Tau.origin(root.id) == link.peer).forEach(root -> root.wardSeqs = null);
    }

    /** Gives the answers that are due, and moves the watermarks. */
    void settle(long lastSealable, Link[] byPeer, long nowMs) {
        for (Debt debt : toSettle) {
            if (debt.open == 0 && debt.from == null) {
                settleRoot(debt, byPeer[Tau.origin(debt.id)]);
            } else if (debt.open == 0 && debt.feed == debt.from.feed) {
                byte[] notices = notices(debt);
                answer(debt.from, debt.id == 0 ? debt.from.sweepSeq : debt.id, debt.entries.isEmpty() ? null : notices);
                if (debt.lateWave != 0) {
                    lateAnswers.add(new LateAnswer(nowMs + ORIGIN_PATIENCE_MS, debt.lateWave, Notice.token(debt.from.peer, plan.self, debt.from.life, debt.id), notices));
                }
                // A hello that is on its way may have listed it.
                if (debt.from.isGreeted || debt.from.connection < 0 || !debt.entries.isEmpty()) {
                    putAway(debt);
                }
            }
        }
        toSettle.clear();
        if (meta.isRecovering || meta.repair != 0 && sealings.get(plan.self).unanswered.contains(meta.repair)) {
            return;
        }
        for (Map.Entry<Integer, Sealing> each : sealings.entrySet()) {
            long upTo = each.getKey() == plan.self ? isWard ? 0 : lastSealable : meta.repair != 0 ? 0 : each.getValue().launched;
            TreeSet<Long> unanswered = each.getValue().unanswered;
            pages.seal(each.getKey(), unanswered.isEmpty() ? upTo : Math.min(upTo, unanswered.first() - 1));
        }
    }

    private void settleRoot(Debt root, Link ward) {
        if (!isWard) {
            mustSync |= pages.publish(root.id, notices(root), meta.clock);
        }
        sealings.get(Tau.origin(root.id)).unanswered.remove(root.id);
        for (int i = 0; root.wardSeqs != null && i < root.wardSeqs.size(); i++) {
            answer(ward, root.wardSeqs.get(i), null);
        }
        root.wardSeqs = null;
        putAway(root);
        if (root.id == meta.repair && Notice.isAllPutOff(notices(root))) {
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
                Notice.write(plan, entry.link.peer, Notice.token(plan.self, entry.link.peer, meta.life, entry.seq), Message.decode(body(entry)), out);
            }
        }
        return out.toBytes();
    }

    private void endRepair() {
        meta.repair = 0;
        mustSync = true;
        if (!isWard) {
            List<Long> stuck = new ArrayList<>();
            pages.forEachOpen(stuck::add);
            stuck.stream().filter(wave -> sealings.containsKey(Tau.origin(wave)) && !roots.containsKey(wave) && batch.get(key(0, wave)) == null)
                    .forEach(wave -> pages.publish(wave, Batch.NOTHING, meta.clock));
        }
        for (Link link : links) {
            link.deferred = 0;
            link.isChanged = link.owesHello = true;
        }
    }
}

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

    /** An entry's record. */
    private record Stored(int era, long cause, int weight, boolean isKept, byte[] body) {
        static Stored of(byte[] record) {
            Decoder in = new Decoder(record);
            return new Stored(in.integer(), in.number(), in.integer(), in.flag(), in.bytes());
        }

        long wave() {
            return Message.waveOf(body);
        }
    }

    private record LateAnswer(long dueMs, long wave, long token, byte[] notices) {}

    private static final long ORIGIN_PATIENCE_MS = 2_000;

    /** Whether the only neighbour seals for this peer. */
    public final boolean isWard;
    final Receipts receipts;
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
        receipts = new Receipts(batch, links, pages);
        sealings.put(plan.self, new Sealing());
        links.stream().filter(link -> link.isWard).forEach(link -> sealings.put(link.peer, new Sealing()));
        sealings.forEach((origin, sealing) -> sealing.launched = batch.counter("launched " + origin));
        batch.forEach(Space.OUTBOX.key(), (key, value) -> {
            Decoder name = Decoder.ofKey(key);
            Link link = links.get(name.integer());
            long seq = name.fixed64();
            Stored stored = Stored.of(value);
            boolean isDone = isDone(link, seq, stored);
            link.entryCount += isDone ? 0 : 1;
            if (!isDone && stored.era != 1 && batch.get(key(stored.era, stored.cause)) == null) {
                Entry entry = entry(link, seq, value, null);
                setOpen(entry, entry.cause != null);
            }
        });
    }

    private static Encoder key(int era, long id) {
        return Space.DEBT.key().number(era).fixed64(id);
    }

    private boolean isDone(Link link, long seq, Stored stored) {
        return stored.isKept && (receipts.flags(link, seq, stored.wave()) & Incoming.DONE) != 0;
    }

    private static Encoder heirKey(Link link, long wave) {
        return Space.HEIR.key().number(link.index).fixed64(wave);
    }

    /** The message that a debt answers. An orphan goes by its wave until one adopts it. */
    long heir(Link link, long id) {
        return Debt.isWave(id) && batch.get(heirKey(link, id)) instanceof byte[] seq ? new Decoder(seq).number() : id;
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
            if (mayBeAway && batch.get(key(debt.era, id)) instanceof byte[] record) {
                batch.delete(key(debt.era, id));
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
            batch.put(key(debt.era, debt.id), out);
        } else if (debt.from != null && Debt.isWave(debt.id)) {
            batch.delete(heirKey(debt.from, debt.id));
        }
        (debt.from == null ? roots : debt.from.debts).remove(debt.id);
    }

    Entry entry(Link link, long seq) {
        Entry entry = link.entries.get(seq);
        return entry == null && batch.get(link.key(seq)) instanceof byte[] record ? entry(link, seq, record, null) : entry;
    }

    private Entry entry(Link link, long seq, byte[] record, Debt known) {
        Stored stored = Stored.of(record);
        boolean isDone = known == null && isDone(link, seq, stored);
        Debt cause = known != null || isDone ? known : cause(stored.era, stored.cause, stored.wave());
        Entry entry = link.entries.get(seq) instanceof Entry back ? back : enter(link, seq, cause, stored.weight, stored.wave(), stored.isKept);
        entry.isDone = isDone;
        return entry;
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
        batch.forEach(Space.DEBT.key().number(link.era), (key, _) -> seqs.add(lastOf(key)));
        return seqs;
    }

    /** At a greeting: what the neighbour has worked on and does not owe is done, and what it does not hide shows. */
    void closeWorked(Link link, long worked, Set<Long> owed, Set<Long> hidden) {
        List<Long> done = new ArrayList<>();
        batch.scan(Space.OUTBOX.key().number(link.index), link.key(0), (key, value) -> {
            long seq = lastOf(key);
            Stored stored = Stored.of(value);
            if (seq <= worked && stored.isKept && !hidden.contains(seq)) {
                receipts.add(link, seq, stored.wave(), Incoming.SHOWN);
            }
            return seq <= worked && (owed.contains(seq) || done.add(seq));
        });
        done.forEach(seq -> answered(entry(link, seq), null));
    }

    void shown(Link link, long seq) {
        if (link.receipts.get(seq) instanceof Receipts.Receipt receipt) {
            receipts.add(link, seq, receipt.wave, Incoming.SHOWN);
        } else if (batch.get(link.key(seq)) instanceof byte[] record && Stored.of(record) instanceof Stored stored && stored.isKept) {
            receipts.add(link, seq, stored.wave(), Incoming.SHOWN);
        }
    }

    /** The debt for a message that is being taken. */
    public Debt debtFor(Link link, Incoming incoming) {
        Message message = incoming.message();
        long seq = incoming.seq();
        if (link.isWard && message.launched() > sealings.get(link.peer).launched) {
            batch.setCounter("launched " + link.peer, sealings.get(link.peer).launched = message.launched());
        }
        if (message.is(Message.ADOPT)) {
            batch.put(heirKey(link, message.wave()), new Encoder().number(seq));
            return orphan(link, message.wave());
        } else if (!message.is(Message.FIRST)) {
            Debt debt = debt(link, seq, false);
            debt.lateWave = incoming.is(Incoming.LATE) ? message.wave() : 0;
            return debt;
        }
        if (link.isGreeted) {
            pages.mention(link, message.wave());
        }
        Debt root = root(message.wave());
        root.wardSeqs = root.wardSeqs == null ? new ArrayList<>() : root.wardSeqs;
        root.wardSeqs.add(seq);
        return root;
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
        return cause == null ? out.number(1).number(0) : out.number(cause.era).number(cause.id);
    }

    public Debt cause(int era, long id, long wave) {
        Link from = era < 2 ? null : links.get((era - 2) % links.size());
        return era == 0 ? root(id) : from == null ? null : from.era == era ? debt(from, id, true) : orphan(from, wave);
    }

    /** All that was owed for this wave to earlier lives of the neighbour. */
    public Debt orphan(Link from, long wave) {
        return debt(from, wave, true);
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
        Message message = new Message(flags | (isWard && isOwnRoot(cause) ? Message.FIRST : 0), wave, launched, rests, cause == null ? Batch.NOTHING : cause.riders, changes);
        byte[] body = message.encode();
        Entry entry = enter(link, ++link.lastSeq, link.isLaptop ? null : cause, changes.size() + 1, wave, !changes.isEmpty() && !message.is(Message.BASE));
        link.lastOfRepair = message.is(Message.END) ? entry.seq : link.lastOfRepair;
        entry.body = link.isBehind ? null : body;
        setOpen(entry, entry.cause != null && !link.isBehind);
        link.entryCount++;
        link.isChanged = mustSync = true;
        batch.put(link.key(entry.seq), writeCause(entry.cause, new Encoder(body.length + 40)).number(entry.weight).flag(entry.isKept).bytes(body));
        if (entry.cause == null && (link.isBehind || link.lastSeq - link.sent > 100)) {
            link.entries.remove(entry.seq);
        }
    }

    private Entry enter(Link link, long seq, Debt cause, int weight, long wave, boolean isKept) {
        Entry entry = new Entry();
        entry.link = link;
        entry.seq = seq;
        entry.cause = cause;
        entry.weight = weight;
        entry.wave = wave;
        entry.isKept = isKept;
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
        return entry.body != null ? entry.body : batch.get(entry.link.key(entry.seq)) instanceof byte[] record ? Stored.of(record).body : Batch.NOTHING;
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
        if (notices == null || entry.cause == null) {
            entry.link.entries.remove(entry.seq);
        }
        if (notices == null && !entry.isDone) {
            entry.link.entryCount--;
            if (entry.isKept) {
                receipts.add(entry.link, entry.seq, entry.wave, Incoming.DONE);
            } else {
                batch.delete(entry.link.key(entry.seq));
            }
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

    /** A neighbour that has lost its disk has lost its part of every tree. What hung from that waits to be adopted, wave by wave. */
    void beginEra(Link link) {
        List<Long> owed = owed(link);
        owed.stream().filter(Debt::isWave).forEach(wave -> batch.delete(heirKey(link, wave)));
        List<Entry> orphans = owed.stream().flatMap(id -> debt(link, id, true).entries.stream()).toList();
        List<Entry> open = orphans.stream().filter(entry -> entry.isOpen).toList();
        open.forEach(entry -> setOpen(entry, false));
        link.debts.clear();
        link.openDebts = 0;
        link.era += links.size();
        for (Entry entry : orphans) {
            (entry.cause = debt(link, entry.wave, false)).entries.add(entry);
        }
        open.forEach(entry -> setOpen(entry, true));
        roots.values().stream().filter(root -> Tau.origin(root.id) == link.peer).forEach(root -> root.wardSeqs = null);
    }

    /** Gives the answers that are due, and moves the watermarks. */
    void settle(Deposits deposits, Link[] byPeer, long nowMs) {
        for (Debt debt : toSettle) {
            if (debt.open == 0 && debt.from == null) {
                settleRoot(debt, byPeer[Tau.origin(debt.id)]);
            } else if (debt.open == 0 && debt.era == debt.from.era) {
                byte[] notices = notices(debt);
                answer(debt.from, heir(debt.from, debt.id), debt.entries.isEmpty() ? null : notices);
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
            long upTo = Math.min(deposits.lastSealable(each.getKey()), each.getKey() != plan.self ? each.getValue().launched : isWard ? 0 : meta.lastStamp);
            TreeSet<Long> unanswered = each.getValue().unanswered;
            pages.seal(each.getKey(), unanswered.isEmpty() ? upTo : Math.min(upTo, unanswered.first() - 1));
        }
    }

    private void settleRoot(Debt root, Link ward) {
        if (!isWard) {
            byte[] notices = notices(root);
            if (root.id == meta.repair && notices.length > 0) {
                notices = new Encoder().fixed64(Notice.GAPS).bytes(batch.get(Space.GAPS.key())).raw(notices).toBytes();
            }
            mustSync |= pages.publish(root.id, notices, meta.clock);
        }
        sealings.get(Tau.origin(root.id)).unanswered.remove(root.id);
        for (int i = 0; root.wardSeqs != null && i < root.wardSeqs.size(); i++) {
            answer(ward, root.wardSeqs.get(i), null);
        }
        root.wardSeqs = null;
        putAway(root);
        if (root.id == meta.repair && root.entries.isEmpty()) {
            endRepair();
        }
    }

    private static void answer(Link link, long seq, byte[] notices) {
        if (link.isGreeted && !Debt.isWave(seq)) {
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

    /** Notices that nobody has taken over are those of earlier repairs. */
    private void endRepair() {
        meta.repair = 0;
        mustSync = true;
        if (!isWard) {
            List<Long> stuck = new ArrayList<>();
            pages.forEachOpen(stuck::add);
            stuck.stream().filter(wave -> sealings.containsKey(Tau.origin(wave)) && !roots.containsKey(wave) && batch.get(key(0, wave)) == null)
                    .forEach(wave -> pages.publish(wave, Batch.NOTHING, meta.clock));
        }
    }
}

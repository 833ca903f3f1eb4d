package org.crosswalk.core.delivery;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.core.delivery.Link.Entry;
import org.crosswalk.core.deposits.Deposits;
import org.crosswalk.core.lineage.Runs;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.program.Numbers;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.engine.Ready;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Tau;

/** Connections and frames: greetings, windows, time-outs, and the lives of neighbours. */
public final class Post {
    public interface Taker {
        /** The debt is null if the answer is put off until this peer's repair is done. */
        void take(Link link, Message message, Debt debt);

        /** The neighbour has lost all that it was sent. */
        void resend(Link link);
    }

    private static final long DOWN_MS = 1_000;
    private static final long SILENT_MS = 4_000;
    private static final long FORGIVEN_MS = 10_000;
    private static final long HEARTBEAT_MS = 1_000;
    private static final long LATE_MS = 1_000;
    private static final long HIDES_EVERY_MS = 2_000;

    public final List<Link> links = new ArrayList<>();
    public final Link[] byPeer;
    public final Pages pages;
    public final Deposits deposits;
    public final Outboxes outboxes;
    public final Horizon horizon;
    public final Rewrites rewrites;
    /** Set when a neighbour knows more of this peer than its disk does. */
    public boolean isOldCopy;

    public boolean hasMetNeighbour;
    public long nowMs;
    public long wallMs;
    public long wakeAtMs;
    private final Plan plan;
    private final Batch batch;
    private final Meta meta;
    private final Limits limits;
    private final Taker taker;
    private long activity;
    private long settledMs;
    private long awakeSinceMs = Long.MIN_VALUE;
    private int nextToTake;

    public Post(Plan plan, Batch batch, Meta meta, Limits limits, byte[] peerKey, Taker taker) {
        this.plan = plan;
        this.batch = batch;
        this.meta = meta;
        this.limits = limits;
        this.taker = taker;
        byPeer = new Link[plan.peers.size()];
        Map<String, Tau> editions = plan.atlas.numbers.linksOf(plan.peers.get(plan.self));
        Set<String> neighbours = editions.keySet();
        boolean isWard = false;
        for (String name : neighbours) {
            Link link = byPeer[plan.peer(name)] = new Link(name, plan.peer(name), links.size(), batch);
            links.add(link);
            link.isWard = isWardOf(name, plan.peers.get(plan.self));
            link.isLaptop = link.isWard;
            link.edition = editions.get(name);
            link.isClosed = plan.atlas.numbers.fate(link.peer) != Numbers.Fate.IN_FORCE;
            isWard |= neighbours.size() == 1 && isWardOf(plan.peers.get(plan.self), name);
        }
        pages = new Pages(
                batch,
                links,
                origin -> origin == Tau.EDITIONS
                        || plan.atlas.numbers.fate(origin) != Numbers.Fate.IN_FORCE
                                && !plan.atlas.numbers.isLaptop(plan.peers.get(origin)));
        deposits = new Deposits(plan.self, batch, meta, links, peerKey, () -> nowMs, () -> wallMs);
        outboxes = new Outboxes(plan, batch, meta, links, pages, isWard);
        horizon = new Horizon(plan.self, links);
        rewrites = new Rewrites(batch, pages);
    }

    /** Only a laptop is one. A campus can gain a neighbour, and its page would then change its writer. */
    private boolean isWardOf(String peer, String neighbour) {
        return plan.atlas.numbers.isLaptop(peer) && !plan.atlas.numbers.isLaptop(neighbour);
    }

    /** Frees what is queued for a retired neighbour. What it kept of this peer's log goes to another. */
    public void close(Link link) {
        outboxes.closeTaken(link, Long.MAX_VALUE, Set.of(), 0);
        deposits.gone(link);
    }

    public void saveLinks() {
        links.forEach(link -> link.save(batch));
    }

    public void connected(String neighbour, long connection) {
        Link link = byPeer[plan.peer(neighbour)];
        link.progressMs = link.isGreeted ? nowMs : link.progressMs;
        // A recovery takes nothing until it has its log, and the neighbour may not come again.
        List<Link.Incoming> untaken = meta.isRecovering ? List.copyOf(link.inbox) : List.of();
        link.forgetConnection();
        deposits.disconnected(link);
        link.inbox.addAll(untaken);
        link.connection = connection;
        link.owesHello = true;
    }

    public void read(String neighbour, byte[] frame) {
        Link link = byPeer[plan.peer(neighbour)];
        Decoder in = new Decoder(frame);
        if (in.octet() == Link.HELLO) {
            readHello(link, in);
        } else if (link.isGreeted && in.number() == link.life && in.number() == meta.life) {
            link.heardRun = in.number();
            link.heardSerial = in.number();
            heard(link, in.number(), in.number());
            while (in.hasMore()) {
                readSection(link, in);
            }
        }
    }

    /** It counts as of the next turn. */
    public void heardBusy(String neighbour, long connection) {
        Link link = byPeer[plan.peer(neighbour)];
        link.isHeardBusy |= link.connection == connection;
    }

    /** A link that was only silent for a while is waited for again at once, or its backlog would grow as long as the load lasts. */
    private void noteProgress(Link link) {
        link.progressMs = nowMs;
        link.isBehind &= nowMs >= link.forgivenUntilMs || link.isRecovering;
    }

    private void heard(Link link, long taken, long received) {
        if (received >= link.sent || received > link.heardReceived) {
            noteProgress(link);
        }
        link.heardReceived = received;
        while (!link.untaken.isEmpty() && link.untaken.peek().seq <= taken) {
            link.untakenBytes -= link.untaken.remove().bytes;
        }
        link.notePacedTaken(taken);
    }

    private void readSection(Link link, Decoder in) {
        activity++;
        switch (in.octet()) {
            case Link.PAGE -> pages.read(link, in);
            case Link.REFINE -> pages.refine(in.tau(), in.fixed64(), in.bytes());
            case Link.WORD -> pages.words.learn(in.number());
            case Link.FLOOR -> horizon.read(link, in, nowMs);
            case Link.HIDES -> rewrites.drop(link, in.number(), in.tau());
            case Link.WANT -> pages.mention(link, in.tau());
            case Link.DEPOSITS -> {
                if (deposits.read(link, in)) {
                    link.isChanged = outboxes.mustSync = true;
                }
            }
            case Link.MESSAGE -> link.inbox.add(new Link.Incoming(in.number(), in.octet(), in.bytes()));
            case Link.ANSWER -> {
                Entry entry = outboxes.entry(link, in.number());
                boolean isStuck = in.flag();
                byte[] notices = in.bytes();
                if (entry != null) {
                    outboxes.answered(entry, isStuck ? notices : null);
                }
            }
            default -> throw new IllegalArgumentException("an unknown section");
        }
    }

    private byte[] hello(Link link) {
        Encoder out = new Encoder()
                .octet(Link.HELLO)
                .tau(link.edition)
                .number(meta.life)
                .number(link.life)
                .number(meta.clock)
                .number(link.taken)
                .number(link.heardRun)
                .number(link.heardSerial)
                .number(meta.isRecovering ? Long.MAX_VALUE : link.deferred);
        pages.writeHello(out.list(outboxes.owed(link), id -> out.number(id == 0 ? link.sweepSeq : id)));
        return out.toBytes();
    }

    private void readHello(Link link, Decoder in) {
        if (!in.tau().equals(link.edition)) {
            return;
        }
        activity++;
        long life = in.number();
        long myLife = in.number();
        boolean knowsMe = myLife == meta.life;
        meta.clock = Math.max(meta.clock, in.number());
        long taken = in.number();
        boolean hasHadIt = Runs.hasHad(batch, meta, myLife, in.number(), in.number());
        long deferred = in.number();
        hasMetNeighbour = true;
        boolean isSame = life == link.life;
        if (!hasHadIt) {
            isOldCopy = true;
            return;
        }
        if (!isSame) {
            newLife(link, life);
        }
        taken = knowsMe && isSame ? taken : 0;
        link.notePacedTaken(taken);
        if (!link.isGreeted) {
            link.sent = link.heardReceived = taken;
            link.untaken.clear();
            link.untakenBytes = 0;
            link.isGreeted = true;
            outboxes.answerAgain(link);
            pages.words.tellAll(link);
        }
        link.progressMs = nowMs;
        link.isRecovering = deferred == Long.MAX_VALUE;
        Set<Long> owed = new HashSet<>(in.list(in::number));
        link.entries.values().forEach(entry -> entry.isInWindow = false);
        outboxes.closeTaken(link, taken, owed, deferred);
        link.windowWeight = 0;
        pages.readHello(link, in);
        if (!meta.isRecovering && deposits.log().lacks(pages.markAt(link, plan.self))) {
            isOldCopy = true;
            return;
        }
        pages.follow(link, plan.self);
        if (deferred > 0) {
            outboxes.fallBehind(link);
        }
        if (link.isRecovering) {
            pages.mentionAll(link);
        }
    }

    private void newLife(Link link, long life) {
        link.forgetConnection();
        link.life = life;
        outboxes.beginFeed(link);
        link.taken = link.toldTaken = link.deferred = link.heardRun = 0;
        link.lastVoid = link.lastSeq;
        deposits.lost(link);
        link.isChanged = link.owesHello = outboxes.mustSync = true;
        outboxes.fallBehind(link);
        taker.resend(link);
    }

    /** Takes about so many changes, from the links in turn. Returns whether some are left. */
    public boolean take(int budget) {
        for (int idle = 0; idle < links.size(); ) {
            Link link = links.get(nextToTake = (nextToTake + 1) % links.size());
            Link.Incoming next = link.inbox.poll();
            idle = next == null ? idle + 1 : 0;
            if (next != null && next.seq() > link.taken) {
                link.taken = next.seq();
                link.untoldBytes += next.body().length;
                link.isChanged = outboxes.mustSync = true;
                Message message = next.body().length == 0
                        ? new Message(next.flags(), Tau.NONE, Tau.NONE, List.of(), List.of())
                        : Message.decode(next.body());
                Debt debt = outboxes.debtFor(link, next.seq(), message);
                if ((next.flags() & Message.LATE) != 0) {
                    message = message.lateOn(Notice.via(link.peer, plan.self));
                    outboxes.noteLate(debt, message.wave());
                }
                if (Message.isPaced(message.flags())) {
                    horizon.noteTaken();
                }
                taker.take(link, message, debt);
                // A laptop's seals vouch for all that was sent before them.
                if ((budget -= message.changes().size() + 4) <= 0 && !outboxes.isWard) {
                    return true;
                }
            }
        }
        return false;
    }

    /** This peer has its rows back. What it has taken so far is answered once its repair has arrived everywhere. */
    public void recovered() {
        for (Link link : links) {
            link.deferred = link.taken;
            link.isChanged = link.owesHello = true;
        }
    }

    /** A time-out decides only what counts as stuck. */
    public void settle() {
        // A peer that has overslept cannot tell who was silent. After a freeze of the machine every link would fall
        // behind at once.
        awakeSinceMs = nowMs - LATE_MS > Math.max(wakeAtMs, settledMs) ? nowMs : awakeSinceMs;
        settledMs = nowMs;
        wakeAtMs = Long.MAX_VALUE;
        for (int i = 0; i < links.size(); i++) {
            Link link = links.get(i);
            if (link.isHeardBusy && link.isGreeted) {
                noteProgress(link);
            }
            link.isHeardBusy = false;
            if (!link.isBehind && nowMs >= deadline(link)) {
                link.forgivenUntilMs = link.isGreeted ? nowMs + FORGIVEN_MS : 0;
                outboxes.fallBehind(link);
                activity++;
            } else if (nowMs >= deadline(link)) {
                link.paced.clear();
            }
        }
        outboxes.settle(deposits, byPeer, nowMs);
        wakeAtMs = outboxes.refine(nowMs);
    }

    private long deadline(Link link) {
        return !link.isGreeted
                ? link.progressMs + DOWN_MS
                : link.windowWeight > 0 || link.isWaited
                        ? Math.max(link.progressMs, awakeSinceMs) + SILENT_MS
                        : Long.MAX_VALUE;
    }

    /** Returns whether the turn must be synced before the frames leave. */
    public boolean flush(List<Ready.Frame> frames) {
        for (int i = 0; i < links.size(); i++) {
            Link link = links.get(i);
            if (link.isGreeted) {
                sendMessages(link);
            }
        }
        wakeAtMs = Math.min(wakeAtMs, deposits.send());
        wakeAtMs = Math.min(wakeAtMs, pages.tell(nowMs));
        for (int i = 0; i < links.size(); i++) {
            Link link = links.get(i);
            if (link.isChanged) {
                link.save(batch);
            }
            if (link.owesHello && link.connection >= 0) {
                link.owesHello = false;
                frames.add(new Ready.Frame(link.name, link.connection, hello(link)));
            }
            if (link.isGreeted) {
                frame(link, frames);
            }
            link.isWaited = link.openEntries > 0;
            wakeAtMs = link.isBehind ? wakeAtMs : Math.min(wakeAtMs, deadline(link));
        }
        boolean mustSync = outboxes.mustSync;
        outboxes.mustSync = false;
        return mustSync;
    }

    /**
     * A backlog enters through a window of unanswered changes. That cannot deadlock, since nobody waits for what is behind.
     * Each move of the horizon lets one more window in. Else each would wait for history to be rewritten, only to rewrite it again.
     */
    private void sendMessages(Link link) {
        if (!deposits.sendRefill(link)) {
            return;
        }
        int window = limits.unsealedRows() / 2;
        link.leeway = link.isBehind && horizon.isUp() ? link.leeway + (horizon.hasMoved ? window + 1 : 0) : 0;
        while (link.sent < link.lastSeq
                && link.untakenBytes < limits.untakenBytes()
                && (!link.isBehind
                        || link.isRecovering
                        || !link.paced.isEmpty() && link.paced.getLast().seq() > link.sent
                        || link.windowWeight <= window + link.leeway)) {
            Entry entry = outboxes.entryAfter(link, link.sent);
            if (entry == null) {
                link.sent = link.lastSeq;
                break;
            }
            byte[] body = entry.seq <= link.lastVoid ? Batch.NOTHING : outboxes.body(entry);
            boolean isLate = !entry.isOpen && entry.cause != null && !outboxes.isFirst(entry);
            if (body.length > 0 && !sendAhead(link, body, isLate)) {
                break;
            }
            link.messages = link.messages == null ? new Encoder(body.length + 32) : link.messages;
            link.messages
                    .octet(Link.MESSAGE)
                    .number(link.sent = entry.seq)
                    .octet((isLate ? Message.LATE : 0) | (entry.isRepair ? Message.REPAIR : 0))
                    .bytes(body);
            link.progressMs = link.windowWeight == 0 && !link.isBehind && !link.isWaited ? nowMs : link.progressMs;
            link.windowWeight += entry.weight;
            link.untakenBytes += entry.bytes = body.length;
            link.untaken.add(entry);
            entry.isInWindow = true;
            entry.body = null;
        }
        link.isBehind &= link.isRecovering || link.sent < link.lastSeq || nowMs - link.progressMs > 0;
    }

    /** Deposits go ahead of a message, and seals follow it. Returns whether it may go. */
    private boolean sendAhead(Link link, byte[] body, boolean isLate) {
        Decoder header = new Decoder(body);
        header.number();
        Tau wave = header.tau();
        Tau launched = header.tau();
        if (link.isLaptop) {
            pages.allow(link, wave, launched);
        } else if (outboxes.isWard && !(launched.isNone() || deposits.sendAhead(link, launched))) {
            return false;
        }
        for (Tau stamp : header.taus()) {
            if (isLate && !deposits.sendAhead(link, stamp)) {
                return false;
            }
            pages.mention(link, stamp);
            wave = stamp.equals(wave) ? Tau.NONE : wave;
        }
        if (wave.isSome()) {
            pages.mention(link, wave);
        }
        return true;
    }

    private void frame(Link link, List<Ready.Frame> frames) {
        boolean owes = link.openDebts > 0
                || link.taken > link.toldTaken
                || deposits.owesConfirmation(link)
                || !link.inbox.isEmpty()
                || link.isWard && outboxes.isSealingFor(link);
        boolean isUrgent = link.untoldBytes * 4L >= limits.untakenBytes()
                || deposits.owesConfirmation(link)
                        && link.openDebts == 0
                        && !(link.isWard && outboxes.isSealingFor(link));
        if (link.out != null || link.messages != null || isUrgent || owes && nowMs >= link.sentMs + HEARTBEAT_MS) {
            deposits.confirm(link);
            if (nowMs >= link.hidesDueMs && !meta.isRecovering) {
                link.say(Link.HIDES).number(link.taken).tau(pages.listener.firstHidden());
                link.hidesDueMs = nowMs + HIDES_EVERY_MS;
            }
            byte[] first = link.out == null ? Batch.NOTHING : link.out.toBytes();
            byte[] second = link.messages == null ? Batch.NOTHING : link.messages.toBytes();
            Encoder out = new Encoder(first.length + second.length + 32)
                    .octet(1)
                    .number(meta.life)
                    .number(link.life)
                    .number(meta.run)
                    .number(meta.version())
                    .number(link.taken)
                    .number(
                            link.inbox.isEmpty()
                                    ? link.taken
                                    : link.inbox.getLast().seq());
            link.words.forEach(word -> out.octet(Link.WORD).number(word));
            link.words.clear();
            frames.add(new Ready.Frame(
                    link.name, link.connection, out.raw(first).raw(second).toBytes()));
            link.out = link.messages = null;
            link.toldTaken = link.taken;
            link.untoldBytes = 0;
            link.sentMs = nowMs;
        }
        // The heartbeat counts from when something is first owed.
        link.sentMs = owes ? Math.min(link.sentMs, nowMs) : Long.MAX_VALUE / 2;
        wakeAtMs = Math.min(wakeAtMs, link.sentMs + HEARTBEAT_MS);
    }

    public long activity() {
        return activity + pages.activity;
    }

    public boolean isIdle() {
        for (int i = 0; i < links.size(); i++) {
            Link link = links.get(i);
            boolean isHeard =
                    link.isGreeted && !link.isRecovering && (!link.isBehind || nowMs < link.progressMs + SILENT_MS);
            if (link.openEntries > 0
                    || !link.inbox.isEmpty() && meta.repair.isSome() == meta.isRecovering
                    || isHeard && (link.windowWeight > 0 || link.sent < link.lastSeq)) {
                return false;
            }
        }
        return outboxes.isIdle() && pages.isIdle;
    }

    public List<org.crosswalk.protocol.Status.Link> status() {
        List<org.crosswalk.protocol.Status.Link> all = new ArrayList<>(links.size());
        for (int i = 0; i < links.size(); i++) {
            Link link = links.get(i);
            long backlog = link.isGreeted ? link.lastSeq - link.sent + link.untaken.size() : link.entryCount;
            all.add(new org.crosswalk.protocol.Status.Link(link.name, link.isGreeted, backlog, link.inbox.size()));
        }
        return all;
    }
}

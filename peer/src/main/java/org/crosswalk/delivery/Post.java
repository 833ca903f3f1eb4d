package org.crosswalk.delivery;

import java.util.*;
import org.crosswalk.completion.Limits;
import org.crosswalk.delivery.Link.Entry;
import org.crosswalk.engine.Ready;
import org.crosswalk.meaning.Plan;
import org.crosswalk.store.*;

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
    private static final long HEARTBEAT_MS = 1_000;

    public final List<Link> links = new ArrayList<>();
    public final Link[] byPeer;
    public final Pages pages;
    public final Deposits deposits;
    public final Outboxes outboxes;
    /** Set when a neighbour knows more of this peer than its disk does. */
    public boolean isOldCopy;
    public boolean hasMetNeighbour;
    public long nowMs;
    public long wakeAtMs;
    private final Plan plan;
    private final Batch batch;
    private final Meta meta;
    private final Limits limits;
    private final Taker taker;
    private long activity;
    private int nextToTake;

    public Post(Plan plan, Batch batch, Meta meta, Limits limits, byte[] peerKey, Taker taker) {
        this.plan = plan;
        this.batch = batch;
        this.meta = meta;
        this.limits = limits;
        this.taker = taker;
        byPeer = new Link[plan.peers.size()];
        Set<String> neighbours = plan.network.neighbours(plan.peers.get(plan.self));
        boolean isWard = false;
        for (String name : neighbours) {
            Link link = byPeer[plan.peer(name)] = new Link(name, plan.peer(name), links.size(), batch);
            links.add(link);
            link.isWard = isWardOf(name, plan.peers.get(plan.self));
            link.isLaptop = link.isWard && plan.network.peer(name).link() == null;
            isWard |= neighbours.size() == 1 && isWardOf(plan.peers.get(plan.self), name);
        }
        pages = new Pages(batch, byPeer.length, links);
        deposits = new Deposits(batch, meta, links, peerKey);
        outboxes = new Outboxes(plan, batch, meta, links, pages, isWard);
    }

    private boolean isWardOf(String peer, String neighbour) {
        return plan.network.neighbours(peer).size() == 1
                && (plan.network.neighbours(neighbour).size() > 1 || plan.network.peer(peer).link() == null && plan.network.peer(neighbour).link() != null);
    }

    public void connected(String neighbour, long connection) {
        Link link = byPeer[plan.peer(neighbour)];
        link.progressMs = link.isGreeted ? nowMs : link.progressMs;
        link.forgetConnection();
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
            heard(link, in.number());
            while (in.hasMore()) {
                readSection(link, in);
            }
        }
    }

    private void heard(Link link, long taken) {
        link.progressMs = link.untaken.isEmpty() || link.untaken.peek().seq <= taken ? nowMs : link.progressMs;
        while (!link.untaken.isEmpty() && link.untaken.peek().seq <= taken) {
            link.untakenBytes -= link.untaken.remove().bytes;
        }
    }

    private void readSection(Link link, Decoder in) {
        activity++;
        switch (in.octet()) {
            case Link.PAGE -> pages.read(link, in);
            case Link.REFINE -> pages.refine(in.fixed64(), in.fixed64(), in.bytes());
            case Link.WANT -> pages.mention(link, in.fixed64());
            case Link.DEPOSIT -> {
                deposits.keep(link, in);
                link.isChanged = outboxes.mustSync = true;
            }
            case Link.KEPT -> deposits.kept(link, in.fixed64(), in.number(), nowMs);
            case Link.RETURN -> deposits.takeBack(in);
            case Link.RETURNED -> link.hasReturnedLog = true;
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
        Encoder out = new Encoder().octet(Link.HELLO).number(meta.life).number(link.life).number(meta.clock).number(link.taken)
                .number(link.heardRun).number(link.heardSerial)
                .number(meta.isRecovering ? Long.MAX_VALUE : link.deferred).flag(meta.isRecovering && !link.hasReturnedLog);
        pages.writeHello(out.list(outboxes.owed(link), id -> out.number(id == 0 ? link.sweepSeq : id)));
        return out.toBytes();
    }

    private void readHello(Link link, Decoder in) {
        activity++;
        long life = in.number();
        long myLife = in.number();
        boolean knowsMe = myLife == meta.life;
        meta.clock = Math.max(meta.clock, in.number());
        long taken = in.number();
        long run = in.number();
        boolean hasHadIt = in.number() < (run == meta.run || run == 0 ? Long.MAX_VALUE : batch.counter("run " + run));
        long deferred = in.number();
        hasMetNeighbour = true;
        boolean isSame = life == link.life;
        if (!meta.isRecovering && (myLife > meta.life || knowsMe && !hasHadIt)) {
            isOldCopy = true;
            return;
        }
        if (!isSame) {
            newLife(link, life);
        }
        taken = knowsMe && isSame ? taken : 0;
        if (!link.isGreeted) {
            link.sent = taken;
            link.untaken.clear();
            link.untakenBytes = 0;
            link.isGreeted = true;
            outboxes.answerAgain(link);
        }
        link.progressMs = nowMs;
        link.isRecovering = deferred == Long.MAX_VALUE;
        link.returning = in.flag() ? 0 : -1;
        Set<Long> owed = new HashSet<>(in.list(in::number));
        link.entries.values().forEach(entry -> entry.isInWindow = false);
        outboxes.closeTaken(link, taken, owed, deferred);
        link.windowWeight = 0;
        pages.readHello(link, in);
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
        link.isOwedLog = meta.safe > 0;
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
                Message message = next.body().length == 0 ? new Message(next.flags(), 0, 0, List.of(), List.of()) : Message.decode(next.body());
                Debt debt = outboxes.debtFor(link, next.seq(), message);
                if ((next.flags() & Message.LATE) != 0) {
                    message = message.lateOn(Notice.link(link.peer, plan.self));
                    outboxes.noteLate(debt, message.wave());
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
        wakeAtMs = Long.MAX_VALUE;
        for (int i = 0; i < links.size(); i++) {
            Link link = links.get(i);
            if (!link.isBehind && nowMs >= deadline(link)) {
                outboxes.fallBehind(link);
                activity++;
            }
        }
        outboxes.settle(deposits.lastSealable(), byPeer, nowMs);
        wakeAtMs = outboxes.refine(nowMs);
    }

    private static long deadline(Link link) {
        return !link.isGreeted ? link.progressMs + DOWN_MS : link.windowWeight > 0 || link.isWaited ? link.progressMs + SILENT_MS : Long.MAX_VALUE;
    }

    /** Returns whether the turn must be synced before the frames leave. */
    public boolean flush(List<Ready.Frame> frames) {
        for (int i = 0; i < links.size(); i++) {
            Link link = links.get(i);
            if (link.isGreeted) {
                sendMessages(link);
            }
            if (link.isGreeted && link.returning >= 0) {
                deposits.giveBack(link);
                wakeAtMs = nowMs;
            }
        }
        wakeAtMs = Math.min(wakeAtMs, deposits.send(nowMs));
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

    /** A backlog enters through a window of unanswered changes. That cannot deadlock, since nobody waits for what is behind. */
    private void sendMessages(Link link) {
        if (link.isOwedLog && !meta.isRecovering && !deposits.sendUpTo(link, meta.lastSafe)) {
            return;
        }
        while (link.sent < link.lastSeq && link.untakenBytes < limits.untakenBytes()
                && (!link.isBehind || link.isRecovering || link.windowWeight <= limits.unsealedRows() / 2)) {
            Entry entry = outboxes.entryAfter(link, link.sent);
            if (entry == null) {
                link.sent = link.lastSeq;
                break;
            }
            byte[] body = entry.seq <= link.lastVoid ? Batch.NOTHING : outboxes.body(entry);
            if (body.length > 0) {
                Decoder header = new Decoder(body);
                header.number();
                long wave = header.fixed64();
                if (link.isLaptop) {
                    pages.allow(link, wave, header.number());
                } else if (!deposits.sendUpTo(link, header.number())) {
                    break;
                }
                for (long stamp : header.longs()) {
                    pages.mention(link, stamp);
                    wave = stamp == wave ? 0 : wave;
                }
                if (wave != 0) {
                    pages.mention(link, wave);
                }
            }
            link.messages = link.messages == null ? new Encoder(body.length + 32) : link.messages;
            link.messages.octet(Link.MESSAGE).number(link.sent = entry.seq)
                    .octet((entry.isOpen || entry.cause == null || outboxes.isFirst(entry) ? 0 : Message.LATE) | (entry.isRepair ? Message.REPAIR : 0)).bytes(body);
            link.progressMs = link.windowWeight == 0 && !link.isBehind && !link.isWaited ? nowMs : link.progressMs;
            link.windowWeight += entry.weight;
            link.untakenBytes += entry.bytes = body.length;
            link.untaken.add(entry);
            entry.isInWindow = true;
            entry.body = null;
        }
        link.isBehind &= link.isRecovering || link.sent < link.lastSeq || nowMs - link.progressMs > 0;
    }

    private void frame(Link link, List<Ready.Frame> frames) {
        boolean owes = link.openDebts > 0 || link.taken > link.toldTaken || link.owedKept != 0 || !link.inbox.isEmpty() || link.isWard && outboxes.isSealingFor(link);
        boolean isUrgent = link.untoldBytes * 4L >= limits.untakenBytes() || link.owedKept != 0 && link.openDebts == 0 && !(link.isWard && outboxes.isSealingFor(link));
        if (link.out != null || link.messages != null || isUrgent || owes && nowMs >= link.sentMs + HEARTBEAT_MS) {
            if (link.owedKept != 0) {
                link.say(Link.KEPT).fixed64(link.owedKept).number(link.owedKeptCount);
            }
            byte[] first = link.out == null ? Batch.NOTHING : link.out.toBytes();
            byte[] second = link.messages == null ? Batch.NOTHING : link.messages.toBytes();
            Encoder out = new Encoder(first.length + second.length + 32).octet(1).number(meta.life).number(link.life)
                    .number(meta.run).number(meta.serial).number(link.taken);
            frames.add(new Ready.Frame(link.name, link.connection, out.raw(first).raw(second).toBytes()));
            link.out = link.messages = null;
            link.toldTaken = link.taken;
            link.owedKept = link.untoldBytes = 0;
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
            boolean isHeard = link.isGreeted && !link.isRecovering && (!link.isBehind || nowMs < link.progressMs + SILENT_MS);
            if (link.openEntries > 0 || !link.inbox.isEmpty() && meta.repair != 0 == meta.isRecovering || isHeard && (link.windowWeight > 0 || link.sent < link.lastSeq)) {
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

package org.crosswalk.delivery;

import java.util.*;
import org.crosswalk.completion.Limits;
import org.crosswalk.delivery.Link.Entry;
import org.crosswalk.engine.Ready;
import org.crosswalk.meaning.*;
import org.crosswalk.store.*;

/** Connections and frames: greetings, windows, time-outs, and the lives of neighbours. */
public final class Post {
    public interface Taker {
        void take(Link link, Incoming incoming);

        /** The neighbour has lost all that it was sent, and will send all again. */
        void repair(Link link);
    }

    private static final long DOWN_MS = 1_000;
    private static final long SILENT_MS = 4_000;
    private static final long HEARTBEAT_MS = 1_000;

    public final List<Link> links = new ArrayList<>();
    public final Link[] byPeer;
    public final Pages pages;
    public final Deposits deposits;
    public final Outboxes outboxes;
    public final Muster muster;
    /** Set when a neighbour knows more of this peer than its disk does, or one that has had a part in its recovery loses its own. */
    public boolean mustStartOver;
    public boolean hasMetNeighbour;
    public long wakeAtMs;
    private final Plan plan;
    private final Batch batch;
    private final Meta meta;
    private final Limits limits;
    private final Taker taker;
    private final long loggedAtStart;
    private long nowMs;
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
            link.isBehind = meta.isRecovering;
            link.lastOfRepair = meta.isRecovering ? Long.MAX_VALUE : link.lastOfRepair;
            isWard |= neighbours.size() == 1 && isWardOf(plan.peers.get(plan.self), name);
        }
        pages = new Pages(batch, byPeer.length, links);
        deposits = new Deposits(plan.self, batch, meta, links, peerKey);
        outboxes = new Outboxes(plan, batch, meta, links, pages, isWard);
        muster = new Muster(plan.self, meta, links);
        loggedAtStart = meta.lastLogged;
    }

    public void setTime(long timeMs) {
        nowMs = deposits.nowMs = outboxes.receipts.nowMs = timeMs;
    }

    private boolean isWardOf(String peer, String neighbour) {
        return plan.network.neighbours(peer).size() == 1
                && (plan.network.neighbours(neighbour).size() > 1 || plan.network.peer(peer).link() == null && plan.network.peer(neighbour).link() != null);
    }

    public void connected(String neighbour, long connection) {
        Link link = byPeer[plan.peer(neighbour)];
        link.progressMs = link.isGreeted ? nowMs : link.progressMs;
        link.forgetConnection();
        deposits.disconnected(link);
        link.connection = connection;
        link.owesHello = true;
    }

    public void read(String neighbour, byte[] frame) {
        Link link = byPeer[plan.peer(neighbour)];
        Decoder in = new Decoder(frame);
        if (in.octet() == Link.HELLO) {
            readHello(link, in);
        } else if (link.isGreeted && in.number() == link.life && in.number() == meta.life) {
            link.wasMet = true;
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
                deposits.keep(link, in.fixed64(), in.bytes());
                link.isChanged = outboxes.mustSync = true;
            }
            case Link.KEPT -> deposits.kept(link, in.fixed64());
            case Link.PASS -> {
                deposits.pass(link, in.number(), in.number());
                outboxes.mustSync = true;
            }
            case Link.PASSED -> deposits.passed(in.fixed64());
            case Link.RETURN -> deposits.takeBack(in.fixed64(), in.bytes());
            case Link.RETURNED -> link.returned = Math.max(link.returned, in.integer());
            case Link.REPORT -> muster.read(in);
            case Link.OVERRULED -> pages.overrule(in.integer());
            case Link.SHOWN -> outboxes.shown(link, in.number());
            case Link.MESSAGE -> {
                link.inbox.add(Incoming.of(plan, link, in.number(), in.octet(), in.bytes()));
                hearOf(link.inbox.getLast().message().wave());
            }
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

    /** An old copy gives itself away by a transaction of its own that it does not know. */
    private void hearOf(long wave) {
        if (wave == 0 || Tau.isRepair(wave)) {
            return;
        }
        if (Tau.origin(wave) == plan.self) {
            mustStartOver |= !meta.isRecovering && wave > loggedAtStart && !deposits.isOfThisRun(wave) && wave > batch.counter("last repair");
        } else if (byPeer[Tau.origin(wave)] instanceof Link origin && wave > origin.heardOf) {
            origin.heardOf = wave;
            origin.isChanged = true;
        }
    }

    /** The sender keeps a message until it hears of this. That can wait, unless the wave might not be let through again. */
    public void shown(int era, long seq, boolean isUrgent) {
        Link link = links.get((era - 2) % links.size());
        if (link.era == era && link.isGreeted && isUrgent) {
            link.say(Link.SHOWN).number(seq);
        } else if (link.era == era && link.connection >= 0) {
            link.owedShown.add(seq);
        }
    }

    private byte[] hello(Link link) {
        Encoder out = new Encoder().octet(Link.HELLO).number(meta.life).number(link.life).number(meta.clock).number(link.taken)
                .number(link.heardRun).number(link.heardSerial).number(link.heardOf).flag(meta.isRecovering)
                .number(meta.isRecovering ? 0 : link.isMending ? link.worked : link.taken).flag(meta.isRecovering && !link.hasReturnedLog());
        out.list(outboxes.owed(link), id -> out.number(outboxes.heir(link, id)));
        pages.writeHello(out.list(pages.listener.hidden(link), out::number));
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
        long heardOf = in.number();
        hasHadIt &= heardOf <= batch.counter("last repair") || batch.get(Space.LOG.key().fixed64(heardOf)) != null;
        hasMetNeighbour = true;
        boolean isSame = life == link.life;
        if (meta.isRecovering ? !isSame && link.wasMet : myLife > meta.life || knowsMe && !hasHadIt) {
            mustStartOver = true;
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
        link.wasMet |= knowsMe;
        link.isRecovering = in.flag();
        long worked = Math.min(taken, in.number());
        link.givenBack = link.givingBack = in.flag() ? 0 : Deposits.ALL;
        link.entries.values().forEach(entry -> entry.isInWindow = false);
        Set<Long> owed = new HashSet<>(in.list(in::number));
        outboxes.closeWorked(link, worked, owed, new HashSet<>(in.list(in::number)));
        link.windowWeight = 0;
        pages.readHello(link, in);
        pages.follow(link, plan.self);
        if (link.isRecovering) {
            outboxes.fallBehind(link);
            pages.mentionAll(link);
        }
        if (meta.isRecovering && knowsMe) {
            owed.stream().filter(id -> Debt.isWave(id) && !link.hasListedOrphans).forEach(link.orphans::add);
            link.hasListedOrphans = true;
        }
        if (meta.isRecovering && knowsMe && link.isRecovering) {
            link.isFellow = true;
            muster.greet(link);
        }
    }

    /** A peer that is recovering itself has had nothing of the neighbour yet, and has all for it in its outbox. */
    private void newLife(Link link, long life) {
        link.forgetConnection();
        deposits.lost(link);
        link.life = life;
        link.isChanged = link.owesHello = outboxes.mustSync = true;
        if (!meta.isRecovering) {
            outboxes.beginEra(link);
            link.taken = link.toldTaken = link.heardRun = 0;
            link.lastAgain = link.lastSeq;
            link.lastOfRepair = Long.MAX_VALUE;
            link.isFellow = false;
            outboxes.fallBehind(link);
            taker.repair(link);
        }
    }

    /** Takes about so many changes, from the links in turn. Returns whether some are left. */
    public boolean take(int budget) {
        for (int idle = 0; idle < links.size(); ) {
            Link link = links.get(nextToTake = (nextToTake + 1) % links.size());
            Incoming next = link.inbox.poll();
            idle = next == null ? idle + 1 : 0;
            if (next != null && next.seq() > link.taken) {
                link.taken = next.seq();
                link.untoldBytes += next.body().length;
                link.isChanged = outboxes.mustSync = true;
                taker.take(link, next);
                // A laptop's seals vouch for all that was sent before them.
                if ((budget -= next.message().changes().size() + 4) <= 0 && !outboxes.isWard) {
                    return true;
                }
            }
        }
        return false;
    }

    public void recovered() {
        links.forEach(link -> link.isChanged = link.owesHello = true);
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
        outboxes.settle(deposits, byPeer, nowMs);
        wakeAtMs = Math.min(outboxes.refine(nowMs), outboxes.receipts.sweep());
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
        }
        wakeAtMs = Math.min(wakeAtMs, deposits.send());
        wakeAtMs = Math.min(wakeAtMs, pages.tell(nowMs));
        for (int i = 0; i < links.size(); i++) {
            Link link = links.get(i);
            if (link.givenBack < Deposits.ALL && pages.hasTold(link) && deposits.giveBack(link)) {
                wakeAtMs = nowMs;
            }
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
        while (link.sent < link.lastSeq && link.untakenBytes < limits.untakenBytes() && (link.sent < link.lastOfRepair
                || (link.isRecovering ? link.isLaptop : !link.isBehind || link.windowWeight <= limits.unsealedRows() / 2))) {
            Entry entry = outboxes.entryAfter(link, link.sent);
            if (entry == null) {
                link.sent = link.lastSeq;
                break;
            }
            boolean isLate = !entry.isOpen && entry.cause != null && !outboxes.isFirst(entry);
            boolean isAgain = entry.seq <= link.lastAgain;
            byte[] body = outboxes.body(entry);
            if (isAgain && body.length > 0 && (new Decoder(body).integer() & (Message.BASE | Message.END | Message.ADOPT)) != 0) {
                body = Batch.NOTHING;
            }
            if (body.length > 0 && !sendAhead(link, body, isLate)) {
                break;
            }
            int flags = (isLate ? Incoming.LATE : 0) | (isAgain ? Incoming.AGAIN | outboxes.receipts.flags(link, entry.seq, entry.wave) : 0);
            link.messages = link.messages == null ? new Encoder(body.length + 32) : link.messages;
            link.messages.octet(Link.MESSAGE).number(link.sent = entry.seq).octet(flags).bytes(body);
            link.progressMs = link.windowWeight == 0 && !link.isBehind && !link.isWaited ? nowMs : link.progressMs;
            entry.isInWindow = entry.seq >= link.lastOfRepair;
            link.windowWeight += entry.isInWindow ? entry.weight : 0;
            link.untakenBytes += entry.bytes = body.length;
            link.untaken.add(entry);
            entry.body = null;
            if (entry.isDone) {
                link.entries.remove(entry.seq);
            }
        }
        link.isBehind &= link.isRecovering || meta.isRecovering || link.sent < link.lastSeq || nowMs - link.progressMs > 0;
    }

    /** Deposits go ahead of a message, and seals follow it. Returns whether it may go. */
    private boolean sendAhead(Link link, byte[] body, boolean isLate) {
        Decoder header = new Decoder(body);
        header.number();
        long wave = header.fixed64();
        long launched = header.number();
        if (outboxes.isWard && !deposits.sendOwnUpTo(link, launched)) {
            return false;
        }
        for (long stamp : header.longs()) {
            if ((isLate || outboxes.isWard || link.isLaptop && link.isBehind) && wave != 0 && !deposits.sendAhead(link, stamp)) {
                return false;
            }
            pages.mention(link, stamp);
            wave = stamp == wave && !link.isLaptop ? -1 : wave;
        }
        if (wave > 0) {
            pages.mention(link, wave);
        }
        if (wave > 0 && link.isLaptop) {
            pages.allow(link, wave, launched);
        }
        return true;
    }

    private void frame(Link link, List<Ready.Frame> frames) {
        boolean owes = link.openDebts > 0 || link.taken > link.toldTaken || !link.owedKept.isEmpty() || !link.owedShown.isEmpty() || !link.inbox.isEmpty()
                || link.isWard && outboxes.isSealingFor(link);
        boolean isUrgent = link.untoldBytes * 4L >= limits.untakenBytes() || !link.owedKept.isEmpty() && link.openDebts == 0 && !(link.isWard && outboxes.isSealingFor(link));
        if (link.out != null || link.messages != null || isUrgent || owes && nowMs >= link.sentMs + HEARTBEAT_MS) {
            link.owedKept.values().forEach(stamp -> link.say(Link.KEPT).fixed64(stamp));
            link.owedShown.forEach(seq -> link.say(Link.SHOWN).number(seq));
            link.owedKept.clear();
            link.owedShown.clear();
            byte[] first = link.out == null ? Batch.NOTHING : link.out.toBytes();
            byte[] second = link.messages == null ? Batch.NOTHING : link.messages.toBytes();
            Encoder out = new Encoder(first.length + second.length + 32).octet(1).number(meta.life).number(link.life)
                    .number(meta.run).number(meta.serial).number(link.taken);
            frames.add(new Ready.Frame(link.name, link.connection, out.raw(first).raw(second).toBytes()));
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
            boolean isHeard = link.isGreeted && !link.isRecovering && (!link.isBehind || nowMs < link.progressMs + SILENT_MS);
            if (link.openEntries > 0 || !link.inbox.isEmpty() || link.isGreeted && !link.owedShown.isEmpty()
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

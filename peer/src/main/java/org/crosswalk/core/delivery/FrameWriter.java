package org.crosswalk.core.delivery;

import java.util.List;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.core.deposits.Deposits;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/** Moves messages from an outbox into the turn's frame as far as the windows allow, and decides whether a frame leaves. */
final class FrameWriter {
    private static final long HEARTBEAT_MS = 1_000;
    private static final long HIDES_EVERY_MS = 2_000;

    private static final Encoder NOTHING = new Encoder(0);

    private final Meta meta;
    private final Limits limits;
    private final OwnLoad ownLoad;
    private final Pages pages;
    private final Deposits deposits;
    private final Outboxes outboxes;
    private final Horizon horizon;
    private final Withdrawals withdrawals;

    FrameWriter(Delivery delivery, Meta meta, Limits limits, OwnLoad ownLoad) {
        this.meta = meta;
        this.limits = limits;
        this.ownLoad = ownLoad;
        pages = delivery.pages;
        deposits = delivery.deposits;
        outboxes = delivery.outboxes;
        horizon = delivery.horizon;
        withdrawals = delivery.withdrawals;
    }

    /** Returns when to look again. */
    long addMessages(Link link, long nowMs) {
        if (pages.owes(link) || !deposits.sendRefill(link) || withdrawals.holds(link)) {
            return Long.MAX_VALUE;
        }
        // Each move of the horizon lets one more window in. Else each would wait for history to be rewritten, only to
        // rewrite it again.
        link.leeway =
                link.isBehind() && horizon.isUp() ? link.leeway + (horizon.hasMoved ? backlogWindow() + 1 : 0) : 0;
        while (link.hasBacklog() && nowMs >= mayGoAtMs(link)) {
            Entry entry = outboxes.entryAfter(link, link.window.sent());
            if (entry == null) {
                link.window.skipTo(link.lastSeq);
            } else if (!add(entry, nowMs)) {
                break;
            }
        }
        if (!link.isRecovering && !link.hasBacklog()) {
            link.presence.caughtUp(nowMs, link.window.untakenSinceMs());
        }
        return link.hasBacklog() && nowMs < mayGoAtMs(link) ? mayGoAtMs(link) : Long.MAX_VALUE;
    }

    private int backlogWindow() {
        return limits.unsealedRows() / 2;
    }

    /** A backlog enters through a window of unanswered changes. That cannot deadlock, since nobody waits for what is behind. */
    private long mayGoAtMs(Link link) {
        if (link.window.untakenBytes() >= limits.untakenBytes()) {
            return Long.MAX_VALUE;
        } else if (!link.isBehind()
                || link.isRecovering
                || (!link.paced.isEmpty() && link.paced.getLast().seq() > link.window.sent())) {
            return Long.MIN_VALUE;
        } else if (link.window.unanswered() > link.pace.changes(2 * backlogWindow()) + link.leeway) {
            return Long.MAX_VALUE;
        }
        return link.leeway > 0 || link.window.unanswered() == 0 ? Long.MIN_VALUE : link.pace.nextMs();
    }

    /** Returns whether it could go. */
    private boolean add(Entry entry, long nowMs) {
        Link link = entry.link;
        byte[] body = entry.seq <= link.lastVoid ? Batch.NOTHING : outboxes.body(entry);
        boolean isLate = outboxes.isLate(entry);
        if (body.length > 0 && !prepareFor(link, entry.seq, Message.Envelope.read(body), isLate)) {
            return false;
        }
        if (link.messages == null) {
            link.messages = new Encoder(body.length + 32);
        }
        link.messages
                .octet(Section.MESSAGE.code())
                .number(entry.seq)
                .octet((isLate ? Message.LATE : 0) | (entry.isRepair ? Message.REPAIR : 0))
                .bytes(body);
        if (link.window.unanswered() == 0 && !link.isWaited) {
            link.presence.awaitFrom(nowMs);
        }
        link.window.add(entry, body.length);
        link.unsent--;
        entry.isKnownAsLate = isLate && !link.isRecovering && body.length > 0;
        entry.body = null;
        entry.departure = link.isBehind()
                ? link.pace.depart(entry.weight, link.window.unanswered(), nowMs, ownLoad.lateMs())
                : null;
        return true;
    }

    /** Deposits go ahead of a message, and seals follow it. Returns whether it may go. */
    private boolean prepareFor(Link link, long seq, Message.Envelope message, boolean isLate) {
        if (link.isLaptop) {
            pages.allow(link, message.wave(), message.launched());
        } else if (outboxes.isLaptop()
                && message.launched().isSome()
                && !deposits.sendAhead(link, message.launched())) {
            return false;
        }
        boolean isWaveMentioned = message.wave().isNone();
        for (Tau stamp : message.mentioned()) {
            if (isLate && !deposits.sendAhead(link, stamp)) {
                return false;
            }
            pages.mention(link, stamp);
            isWaveMentioned |= stamp.equals(message.wave());
        }
        if (!isWaveMentioned) {
            pages.mention(link, message.wave());
        }
        return deposits.forward(link, seq, message.kept());
    }

    /** Adds the link's frame, if one is due. Returns when its next heartbeat is. */
    long finish(Link link, int held, long nowMs, List<Ready.Frame> frames) {
        boolean willAnswer = link.openDebts > 0 || outboxes.isSealingFor(link);
        boolean owes = willAnswer
                || link.taken > link.toldTaken
                || deposits.owesConfirmation(link)
                || !link.inbox.isEmpty()
                || ownLoad.isDeaf();
        boolean isUrgent = link.untoldBytes * 4L >= limits.untakenBytes()
                || link.flow.owesEcho()
                || held != link.toldHeld
                || (deposits.owesConfirmation(link) && !willAnswer);
        if (link.out != null || link.messages != null || isUrgent || (owes && nowMs >= link.sentMs + HEARTBEAT_MS)) {
            link.toldHeld = held;
            frames.add(new Ready.Frame(link.name, link.connection, frame(link, nowMs)));
            link.out = null;
            link.messages = null;
            link.toldTaken = link.taken;
            link.untoldBytes = 0;
            link.sentMs = nowMs;
        }
        // The heartbeat counts from when something is first owed.
        link.sentMs = owes ? Math.min(link.sentMs, nowMs) : Long.MAX_VALUE / 2;
        return link.sentMs + HEARTBEAT_MS;
    }

    private byte[] frame(Link link, long nowMs) {
        deposits.confirm(link);
        if (nowMs >= link.hidesDueMs && !meta.isRecovering) {
            link.say(Section.HIDES).number(link.taken).tau(pages.listener.firstHidden());
            link.hidesDueMs = nowMs + HIDES_EVERY_MS;
        }
        Encoder sections = link.out == null ? NOTHING : link.out;
        Encoder messages = link.messages == null ? NOTHING : link.messages;
        boolean isBusy = ownLoad.isBusy() || (!link.inbox.isEmpty() && !meta.isRecovering);
        Encoder out = new Header(
                        meta.life,
                        link.life,
                        meta.run,
                        meta.version(),
                        Math.max(link.taken, link.early.lastSeq()),
                        link.flow.send(sections.size()),
                        link.flow.echo(),
                        isBusy,
                        link.unsent,
                        link.toldHeld)
                .write(new Encoder(sections.size() + messages.size() + 32));
        link.words.forEach(word -> out.octet(Section.WORD.code()).number(word));
        link.words.clear();
        return out.raw(sections).raw(messages).toBytes();
    }
}

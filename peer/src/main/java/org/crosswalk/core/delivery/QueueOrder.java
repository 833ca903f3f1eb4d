package org.crosswalk.core.delivery;

import java.util.stream.LongStream;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * Gives each message its place in an outbox, which is its number. A backlog is numbered with gaps, and a message that has nothing to do with
 * it takes the first gap after what has been sent. So the edits that a returning campus passes on do not wait for its own, and the neighbour
 * still sees one rising series.
 *
 * <p>No message passes one of its own origin, or one that starts, ends or rewrites a statement that it changes. So the store has, for each
 * such <i>topic</i> of a backlog, the last message about it.
 */
final class QueueOrder {
    /** Only messages with a multiple of this can be passed. */
    static final int SPACING = 256;

    /** What was under way when the link fell behind is at the backlog's head, and must not send its origin to the end. */
    private static final int GAPS_TRIED = 4;

    private final Plan plan;
    private final Batch batch;

    QueueOrder(Plan plan, Batch batch) {
        this.plan = plan;
        this.batch = batch;
    }

    static boolean mayBePassed(long seq) {
        return seq % SPACING == 0;
    }

    static long nextOfBacklog(long seq) {
        return seq - seq % SPACING + SPACING;
    }

    private static long nextInOrder(long seq) {
        return mayBePassed(seq + 1) ? seq + 2 : seq + 1;
    }

    /** @param isStuck its wave gets a notice of it, so that nobody relies on the order of the link */
    long take(Link link, Message message, boolean isStuck) {
        if (!isStuck || !isOrdinary(message)) {
            link.lastInOrder = nextInOrder(link.lastSeq);
            return link.lastInOrder;
        }
        long gap = nextInOrder(Math.max(Math.max(link.window.sent(), link.lastInOrder), link.lastVoid));
        for (int tried = 0; tried < GAPS_TRIED && isFree(link, gap); tried++, gap = nextOfBacklog(gap) + 1) {
            if (mayGoAt(link, gap, message)) {
                link.lastInOrder = gap;
                return gap;
            }
        }
        long seq = nextOfBacklog(link.lastSeq);
        topics(message).forEach(topic -> batch.put(key(link, topic), new Encoder().number(seq)));
        return seq;
    }

    /** The neighbour has a message that could be passed, and so all before it. */
    void free(Link link, long seq, Message message) {
        topics(message)
                .filter(topic -> !isQueuedAfter(link, seq, topic))
                .forEach(topic -> batch.delete(key(link, topic)));
    }

    /**
     * A campus's links come back one by one, so a few messages may pass before the hello. Not after a start: the neighbour may have taken
     * any of the queue.
     */
    private static boolean isFree(Link link, long gap) {
        long sent = link.window.sent();
        return !link.isRecovering
                && gap < link.lastSeq
                && (link.isGreeted || (link.window.hasBegun() && gap < sent + GAPS_TRIED * SPACING));
    }

    private static boolean isOrdinary(Message message) {
        return !message.is(Message.REPAIR | Message.CREDIT)
                && !Message.isPaced(message.flags())
                && !message.wave().isEdition();
    }

    /** The rows that a transaction has entered itself go by that. */
    private LongStream topics(Message message) {
        Tau wave = message.wave();
        return LongStream.concat(
                LongStream.of(wave.origin(), transaction(wave)),
                message.changes().stream()
                        .filter(change -> !change.tau.isOfSameTxn(wave)
                                || (change.kind != State.CHANGE
                                        && !birth(change).isOfSameTxn(wave)))
                        .mapToLong(this::statement));
    }

    private boolean mayGoAt(Link link, long seq, Message message) {
        return !isQueuedAfter(link, seq, message.wave().origin())
                && message.changes().stream()
                        .noneMatch(change -> isQueuedAfter(link, seq, transaction(change.tau))
                                || isQueuedAfter(link, seq, transaction(birth(change)))
                                || (!isFurtherMatch(change) && isQueuedAfter(link, seq, statement(change))));
    }

    /** All children of a parent repeat it, in any order. */
    private static boolean isFurtherMatch(Change change) {
        return change.kind == Change.COUNT && change.count > 0;
    }

    private static long transaction(Tau tau) {
        return Rel.hash(new Encoder().tau(tau.txn()).toBytes());
    }

    private boolean isQueuedAfter(Link link, long seq, long topic) {
        return batch.get(key(link, topic)) instanceof byte[] last && new Decoder(last).number() > seq;
    }

    private static Tau birth(Change change) {
        return change.body.birth().isSome() ? change.body.birth() : change.body.member();
    }

    /** Each member of a gathered claim is a statement of its own. */
    private long statement(Change change) {
        return Rel.hash(new Encoder()
                .value(plan.tagOfAddress(change.row))
                .tau(change.kind == Change.COUNT ? change.body.member() : Tau.NONE)
                .toBytes());
    }

    private static Encoder key(Link link, long topic) {
        return Space.TOPIC.key().number(link.index).fixed64(topic);
    }
}

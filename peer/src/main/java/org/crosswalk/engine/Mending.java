package org.crosswalk.engine;

import java.util.*;
import org.crosswalk.delivery.*;
import org.crosswalk.replay.*;
import org.crosswalk.store.*;

/**
 * The receiving end of the one repair. All that a neighbour sends again is added up on a stage, and all that it has said before is
 * subtracted. Only what is left is news: it is applied with the last message that had it, or else with the repair's end.
 */
final class Mending {
    private static final int MOST_OPEN = 64;

    private final Core core;
    private final Batch batch;

    Mending(Core core) {
        this.core = core;
        batch = core.batch;
    }

    private static Encoder cursor(Link link) {
        return Space.JOB.key().octet(2).number(link.index);
    }

    private static Encoder key(Link link, Change change) {
        Encoder key = Space.STAGE.key().number(link.index);
        new Change(change.rel.index, change.key, change.tau, change.source, change.kind, change.body, 0).write(key, 0);
        return key;
    }

    void begin(Link link) {
        core.drain(Space.SHELF.key().number(link.index), (_, _) -> {});
        core.drain(Space.STAGE.key().number(link.index), (_, _) -> {});
        batch.delete(cursor(link));
        link.isMending = true;
        link.worked = 0;
    }

    void take(Link link, Incoming incoming) {
        Message message = incoming.message();
        if (batch.get(cursor(link)) == null) {
            message.changes().forEach(change -> stage(link, change, message.is(Message.BASE) ? 0 : incoming.seq()));
        }
        if (message.is(Message.BASE)) {
            core.work(link, incoming, null);
            return;
        }
        core.shelve(link, incoming);
        if (message.is(Message.END)) {
            batch.put(cursor(link), new Encoder().number(incoming.seq()).number(0).bytes(Batch.NOTHING));
        }
    }

    /** A record has the sum, and the last messages that added to it and took from it. */
    private void stage(Link link, Change change, long seq) {
        byte[] key = key(link, change).toBytes();
        Decoder in = new Decoder(batch.get(key) instanceof byte[] record ? record : new byte[3]);
        long sum = in.signed() + change.count;
        long adder = Math.max(in.number(), change.count > 0 ? seq : 0);
        long taker = Math.max(in.number(), change.count < 0 ? seq : 0);
        if (sum == 0 && adder == 0 && taker == 0) {
            batch.delete(key);
        } else {
            batch.put(key, new Encoder().signed(sum).number(adder).number(taker).toBytes());
        }
    }

    /** Returns whether it has done something. */
    boolean work() {
        boolean hasWorked = false;
        for (Link link : core.post.links) {
            if (link.isMending && link.openDebts <= MOST_OPEN && batch.get(cursor(link)) instanceof byte[] record) {
                Decoder in = new Decoder(record);
                long end = in.number();
                int relAt = in.integer();
                if (relAt < core.plan.rels.size()) {
                    subtractSome(link, end, relAt, in.bytes());
                } else {
                    applySome(link, end);
                }
                hasWorked = true;
            }
        }
        return hasWorked;
    }

    private void subtractSome(Link link, long end, int relAt, byte[] last) {
        int limit = Math.max(17, 4 * core.limits.rowsPerSlice());
        List<Row> page = core.rows.page(core.plan.rels.get(relAt), last.length == 0 ? null : new Key(last), limit);
        List<Change> changes = new ArrayList<>();
        page.forEach(row -> core.replay.retract(row, feed -> feed == link.feed, changes));
        changes.forEach(change -> stage(link, change, 0));
        boolean isLast = page.size() < limit;
        batch.put(cursor(link), new Encoder().number(end).number(isLast ? relAt + 1 : relAt).bytes(isLast ? Batch.NOTHING : page.getLast().id.bytes()));
    }

    private void applySome(Link link, long end) {
        List<Incoming> some = core.shelved(link, link.worked + 1, 8 * core.limits.rowsPerSlice());
        link.isMending = !some.isEmpty();
        link.isChanged = true;
        for (Incoming incoming : some) {
            batch.delete(Space.SHELF.key().number(link.index).fixed64(link.worked = incoming.seq()));
            core.work(link, incoming, incoming.seq() > end ? incoming.message().changes() : incoming.seq() == end ? leftOver(link) : news(link, incoming));
        }
        link.isMending &= link.worked < link.taken;
        if (!link.isMending) {
            batch.delete(cursor(link));
        }
    }

    private List<Change> news(Link link, Incoming incoming) {
        List<Change> news = new ArrayList<>();
        for (Change change : incoming.message().changes()) {
            if (batch.get(key(link, change)) instanceof byte[] record) {
                Decoder in = new Decoder(record);
                change.count = (int) in.signed();
                long adder = in.number();
                if (change.count != 0 && incoming.seq() == (change.count > 0 ? adder : in.number())) {
                    batch.delete(key(link, change));
                    news.add(change);
                }
            }
        }
        return news;
    }

    private List<Change> leftOver(Link link) {
        List<Change> left = new ArrayList<>();
        core.drain(Space.STAGE.key().number(link.index), (key, record) -> {
            Decoder in = Decoder.ofKey(key);
            in.number();
            Change change = Change.read(in, 0);
            if ((change.count = (int) new Decoder(record).signed()) != 0) {
                left.add(change.at(core.plan.rels.get(change.head), link.feed, 0));
            }
        });
        return left;
    }
}

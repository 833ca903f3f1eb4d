package org.crosswalk.admission;

import java.util.*;
import java.util.function.LongConsumer;
import org.crosswalk.meaning.*;
import org.crosswalk.replay.*;
import org.crosswalk.store.*;

/**
 * The entries and bindings in which one arrival has brought or taken back events of one writer. It is written once, and kept for later holds.
 *
 * @param mentions the other transactions whose values it brings. They are saved as an index, and not read back here
 */
record Part(long txn, long serial, Set<Key> rows, List<Count> counts, Set<Long> mentions) {
    /** The claim is saved only if matches went, since then the row may no longer have it. */
    record Count(long writer, Key row, long tally, int feed, int more, Claim claim) {}

    Part(long txn, long serial) {
        this(txn, serial, new LinkedHashSet<>(), new ArrayList<>(), new HashSet<>(2));
    }

    void add(Row row, Change change, long tally, Curtain curtain) {
        if (change.kind == Change.COUNT) {
            counts.add(new Count(txn, row.id, tally, change.feed, change.count, change.body));
            curtain.hide(counts.getLast(), 1);
        } else {
            rows.add(row.id);
        }
        if (change.count > 0) {
            mention(txn, curtain);
            forEachMention(change.body, change.kind == Change.COUNT, false, stamp -> mention(stamp, curtain));
        }
    }

    /** All transactions of an origin under strict_order are also listed together. */
    private void mention(long stamp, Curtain curtain) {
        if (stamp != txn && Tau.origin(stamp) != curtain.self) {
            mentions.add(stamp);
        }
        if (curtain.isStrict(stamp)) {
            mentions.add(Tau.stamp(0, Tau.origin(stamp)));
        }
    }

    /** A parent's inserted values come with any of its children. Those that a statement only makes again are left out while they are held. */
    static void forEachMention(Claim body, boolean isCounted, boolean isRestatement, LongConsumer visitor) {
        body.forEachNeed(visitor);
        for (Cell cell : body.cells()) {
            if (cell != null && cell.author() > 0 && !isRestatement && !(isCounted && cell.isInsert())) {
                visitor.accept(cell.author());
            }
        }
    }

    /** The writers that bring values of this one, or with {@code isStrict} of any later one of its origin. */
    static List<Long> mentioning(Batch batch, long txn, boolean isStrict) {
        List<Long> writers = new ArrayList<>();
        long listed = isStrict ? Tau.stamp(0, Tau.origin(txn)) : txn;
        batch.scan(Space.MENTION.key().fixed64(listed), Space.MENTION.key().fixed64(listed).fixed64(txn), (key, _) -> writers.add(new Decoder(key, 9).fixed64()));
        return writers;
    }

    void save(Batch batch) {
        Encoder out = new Encoder(32 * (rows.size() + counts.size() + 1)).number(rows.size());
        for (Key row : rows) {
            out.bytes(row.bytes());
        }
        for (Count count : counts) {
            out.bytes(count.row.bytes()).fixed64(count.tally).number(count.feed).signed(count.more);
            if (count.more < 0) {
                count.claim.write(out, Tau.txn(txn));
            }
        }
        batch.put(Space.PART.key().fixed64(txn).number(serial), out);
        mentions.forEach(stamp -> batch.put(Space.MENTION.key().fixed64(stamp).fixed64(txn), Batch.NOTHING));
    }

    static Part of(Batch batch, long txn, long serial) {
        return read(txn, serial, batch.get(Space.PART.key().fixed64(txn).number(serial)));
    }

    static List<Part> allOf(Batch batch, long txn) {
        List<Part> parts = new ArrayList<>();
        batch.forEach(Space.PART.key().fixed64(txn), (key, value) -> parts.add(read(txn, new Decoder(key, 9).number(), value)));
        return parts;
    }

    private static Part read(long txn, long serial, byte[] record) {
        Part part = new Part(txn, serial);
        Decoder in = new Decoder(record);
        for (int left = in.count(); left > 0; left--) {
            part.rows.add(new Key(in.bytes()));
        }
        while (in.hasMore()) {
            Key row = new Key(in.bytes());
            long tally = in.fixed64();
            int feed = in.integer();
            int more = (int) in.signed();
            part.counts.add(new Count(txn, row, tally, feed, more, more < 0 ? Claim.read(in, Tau.txn(txn)) : null));
        }
        return part;
    }
}

package org.crosswalk.core.replay;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Repeats all that was ever said to one peer, speaker by speaker in the order of their keys. No speaker is stepped for it. */
public final class Resend {
    private static final int PAGE = 64;

    private final Replay replay;
    private final int peer;
    private final long serial;
    private int table;
    private @Nullable Key lastDone;

    /** It takes the place of any earlier one to this peer. */
    public Resend(Replay replay, int peer, long serial) {
        this.replay = replay;
        this.peer = peer;
        this.serial = serial;
        replay.resends.put(peer, this);
    }

    public int peer() {
        return peer;
    }

    /** The serial at which it began. */
    public long serial() {
        return serial;
    }

    public boolean isDone() {
        return table == replay.plan.rels.size();
    }

    /** Goes on for about so many rows, of which wide ones count as several. */
    public Slice run(int rows) {
        Slice slice = new Slice();
        for (long until = replay.steps + rows; !isDone() && replay.steps < until; ) {
            Rel rel = replay.plan.rels.get(table);
            List<Row> page = rel.speaksAbroad() ? replay.rows.page(rel, lastDone, PAGE) : List.of();
            for (int i = 0; i < page.size() && replay.steps < until; i++) {
                repeat(page.get(i), slice);
                lastDone = page.get(i).id;
            }
            if (page.isEmpty()) {
                lastDone = null;
                table++;
            }
        }
        return slice.summed();
    }

    private void repeat(Row row, Slice slice) {
        List<Saying> all = replay.sayings.since(row, Side.REMOTE, Tau.NONE);
        replay.steps += Math.max(row.weight(), all.size() - 1);
        replay.keptRows.repeat(row, all, (to, change) -> {
            if (to == peer) {
                replay.steps += change.weight() - 1;
                slice.send(to, change);
            }
        });
    }

    /** Whether it has yet to come to a speaker. What that says meanwhile is not sent. */
    boolean willRepeat(Row row) {
        return row.rel.index != table
                ? row.rel.index > table
                : lastDone == null || Arrays.compareUnsigned(row.id.bytes(), lastDone.bytes()) > 0;
    }

    public Encoder write(Encoder out) {
        return out.number(peer).number(serial).number(table).bytes(Key.bytesOf(lastDone));
    }

    public static Resend read(Replay replay, Decoder in) {
        Resend resend = new Resend(replay, in.integer(), in.number());
        resend.table = in.integer();
        resend.lastDone = Key.orNull(in.bytes());
        return resend;
    }
}

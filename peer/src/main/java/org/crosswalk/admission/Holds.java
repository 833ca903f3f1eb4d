package org.crosswalk.admission;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.protocol.Hold;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** The list of transactions that a peer does not show, in the order of their stamps. */
public final class Holds {
    /** Which parts of a transaction are held, and why. One that waits for a peer is held whole. */
    record Reason(boolean direct, boolean derived, String code, String message, RowId row) {}

    private static final String COUNT = "held";
    public static final String WAITING = "waiting_for_peer";

    private final Catalogue catalogue;
    private final Batch batch;

    public Holds(Catalogue catalogue, Batch batch) {
        this.catalogue = catalogue;
        this.batch = batch;
    }

    public long count() {
        return batch.counter(COUNT);
    }

    void put(Stamp stamp, Reason reason) {
        batch.count(COUNT, get(stamp) == null ? 1 : 0);
        Encoder out = new Encoder()
                .flag(reason.direct())
                .flag(reason.derived())
                .text(reason.code())
                .text(reason.message());
        batch.put(key(stamp), reason.row().write(out));
    }

    public void putWhole(Stamp stamp, String code, String message, RowId row) {
        put(stamp, new Reason(true, true, code, message, row));
    }

    public void remove(Stamp stamp) {
        if (get(stamp) != null) {
            batch.count(COUNT, -1);
            batch.delete(key(stamp));
        }
    }

    /**
     * The holds after a cursor, or the first ones.
     *
     * @throws IllegalArgumentException if the cursor is not one that an earlier page gave
     */
    public List<Hold> page(@Nullable String afterCursor, int limit) {
        List<Hold> page = new ArrayList<>();
        Encoder first = afterCursor == null
                ? Space.HOLD.key()
                : Space.HOLD.key().raw(HexFormat.of().parseHex(afterCursor)).octet(0);
        batch.scan(Space.HOLD.key(), first, (key, value) -> {
            page.add(describe(Stamp.read(Decoder.ofKey(key)), read(value)));
            return page.size() < limit;
        });
        return page;
    }

    public @Nullable Hold find(Stamp stamp) {
        Reason reason = get(stamp);
        return reason == null ? null : describe(stamp, reason);
    }

    private Hold describe(Stamp stamp, Reason reason) {
        return new Hold(
                stamp.name(catalogue),
                reason.code(),
                reason.message(),
                catalogue.relation(reason.row().owner()).table(),
                reason.row().key(),
                HexFormat.of().formatHex(stamp.write(new Encoder()).toBytes()));
    }

    /** Whether any of the transaction is held. */
    public boolean has(Stamp stamp) {
        return get(stamp) != null;
    }

    boolean has(Unit unit) {
        Reason reason = get(unit.stamp());
        return reason != null && (unit.isDirect() ? reason.direct() : reason.derived());
    }

    @Nullable
    Reason get(Stamp stamp) {
        byte[] value = batch.hasNone(COUNT) ? null : batch.get(key(stamp));
        return value == null ? null : read(value);
    }

    private static Reason read(byte[] value) {
        Decoder in = new Decoder(value);
        return new Reason(in.flag(), in.flag(), in.text(), in.text(), RowId.read(in));
    }

    private static Encoder key(Stamp stamp) {
        return stamp.write(Space.HOLD.key());
    }
}

package org.crosswalk.completion;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Marks;
import org.crosswalk.exchange.Reader;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Writer;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * What one peer sends another for a transaction, its carrier.
 *
 * @param number rises along a link for each origin
 * @param depth how many hops the wave has made
 * @param inventory the sender's latest for this link, when it made the message
 * @param needs the other transactions that its items need
 * @param outline its deliveries, but for their real values
 * @param data those values, or an errand of recovery
 */
@SuppressWarnings("ArrayRecordComponent")
record Message(
        Stamp carrier,
        long number,
        int depth,
        int inventory,
        List<Stamp> needs,
        boolean isErrand,
        byte[] outline,
        byte[] data) {
    private static final int BYTES_PER_ROW = 2_048;

    /** One that is all data, as an errand is. */
    Message(Stamp carrier, long number, int depth, int inventory, List<Stamp> needs, boolean isErrand, byte[] data) {
        this(carrier, number, depth, inventory, needs, isErrand, Batch.NOTHING, data);
    }

    static Message of(Stamp carrier, int depth, int inventory, List<Delivery> deliveries, Marks marks) {
        Encoder values = new Encoder(32 * deliveries.size());
        Encoder out = new Encoder(256 * deliveries.size()).puttingValuesIn(values);
        Writer writer = new Writer(out, marks);
        Set<Stamp> needs = new LinkedHashSet<>(2);
        Consumer<Stamp> need = needs::add;
        out.number(deliveries.size());
        for (Delivery delivery : deliveries) {
            writer.delivery(delivery);
            delivery.forEachNeed(need);
        }
        needs.remove(carrier);
        return new Message(carrier, 0, depth, inventory, List.copyOf(needs), false, out.toBytes(), values.toBytes());
    }

    Message numbered(long next) {
        return new Message(carrier, next, depth, inventory, needs, isErrand, outline, data);
    }

    /** The same without its contents, which cannot be asked for. */
    Message bare() {
        return new Message(carrier, number, depth, inventory, List.of(), isErrand, Batch.NOTHING);
    }

    List<Delivery> deliveries() {
        Decoder in = decoder();
        return isErrand ? List.of() : in.list(new Reader(in)::delivery);
    }

    int rows() {
        return isErrand ? 1 : new Decoder(outline).integer();
    }

    /** Its rows, where one with long texts counts as many. */
    int weight() {
        return rows() + data.length / BYTES_PER_ROW;
    }

    @Nullable
    RowId firstRow() {
        Decoder in = decoder();
        return isErrand || in.integer() == 0 ? null : RowId.read(in);
    }

    Wave wave() {
        return new Wave(carrier, depth);
    }

    int size() {
        return outline.length + data.length;
    }

    static Message read(Decoder in) {
        return read(in, in);
    }

    /** Its data may come from elsewhere than the rest. */
    static Message read(Decoder in, Decoder dataIn) {
        return new Message(
                Stamp.read(in),
                in.number(),
                in.integer(),
                in.integer(),
                in.list(() -> Stamp.read(in)),
                in.flag(),
                in.bytes(),
                dataIn.bytes());
    }

    Encoder write(Encoder out) {
        return write(out, out);
    }

    Encoder write(Encoder out, Encoder dataOut) {
        carrier.write(out).number(number).number(depth).number(inventory);
        out.list(needs, need -> need.write(out)).flag(isErrand).bytes(outline);
        dataOut.bytes(data);
        return out;
    }

    private Decoder decoder() {
        return new Decoder(outline).takingValuesFrom(new Decoder(data));
    }
}

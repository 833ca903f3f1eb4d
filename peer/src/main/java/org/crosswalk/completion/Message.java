package org.crosswalk.completion;

import java.util.List;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Reader;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Writer;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * Deliveries for one neighbour, under the transaction that caused them.
 *
 * @param sequels see {@link Sequels}
 * @param errand empty, unless the message is for the {@link Escort}
 */
@SuppressWarnings("ArrayRecordComponent")
record Message(Wave wave, List<Delivery> deliveries, List<Claim> sequels, byte[] errand) {
    /** The messages of one transaction that are so many hops from its origin. */
    record Wave(Stamp carrier, int depth) {
        static Wave read(Decoder in) {
            return new Wave(Stamp.read(in), in.integer());
        }

        Wave next() {
            return new Wave(carrier, depth + 1);
        }

        /** Whether it comes straight from a transaction in its sender's log. */
        boolean isLaunched() {
            return depth == 1 && !carrier.isRepair();
        }
    }

    Message(Wave wave, List<Delivery> deliveries) {
        this(wave, deliveries, List.of(), Batch.NOTHING);
    }

    static Message read(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new Message(Wave.read(in), in.list(new Reader(in)::delivery), in.list(() -> Claim.read(in)), in.bytes());
    }

    Message with(List<Delivery> others) {
        return new Message(wave, others, sequels, errand);
    }

    /** It only keeps the place of one that was taken in ahead of its turn. */
    boolean isBlank() {
        return deliveries.isEmpty() && errand.length == 0;
    }

    byte[] toBytes() {
        Encoder out = new Encoder();
        return wave.carrier()
                .write(out)
                .number(wave.depth())
                .list(deliveries, new Writer(out)::delivery)
                .list(sequels, sequel -> sequel.write(out))
                .bytes(errand)
                .toBytes();
    }
}

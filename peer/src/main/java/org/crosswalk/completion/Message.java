package org.crosswalk.completion;

import java.util.List;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.Reader;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Writer;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** Deliveries for one neighbour, under the transaction that caused them. */
record Message(Wave wave, List<Delivery> deliveries) {
    /** The messages of one transaction that are so many hops from its origin. */
    record Wave(Stamp carrier, int depth) {
        Wave next() {
            return new Wave(carrier, depth + 1);
        }
    }

    static Message read(byte[] bytes) {
        Decoder in = new Decoder(bytes);
        return new Message(new Wave(Stamp.read(in), in.integer()), in.list(new Reader(in)::delivery));
    }

    byte[] toBytes() {
        Encoder out = new Encoder();
        return wave.carrier().write(out).number(wave.depth()).list(deliveries, new Writer(out)::delivery).toBytes();
    }
}

package org.crosswalk.meaning;

import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** A delete, or a NULL that travels. It ends what this peer has entered in a row or a cell until then. An own one also hides claims. */
public record Erasure(long birth, int column, long until, long stamp, boolean isOwn) {
    public static final int ROW = -1;

    void write(Encoder out) {
        out.fixed64(birth).signed(column).fixed64(until).fixed64(stamp).flag(isOwn);
    }

    static Erasure read(Decoder in) {
        return new Erasure(in.fixed64(), (int) in.signed(), in.fixed64(), in.fixed64(), in.flag());
    }
}

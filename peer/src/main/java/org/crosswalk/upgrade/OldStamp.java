package org.crosswalk.upgrade;

import org.crosswalk.core.store.Decoder;

/** @param origin a hash of the peer's name, which as an unsigned number decided between equal clocks */
record OldStamp(long clock, int origin) {
    static OldStamp read(Decoder in) {
        return new OldStamp(in.fixed64(), in.fixed32());
    }
}

package org.crosswalk.completion;

import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * The addressee has taken in every message of a link up to this one, and all that they caused is taken in or claimed. It
 * closes the claims of one origin, since it must not be heard of without the rest of that origin's page.
 */
record Closing(int origin, int sender, int addressee, long sequence) {
    static Closing read(Decoder in) {
        return new Closing(in.fixed32(), in.fixed32(), in.fixed32(), in.number());
    }

    Encoder write(Encoder out) {
        return out.fixed32(origin).fixed32(sender).fixed32(addressee).number(sequence);
    }
}

package org.crosswalk.completion;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import org.crosswalk.store.Decoder;
import org.jspecify.annotations.Nullable;

/** Reads what a neighbour's {@link Packer}s write, one connection after another. It throws at what is malformed. */
final class Unpacker {
    /** As large as a frame can be. */
    private static final int MOST_BYTES = 512 << 20;

    /** Deflating never gains more. */
    private static final long MOST_GAIN = 1_032;

    private @Nullable Inflater inflater;

    byte[] read(Decoder in) {
        int kind = in.octet();
        if (kind == Packer.PLAIN) {
            return in.bytes();
        }
        if (kind == Packer.FIRST) {
            inflater = inflater == null ? new Inflater(true) : inflater;
            inflater.reset();
        }
        int length = in.integer();
        byte[] packed = in.bytes();
        checkArgument(kind <= Packer.NEXT && length <= Math.min(MOST_BYTES, MOST_GAIN * packed.length));
        Inflater stream = requireNonNull(inflater, "the start of the stream is missing");
        stream.setInput(packed);
        // With room to spare it also reads the mark that ends the frame.
        byte[] plain = new byte[length + 1];
        try {
            checkArgument(stream.inflate(plain) == length && stream.needsInput(), "a frame has another length");
        } catch (DataFormatException e) {
            throw new IllegalArgumentException("a frame cannot be unpacked", e);
        }
        return Arrays.copyOf(plain, length);
    }
}

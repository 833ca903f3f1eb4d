package org.crosswalk.completion;

import java.util.Arrays;
import java.util.zip.Deflater;
import org.crosswalk.store.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Deflates the frames of one connection, as one stream, while they repeat each other: round a cycle a witness has a hundred tokens
 * and differs little from the last, and a claim is told at each stage. Ordinary frames would gain little, and go as they are.
 *
 * <p>It must not be given users' values, since the length of what is deflated can give away one value to whoever chooses another.
 */
final class Packer {
    static final int PLAIN = 0;
    static final int FIRST = 1;
    static final int NEXT = 2;

    /** So many frames after a wordy one are packed too. */
    private static final int FOLLOWERS = 16;

    private @Nullable Deflater deflater;
    private int left;

    Encoder write(byte[] plain, boolean isWordy, Encoder out) {
        left = isWordy ? FOLLOWERS + 1 : left;
        if (left == 0) {
            return out.octet(PLAIN).bytes(plain);
        }
        left--;
        out.octet(deflater == null ? FIRST : NEXT).number(plain.length);
        deflater = deflater == null ? new Deflater(Deflater.BEST_SPEED, true) : deflater;
        deflater.setInput(plain);
        // More than deflating can ever make of it.
        byte[] packed = new byte[plain.length + plain.length / 4 + 64];
        int length = deflater.deflate(packed, 0, packed.length, Deflater.SYNC_FLUSH);
        return out.bytes(Arrays.copyOf(packed, length));
    }

    void close() {
        if (deflater != null) {
            deflater.end();
        }
    }
}

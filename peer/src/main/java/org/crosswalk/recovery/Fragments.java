package org.crosswalk.recovery;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.crosswalk.store.Encoder;
import org.jspecify.annotations.Nullable;

/** Cuts a frame that a link would refuse, as the deposit of a huge transaction may be, and puts it together again. */
final class Fragments {
    private static final int MORE = 3;
    private static final int LAST = 4;
    private static final int BYTES = 8 << 20;
    private static final int MAX_FRAGMENTS = 64;

    private final List<byte[]> received = new ArrayList<>();

    static void cut(byte[] frame, Consumer<byte[]> send) {
        if (frame.length <= BYTES) {
            send.accept(frame);
            return;
        }
        for (int start = 0; start < frame.length; start += BYTES) {
            int end = Math.min(frame.length, start + BYTES);
            send.accept(new Encoder()
                    .octet(end < frame.length ? MORE : LAST)
                    .raw(Arrays.copyOfRange(frame, start, end))
                    .toBytes());
        }
    }

    /** The whole frame, or null if more of it is to come. */
    byte @Nullable [] join(byte[] bytes) {
        if (bytes[0] != MORE && bytes[0] != LAST) {
            // Any fragments before it were the end of an earlier connection.
            received.clear();
            return bytes;
        }
        if (received.size() == MAX_FRAGMENTS) {
            throw new IllegalArgumentException("a frame has too many fragments");
        }
        received.add(Arrays.copyOfRange(bytes, 1, bytes.length));
        if (bytes[0] == MORE) {
            return null;
        }
        byte[] whole = Bytes.concat(received.toArray(byte[][]::new));
        received.clear();
        return whole;
    }
}

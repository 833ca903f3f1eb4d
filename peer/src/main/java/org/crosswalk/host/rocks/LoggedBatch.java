package org.crosswalk.host.rocks;

import java.nio.ByteBuffer;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Factory;

/**
 * A {@link PackedBatch} as the log has it. The disk takes each logged byte three times, as a zero, a record and a spare, so most batches are
 * compressed. Such a one is its length and an LZ4 block. Any other is as it was packed, and begins with zeros.
 */
final class LoggedBatch {
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    /** A shorter batch has little to gain, and a longer one is not copied in the heap once more. */
    private static final int LEAST_BYTES = 512, MOST_BYTES = BatchLog.SEGMENT_BYTES;

    private LoggedBatch() {}

    static byte[] of(byte[] packed) {
        if (packed.length < LEAST_BYTES || packed.length > MOST_BYTES) {
            return packed;
        }
        byte[] out = new byte[Integer.BYTES + LZ4.fastCompressor().maxCompressedLength(packed.length)];
        ByteBuffer.wrap(out).putInt(packed.length);
        int length = Integer.BYTES + LZ4.fastCompressor().compress(packed, 0, packed.length, out, Integer.BYTES);
        return length < packed.length ? Arrays.copyOf(out, length) : packed;
    }

    /** The log has checked these bytes against their checksum. */
    static byte[] packed(byte[] logged) {
        int length = ByteBuffer.wrap(logged).getInt();
        return length == 0
                ? logged
                : LZ4.safeDecompressor().decompress(logged, Integer.BYTES, logged.length - Integer.BYTES, length);
    }
}

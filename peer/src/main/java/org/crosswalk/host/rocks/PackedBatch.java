package org.crosswalk.host.rocks;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.crosswalk.core.store.Store.Write;
import org.jspecify.annotations.Nullable;

/**
 * Lays a batch out as RocksDB does in its own log, so that the same bytes are logged and, in one native call, applied.
 * Each batch also puts its number under the empty key, so the flushed tables say how far they go.
 */
final class PackedBatch {
    static final byte[] NUMBER_KEY = {};

    /** A sequence number, which RocksDB fills in, and the count of writes. */
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    private static final byte DELETE = 0;
    private static final byte PUT = 1;

    private PackedBatch() {}

    static byte[] of(long number, List<Write> writes) {
        Write numbering = new Write(
                NUMBER_KEY, ByteBuffer.allocate(Long.BYTES).putLong(number).array());
        int size = HEADER_BYTES + size(numbering);
        for (Write write : writes) {
            if (write.key().length == 0) {
                throw new IllegalArgumentException("a key must not be empty");
            }
            size = Math.addExact(size, size(write));
        }
        ByteBuffer out = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
        out.putLong(0).putInt(1 + writes.size());
        put(out, numbering);
        for (Write write : writes) {
            put(out, write);
        }
        return out.array();
    }

    /** Reads what is stored under {@link #NUMBER_KEY}. Before the first batch it is 0. */
    static long number(byte @Nullable [] value) {
        return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    }

    private static int size(Write write) {
        byte[] value = write.value();
        return 1 + size(write.key()) + (value == null ? 0 : size(value));
    }

    private static int size(byte[] bytes) {
        return (Integer.SIZE - Integer.numberOfLeadingZeros(bytes.length | 1) + 6) / 7 + bytes.length;
    }

    private static void put(ByteBuffer out, Write write) {
        byte[] value = write.value();
        put(out.put(value == null ? DELETE : PUT), write.key());
        if (value != null) {
            put(out, value);
        }
    }

    private static void put(ByteBuffer out, byte[] bytes) {
        int length = bytes.length;
        for (; length >= 0x80; length >>>= 7) {
            out.put((byte) (length | 0x80));
        }
        out.put((byte) length).put(bytes);
    }
}

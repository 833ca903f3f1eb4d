package org.crosswalk.host.rocks;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A number in a log that is known to have been synced. Damage to the last writes that were acknowledged looks like a torn
 * tail; falling short of this mark tells them apart. It is synced after the log, since it must never be ahead of that.
 */
final class SyncMark implements AutoCloseable {
    private static final int BYTES = 2 * Long.BYTES;

    private final ByteBuffer block = Blocks.allocate(Blocks.BYTES);
    private final Blocks file;

    SyncMark(Path path) throws IOException {
        file = new Blocks(path, 0);
    }

    static long read(Path path) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.exists(path) ? Files.readAllBytes(path) : new byte[0]);
        boolean whole = bytes.capacity() >= BYTES && bytes.getLong(0) == ~bytes.getLong(Long.BYTES);
        return whole ? bytes.getLong(0) : 0;
    }

    static ByteBuffer encode(long number) {
        return ByteBuffer.allocate(BYTES).putLong(number).putLong(~number).flip();
    }

    void write(long number) throws IOException {
        file.write(block.put(0, encode(number), 0, BYTES), Blocks.BYTES, 0);
        file.sync();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}

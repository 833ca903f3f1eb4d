package org.crosswalk.host.rocks;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A number in a log that is known to have been synced. Damage to the last writes that were acknowledged looks like a torn
 * tail; falling short of this mark tells them apart. It is synced after the log, since it must never be ahead of that.
 */
final class SyncMark implements AutoCloseable {
    private static final int BYTES = 2 * Long.BYTES;

    private final FileChannel file;

    SyncMark(Path path) throws IOException {
        file = FileChannel.open(path, CREATE, WRITE);
    }

    static long read(Path path) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.exists(path) ? Files.readAllBytes(path) : new byte[0]);
        boolean whole = bytes.capacity() == BYTES && bytes.getLong(0) == ~bytes.getLong(Long.BYTES);
        return whole ? bytes.getLong(0) : 0;
    }

    void write(long number) throws IOException {
        file.write(ByteBuffer.allocate(BYTES).putLong(number).putLong(~number).flip(), 0);
        file.force(false);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}

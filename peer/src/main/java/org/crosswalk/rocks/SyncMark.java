package org.crosswalk.rocks;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A sequence number that is known to have been synced. RocksDB replays its log up to the first bad record, and cannot
 * tell a torn tail from damage to writes that were acknowledged; falling short of this mark tells them apart. The mark
 * itself is never synced, because an older one is only a weaker check.
 */
final class SyncMark implements AutoCloseable {
    private static final int BYTES = 2 * Long.BYTES;

    private final FileChannel file;

    SyncMark(Path folder) throws IOException {
        file = FileChannel.open(folder.resolve("synced-v1"), CREATE, READ, WRITE);
    }

    long read() throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(BYTES);
        boolean whole = file.read(bytes, 0) == BYTES && bytes.getLong(0) == ~bytes.getLong(Long.BYTES);
        return whole ? bytes.getLong(0) : 0;
    }

    void write(long sequence) throws IOException {
        file.write(
                ByteBuffer.allocate(BYTES).putLong(sequence).putLong(~sequence).flip(), 0);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}

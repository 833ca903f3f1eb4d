package org.crosswalk.host.rocks;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.crosswalk.host.credentials.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * One file of the {@link BatchLog}: records, and then zeros. A record is a CRC-32C of the rest of it, the length of its
 * batch, its number, the last number that had been synced when it was written, and the batch.
 */
final class Segment implements AutoCloseable {
    /**
     * What a file holds.
     *
     * @param batches those before the first bad record
     * @param synced the last number that any whole record, also one behind a bad one, knows to have been synced
     */
    record Found(List<byte[]> batches, long synced) {}

    private static final int LENGTH_AT = 4;
    private static final int NUMBER_AT = 8;
    private static final int SYNCED_AT = 16;
    private static final int HEADER_BYTES = 24;

    /** A sync of blocks that were written before need not wait for the file system's own journal. */
    private static final int ROOM_AHEAD_BYTES = 256 << 10;

    private final Path path;
    private final RandomAccessFile file;
    private final @Nullable Object identity;
    private long usedBytes;
    private long preparedBytes;

    /** Once it returns, the file's name outlasts a power cut. */
    Segment(Path folder, String name) throws IOException {
        path = Files.createFile(folder.resolve(name));
        identity = identityOf(path);
        PrivateFiles.sync(folder);
        file = new RandomAccessFile(path.toFile(), "rw");
    }

    static Found read(Path path, long firstNumber) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        ByteBuffer fields = ByteBuffer.wrap(bytes);
        List<byte[]> batches = new ArrayList<>();
        long synced = 0;
        boolean isUnbroken = true;
        for (int at = 0; at <= bytes.length - HEADER_BYTES; ) {
            int length = fields.getInt(at + LENGTH_AT);
            long place = fields.getLong(at + NUMBER_AT) - firstNumber;
            boolean isWhole = length >= 0
                    && length <= bytes.length - at - HEADER_BYTES
                    && place >= 0
                    && place <= at / HEADER_BYTES
                    && fields.getInt(at) == checksum(bytes, at, length);
            isUnbroken &= isWhole && place == batches.size();
            if (isUnbroken) {
                byte[] batch = new byte[length];
                fields.get(at + HEADER_BYTES, batch);
                batches.add(batch);
            }
            if (isWhole) {
                synced = Math.max(synced, fields.getLong(at + SYNCED_AT));
            }
            at += isWhole ? HEADER_BYTES + length : 1;
        }
        return new Found(batches, synced);
    }

    void append(long number, long synced, byte[] batch) throws IOException {
        ByteBuffer record = ByteBuffer.allocate(HEADER_BYTES + batch.length)
                .putInt(LENGTH_AT, batch.length)
                .putLong(NUMBER_AT, number)
                .putLong(SYNCED_AT, synced)
                .put(HEADER_BYTES, batch);
        file.write(record.putInt(0, checksum(record.array(), 0, batch.length)).array());
        usedBytes += record.capacity();
        if (usedBytes > preparedBytes) {
            file.write(new byte[ROOM_AHEAD_BYTES]);
            file.seek(usedBytes);
            preparedBytes = usedBytes + ROOM_AHEAD_BYTES;
        }
    }

    long usedBytes() {
        return usedBytes;
    }

    /** A file that has been deleted or replaced still takes writes, which no start would find. */
    void sync() throws IOException {
        file.getChannel().force(false);
        if (!Objects.equals(identity, identityOf(path))) {
            throw new IOException(path + " has been replaced");
        }
    }

    private static @Nullable Object identityOf(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private static int checksum(byte[] bytes, int recordAt, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, recordAt + LENGTH_AT, HEADER_BYTES - LENGTH_AT + length);
        return (int) checksum.getValue();
    }
}

package org.crosswalk.host.rocks;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.crosswalk.host.credentials.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * One file of the {@link BatchLog}: records, and then zeros or what the file held under an earlier name. A record is the file's <i>marker</i>, a CRC-32C of the rest of it, the length
 * of its batch, its number, the last number that had been synced when it was written, and the batch. The marker is random, and is part of
 * the file's name. So no user's text can pass for a record, and looking for one behind a torn record takes no checksums.
 *
 * <p>The block after the last record may begin a <i>spare</i>: a CRC-32C, a length, and a copy of the blocks before it. Later records
 * overwrite it.
 */
final class Segment implements AutoCloseable {
    /**
     * What a file holds.
     *
     * @param batches those before the first bad record
     * @param synced the last number that any whole record, also one behind a bad one, knows to have been synced
     */
    record Found(List<byte[]> batches, long synced) {}

    static final int MARKER_BYTES = 8;

    // These count from the end of the marker.
    private static final int LENGTH_AT = 4;
    private static final int NUMBER_AT = 8;
    private static final int SYNCED_AT = 16;
    private static final int HEADER_BYTES = 24;

    /** A sync of blocks that were written before need not wait for the file system's own journal. */
    private static final int ROOM_AHEAD_BYTES = 256 << 10;

    private static final ByteBuffer ZEROS = Blocks.allocate(ROOM_AHEAD_BYTES);
    private static final int GROWTH = 4;
    private static final int TAIL_BYTES = 256 << 10;
    private static final int SPARE_HEADER_BYTES = 8;

    private final Path path;
    private final byte[] marker;
    private final Blocks file;
    private final boolean isFirst;
    private final @Nullable Object identity;

    /** The file's bytes from {@link #tailAt} on, which is the start of a block. */
    private final ByteBuffer tail;

    private long tailAt;
    private long writtenBytes;
    private long syncedBytes;
    private long preparedBytes;

    /**
     * Once it returns, the file's name outlasts a power cut.
     *
     * @param used a full and synced segment that is no longer needed, and is written over
     */
    Segment(Path folder, String name, byte[] marker, ByteBuffer tail, boolean isFirst, @Nullable Path used)
            throws IOException {
        this.marker = marker;
        this.isFirst = isFirst;
        this.tail = tail.clear();
        path = used == null ? Files.createFile(folder.resolve(name)) : Files.move(used, folder.resolve(name));
        preparedBytes = Files.size(path);
        identity = identityOf(path);
        PrivateFiles.sync(folder);
        file = new Blocks(path, preparedBytes);
    }

    /** A buffer for one segment after another. */
    static ByteBuffer newTail() {
        return Blocks.allocate(TAIL_BYTES);
    }

    /** @param marker empty for a file of format 11 or earlier, in which nothing behind a bad record can be told from a user's text */
    static Found read(Path path, long firstNumber, byte[] marker) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        mendFromSpares(bytes);
        ByteBuffer fields = ByteBuffer.wrap(bytes);
        List<byte[]> batches = new ArrayList<>();
        long synced = 0;
        boolean isUnbroken = true;
        for (int at = marker.length; at <= bytes.length - HEADER_BYTES && (isUnbroken || marker.length > 0); ) {
            int length = fields.getInt(at + LENGTH_AT);
            boolean isWhole = Arrays.equals(bytes, at - marker.length, at, marker, 0, marker.length)
                    && length >= 0
                    && length <= bytes.length - at - HEADER_BYTES
                    && fields.getInt(at) == checksum(bytes, at, length);
            isUnbroken &= isWhole && fields.getLong(at + NUMBER_AT) == firstNumber + batches.size();
            if (isUnbroken) {
                batches.add(Arrays.copyOfRange(bytes, at + HEADER_BYTES, at + HEADER_BYTES + length));
            }
            if (isWhole) {
                synced = Math.max(synced, fields.getLong(at + SYNCED_AT));
            }
            at += isWhole ? HEADER_BYTES + length + marker.length : 1;
        }
        return new Found(batches, synced);
    }

    private static void mendFromSpares(byte[] bytes) {
        ByteBuffer fields = ByteBuffer.wrap(bytes);
        for (int at = Blocks.BYTES; at <= bytes.length - SPARE_HEADER_BYTES; at += Blocks.BYTES) {
            int length = fields.getInt(at + LENGTH_AT);
            int copyAt = at + SPARE_HEADER_BYTES;
            if (length > 0
                    && length <= Math.min(TAIL_BYTES, Math.min(at, bytes.length - copyAt))
                    && fields.getInt(at) == spareChecksum(fields.getInt(0), fields.slice(copyAt, length))) {
                System.arraycopy(bytes, copyAt, bytes, at - Blocks.roundUp(length), length);
            }
        }
    }

    void append(long number, long synced, byte[] batch) throws IOException {
        ByteBuffer record = ByteBuffer.allocate(MARKER_BYTES + HEADER_BYTES + batch.length)
                .put(0, marker)
                .putInt(MARKER_BYTES + LENGTH_AT, batch.length)
                .putLong(MARKER_BYTES + NUMBER_AT, number)
                .putLong(MARKER_BYTES + SYNCED_AT, synced)
                .put(MARKER_BYTES + HEADER_BYTES, batch);
        record.putInt(MARKER_BYTES, checksum(record.array(), MARKER_BYTES, batch.length));
        for (int at = 0, part; at < record.capacity(); at += part) {
            part = Math.min(tail.remaining(), record.capacity() - at);
            tail.put(record.array(), at, part);
            if (!tail.hasRemaining()) {
                writeTail(TAIL_BYTES);
            }
        }
    }

    long usedBytes() {
        return tailAt + tail.position();
    }

    void sync() throws IOException {
        syncTail(padded(tail.position()));
    }

    /** Whether a spare can hold all that is not synced. */
    boolean hasRoomForSpare() {
        return syncedBytes > 0
                && syncedBytes >= tailAt
                && Blocks.roundUp(tail.position()) + SPARE_HEADER_BYTES + tail.position() <= TAIL_BYTES;
    }

    /** Syncs the last records twice over, in one write. */
    void syncWithSpare() throws IOException {
        int length = tail.position();
        int at = padded(length);
        tail.putInt(at, spareChecksum(ByteBuffer.wrap(marker).getInt(), tail.slice(0, length)))
                .putInt(at + LENGTH_AT, length)
                .put(at + SPARE_HEADER_BYTES, tail, 0, length);
        syncTail(padded(at + SPARE_HEADER_BYTES + length));
    }

    /** Fills the tail with zeros from here to the end of a block, and returns that end. */
    private int padded(int at) {
        tail.put(at, ZEROS, 0, Blocks.roundUp(at) - at);
        return Blocks.roundUp(at);
    }

    /** Only a last block that is not full stays in the tail. */
    private void writeTail(int bytes) throws IOException {
        file.write(tail, bytes, tailAt);
        writtenBytes = usedBytes();
        int full = tail.position() / Blocks.BYTES * Blocks.BYTES;
        tail.flip().position(full).compact();
        tailAt += full;
    }

    /** A file that has been deleted or replaced still takes writes, which no start would find. */
    private void syncTail(int bytes) throws IOException {
        long end = tailAt + bytes;
        writeTail(bytes);
        if (end > preparedBytes) {
            // A log that has been busy is likely to stay so.
            long wanted =
                    Math.min(isFirst ? GROWTH * end : Long.MAX_VALUE, BatchLog.SEGMENT_BYTES + ROOM_AHEAD_BYTES / 2);
            preparedBytes = end;
            do {
                file.write(ZEROS, ROOM_AHEAD_BYTES, preparedBytes);
                preparedBytes += ROOM_AHEAD_BYTES;
            } while (preparedBytes < wanted);
        }
        file.sync();
        syncedBytes = usedBytes();
        if (!Objects.equals(identity, identityOf(path))) {
            throw new IOException(path + " has been replaced");
        }
    }

    private static @Nullable Object identityOf(Path path) throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }

    @Override
    public void close() throws IOException {
        try (file) {
            if (writtenBytes < usedBytes()) {
                writeTail(padded(tail.position()));
            }
        } catch (IOException _) {
            // Nothing rests on records that were never synced, and the store of a full disk has to close too.
        }
    }

    /** It is mixed with the first bytes of the file, so that no user's text can pass for a spare either. */
    private static int spareChecksum(int salt, ByteBuffer copy) {
        CRC32C checksum = new CRC32C();
        checksum.update(copy);
        return (int) checksum.getValue() ^ salt;
    }

    private static int checksum(byte[] bytes, int recordAt, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, recordAt + LENGTH_AT, HEADER_BYTES - LENGTH_AT + length);
        return (int) checksum.getValue();
    }
}

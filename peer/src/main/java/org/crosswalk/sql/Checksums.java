package org.crosswalk.sql;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;

/**
 * A checksum for each page of the copy, since SQLite has none and would serve a flipped bit. A page gets a new checksum only
 * when it equals a frame of the write-ahead log, so damage is never taken for a change.
 */
final class Checksums implements AutoCloseable {
    static final int PAGE_BYTES = 4096;
    static final String SUFFIX = "-sums-v1";

    private static final int LOG_HEADER_BYTES = 32;
    private static final int FRAME_HEADER_BYTES = 24;
    private static final int BLANK = crc(new byte[PAGE_BYTES], 0);

    /** A disk that rots leaves the time of the file as it was, so only reading all of it again can tell. */
    private static final Duration TRUSTED_FOR = Duration.ofMinutes(10);

    interface Checkpoint {
        boolean run() throws SQLException;
    }

    private final Path file;
    private final byte[] page = new byte[PAGE_BYTES];

    /** It stays open, since closing any descriptor of a file releases the locks that SQLite holds on it. */
    private @Nullable RandomAccessFile pages;

    private @Nullable Object identity;
    private ByteBuffer sums = ByteBuffer.allocate(0);
    private volatile @Nullable FileTime soundAsOf;
    private volatile long trustedUntilNs;

    Checksums(Path file) {
        this.file = file;
    }

    /** Throws as SQLite does for a corrupt file. It reads the file if anything else has written it, or after a while. */
    void requireSound() throws SQLException, IOException {
        if (!isTrusted()) {
            verify();
        }
    }

    /** Runs a checkpoint, and keeps the checksums of the pages that it has moved. The log may be emptied afterwards. */
    synchronized boolean follow(Checkpoint checkpoint) throws SQLException, IOException {
        boolean wasTrusted = isTrusted();
        soundAsOf = null;
        boolean isComplete = checkpoint.run();
        adoptFrames();
        soundAsOf = wasTrusted ? Files.getLastModifiedTime(file) : null;
        return isComplete;
    }

    /** The next use opens the files anew. */
    @Override
    public synchronized void close() throws IOException {
        soundAsOf = null;
        if (pages != null) {
            pages.close();
        }
        pages = null;
    }

    private boolean isTrusted() throws IOException {
        return System.nanoTime() - trustedUntilNs < 0
                && Files.exists(file)
                && Files.getLastModifiedTime(file).equals(soundAsOf);
    }

    private synchronized void verify() throws SQLException, IOException {
        if (isTrusted()) {
            return;
        }
        if (!Files.exists(file) || (pages != null && !Objects.equals(identity, identity()))) {
            throw damage("it was removed or replaced");
        }
        FileTime before = Files.getLastModifiedTime(file);
        // A crash may have come in the middle of a checkpoint.
        adoptFrames();
        long count = Math.max(sums.capacity() / Integer.BYTES, pages().length() / PAGE_BYTES);
        for (int index = 0; index < count; index++) {
            int place = index * Integer.BYTES;
            if (read(index) != (place + Integer.BYTES <= sums.capacity() ? sums.getInt(place) : 0)) {
                throw damage("page " + (index + 1) + " fails its checksum");
            }
        }
        trustedUntilNs = System.nanoTime() + TRUSTED_FOR.toNanos();
        soundAsOf = before;
    }

    private void adoptFrames() throws IOException {
        long count = pages().length() / PAGE_BYTES;
        if (!Files.exists(sibling("-wal"))) {
            return;
        }
        ByteBuffer next = ByteBuffer.wrap(
                Arrays.copyOf(sums.array(), Math.max(sums.capacity(), Math.toIntExact(count * Integer.BYTES))));
        byte[] frame = new byte[FRAME_HEADER_BYTES + PAGE_BYTES];
        try (RandomAccessFile log = new RandomAccessFile(sibling("-wal").toFile(), "r")) {
            log.seek(LOG_HEADER_BYTES);
            while (log.read(frame) == frame.length) {
                int index = ByteBuffer.wrap(frame).getInt() - 1;
                int sum = sum(frame, FRAME_HEADER_BYTES);
                if (index >= 0 && index < count && sum == read(index)) {
                    next.putInt(index * Integer.BYTES, sum);
                }
            }
        }
        if (!next.equals(sums)) {
            Files.write(sibling(SUFFIX), next.array(), CREATE, WRITE, SYNC);
            sums = next;
        }
    }

    /** The checksum of a page as it is now. One past the end counts as blank. */
    private int read(int index) throws IOException {
        pages().seek((long) index * PAGE_BYTES);
        Arrays.fill(page, Math.max(0, pages().read(page)), PAGE_BYTES, (byte) 0);
        return sum(page, 0);
    }

    private RandomAccessFile pages() throws IOException {
        if (pages == null) {
            sums = ByteBuffer.wrap(Files.exists(sibling(SUFFIX)) ? Files.readAllBytes(sibling(SUFFIX)) : new byte[0]);
            identity = identity();
            pages = new RandomAccessFile(file.toFile(), "r");
        }
        return pages;
    }

    private @Nullable Object identity() throws IOException {
        return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    }

    private Path sibling(String suffix) {
        return file.resolveSibling(file.getFileName() + suffix);
    }

    /** It is 0 for a blank page, which SQLite may leave in the file without ever logging it. */
    private static int sum(byte[] bytes, int offset) {
        return crc(bytes, offset) ^ BLANK;
    }

    private static int crc(byte[] bytes, int offset) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, offset, PAGE_BYTES);
        return (int) crc.getValue();
    }

    private static SQLException damage(String how) {
        return new SQLException("the copy of the tables is damaged: " + how, null, SQLiteErrorCode.SQLITE_CORRUPT.code);
    }
}

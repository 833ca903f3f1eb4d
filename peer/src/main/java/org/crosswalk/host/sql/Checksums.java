package org.crosswalk.host.sql;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A checksum for each page of the copy and of its write-ahead log, since SQLite has none and would serve a flipped bit.
 * {@link CheckedFiles} notes them as SQLite writes, and compares them as it reads.
 *
 * <p>Those of the file are put beside it when it is closed and synced, which <i>seals</i> it. A file without that seal may have
 * lost any of its writes.
 */
final class Checksums {
    static final int PAGE_BYTES = 4096;
    static final String SUFFIX = "-sums-v2";

    private static final int BLANK = crc(ByteBuffer.allocate(PAGE_BYTES));

    final Sums ofFile = new Sums();
    final Sums ofLog = new Sums();

    private final Path seal;
    private long savedStep = SqliteWriter.UNFINISHED;

    /** The checksums of one file's pages, by their place in it. */
    static final class Sums {
        private int[] sums = {};

        void note(int place, ByteBuffer page) {
            set(place, sum(page));
        }

        boolean matches(int place, ByteBuffer page) {
            return sum(page) == get(place);
        }

        boolean has(int place) {
            return get(place) != 0;
        }

        private synchronized int get(int place) {
            return place < sums.length ? sums[place] : 0;
        }

        private synchronized void set(int place, int sum) {
            if (place >= sums.length) {
                sums = Arrays.copyOf(sums, place + place / 8 + 1);
            }
            sums[place] = sum;
        }

        private synchronized int[] all() {
            return sums.clone();
        }

        private synchronized void replace(int[] all) {
            sums = all;
        }
    }

    Checksums(Path file) {
        seal = file.resolveSibling(file.getFileName() + SUFFIX);
    }

    /** Begins again from those of the seal, and breaks it. Returns whether there was one. No connection may be open. */
    boolean unseal() throws IOException {
        decode(Files.exists(seal) ? Files.readAllBytes(seal) : new byte[0]);
        // Writing in place needs no room on the disk.
        try (RandomAccessFile broken = new RandomAccessFile(seal.toFile(), "rw")) {
            broken.writeLong(SqliteWriter.UNFINISHED);
            broken.setLength(Long.BYTES);
            broken.getFD().sync();
        }
        return savedStep >= 0;
    }

    /** For when the disk has all of this step in the file. */
    void seal(long step) throws IOException {
        Files.write(seal, encode(step), CREATE, WRITE, SYNC);
    }

    void decode(byte[] encoded) {
        ByteBuffer bytes = ByteBuffer.wrap(encoded);
        savedStep = bytes.remaining() < Long.BYTES ? SqliteWriter.UNFINISHED : bytes.getLong();
        int[] sums = new int[bytes.remaining() / Integer.BYTES];
        bytes.asIntBuffer().get(sums);
        ofFile.replace(sums);
        ofLog.replace(new int[0]);
    }

    byte[] encode(long step) {
        int[] sums = ofFile.all();
        ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES + sums.length * Integer.BYTES);
        bytes.putLong(step).asIntBuffer().put(sums);
        return bytes.array();
    }

    /** A copy that shows an earlier step than this has half of a damaged log laid over newer pages. */
    long savedStep() {
        return savedStep;
    }

    /** It is 0 for a blank page, which SQLite may read without ever having written it. */
    private static int sum(ByteBuffer page) {
        return crc(page) ^ BLANK;
    }

    private static int crc(ByteBuffer page) {
        CRC32C crc = new CRC32C();
        crc.update(page.rewind());
        return (int) crc.getValue();
    }
}

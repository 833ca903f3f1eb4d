package org.crosswalk.host.sql;

import static org.crosswalk.host.sql.Checksums.PAGE_BYTES;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** The copy's file and its log as SQLite reads and writes them, with every page compared with its {@link Checksums}. */
final class CheckedFiles {
    /** SQLite reads this much of the file before it has a lock, for a guess at the size of a page. It reads it again later. */
    private static final int FILE_HEADER_BYTES = 100;

    private static final int LOG_HEADER_BYTES = 32;
    private static final int FRAME_HEADER_BYTES = 24;
    private static final int FRAME_BYTES = FRAME_HEADER_BYTES + PAGE_BYTES;

    private CheckedFiles() {}

    record Database(Vfs.File file, Checksums.Sums sums) implements Vfs.File {
        @Override
        public int read(MemorySegment buffer, long offset) {
            long within = offset % PAGE_BYTES;
            if (offset == 0 && buffer.byteSize() == FILE_HEADER_BYTES) {
                return file.read(buffer, offset);
            } else if (within + buffer.byteSize() > PAGE_BYTES) {
                return Vfs.CORRUPT;
            } else if (buffer.byteSize() == PAGE_BYTES) {
                return check(file.read(buffer, offset), sums, place(offset), buffer.asByteBuffer());
            }
            // A long text is read in parts of pages.
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment page = arena.allocate(PAGE_BYTES);
                int result = read(page, offset - within);
                buffer.copyFrom(page.asSlice(within, buffer.byteSize()));
                return result;
            }
        }

        @Override
        public int write(MemorySegment buffer, long offset) {
            sums.note(place(offset), buffer.asByteBuffer());
            return file.write(buffer, offset);
        }

        private static int place(long offset) {
            return Math.toIntExact(offset / PAGE_BYTES);
        }
    }

    /** A frame is a header and a page, which SQLite writes one after the other. */
    record Log(Vfs.File file, Checksums.Sums sums) implements Vfs.File {
        @Override
        public int read(MemorySegment buffer, long offset) {
            int result = file.read(buffer, offset);
            if (buffer.byteSize() < PAGE_BYTES) {
                return result;
            }
            ByteBuffer page = buffer.asSlice(buffer.byteSize() - PAGE_BYTES).asByteBuffer();
            // It reads whole frames to recover an earlier process's log, and then drops those that fail its own
            // checksum.
            if (buffer.byteSize() == FRAME_BYTES && !sums.has(place(offset))) {
                sums.note(place(offset), page);
            }
            return check(result, sums, place(offset), page);
        }

        @Override
        public int write(MemorySegment buffer, long offset) {
            if (buffer.byteSize() == PAGE_BYTES) {
                sums.note(place(offset), buffer.asByteBuffer());
            }
            return file.write(buffer, offset);
        }

        private static int place(long offset) {
            return Math.toIntExact((offset - LOG_HEADER_BYTES) / FRAME_BYTES);
        }
    }

    /** SQLite takes a read past the end for zeros, so that has to match too. */
    private static int check(int result, Checksums.Sums sums, int place, ByteBuffer page) {
        return (result == Vfs.OK || result == Vfs.SHORT_READ) && !sums.matches(place, page) ? Vfs.CORRUPT : result;
    }
}

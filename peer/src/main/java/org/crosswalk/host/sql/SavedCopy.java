package org.crosswalk.host.sql;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.RandomAccessFile;
import java.lang.System.Logger.Level;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import org.crosswalk.host.credentials.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * What a crash leaves of the copy. SQLite's file is not synced while it is in use, since each changed row would cost the disk a page at a
 * random place. Instead a thread now and then writes all of it to a second file: the pages, their {@link Checksums}, and where the pages end.
 */
final class SavedCopy {
    static final String SUFFIX = "-saved-v1";

    /** The most that saving may write for a changed row. At 60 bytes a row, a start after a crash repeats up to 6% of the rows. */
    private static final long BYTES_FOR_A_CHANGE = 1024;

    /** So that the engine can forget its steps even if they are few. */
    private static final int MOST_ROUNDS_UNSAVED = 30;

    /** A file that is synced all at once stands in front of the commits of every peer on its disk. */
    private static final long BYTES_FOR_A_SYNC = 4 << 20;

    private final Path working;
    private final Path file;
    private final Path draft;

    private @Nullable Thread saver;
    private volatile boolean isStopping;

    /** Closing any descriptor of the working file drops SQLite's lock on it, so this one stays open, and its thread is never interrupted. */
    private @Nullable FileChannel source;

    private long changes;
    private int rounds;
    private volatile long step;

    SavedCopy(Path working) {
        this.working = working;
        file = working.resolveSibling(working.getFileName() + SUFFIX);
        draft = working.resolveSibling(working.getFileName() + "-saving");
        // Peers that start together would all write their whole copies in their first minute.
        rounds = Files.exists(file) ? ThreadLocalRandom.current().nextInt(MOST_ROUNDS_UNSAVED) : MOST_ROUNDS_UNSAVED;
    }

    /** The last step that has been saved since the start, or 0. Any thread may ask. */
    long step() {
        return step;
    }

    void noteChanges(long rows) {
        changes += rows;
    }

    /** Counts a round of the timer, and says whether this step is worth saving in it. */
    boolean isDue(long applied) throws IOException {
        if (applied <= step || isSaving()) {
            return false;
        }
        long bytes = Files.size(working);
        // It must not take the last room from the store.
        return (++rounds > MOST_ROUNDS_UNSAVED || changes * BYTES_FOR_A_CHANGE >= bytes)
                && working.toFile().getUsableSpace() > 2 * bytes;
    }

    /** Meanwhile nothing may write to the working file. */
    boolean isSaving() {
        return saver != null && saver.isAlive();
    }

    /** For when a checkpoint has put all of this step into the working file. */
    void begin(long applied, Checksums checksums) throws IOException {
        FileChannel from = source == null ? FileChannel.open(working) : source;
        source = from;
        isStopping = false;
        byte[] sums = checksums.encode(applied);
        changes = 0;
        rounds = 0;
        saver = Thread.ofPlatform().name("saver").daemon().start(() -> {
            try {
                save(from, sums);
                step = applied;
            } catch (IOException e) {
                if (!isStopping) {
                    System.getLogger(SavedCopy.class.getName())
                            .log(Level.WARNING, "the copy of the tables could not be saved: " + e);
                }
            }
        });
    }

    private void save(FileChannel from, byte[] sums) throws IOException {
        try (FileChannel to = FileChannel.open(draft, CREATE, WRITE, TRUNCATE_EXISTING)) {
            long bytes = from.size();
            while (to.position() < bytes) {
                if (isStopping) {
                    throw new InterruptedIOException();
                }
                if (to.position() > 0) {
                    to.force(false);
                }
                if (from.transferTo(to.position(), BYTES_FOR_A_SYNC, to) == 0) {
                    throw new EOFException(working.toString());
                }
            }
            Channels.newOutputStream(to).write(Bytes.concat(sums, Longs.toByteArray(bytes)));
            to.force(false);
            Files.move(draft, file, ATOMIC_MOVE);
            PrivateFiles.sync(file.toAbsolutePath().resolveSibling(""));
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** Makes the missing working file from what was saved, if anything was. Damage shows when a page is read. */
    void restore(Checksums checksums) throws IOException {
        Files.deleteIfExists(draft);
        if (file.toFile().length() < Long.BYTES) {
            return;
        }
        try (RandomAccessFile restored =
                new RandomAccessFile(Files.copy(file, working).toFile(), "rw")) {
            long sumsEnd = restored.length() - Long.BYTES;
            restored.seek(sumsEnd);
            long pagesEnd = Math.clamp(restored.readLong(), sumsEnd - sumsEnd / 100, sumsEnd);
            byte[] sums = new byte[Math.toIntExact(sumsEnd - pagesEnd)];
            restored.seek(pagesEnd);
            restored.readFully(sums);
            restored.setLength(pagesEnd);
            checksums.decode(sums);
        }
    }

    /** Breaks off a saving that is under way. */
    void stop() {
        if (saver != null) {
            isStopping = true;
            Uninterruptibles.joinUninterruptibly(saver);
        }
    }

    /** For when SQLite has closed the working file. */
    void close() {
        stop();
        try (var _ = source) {
            source = null;
        } catch (IOException _) {
            // It was only read.
        }
    }

    void delete() throws IOException {
        close();
        rounds = MOST_ROUNDS_UNSAVED;
        step = 0;
        Files.deleteIfExists(file);
    }
}

package org.crosswalk.host.rocks;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A file that is written in whole blocks, from its start on, and past the page cache where its file system allows that. Linux throttles
 * what it writes back from the cache, and a commit would queue there behind the table files of all peers.
 *
 * <p>Without a journal, ext4 also writes a file's new time through that throttle at each {@code fdatasync}. Blocks that were overwritten in
 * place need only the flush of the disk's cache, which ends every sync there. So they get the sync of the folder, which has not changed.
 */
final class Blocks implements AutoCloseable {
    static final int BYTES = 4096;

    private final Path path;
    private final FileChannel file;
    private FileChannel forOverwrites;
    private long size;
    private long syncedSize;

    /** So many bytes of it have been written and synced before. */
    Blocks(Path path, long size) throws IOException {
        this.size = size;
        this.path = path.toAbsolutePath();
        Path folder = path.toAbsolutePath().resolveSibling("");
        FileChannel direct = openDirectly(path, folder);
        file = direct != null ? direct : FileChannel.open(path, CREATE, WRITE);
        forOverwrites = file;
    }

    private static @Nullable FileChannel openDirectly(Path path, Path folder) {
        try {
            // The JDK exports the option, but javac warns of each mention, and that cannot be turned off.
            Object direct = Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
            return BYTES % Files.getFileStore(folder).getBlockSize() == 0
                    ? FileChannel.open(path, CREATE, WRITE, (OpenOption) direct)
                    : null;
        } catch (IOException | UnsupportedOperationException | ReflectiveOperationException _) {
            return null;
        }
    }

    static boolean isExt4WithoutJournal(Path folder) {
        try {
            FileStore disk = Files.getFileStore(folder);
            Path device = Path.of(disk.name()).toRealPath();
            // The store may be one that another is mounted over.
            return disk.type().equals("ext4")
                    && Files.getAttribute(folder, "unix:dev").equals(Files.getAttribute(device, "unix:rdev"))
                    && Files.readString(Path.of("/sys/fs/ext4/" + device.getFileName(), "journal_task"))
                            .startsWith("<none>");
        } catch (IOException _) {
            return false;
        }
    }

    /** Zeros, at an address that {@link #write} takes. */
    static ByteBuffer allocate(int bytes) {
        return ByteBuffer.allocateDirect(bytes + BYTES).alignedSlice(BYTES).slice(0, bytes);
    }

    static int roundUp(int bytes) {
        return Math.ceilDiv(bytes, BYTES) * BYTES;
    }

    /** Writes the buffer's first so many bytes. */
    void write(ByteBuffer buffer, int bytes, long at) throws IOException {
        size = Math.max(size, at + bytes);
        for (ByteBuffer left = buffer.slice(0, bytes); left.hasRemaining(); ) {
            file.write(left, at + left.position());
        }
    }

    void sync() throws IOException {
        if (syncedSize == 0 && size > 0 && isExt4WithoutJournal(path.resolveSibling("")) && !isCached(path)) {
            forOverwrites = FileChannel.open(path.resolveSibling(""));
        }
        (size == syncedSize ? forOverwrites : file).force(false);
        syncedSize = size;
    }

    /** Where ext4 cannot write directly, as in an encrypted folder, it uses the cache without a word. Only the file's own sync writes that. */
    static boolean isCached(Path written) throws IOException {
        try (FileChannel reading = FileChannel.open(written);
                Arena arena = Arena.ofConfined()) {
            return reading.map(FileChannel.MapMode.READ_ONLY, 0, BYTES, arena).isLoaded();
        }
    }

    @Override
    public void close() throws IOException {
        try (file) {
            forOverwrites.close();
        }
    }
}

package org.crosswalk.host.rocks;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;

/**
 * A file that is written in whole blocks, past the page cache where its file system allows that. Linux throttles what it writes back
 * from the cache, and a commit would queue there behind the table files of all peers.
 */
final class Blocks implements AutoCloseable {
    static final int BYTES = 4096;

    private final Path path;
    private FileChannel file;
    private boolean isProven;

    Blocks(Path path) throws IOException {
        this.path = path;
        try {
            // The JDK exports the option, but javac warns of each mention, and that cannot be turned off.
            Object direct = Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
            file = FileChannel.open(path, CREATE, WRITE, (OpenOption) direct);
        } catch (IOException | UnsupportedOperationException | ReflectiveOperationException _) {
            file = FileChannel.open(path, CREATE, WRITE);
            isProven = true;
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
        try {
            for (ByteBuffer left = buffer.slice(0, bytes); left.hasRemaining(); ) {
                file.write(left, at + left.position());
            }
            isProven = true;
        } catch (IOException e) {
            if (isProven) {
                throw e;
            }
            // A file system with larger blocks refuses only the first write.
            file.close();
            file = FileChannel.open(path, WRITE);
            isProven = true;
            write(buffer, bytes, at);
        }
    }

    void sync() throws IOException {
        file.force(false);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}

package org.crosswalk.lab.rivals;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.crosswalk.lab.process.Folders;

/** The temporary folder and the servers of one run. Both go when it is closed, or when the lab is interrupted. */
final class Yard implements AutoCloseable {
    final Path folder = Files.createTempDirectory("crosswalk-rivals-");

    private final Deque<Closeable> stops = new ConcurrentLinkedDeque<>();
    private final Thread hook = new Thread(this::clear);

    Yard() throws IOException {
        // PostgreSQL may run as another user, who has to get through to a folder in here.
        Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx--x--x"));
        Runtime.getRuntime().addShutdownHook(hook);
    }

    void atClose(Closeable stop) {
        stops.push(stop);
    }

    void start(String name, ProcessBuilder server) throws IOException {
        Process process = logged(name, server).start();
        atClose(() -> process.destroyForcibly().onExit().join());
    }

    /** Waits for it, and throws what it printed if it fails. */
    void run(String name, List<String> command) throws IOException {
        Process process = logged(name, new ProcessBuilder(command).directory(folder.toFile()))
                .start();
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", command) + " failed:\n" + Files.readString(log(name)));
        }
    }

    @Override
    public void close() {
        clear();
        Runtime.getRuntime().removeShutdownHook(hook);
    }

    private synchronized void clear() {
        if (!Files.exists(folder)) {
            return;
        }
        try {
            for (Closeable stop = stops.poll(); stop != null; stop = stops.poll()) {
                stop.close();
            }
            if (System.getenv("CROSSWALK_KEEP") == null) {
                Folders.delete(folder);
            } else {
                System.err.println("The servers' data and output are in " + folder);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private ProcessBuilder logged(String name, ProcessBuilder builder) {
        return builder.redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(log(name).toFile()));
    }

    private Path log(String name) {
        return folder.resolve(name + ".log");
    }
}

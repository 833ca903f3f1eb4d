package org.crosswalk.host.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.host.rocks.DataFolder;

/** Stops the peers that were started in a folder. */
public final class Stopper {
    /** A peer that is frozen or deep in a long turn is then killed, which loses nothing. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final Duration POLL = Duration.ofMillis(50);

    private Stopper() {}

    /** Returns how many were running. */
    public static int stopAll(Path folder) throws IOException, InterruptedException {
        List<Background> peers = Background.in(folder);
        Map<Background, ProcessHandle> running = new HashMap<>();
        for (Background peer : peers) {
            peer.process().ifPresent(process -> running.put(peer, process));
        }
        int count = running.size();
        running.values().forEach(ProcessHandle::destroy);
        awaitEnd(running);
        running.values().forEach(ProcessHandle::destroyForcibly);
        awaitEnd(running);
        for (Background peer : peers) {
            // An `up` may have started it again meanwhile.
            if (!running.containsKey(peer)
                    && peer.process().isEmpty()
                    && DataFolder.isOne(folder.resolve(peer.name()))) {
                Files.deleteIfExists(peer.pidFile());
            }
        }
        if (!running.isEmpty()) {
            throw new IOException("could not stop "
                    + String.join(
                            ", ",
                            running.keySet().stream()
                                    .map(Background::name)
                                    .sorted()
                                    .toList()));
        }
        return count;
    }

    private static void awaitEnd(Map<Background, ProcessHandle> running) throws InterruptedException {
        long deadlineNs = System.nanoTime() + PATIENCE.toNanos();
        while (!running.isEmpty() && System.nanoTime() - deadlineNs < 0) {
            Thread.sleep(POLL);
            running.entrySet().removeIf(peer -> !peer.getKey().is(peer.getValue()));
        }
    }
}

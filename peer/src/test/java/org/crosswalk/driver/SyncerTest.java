package org.crosswalk.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.process.TestNetwork.await;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class SyncerTest {
    @Test
    void effectsWaitInOrderForASyncThatStartedAfterTheirTurn() throws Exception {
        List<String> events = new CopyOnWriteArrayList<>();
        Semaphore disk = new Semaphore(0);
        Syncer syncer = new Syncer(
                () -> {
                    events.add("sync");
                    disk.acquireUninterruptibly();
                },
                new Meters());
        ExecutorService thread = Executors.newSingleThreadExecutor();
        var _ = thread.submit(() -> {
            syncer.run();
            return null;
        });

        syncer.release(false, () -> events.add("nothing to wait for"));
        syncer.release(true, () -> events.add("first"));
        await("the first sync has started", () -> events.contains("sync"));
        syncer.release(false, () -> events.add("second"));
        syncer.release(true, () -> events.add("third"));
        syncer.release(true, () -> events.add("fourth"));
        assertThat(events).containsExactly("nothing to wait for", "sync");

        disk.release(10);
        await("all are released", () -> events.contains("fourth"));
        thread.shutdownNow();
        assertThat(events).containsExactly("nothing to wait for", "sync", "first", "sync", "second", "third", "fourth");
    }
}

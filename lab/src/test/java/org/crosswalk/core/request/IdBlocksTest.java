package org.crosswalk.core.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Store;
import org.crosswalk.lab.sim.MemoryStore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class IdBlocksTest {
    /** As when large work pauses in a read, and the engine's thread takes its turn meanwhile. */
    @Test
    void aTakerThatPausesInAReadHoldsUpNoOther() {
        IdBlocks blocks = new IdBlocks(OptionalInt.empty(), "a", List.of("a"), false, 1);
        CompletableFuture<Long> other = new CompletableFuture<>();
        Store pausing = new Store() {
            @Override
            public byte @Nullable [] get(byte[] key) {
                Thread.ofPlatform().start(() -> other.complete(blocks.take(new Batch(new MemoryStore()))));
                var _ = other.orTimeout(30, TimeUnit.SECONDS).join();
                return null;
            }

            @Override
            public void scan(byte[] from, byte[] to, Visitor visitor) {}

            @Override
            public void write(List<Write> writes) {}

            @Override
            public void sync() {}
        };
        assertThat(blocks.take(new Batch(pausing))).isNotEqualTo(other.join());
    }
}

package org.crosswalk.host.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareCoresTest {
    @TempDir
    Path folder;

    private Path load(int running) throws IOException {
        return Files.writeString(folder.resolve("loadavg"), "0.52 31.07 9.50 " + running + "/9120 77031\n");
    }

    @Test
    void aLoadThatComesEndsTheWorkAtTheNextLook() throws IOException {
        SpareCores cores = new SpareCores(load(3), 32);
        assertThat(cores.look()).isTrue();
        load(25);
        assertThat(cores.look()).isFalse();
        load(24);
        assertThat(cores.look()).isTrue();
    }

    @Test
    void urgentWorkWaitsForNoCore() throws IOException, InterruptedException {
        AtomicInteger asked = new AtomicInteger();
        new SpareCores(load(80), 8).await(() -> asked.incrementAndGet() == 2);
        assertThat(asked).hasValue(2);
    }

    @Test
    void theThreadThatLooksDoesNotMakeASingleCoreBusy() throws IOException {
        assertThat(new SpareCores(load(1), 1).look()).isTrue();
        assertThat(new SpareCores(load(2), 1).look()).isFalse();
    }

    @Test
    void itLooksSeldomAtABusyMachineAndOftenAtAnIdleOne() throws IOException {
        SpareCores cores = new SpareCores(load(1), 8);
        for (int i = 0; i < 20; i++) {
            assertThat(cores.look()).isTrue();
        }
        assertThat(cores.longestPauseMs()).isZero();
        load(80);
        for (int i = 0; i < 20; i++) {
            assertThat(cores.look()).isFalse();
        }
        assertThat(cores.longestPauseMs()).isEqualTo(2_000);
    }
}

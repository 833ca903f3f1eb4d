package org.crosswalk.host.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TickTest {
    private static final long MS = 1_000_000;

    private Path scheduler;
    private Tick tick;
    private long nowMs;
    private long syncedMs;
    private long syncMsASecond;
    private long ranMs = 5000;
    private long queuedMs = 90_000;

    @BeforeEach
    void create(@TempDir Path folder) {
        scheduler = folder.resolve("schedstat");
        tick = new Tick(scheduler, () -> syncedMs * MS);
    }

    @Test
    void comesWithACrowdAndGoesWithIt() throws IOException {
        assertThat(after(5, 900, 20)).as("with cores to itself").isZero();
        assertThat(after(12, 50, 400)).as("in a crowd").isEqualTo(Tick.LONGEST_NS);
        assertThat(after(20, 50, 1)).as("once the crowd has gone").isZero();
    }

    @Test
    void itGrowsEvenlyWithTheQueue() throws IOException {
        assertThat(after(20, 100, 110)).isBetween(25 * MS, 30 * MS);
        assertThat(after(20, 100, 310)).isBetween(75 * MS, 90 * MS);
    }

    @Test
    void anIdlePeerHasNoneEvenInACrowd() throws IOException {
        assertThat(after(5, 50, 400)).isPositive();
        nowMs += 60_000;
        assertThat(after(1, 1, 1)).isZero();
    }

    @Test
    void onlyABusyThreadWithMoreToDoHandsItsSyncsOver() throws IOException {
        after(10, 100, 400);
        assertThat(tick.overlapsSyncs(true)).isFalse();
        after(3, 500, 0);
        assertThat(tick.overlapsSyncs(true)).isTrue();
        assertThat(tick.overlapsSyncs(false)).isFalse();
        after(5, 50, 0);
        assertThat(tick.overlapsSyncs(true)).isFalse();
        syncMsASecond = 400;
        after(5, 50, 0);
        assertThat(tick.overlapsSyncs(true))
                .as("with little work on a slow disk")
                .isFalse();
        after(5, 200, 0);
        assertThat(tick.overlapsSyncs(true)).as("on a slow disk").isTrue();
    }

    @Test
    void thereIsNoneWhereTheSystemDoesNotTell() {
        assertThat(tick.lengthNs(0)).isZero();
    }

    private long after(int seconds, long runMsASecond, long queueMsASecond) throws IOException {
        long lengthNs = -1;
        for (int second = 0; second < seconds; second++) {
            nowMs += 1000;
            syncedMs += syncMsASecond;
            ranMs += runMsASecond;
            queuedMs += queueMsASecond;
            Files.writeString(scheduler, ranMs * MS + " " + queuedMs * MS + " 7\n");
            lengthNs = tick.lengthNs(nowMs * MS);
        }
        return lengthNs;
    }
}

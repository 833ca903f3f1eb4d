package org.crosswalk.host.driver;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LongTurnsTest {
    private final List<String> lines = new ArrayList<>();

    @Test
    void aTurnThatBeginsLateIsReportedWithItsDelayAndItsSync() {
        try (LongTurns turns = new LongTurns(lines::add)) {
            turns.begin(System.nanoTime() - TimeUnit.SECONDS.toNanos(1000));
            turns.syncedSince(System.nanoTime());
            turns.end();
        }

        assertThat(lines)
                .singleElement()
                .asString()
                .matches("a long turn of 10\\d{5} ms: late 10\\d{5}, work \\d+, sync \\d+;"
                        + " on a core \\d+, waiting for one \\d+, collector \\d+.*");
    }

    @Test
    void aPlaceIsThePartOfTheTurnAndTheCallOfTheStore() {
        assertThat(place(
                        "org.rocksdb.RocksDB.get",
                        "org.crosswalk.host.rocks.RocksStore.get",
                        "org.crosswalk.core.replay.Firing$Run.next",
                        "org.crosswalk.core.engine.Jobs.lambda$work$2",
                        "java.util.ArrayList.forEach",
                        "org.crosswalk.core.engine.PeerEngine.turn",
                        "org.crosswalk.host.driver.Driver.work",
                        "org.crosswalk.host.link.Loop.aside"))
                .isEqualTo("Jobs.work/RocksStore.get");
        assertThat(place(
                        "org.crosswalk.host.rocks.BatchLog.sync",
                        "org.crosswalk.host.rocks.RocksStore.sync",
                        "org.crosswalk.host.driver.Driver.work"))
                .isEqualTo("RocksStore.sync");
    }

    private static String place(String... methods) {
        return LongTurns.place(Stream.of(methods)
                .map(method -> new StackTraceElement(
                        method.substring(0, method.lastIndexOf('.')),
                        method.substring(method.lastIndexOf('.') + 1),
                        null,
                        0))
                .toArray(StackTraceElement[]::new));
    }
}

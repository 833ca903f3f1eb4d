package org.crosswalk.host.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Each case has a JVM of its own, with a peer's options and one core of a machine with 2 GiB or more. */
class HeapTest {
    private record After(long youngMiB, long collections) {}

    @Test
    void aBusyPeerGetsALargerYoungHeapByAFewCollections() throws Exception {
        After busy = halfAMinute(0.9);
        assertThat(busy.youngMiB()).isBetween(64L, 600L);
        assertThat(busy.collections()).isBetween(1L, 6L);
    }

    @Test
    void aQuietPeerKeepsItsSmallOne() throws Exception {
        assertThat(halfAMinute(0.1).youngMiB()).isLessThan(24);
    }

    @Test
    void aSizeThatTheUserHasChosenStays() throws Exception {
        After busy = halfAMinute(0.9, "-Xmn10m");
        assertThat(busy.youngMiB()).isLessThanOrEqualTo(10);
        assertThat(busy.collections()).isLessThanOrEqualTo(1);
    }

    private static After halfAMinute(double cores, String... options) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@../bin/peer.jvmargs",
                "-XX:ActiveProcessorCount=1"));
        command.addAll(List.of(options));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), Peer.class.getName(), "" + cores));
        Process jvm = new ProcessBuilder(command).redirectErrorStream(true).start();
        String said = new String(jvm.getInputStream().readAllBytes(), UTF_8).strip();
        assertThat(jvm.waitFor()).as(said).isZero();
        String[] numbers = said.lines().toList().getLast().split(" ", -1);
        return new After(Long.parseLong(numbers[0]), Long.parseLong(numbers[1]));
    }

    static final class Peer {
        private Peer() {}

        public static void main(String[] cores) {
            byte[] inUse = new byte[14 << 20];
            Heap heap = new Heap();
            EngineLoad load = new EngineLoad();
            for (long ns = 0; ns < 30_000_000_000L; ns += 1_000_000_000) {
                load.look(ns, (long) (ns * Double.parseDouble(cores[0])));
                heap.adjust(load);
            }
            Reference.reachabilityFence(inUse);
            long collections =
                    ManagementFactory.getGarbageCollectorMXBeans().getLast().getCollectionCount();
            System.out.println((Objects.requireNonNull(YoungHeap.ofThisJvm()).bytes() >> 20) + " " + collections);
        }
    }
}

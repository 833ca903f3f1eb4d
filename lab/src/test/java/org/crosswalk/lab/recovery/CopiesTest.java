package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Space;
import org.crosswalk.lab.sequential.Log;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares what a peer believes of its log's copies with the other disks, while its keepers come, go, lose their disks and are retired. */
class CopiesTest {
    private static final List<String> ARROWS =
            List.of("north>hub", "hub>far", "hub>a", "north>a", "north>b", "north>c", "north>laptop");

    private final Exams net = new Exams(String.join(" ", ARROWS));

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatHasNoCopyIsCountedAndAllEndsWithTwo(int seed) {
        Random random = new Random(seed);
        for (int move = 0; move < 30; move++) {
            move(random);
            net.cluster.runFor(random.nextBoolean() ? 3 : 4_000);
        }
        net.start(net.staying().toArray(String[]::new));

        assertThat(withFewerCopiesThan(2)).isZero();
        assertThat(net.onOneDisk("north")).isZero();
    }

    private void move(Random random) {
        String peer = net.staying().get(1 + random.nextInt(net.staying().size() - 1));
        switch (random.nextInt(9)) {
            case 0, 1, 2 -> net.host(peer).kill();
            case 3, 4 -> net.host(peer).start();
            case 5 -> retire(peer);
            case 6 -> {
                // Nobody can know of a lost disk until they meet its peer.
                net.host(peer).wipe();
                net.start(net.staying().toArray(String[]::new));
            }
            default -> net.enter("north", "room", 2);
        }
        assertThat(net.onOneDisk("north")).isGreaterThanOrEqualTo(withFewerCopiesThan(1));
    }

    private void retire(String peer) {
        if (!peer.equals("hub") && !peer.equals("far")) {
            net.retire(
                    ARROWS.stream()
                            .filter(arrow ->
                                    !arrow.endsWith(">" + peer) && net.staying().containsAll(List.of(arrow.split(">"))))
                            .collect(Collectors.joining(" ")),
                    peer);
        }
    }

    private long withFewerCopiesThan(int copies) {
        return Log.on(net.host("north").disk()).keySet().stream()
                .map(stamp ->
                        Space.DEPOSIT.key().number(stamp.origin()).tau(stamp).toBytes())
                .filter(key -> net.staying().stream()
                                .filter(peer -> net.host(peer).disk().get(key) != null)
                                .count()
                        < copies)
                .count();
    }
}

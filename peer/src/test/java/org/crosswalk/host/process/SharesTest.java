package org.crosswalk.host.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.host.definition.NetworkReader;
import org.junit.jupiter.api.Test;

class SharesTest {
    private static final int PEERS = 60;
    private static final int CORES = 8;
    private static final long MIB = 1 << 20;
    private static final List<String> WITH_A_CACHE = List.of("-XX:AOTCache=any");

    private final Map<String, Long> stored = new TreeMap<>();

    @Test
    void theHubOfANewCrowdIsThePeerWithMostNeighbours() {
        stored.put("p7", MIB);
        Shares shares = shares();

        assertThat(stored.keySet().stream().filter(peer -> shares.niceness(peer) == 0))
                .containsExactly("p1");
    }

    @Test
    void thoseThatHaveStoredMostGoFirstHoweverFewNeighboursTheyHave() {
        stored.putAll(Map.of("p7", 900 * MIB, "p8", 200 * MIB, "p9", 500 * MIB));
        Shares shares = shares();

        assertThat(stored.keySet().stream().sorted(shares.order())).startsWith("p7", "p9", "p8", "p1");
        assertThat(stored.keySet().stream().filter(peer -> shares.niceness(peer) == 0))
                .containsExactly("p7");
    }

    @Test
    void aFewAreOptimisedAsTheCrowdStartsAndTheRestInTurn() {
        assumeTrue(Compilers.canTakeRequests() && Files.exists(SpareCores.LOAD));
        Shares shares = shares();
        List<String> inOrder = stored.keySet().stream().sorted(shares.order()).toList();

        Map<Integer, Integer> secondsByPlace = Map.of(0, 0, 1, 0, 2, 1, 5, 1, 6, 26, PEERS - 1, 351);
        secondsByPlace.forEach((place, seconds) -> assertThat(shares.options(inOrder.get(place), WITH_A_CACHE))
                .containsAll(Compilers.OPTIONS)
                .contains(Optimiser.after(Duration.ofSeconds(seconds))));
    }

    @Test
    void aPeerExpectsItsPartOfTheCoresByWhatItHasStored() {
        stored.putAll(Map.of("p7", 900 * MIB, "p8", 100 * MIB));
        Shares shares = shares();

        assertThat(shares.options("p8", WITH_A_CACHE)).contains(Standing.expecting(0.6));
        assertThat(shares.options("p1", WITH_A_CACHE)).contains(Standing.expecting(0));
    }

    @Test
    void onlyTheLargestTenthMayGrowTheirYoungHeaps() {
        stored.put("p7", 900 * MIB);
        Shares shares = shares();

        assertThat(stored.keySet().stream()
                        .filter(peer -> !shares.options(peer, WITH_A_CACHE).contains("-XX:MaxNewSize=48m")))
                .hasSize(PEERS / 10)
                .contains("p7", "p1");
    }

    @Test
    void withoutACacheOnlyTheHubHasBothCompilers() {
        Shares shares = shares();

        assertThat(stored.keySet().stream()
                        .filter(peer -> !shares.options(peer, List.of("-ea")).containsAll(Shares.FIRST_COMPILER_ALONE)))
                .containsExactly("p1");
    }

    /** A star round p1. */
    private Shares shares() {
        Map<String, String> files = new HashMap<>();
        for (int peer = 0; peer < PEERS; peer++) {
            stored.putIfAbsent("p" + peer, 0L);
            files.put("peers/p" + peer + "/schema.sql", "CREATE TABLE course (code TEXT PRIMARY KEY);");
            files.put("peers/p" + peer + "/peer.toml", "api = \"p%d:7001\"\nlink = \"p%1$d:8001\"".formatted(peer));
            if (peer != 1) {
                files.put(
                        "mappings/p" + peer + ".map",
                        "mapping to%d: p1.course(code: c) -> p%1$d.course(code: c).".formatted(peer));
            }
        }
        return new Shares(NetworkReader.read(files), stored, CORES);
    }
}

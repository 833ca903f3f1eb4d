package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

class ClusterTest {
    @Test
    void aSeedFixesEveryFrame() throws IOException {
        assertThat(frames(1)).isNotEmpty().isEqualTo(frames(1)).isNotEqualTo(frames(2));
    }

    private static List<String> frames(long seed) throws IOException {
        Network network = NetworkReader.read(Path.of("..", "examples", "consortium"));
        List<String> frames = new ArrayList<>();
        Cluster cluster = new Cluster(network, seed, Timing.USUAL, new Observer() {
            @Override
            public void sent(String from, String to, byte[] frame) {
                frames.add(from + " " + to + " " + Arrays.hashCode(frame));
            }
        });
        cluster.startAll();
        Table grades = Objects.requireNonNull(network.peer("laptop").tables().get("grade"));
        for (int student = 1; student <= 20; student++) {
            Map<Integer, Value> cells =
                    Map.of(0, new Value.Int(student), 1, new Value.Text("LAW1"), 2, new Value.Int(5));
            cluster.commit("laptop", null, List.of(new Edit.Insert(grades, cells)));
            cluster.runFor(100);
            if (student % 5 == 0) {
                cluster.host("north").cutPower();
                cluster.host("north").start();
            }
        }
        cluster.runUntilQuiet();
        return frames;
    }
}

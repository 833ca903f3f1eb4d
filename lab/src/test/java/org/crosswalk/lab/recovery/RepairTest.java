package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** A relay with a few thousand rows loses its disk, so that its recovery takes many turns. */
class RepairTest {
    private static final int ROWS = 4_000;

    /** Only exams with negative ids have a second way to south. */
    private final Exams net = new Exams("north>relay relay>south north>south?i<0");

    RepairTest() {
        net.cluster.commit(
                "north",
                null,
                IntStream.rangeClosed(1, ROWS).mapToObj(this::exam).toList());
        net.cluster.runUntilQuiet();
    }

    private Edit exam(int id) {
        return new Edit.Insert(net.table("north", "exam"), Map.of(0, new Value.Int(id)));
    }

    @Test
    void aTransactionThatCrossesTheResendShowsWhole() {
        Engine north = net.host("north").engine();
        net.host("relay").wipe();
        net.host("relay").start();
        net.cluster.runUntil(() -> north.status().links().stream().anyMatch(link -> link.backlog() > 0), 20_000);

        net.cluster.submit("north", null, List.of(exam(ROWS + 1), exam(-1)), _ -> {});
        net.cluster.runUntil(() -> net.host("south").tables().rows("exam").size() > ROWS, 20_000);

        assertThat(net.count("south", "exam")).isEqualTo(ROWS + 2);
    }

    @Test
    void aRepairThatChangesNothingWritesNoRowAtANeighbour() {
        Engine south = net.host("south").engine();
        long lastStep = south.lastStep();
        List<String> before = storedRows();

        net.wipe("relay");

        assertThat(net.count("relay", "exam")).isEqualTo(ROWS);
        assertThat(south.lastStep()).isEqualTo(lastStep);
        assertThat(storedRows().equals(before)).isTrue();
    }

    private List<String> storedRows() {
        List<String> rows = new ArrayList<>();
        new Batch(net.host("south").disk())
                .forEach(Space.ROW.key(), (_, row) -> rows.add(HexFormat.of().formatHex(row)));
        return rows;
    }
}

package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.api.Edit;
import org.junit.jupiter.api.Test;

class RetiredAmidARecoveryTest {
    @Test
    void itsNeighbourStopsSendingItsRowsAgain() {
        Story story = new Story(copy("north", "south"));
        story.commit(
                "north",
                IntStream.range(0, 2_000)
                        .mapToObj(i -> story.upsert("north", "exam", "e" + i, "A"))
                        .toArray(Edit[]::new));
        story.settle().host("south").wipe();
        story.host("south").start();
        assertThat(story.cluster().runUntil(() -> !jobsOfNorth(story).isEmpty(), 60_000))
                .isTrue();
        story.retire("south").settle();
        assertThat(jobsOfNorth(story)).isNotEmpty();

        story.apply();

        assertThat(jobsOfNorth(story)).isEmpty();
    }

    private static List<byte[]> jobsOfNorth(Story story) {
        List<byte[]> keys = new ArrayList<>();
        new Batch(story.host("north").disk()).forEach(Space.JOB.key(), (key, _) -> keys.add(key));
        return keys;
    }
}

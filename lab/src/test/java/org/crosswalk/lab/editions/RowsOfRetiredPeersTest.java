package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 4: an update follows its row to a new key. North keeps an exam of a retired peer, and passes it on to south. */
class RowsOfRetiredPeersTest {
    private static final String ON = copy("north", "south");

    @ParameterizedTest
    @ValueSource(strings = {"laptop", "east"})
    void aRegradeFollowsTheKeyThatTheKeeperGives(String origin) {
        Story story = new Story(copy(origin, "north"), ON)
                .put(origin, "exam", "e1", "A")
                .grade("south", "e1", "B");
        story.retire(origin).applyKeepingRows(ON);

        assertThat(rename(story).exams("south")).isEqualTo("e2 B");
        assertThat(story.undoLast("north").settle().exams("south")).isEqualTo("e1 B");
        assertThat(rename(story).loseDisk("south").exams("south")).isEqualTo("e2 B");
    }

    @ParameterizedTest
    @ValueSource(strings = {"laptop", "east"})
    void soDoesOneThatTheKeeperHasNotSeen(String origin) {
        String back = copy("south", "north");
        Story story = new Story(copy(origin, "north"), ON, back).put(origin, "exam", "e1", "A");
        story.retire(origin).applyKeepingRows(ON, back).offline("south").grade("south", "e1", "B");
        rename(story).online("south");

        assertThat(List.of("north", "south")).map(story::exams).containsOnly("e2 B");
    }

    private static Story rename(Story story) {
        Edit update = new Edit.Update(
                story.network().peer("north").tables().get("exam"),
                List.of(new Value.Text("e1")),
                Map.of(0, new Value.Text("e2")));
        return story.commit("north", update).settle();
    }
}

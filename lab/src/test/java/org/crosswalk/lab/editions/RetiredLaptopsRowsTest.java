package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A campus looks after the rows of a laptop that it has retired, as after its own. */
class RetiredLaptopsRowsTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewKeyTakesTheHostsRegradeAlong(boolean ledBack) {
        String[] staying = {copy("north", "south"), copy("south", "west")};
        Story story = new Story(staying[0], staying[1], copy("laptop", "north"), ledBack ? copy("north", "laptop") : "")
                .put("laptop", "exam", "e1", "A")
                .grade("south", "e1", "B")
                .retire("laptop")
                .applyKeepingRows(staying);

        story.commit(
                        "north",
                        new Edit.Update(
                                story.network().peer("north").tables().get("exam"),
                                List.of(new Value.Text("e1")),
                                Map.of(0, new Value.Text("e2"))))
                .settle();

        assertThat(List.of("north", "south", "west")).map(story::exams).containsExactly("e2 A", "e2 B", "e2 B");
        assertThat(story.loseDisk("north").exams("west")).isEqualTo("e2 B");
        assertThat(story.undoLast("north").exams("west")).isEqualTo("e1 B");
    }
}

package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import com.google.common.collect.Collections2;
import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** South gives north's exam another key. Whatever is dropped then, north has it under one of the two. */
class MovesAtHomeTest {
    private static final String VISITS = "mapping visits: north.visit(id: v) -> south.visit(id: v).";
    private static final String OUT = copy("north", "south");
    private static final String BACK = copy("south", "north", "south.visit(id: n)");

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void theNewKeyStaysWhenTheWayOutIsDropped(boolean isParent, boolean hasSouthLostItsDisk) {
        Story story = moved(isParent);
        if (hasSouthLostItsDisk) {
            story.host("south").wipe();
        }

        assertThat(story.apply(BACK).exams("north")).isEqualTo("art B");
        assertThat(story.loseDisk("north").loseDisk("south").exams("north")).isEqualTo("art B");
        assertThat(story.grade("north", "art", "C").exams("north")).isEqualTo("art C");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itFollowsItsAuthorAgainWhenThatIsPutBack(boolean isParent) {
        Story story = moved(isParent).apply(BACK).apply(VISITS, OUT, BACK);

        assertThat(story.grade("south", "art", "C").exams("north")).isEqualTo("art C");
        assertThat(story.delete("south", "exam", "art").exams("north")).isEmpty();
        assertThat(story.loseDisk("north").exams("north")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theOldKeyReturnsWhenTheWayBackIsDropped(boolean isParent) {
        assertThat(List.of(moved(isParent).apply(), moved(isParent).apply(VISITS, OUT)))
                .map(story -> story.exams("north"))
                .containsOnly("law A");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itHasOneKeyInWhateverOrderTheMappingsGo(boolean isParent) {
        for (List<String> order : Collections2.orderedPermutations(List.of(VISITS, OUT, BACK))) {
            Story story = moved(isParent);
            for (int gone = 1; gone <= order.size(); gone++) {
                story.loseDisk("north").apply(order.subList(gone, order.size()).toArray(String[]::new));
                assertThat(story.exams("north"))
                        .as("after %s", order.subList(0, gone))
                        .isIn("law A", "art B");
            }
        }
    }

    private static Story moved(boolean isParent) {
        String reference = isParent ? "REFERENCES exam" : "";
        Story story = new Story()
                .schema("north", "REFERENCES exam", reference)
                .schema("south", "REFERENCES exam", reference)
                .trust("north", "accept_deletes = ['south']")
                .apply(VISITS, OUT, BACK)
                .put("north", "visit", "ada")
                .put("north", "exam", "law", "A", "ada");
        Edit move = new Edit.Update(
                story.table("south", "exam"), List.of(new Value.Text("law")), Map.of(0, new Value.Text("art")));
        story.commit("south", move).settle().grade("south", "art", "B");
        assertThat(story.exams("north")).isEqualTo("art B");
        return story;
    }
}

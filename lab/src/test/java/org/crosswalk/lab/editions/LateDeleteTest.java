package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import java.util.List;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** East deletes an exam in a transaction that west will hold. A later edition would have sent west that exam. */
class LateDeleteTest {
    private static final String IN = copy("east", "north");

    @Test
    @ExpectedToFail("a hold keeps what has shown, and a new mapping sends nothing that had ended")
    void itDoesNotMatterWhetherThatArrivesBeforeTheEdition() {
        assertThat(deleted().apply(IN, copy("north", "west")).online("east").exams("west"))
                .isEqualTo(deleted()
                        .online("east")
                        .apply(IN, copy("north", "west"))
                        .exams("west"));
    }

    private static Story deleted() {
        Story story = new Story(IN, copy("north", "west", "e = 'e2'"))
                .put("east", "exam", "e1", "A")
                .offline("east");
        Edit delete = new Edit.Delete(story.network().peer("east").tables().get("exam"), List.of(new Value.Text("e1")));
        return story.commit("east", delete, story.upsert("east", "exam", "e2", "BAD"))
                .settle();
    }
}

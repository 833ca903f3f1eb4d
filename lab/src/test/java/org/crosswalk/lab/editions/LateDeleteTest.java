package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import java.util.List;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** East deletes an exam in a transaction that west will hold. A later edition would have sent west that exam. */
class LateDeleteTest {
    private static final String IN = copy("east", "north");

    /** West shows the exam only if it has had it: a hold keeps what has shown, and a new mapping sends nothing that had ended. */
    @Test
    void westListsItInEitherOrderAndEndsAlikeOnceItLifts() {
        Story editionFirst = deleted().apply(IN, copy("north", "west")).online("east");
        Story deleteFirst = deleted().online("east").apply(IN, copy("north", "west"));

        assertThat(editionFirst.exams("west")).isEqualTo("e1 B");
        assertThat(deleteFirst.exams("west")).isEmpty();
        for (Story story : List.of(editionFirst, deleteFirst)) {
            assertThat(story.host("west").engine().held(null, 10))
                    .map(Hold::reason)
                    .containsExactly("check");
            assertThat(story.grade("east", "e2", "C").exams("west")).isEqualTo("e2 C");
        }
    }

    private static Story deleted() {
        Story story = new Story(IN, copy("north", "west", "e = 'e2'"))
                .put("east", "exam", "e1", "A")
                .grade("east", "e1", "B")
                .offline("east");
        Edit delete = new Edit.Delete(story.network().peer("east").tables().get("exam"), List.of(new Value.Text("e1")));
        return story.commit("east", delete, story.upsert("east", "exam", "e2", "BAD"))
                .settle();
    }
}

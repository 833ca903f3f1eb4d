package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import java.util.stream.IntStream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Readers see what a change does at one source in one step. */
class NewScaleTest {
    private static final String STARRED =
            "mapping north_west: north.exam(id: e, grade: g, name: n) -> west.exam(id: e, grade: %s, name: n).";

    @Test
    void alsoWhileALargeTransactionIsOnItsWayOut() {
        int exams = 6_000;
        Story story = new Story(copy("north", "west"));
        story.commit("north", sheet(story, exams, "ada")).settle();
        long step = story.host("west").engine().lastStep();

        story.commit("north", sheet(story, exams / 2, "bo")).apply(STARRED.formatted("g || '*'"));

        assertThat(story.host("west").engine().steps(step + 1, 1).orElseThrow())
                .map(Step::size)
                .containsExactly((long) exams);
    }

    @Test
    void alsoIfItsSourceRestartsMeanwhile() {
        int exams = 6_000;
        Story story = new Story(copy("north", "west"));
        story.commit("north", sheet(story, exams, "ada")).settle();
        long step = story.host("west").engine().lastStep();

        story.commit("north", sheet(story, exams / 2, "bo")).host("north").kill();

        story.without("north").apply(STARRED.formatted("g || '*'"));
        story.host("north").redefine(story.network());
        story.host("north").start();
        story.host("north").kill();
        story.start("north");

        assertThat(story.host("west").engine().steps(step + 1, 1).orElseThrow())
                .map(Step::size)
                .containsExactly((long) exams);
    }

    @Test
    void aRowWhoseRegradeIsHeldKeepsItsGradeOnTheNewScale() {
        Story story =
                new Story(copy("north", "west")).put("north", "exam", "e1", "A").put("north", "exam", "e2", "A");
        story.commit("north", story.upsert("north", "exam", "e1", "B"), story.upsert("north", "exam", "e3", "BAD"))
                .settle();

        story.apply(STARRED.formatted("CASE WHEN g = 'BAD' THEN g ELSE g || '*' END"));

        assertThat(story.exams("west")).isEqualTo("e1 A*, e2 A*");
        assertThat(story.loseDisk("west").exams("west")).isEqualTo("e1 A*, e2 A*");
        assertThat(story.grade("north", "e3", "C").exams("west")).isEqualTo("e1 B*, e2 A*, e3 C*");
    }

    @Test
    @ExpectedToFail("the new scale leaves the held value as it is, so the receiver hears of no change")
    void alsoInARowWhoseRegradeIsHeld() {
        Story story =
                new Story(copy("north", "west")).put("north", "exam", "e1", "A").grade("north", "e1", "BAD");

        story.apply(STARRED.formatted("CASE WHEN g = 'BAD' THEN g ELSE g || '*' END"));

        assertThat(story.exams("west")).isIn("e1 A*", "e1 NULL");
    }

    @Test
    void aSecondScaleLeavesNoMarkOfTheFirst() {
        assertThat(heldUnderASecondScale()).isIn("e1 A+", "e1 NULL");
    }

    @Test
    @ExpectedToFail("the receiver cannot undo the first formula, and the source sends no former value")
    void andKeepsTheGradeToo() {
        assertThat(heldUnderASecondScale()).isEqualTo("e1 A+");
    }

    private static String heldUnderASecondScale() {
        Story story = new Story(STARRED.formatted("CASE WHEN g = 'BAD' THEN g ELSE g || '*' END"))
                .put("north", "exam", "e1", "A");
        story.commit("north", story.upsert("north", "exam", "e1", "B"), story.upsert("north", "exam", "e3", "BAD"))
                .settle();
        return story.apply(STARRED.formatted("CASE WHEN g = 'BAD' THEN g ELSE g || '+' END"))
                .exams("west");
    }

    @Test
    void anOldGradeThatBreaksARuleOnTheNewScaleIsHeldToo() {
        Story story = new Story(copy("north", "west")).put("north", "exam", "e1", "BA");
        story.commit("north", story.upsert("north", "exam", "e1", "B"), story.upsert("north", "exam", "e3", "BAD"))
                .settle();

        story.apply(STARRED.formatted("CASE WHEN g = 'BAD' THEN g ELSE g || 'D' END"));

        assertThat(story.exams("west")).isEmpty();
        assertThat(story.status("west").held()).isEqualTo(2);
        assertThat(story.grade("north", "e3", "C").exams("west")).isEqualTo("e1 BD, e3 CD");
    }

    private static Edit[] sheet(Story story, int exams, String name) {
        return IntStream.range(0, exams)
                .mapToObj(i -> story.upsert("north", "exam", "e" + i, "A", name))
                .toArray(Edit[]::new);
    }
}

package org.crosswalk.lab.editions;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A correction that has reached its row's origin stays there, unless the way that it came by is dropped. */
class CorrectionsAtHomeTest {
    private static final String OUT = copy("north", "south");
    private static final String BACK = copy("south", "north");
    private static final String ONLY_BO = copy("north", "south", "n = 'bo'");

    @Test
    void itStaysWhenTheRowsThatWentOutAreKept() {
        assertThat(corrected().applyKeepingRows(BACK).exams("north")).isEqualTo("e1 B");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noReaderSeesItGoWhenTheyAreDroppedAndItOutlastsBothDisks(boolean isOnlyNarrowed) {
        Story story = corrected();
        long step = story.host("north").engine().lastStep();
        story.apply(isOnlyNarrowed ? ONLY_BO : "", BACK);
        assertThat(story.host("north").engine().steps(step, 10).orElseThrow()).allMatch(each -> each.size() == 0);
        assertThat(story.status("south").orphans().count()).isEqualTo(1);

        story.loseDisk("north").loseDisk("south");
        assertThat(story.exams("north")).isEqualTo("e1 B");
        assertThat(story.exams("south")).isEmpty();
        assertThat(story.grade("north", "e1", "C").exams("north")).isEqualTo("e1 C");
    }

    @Test
    void itStaysIfItsAuthorHasLostItsDiskBeforeTheyAreDropped() {
        Story story = corrected();
        story.host("south").wipe();
        assertThat(story.apply(BACK).exams("north")).isEqualTo("e1 B");
        assertThat(story.status("south").orphans().count()).isEqualTo(1);
    }

    @Test
    void orIfItsHomeHas() {
        Story story = corrected();
        story.host("north").wipe();
        assertThat(story.apply(BACK).exams("north")).isEqualTo("e1 B");
    }

    @Test
    void itDoesNotShowInALaterRowUnderItsKey() {
        Story story = corrected().apply(BACK).delete("north", "exam", "e1").put("north", "exam", "e1");
        assertThat(story.exams("north")).doesNotContain("B");
    }

    @Test
    void itGoesWithTheWayBackAtOnceOrLater() {
        assertThat(List.of(
                        corrected().apply(),
                        corrected().apply(OUT),
                        corrected().apply(OUT, copy("south", "north", "n = 'bo'")),
                        corrected().apply(BACK).apply(),
                        corrected().apply(BACK).apply().loseDisk("north")))
                .map(story -> story.exams("north"))
                .containsOnly("e1 A");
    }

    @Test
    void itCanBeUndoneOnceItsRowIsBackAndThenStaysUndone() {
        Story story = corrected().apply(BACK).apply(OUT, BACK);
        assertThat(story.exams("south")).isEqualTo("e1 B");
        assertThat(story.undoLast("south").exams("north")).isEqualTo("e1 A");
        assertThat(story.apply(BACK).exams("north")).isEqualTo("e1 A");
    }

    @Test
    void aLaptopsGetsThereAlthoughItsFilterWasNarrowedWhileItWasAway() {
        Story story = new Story(OUT, BACK, copy("south", "laptop"), copy("laptop", "south"))
                .put("north", "exam", "e1", "A", "ada")
                .offline("laptop")
                .grade("laptop", "e1", "B")
                .apply(OUT, BACK, copy("south", "laptop", "n = 'bo'"), copy("laptop", "south"))
                .online("laptop");
        assertThat(List.of("north", "south", "laptop")).map(story::exams).containsExactly("e1 B", "e1 B", "");

        story.retire("laptop").apply(OUT, BACK);
        assertThat(List.of("north", "south")).map(story::exams).containsOnly("e1 A");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itStaysWhenARingIsCutOnTheWayOut(boolean isTheRelayRetired) {
        Story story = new Story(OUT, copy("south", "west"), copy("west", "north"))
                .put("north", "exam", "e1", "A")
                .grade("west", "e1", "B");
        if (isTheRelayRetired) {
            story.retire("south");
        }
        story.apply(isTheRelayRetired ? "" : OUT, copy("west", "north"));
        assertThat(List.of("north", "west")).map(story::exams).containsExactly("e1 B", "");
    }

    @Test
    void soDoAnAcceptedDeleteAndAnAcceptedNull() {
        Story story = tidiedByTheLaptop().apply(copy("north", "laptop", "n = 'bo'"), copy("laptop", "north"));

        assertThat(story.exams("north")).isEqualTo("e2 NULL");
        assertThat(story.loseDisk("north").loseDisk("laptop").exams("north")).isEqualTo("e2 NULL");
    }

    @Test
    void thoseGoWithTheWayBackToo() {
        assertThat(tidiedByTheLaptop().apply(copy("north", "laptop")).exams("north"))
                .isEqualTo("e1 A, e2 A");
    }

    private static Story tidiedByTheLaptop() {
        Story story = new Story(OUT)
                .trust("north", "accept_deletes = ['laptop']")
                .apply(OUT, copy("north", "laptop"), copy("laptop", "north"))
                .put("north", "exam", "e1", "A", "ada")
                .put("north", "exam", "e2", "A", "ada")
                .delete("laptop", "exam", "e1");
        Table exam =
                requireNonNull(story.host("laptop").tables().peer().tables().get("exam"));
        return story.commit("laptop", new Edit.Update(exam, List.of(new Value.Text("e2")), Map.of(1, Value.NULL)))
                .settle();
    }

    private static Story corrected() {
        return new Story(OUT, BACK).put("north", "exam", "e1", "A", "ada").grade("south", "e1", "B");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "south.exam(id: e, name: n) -> north.exam(id: e, name: n)",
                "south.exam(id: e, grade: g, name: 'bo') -> north.exam(id: e, grade: g)"
            })
    void itStaysWhenAnotherWayBetweenTheSameTablesIsDropped(String other) {
        String grades = "mapping grades: south.exam(id: e, grade: g, name: 'ada') -> north.exam(id: e, grade: g).";
        Story story = new Story(OUT, grades, "mapping other: " + other + ".")
                .put("north", "exam", "e1", "A", "ada")
                .grade("south", "e1", "B");

        assertThat(story.apply(grades).exams("north")).isEqualTo("e1 B");
        assertThat(story.loseDisk("north").exams("north")).isEqualTo("e1 B");
    }
}

package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.junit.jupiter.api.Test;

class OtherSchemasOfLaptopsTest {
    @Test
    void itGetsNoColumnBecauseATableThatItLacksRefersToThat() {
        LimitedLaptop net = new LimitedLaptop(
                file -> file.replace(
                        "sheet (id TEXT PRIMARY KEY",
                        "sheet (id TEXT PRIMARY KEY, payer TEXT REFERENCES student (card)"),
                1,
                true,
                Map.of(),
                "read student(name)");
        assertThat(net.rows("pad", "student")).isEqualTo("ada - Ada - new, cy - Cy - new");
    }

    @Test
    void aCheckOnAColumnThatItLacksIsLeftToItsCampus() {
        LimitedLaptop net = new LimitedLaptop(
                file -> file.replace(
                        "grade TEXT", "grade TEXT CHECK (grade < 'G'), CHECK (grade IS NULL OR course IS NOT NULL)"),
                1,
                true,
                Map.of(),
                "write exam(grade)");
        net.edit("north", "put exam 3 ada");
        net.edit("pad", "set exam 1 grade A");
        String withoutACourse = net.edit("pad", "set exam 3 grade A");
        assertThat(net.submit("pad", "set exam 1 grade Z")).isInstanceOf(Outcome.Refused.class);
        assertThat(net.held("pad")).isEmpty();
        assertThat(net.held("north")).map(Hold::transaction).containsExactly(withoutACourse);
        assertThat(net.rows("north", "exam")).isEqualTo("1 ada L1 A, 2 cy A1 C, 3 ada - -");
    }

    @Test
    void aCommentEndsNoRight() {
        LimitedLaptop net =
                new LimitedLaptop(1, true, Map.of("student", "faculty = 'Law' -- and of those:\n AND state = 'new'"));
        assertThat(net.submit("pad", "set student ada state old")).isInstanceOf(Outcome.Refused.class);
    }

    @Test
    void itCannotTakeOverAStudentWhoseDeleteIsHeld() {
        LimitedLaptop net = new LimitedLaptop(
                file -> file.replaceAll("mapping north_.*", ""), 1, true, Map.of("student", "faculty = 'Law'"));
        net.edit("south", "put student dee Art Dee");
        net.edit("north", "put exam 3 dee A1 F");
        net.edit("south", "delete student dee");
        String insert = net.edit("pad", "put student dee Law Di");
        assertThat(net.refused()).containsExactly(insert);
        assertThat(net.rows("north", "student")).contains("dee Art Dee");
        assertThat(net.rows("pad", "exam")).isEqualTo("1 ada L1 B");
    }

    @Test
    void itCanEnterAnExamOfAStudentWhoBeganAsAPlaceholder() {
        LimitedLaptop net = new LimitedLaptop(
                file -> file.replaceAll("mapping north_.*", "")
                        .replace("south.exam(id: i, student: s,", "south.exam(id: i,"),
                1,
                true,
                Map.of("exam", "course = 'L1'"));
        net.edit("south", "put exam 3 NULL L1 C");
        net.edit("north", "set student ? id dee");
        net.edit("pad", "put exam 4 dee L1 A");
        assertThat(net.refused()).isEmpty();
        assertThat(net.rows("north", "exam")).endsWith("3 dee L1 C, 4 dee L1 A");
    }
}

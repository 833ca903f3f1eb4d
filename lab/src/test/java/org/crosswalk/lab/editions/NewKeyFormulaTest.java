package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A mapping comes to make its key from another column, so that a key passes to another row. */
class NewKeyFormulaTest {
    private static final String BY =
            "mapping out: north.exam(id: e, grade: g, name: n) -> south.exam(id: %s, grade: g).";

    @Test
    void aCorrectionDoesNotPassWithTheKey() {
        Story story = new Story(BY.formatted("e"));
        story.commit(
                        "north",
                        story.upsert("north", "exam", "1", "A", "2"),
                        story.upsert("north", "exam", "2", "D", "3"))
                .settle()
                .grade("south", "2", "C");

        story.apply(BY.formatted("n"));

        assertThat(story.exams("south") + "; orphans: "
                        + story.status("south").orphans().count())
                .isIn("2 A, 3 C; orphans: 0", "2 A, 3 D; orphans: 1");
    }
}

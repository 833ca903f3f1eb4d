package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.editions.Story.copy;

import org.junit.jupiter.api.Test;

/** Whatever has a peer send its past again, kept rows and corrections at home stay. In these stories that peer drops no mapping. */
class RewrittenPastTest {
    private static final String OUT = copy("north", "south");
    private static final String ON = copy("south", "west");
    private static final String MARKS =
            "mapping marks: north.exam(id: e, grade: g, name: n) -> south.mark(id: e, mark: CAST(g AS REAL), name: n).";
    private static final String PASSES =
            "mapping passes: south.mark(id: e, mark: m, name: n), m >= 5 -> west.exam(id: e, grade: 'P', name: n).";

    private static Story withRoundedMarks() {
        return new Story()
                .schema(
                        "south",
                        "REFERENCES exam);",
                        "REFERENCES exam); CREATE TABLE mark (id TEXT PRIMARY KEY, mark DECIMAL(2,0), name TEXT);");
    }

    @Test
    void aFurtherDecimalPlaceTakesNoKeptRow() {
        Story story = withRoundedMarks().apply(MARKS, PASSES).put("north", "exam", "e1", "4.6");
        story.applyKeepingRows(MARKS);

        story.schema("south", "DECIMAL(2,0)", "DECIMAL(3,1)").apply(MARKS);

        assertThat(story.exams("west")).isEqualTo("e1 P");
        assertThat(story.loseDisk("south").loseDisk("west").exams("west")).isEqualTo("e1 P");
    }

    @Test
    void norACorrectionFromItsHome() {
        String[] mappings = {
            MARKS,
            PASSES,
            "mapping back: west.exam(id: e, name: n) -> south.mark(id: e, name: n).",
            "mapping home: south.mark(id: e, name: n) -> north.exam(id: e, name: n)."
        };
        Story story = withRoundedMarks().apply(mappings).put("north", "exam", "e1", "4.6", "Ada");
        story.put("west", "exam", "e1", "P", "Adah");

        story.schema("south", "DECIMAL(2,0)", "DECIMAL(3,1)").apply(mappings);

        assertThat(story.exams("west")).isEmpty();
        assertThat(story.host("north").tables().rows("exam").values().toString())
                .contains("Adah");
    }

    @Test
    void theEndOfADistrustSendsNothingByARemovedMapping() {
        Story story = new Story().trust("south", "distrust = [\"north\"]").apply(OUT, ON);
        story.put("south", "exam", "e1", "A").put("north", "exam", "e1", "F").put("north", "exam", "e2", "SECRET");
        story.applyKeepingRows(OUT);

        story.trust("south", "").apply(OUT);

        assertThat(story.exams("south")).isEqualTo("e1 F, e2 SECRET");
        assertThat(story.exams("west")).isEqualTo("e1 A");
        assertThat(story.heardBy("west")).doesNotContain("SECRET");
    }
}

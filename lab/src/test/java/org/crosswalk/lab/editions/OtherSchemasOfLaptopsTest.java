package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void itGetsNoStudentBecauseStudentsHaveMentors() {
        LimitedLaptop net = withMentors(Map.of(), "write exam(grade) where course = 'L1'");

        net.edit("pad", "set exam 1 grade A");

        assertThat(net.rows("pad", "student")).isEqualTo("ada - - - new -");
        assertThat(net.rows("north", "exam")).startsWith("1 ada L1 A");
    }

    private static LimitedLaptop withMentors(Map<String, String> where, String... may) {
        LimitedLaptop net = new LimitedLaptop(
                file -> file.replace("DEFAULT 'new'", "DEFAULT 'new', mentor TEXT REFERENCES student"),
                1,
                true,
                where,
                may);
        net.edit("north", "set student ada mentor cy", "put student bo Law Bo");
        return net;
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
    void soIsAUniqueRule() {
        LimitedLaptop net = new LimitedLaptop(
                file -> file.replace("DEFAULT 'new'", "DEFAULT 'new', UNIQUE (name, state)"),
                1,
                true,
                Map.of(),
                "write student(name)");

        net.edit("north", "put student bo Law Ada c2 old");
        net.edit("pad", "set student bo name Cy");

        assertThat(net.held("pad")).isEmpty();
        assertThat(net.rows("north", "student")).contains("bo Law Cy c2 old");
    }

    @ParameterizedTest
    @ValueSource(strings = {"read student(name)", "write student(name)", "write exam"})
    void theDefaultThatItShowsInAColumnThatItLacksStaysThere(String right) {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of(), right);

        net.edit("north", "put student bo Law Bo c2 NULL", "put exam 3 bo L1 A");

        assertThat(net.rows("south", "student")).contains("bo Law Bo c2 -");
    }

    @Test
    void itDoesNotSayThatItsCampusEnteredThatDefault() {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of(), "write student(name)");

        net.edit("north", "put student bo Law Bo c2 expelled");

        assertThat(net.why("pad", "student", "bo").cells())
                .flatMap(cell -> cell.sources())
                .noneMatch(source ->
                        source.origin().equals("north") && source.value().equals(new Value.Text("new")));
    }

    @Test
    void itsNewKeyLosesNoColumnThatItLacks() {
        assertThat(afterANewKey().rows("south", "exam")).contains("ada L1 B");
    }

    @Test
    void itCanCorrectAKeyAlthoughItLacksAColumn() {
        assertThat(afterANewKey().rows("south", "exam")).contains("3 ada L1 B");
    }

    private static LimitedLaptop afterANewKey() {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of(), "write exam(id, student, grade)");
        net.submit("pad", "set exam 1 id 3");
        net.cluster.runUntilQuiet();
        return net;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReferenceThatIsNullLimitsNoRow(boolean goesByRights) {
        LimitedLaptop net = new LimitedLaptop(
                file -> file.replace("grade TEXT", "grade TEXT, partner TEXT REFERENCES student"),
                1,
                true,
                goesByRights ? Map.of() : Map.of("student", "faculty = 'Law'"),
                goesByRights
                        ? new String[] {"write exam(grade)", "read student where faculty = 'Law'"}
                        : new String[0]);
        net.edit("north", "put exam 3 ada L1 C cy", "put exam 4 NULL L1 D", "put exam 5 ada L1 E ada");

        net.edit("pad", "set exam 1 grade A", "set exam 5 grade A");
        net.edit("north", "set exam 1 partner ada", "set exam 5 partner NULL");

        assertThat(net.rows("pad", "exam").replaceAll("L1|\\D", "")).isEqualTo(goesByRights ? "145" : "15");
        assertThat(net.rows("north", "exam")).startsWith("1 ada L1 A").endsWith("5 ada L1 A -");
        assertThat(net.refused()).isEmpty();
    }

    @Test
    void aUniqueRuleStillCountsAmongTheRowsThatItHasWhole() {
        LimitedLaptop net = new LimitedLaptop(
                file -> file.replace("DEFAULT 'new'", "DEFAULT 'new', UNIQUE (name, state)"),
                1,
                true,
                Map.of(),
                "write student where faculty = 'Law'",
                "read student(name)");

        assertThat(net.submit("pad", "put student bo Law Ada"))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class, no -> assertThat(no.code()).isEqualTo("unique"));
    }

    @Test
    void aUniqueRuleThatIsAddedLaterCountsForItsRights() {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of("student", "faculty = 'Law'"));
        net.redefine("name TEXT NOT NULL", "name TEXT NOT NULL UNIQUE");

        String insert = net.edit("pad", "put student bo Law Cy");

        assertThat(net.rows("north", "student")).contains("cy Art Cy").doesNotContain("bo");
        assertThat(net.refused()).containsExactly(insert);
    }

    @Test
    void aNewMappingThatBringsAnOlderRowUnderItsKeyRefusesNothingThatWasAccepted() {
        LimitedLaptop net = new LimitedLaptop(
                file -> file.replaceAll("mapping (north_|south_e).*", "").replace("mapping south_s", "-- later"),
                1,
                true,
                Map.of("student", "faculty = 'Law'"));
        net.edit("south", "put student bo Art Other c9");
        net.edit("pad", "put student bo Law Bo", "put exam 3 bo L1 A");

        net.redefine("-- later", "mapping south_s");
        assertThat(net.refused()).isEmpty();
        net.loseDisk("north");

        assertThat(net.refused()).isEmpty();
        assertThat(net.rows("north", "student")).contains("bo Law Bo c9");
        assertThat(net.rows("north", "exam")).endsWith("3 bo L1 A");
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

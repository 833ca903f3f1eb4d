package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** History follows a row through a new key or a filled id. */
class HistoryThroughKeysTest extends WithOwnNetwork {
    private String entered = "";

    @BeforeEach
    void enter() throws Exception {
        campus(
                "north",
                "CREATE TABLE exam (student INTEGER, course TEXT, mark INTEGER, PRIMARY KEY (student, course));");
        campus("south", """
                CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT UNIQUE);
                CREATE TABLE exam (student INTEGER, course INTEGER REFERENCES course, mark INTEGER, PRIMARY KEY (student, course));""");
        start("""
                mapping exams: north.exam(student: s, course: code, mark: m)
                  -> south.course(id: c, code: code), south.exam(student: s, course: c, mark: m).""");
        entered = registry.commit("north", "INSERT INTO exam VALUES (1, 'LAW', 70), (2, 'LAW', 33)");
    }

    /** The transactions, in the order of their lines. */
    private List<String> history(Object... arguments) {
        return registry.ok("history", arguments)
                .lines()
                .filter(line -> line.contains("exam("))
                .map(line -> line.split(" +", -1)[1])
                .toList();
    }

    @Test
    void aCorrectionOutlastsAFilledId() throws IOException {
        String corrected = registry.commit("south", "UPDATE exam SET mark = 90 WHERE student = 1");
        String filled = registry.commit("south", "UPDATE course SET id = 5");

        assertThat(history("south", "exam", "student=1", "course=5")).containsExactly(entered, corrected, filled);
        try (Browser browser = new Browser()) {
            browser.signIn(registry, "south");
            browser.openWhy("exam", "{'student':1,'course':5}");
            assertThat(browser.texts(".history b")).containsExactly("Added", "Changed", "Given another key");
            assertThat(browser.texts(".history li").get(1)).contains(corrected, "70 → 90");
            assertThat(browser.texts(".history li").get(2)).doesNotContain("mark");
        }
    }

    @Test
    void soItDoesACourseThatIsEnteredAndThenANewNumberAtTheOrigin() {
        String corrected = registry.commit("north", "UPDATE exam SET mark = 90 WHERE student = 1");
        String filled = registry.commit("south", "INSERT INTO course VALUES (5, 'LAW')");
        String moved = registry.commit("north", "UPDATE exam SET student = student + 10");

        assertThat(history("south", "exam", "student=11", "course=5"))
                .containsExactly(entered, corrected, filled, moved);
        assertThat(history("south", "exam", "student=12", "course=5")).containsExactly(entered, filled, moved);
        assertThat(history("north", "exam", "student=11", "course=LAW", "--since", "2001-01-01"))
                .containsExactly(entered, corrected, moved);
        assertThat(history("north", "exam", "student=11", "course=LAW", "--user", "nobody"))
                .isEmpty();
    }

    @Test
    void otherRowsThatHadTheOldKeyAreLeftOut() {
        registry.commit("north", "DELETE FROM exam WHERE student = 1");
        String again = registry.commit("north", "INSERT INTO exam VALUES (1, 'LAW', 50)");
        String moved = registry.commit("north", "UPDATE exam SET course = 'ART' WHERE student = 1");
        registry.commit("north", "INSERT INTO exam VALUES (1, 'LAW', 20)");
        String other = registry.commit(
                "north", "BEGIN; DELETE FROM exam WHERE student = 2; INSERT INTO exam VALUES (3, 'LAW', 33); COMMIT");

        assertThat(history("north", "exam", "student=1", "course=ART")).containsExactly(again, moved);
        assertThat(history("north", "exam", "student=3", "course=LAW")).containsExactly(other);
    }

    @Test
    void aRowMayComeBackToItsKey() {
        String away = registry.commit("north", "UPDATE exam SET student = 3 WHERE student = 1");
        String corrected = registry.commit("north", "UPDATE exam SET mark = 90 WHERE student = 3");
        String back = registry.commit("north", "UPDATE exam SET student = 1 WHERE student = 3");

        assertThat(history("north", "exam", "student=1", "course=LAW"))
                .containsExactly(entered, away, away, corrected, back);
    }
}

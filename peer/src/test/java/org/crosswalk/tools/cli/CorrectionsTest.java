package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Home has three levels of surrogate ids. Two of its students sit one section, and their grades go to the host and come back. */
class CorrectionsTest extends WithRegistry {
    private static final String ADAS = " WHERE person IN (SELECT id FROM person WHERE number = 's1')";

    @Override
    Path network() {
        return Path.of("src/test/resources/networks/corrections");
    }

    @BeforeEach
    void grade() {
        registry.commit("host", "INSERT INTO scale VALUES ('A', 9), ('C', 6), ('W', NULL)");
        registry.commit("home", """
            INSERT INTO course VALUES (11, 'CS101', 'Programming'); INSERT INTO section VALUES (101, 11, 'autumn');
            INSERT INTO student VALUES (1, 's1', 'Ada'), (2, 's2', 'Bo'); INSERT INTO abroad VALUES (1, 'host'), (2, 'host');
            INSERT INTO attempt VALUES (1001, 1, 101, 1, 7), (1002, 2, 101, 1, 10)
            """);
    }

    @Test
    void whyNamesOnlyTheRowsOfTheStudentThatItIsAskedAbout() {
        assertThat(registry.ok("why", "home", "attempt", "id=1002")).doesNotContain("came here", "1001");
        assertThat(registry.ok("why", "home", "section", "id=101")).doesNotContain("attempt");
        assertThat(registry.ok("why", "host", "result", "letter=C"))
                .contains("student(id = 1)", "attempt(id = 1001)")
                .doesNotContain("student(id = 2)", "attempt(id = 1002)");
        assertThat(registry.ok("why", "host", "result", "letter=A"))
                .contains("student(id = 2)", "attempt(id = 1002)")
                .doesNotContain("student(id = 1)", "attempt(id = 1001)");

        registry.commit("host", "UPDATE result SET letter = 'C' WHERE letter = 'A'");
        assertThat(registry.ok("why", "home", "attempt", "id=1002"))
                .contains("from host, by mapping back", "'s2'")
                .doesNotContain("'s1'", "attempt(id = 1001)");
    }

    @Test
    void aRealIdAndARenameStopNoChase() {
        registry.commit("host", "UPDATE person SET id = 401 WHERE number = 's1'");
        registry.commit("home", "UPDATE course SET code = 'CS1010'");

        assertThat(registry.rows("host", "SELECT course, letter FROM result ORDER BY letter"))
                .containsExactly("CS1010,A", "CS1010,C");
        assertThat(registry.rows("home", "SELECT id, grade FROM attempt ORDER BY id"))
                .containsExactly("1001,7", "1002,10");
        assertThat(registry.ok("status")).doesNotContain("stopped", "orphan");
    }

    @Test
    void aCorrectionThatALookUpTurnsIntoNullHasNotArrived() {
        String withdrawn = registry.commit("host", "UPDATE result SET letter = 'W'" + ADAS);

        assertThat(registry.rows("home", "SELECT grade FROM attempt WHERE id = 1001"))
                .containsExactly("7");
        assertThat(failedArrival(withdrawn))
                .contains("a value lost", "letter = 'W'", "made a NULL of it, and so home keeps its value");

        registry.ok("arrived", registry.commit("host", "UPDATE result SET letter = 'A'" + ADAS));
        assertThat(registry.rows("home", "SELECT grade FROM attempt WHERE id = 1001"))
                .containsExactly("9");
    }

    @Test
    void aCorrectionFollowsARenamedRowUntilItIsUndone() {
        String better = registry.commit("host", "UPDATE result SET letter = 'A'" + ADAS);
        registry.commit("home", "UPDATE course SET code = 'CS1010'");

        assertThat(registry.rows("host", "SELECT course, letter FROM result" + ADAS))
                .containsExactly("CS1010,A");
        assertThat(registry.ok("arrived", better)).contains("shown at 2 of 2");
        assertThat(registry.ok("status")).doesNotContain("orphan");

        registry.ok("undo", better);
        registry.ok("wait");
        assertThat(registry.rows("host", "SELECT course, letter FROM result" + ADAS))
                .containsExactly("CS1010,C");
    }

    @Test
    void aCorrectionThatFindsNoRowIsListedUntilItIsUndone() {
        registry.ok("offline", "host");
        registry.commit("home", "DELETE FROM attempt WHERE id = 1001");
        String better = registry.commit("host", "UPDATE result SET letter = 'A'" + ADAS);
        registry.ok("online", "host");
        registry.ok("wait");

        assertThat(registry.ok("status")).contains("there is an orphaned edit of result(", "course = 'CS101'");
        assertThat(failedArrival(better)).contains("letter = 'A' of " + better + " is orphaned");

        registry.ok("undo", better);
        registry.ok("wait");
        assertThat(registry.ok("status")).doesNotContain("orphan");
    }

    private String failedArrival(String transaction) {
        Registry.Outcome outcome = registry.run("arrived", transaction);
        assertThat(outcome.exitCode()).as(outcome.out()).isEqualTo(1);
        return outcome.out();
    }
}

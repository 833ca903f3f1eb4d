package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A key that has passed to another row while the database was detached. */
class AttachedAgainTest extends WithLikeCampuses {
    /** With many rows, parent and child are in different parts of the copy. */
    @ParameterizedTest
    @ValueSource(ints = {0, MOST_ROWS})
    void aNewRowStaysUnderAKeyThatBothSidesHaveFreed(int others) throws Exception {
        south(
                "INSERT INTO guest (number, name) VALUES ('S1', 'Ann'); INSERT INTO visit (guest, term) VALUES ('S1', 1)");
        attach("north");
        assertThat(detach().exitCode()).isZero();
        south("DELETE FROM guest");
        north("""
                DELETE FROM guest; INSERT INTO guest (number, name) VALUES ('S1', 'Bob');
                INSERT INTO guest (number) SELECT 'T' || generate_series(1, %d);
                INSERT INTO visit (guest, term) VALUES ('S1', 1), ('S1', 2)""".formatted(others));
        attach("north");

        assertThat(north("TABLE crosswalk.orphaned")).isEmpty();
        awaitAtBoth("SELECT g.name, term FROM visit JOIN guest g ON guest = number ORDER BY 2", "Bob|1", "Bob|2");
    }

    @Test
    void anEditOfADeletedRowIsNoNewRow() throws Exception {
        south("""
                INSERT INTO guest (number, name, by_south) VALUES ('S1', 'Ann', 'Law'); INSERT INTO sitting (id, seats) VALUES (1, 5);
                INSERT INTO visit (guest, term, name) VALUES ('S1', 1, 'A')""");
        attach("north");
        assertThat(detach().exitCode()).isZero();
        south("DELETE FROM guest; DELETE FROM sitting");
        north("UPDATE guest SET name = 'Anna'; UPDATE visit SET name = 'B'; UPDATE sitting SET seats = 6");
        attach("north");

        assertThat(north("TABLE guest; TABLE visit; TABLE sitting")).isEmpty();
        assertThat(north("SELECT changes FROM crosswalk.orphaned")).contains("Anna", "visit", "sitting");
    }

    @Test
    void aReloadWithEachOthersIdsRegradesNobodyAndNewIdsMendIt() throws Exception {
        north(student("S1", "Ann") + student("S2", "Bob"));
        attach("north");
        assertThat(detach().exitCode()).isZero();
        registry.ok("wait");
        south("UPDATE exam SET by_south = name");
        north("TRUNCATE student, exam RESTART IDENTITY;" + student("S2", "Bob") + student("S1", "Ann"));
        attach("north");

        assertThat(registry.rows("north", EXAMS)).containsExactly("S1,Ann,1,Ann", "S2,Bob,1,Bob");
        assertThat(north("SELECT count(*) FROM exam WHERE by_south <> name")).isEqualTo("0");
        assertThat(north("SELECT reason FROM crosswalk.held")).contains("and another at the peer");

        assertThat(detach().exitCode()).isZero();
        north("UPDATE student SET id = DEFAULT; UPDATE exam SET id = DEFAULT");
        attach("north");
        awaitAtBoth(
                "SELECT number, e.name, e.by_south FROM student s JOIN exam e ON student = s.id ORDER BY 1",
                "S1|Ann|Ann",
                "S2|Bob|Bob");
        assertThat(north("TABLE crosswalk.held; TABLE crosswalk.orphaned")).isEmpty();
    }
}

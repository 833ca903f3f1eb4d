package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Migrations of north's database while attach is stopped. */
class AttachedMigrationsTest extends WithLikeCampuses {
    @Test
    void anExamStaysWithItsStudentWhoseTableIsSwappedForOneWithOtherIds() throws Exception {
        north(student("S1", "Ann") + student("S2", "Bob"));
        attach("north");
        registry.ok("wait");
        stopAttach("north");
        south("UPDATE exam SET by_south = name");

        north("""
                CREATE TABLE fresh (LIKE student INCLUDING ALL); INSERT INTO fresh SELECT 3 - id, number, name FROM student;
                ALTER TABLE exam DROP CONSTRAINT exam_student_fkey; UPDATE exam SET student = -student; UPDATE exam SET student = 3 + student;
                ALTER TABLE student RENAME TO former; ALTER TABLE fresh RENAME TO student""");
        north("UPDATE exam SET by_north = name");
        attach("north");

        awaitAtBoth(
                "SELECT s.name, e.by_north, e.by_south FROM student s JOIN exam e ON student = s.id ORDER BY 1",
                "Ann|Ann|Ann",
                "Bob|Bob|Bob");
    }

    @Test
    void aListOfColumnsIsTakenOffThePublication() throws Exception {
        vouchesForChangedRows = true;
        north("INSERT INTO guest (number) VALUES ('S1')");
        assumePublicationsCanFilter();
        attach("north");
        stopAttach("north");

        north("ALTER PUBLICATION crosswalk DROP TABLE guest; ALTER PUBLICATION crosswalk ADD TABLE guest (number)");
        north("UPDATE guest SET name = 'Ann'");
        attach("north");
        north("UPDATE guest SET by_north = 'later'");

        awaitAtBoth(GUESTS, "S1|Ann|later|");
    }

    @Test
    void aLabelThatIsRenamedIsSoInAHeldCommitToo() throws Exception {
        north(
                "CREATE TYPE term AS ENUM ('fall'); ALTER TABLE guest ALTER name TYPE term USING NULL; INSERT INTO guest (number) VALUES ('S1')");
        attach("north");
        north("INSERT INTO guest (number) VALUES ('S2'); UPDATE guest SET name = 'fall', weight = 'NaN'");
        awaitHeld(1);
        stopAttach("north");

        north("ALTER TYPE term RENAME VALUE 'fall' TO 'autumn'");
        attach("north");
        north("UPDATE guest SET weight = NULL");

        awaitAtBoth(GUESTS, "S1|autumn||", "S2|autumn||");
    }

    @Test
    void keysThatAreExchangedDuringALongStopTakeUnsharedColumnsAlong() throws Exception {
        south("INSERT INTO guest (number, name) VALUES ('S1', 'Ann'), ('S2', 'Bob')");
        attach("north");
        north("UPDATE guest SET remark = name");
        stopForLong();

        south("UPDATE guest SET number = name; UPDATE guest SET number = CASE name WHEN 'Ann' THEN 'S2' ELSE 'S1' END");
        attach("north");

        assertThat(north("SELECT name, remark FROM guest ORDER BY 1")).isEqualTo("Ann|Ann\nBob|Bob");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            VACUUM FULL guest                                          | S2,Ann,,on Ann
            TRUNCATE all_guests; INSERT INTO guest VALUES ('S1', 'Cy') | S2,Cy,,
            """)
    void theLogTellsAPartitionsRowsApartAlsoIfItHasANewFile(String statements, String row) throws Exception {
        north("""
                ALTER TABLE guest RENAME TO plain; CREATE TABLE guest (LIKE plain INCLUDING ALL) PARTITION BY LIST (number);
                DROP TABLE plain CASCADE; CREATE TABLE all_guests PARTITION OF guest DEFAULT;
                INSERT INTO guest (number, name) VALUES ('S1', 'Ann')""");
        attach("north");
        registry.ok("wait");
        stopAttach("north");
        south("UPDATE guest SET by_south = 'on Ann'");
        north(statements);
        north("UPDATE guest SET number = 'S2'");
        attach("north");
        registry.ok("wait");

        assertThat(registry.rows("south", GUESTS)).containsExactly(row);
    }
}

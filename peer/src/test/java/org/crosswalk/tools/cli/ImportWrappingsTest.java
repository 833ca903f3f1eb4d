package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a spreadsheet or an export puts round a value does not change it. */
class ImportWrappingsTest extends WithOwnNetwork {
    private static final String STUDENTS = "SELECT number, credits, remark FROM student ORDER BY 1";

    @BeforeEach
    void enrol() throws Exception {
        campus("north", "CREATE TABLE student (number TEXT PRIMARY KEY, credits INTEGER, remark TEXT);");
        start();
        registry.ok("sql", "north", "INSERT INTO student VALUES ('007', 1, 'extra time'), ('S8', 1, 'appeal')");
    }

    @Test
    void emptyColumnsRoundAQuotedSheetEraseNothing() throws Exception {
        int credits = 1;
        for (String line : List.of("%s;", "%s;;; ", ";%s", ";%s;")) {
            credits++;
            Path sheet = sheet(
                    line.formatted("\"number\";\"credits\";\"remark\""),
                    line.formatted("\"007\";\"" + credits + "\";\"\""));
            registry.ok("import", "north", "student", sheet, "--upsert");

            assertThat(registry.rows("north", STUDENTS))
                    .containsExactly("007," + credits + ",extra time", "S8,1,appeal");
        }
    }

    @Test
    void anApostropheBeforeFiguresMakesNoNewStudent() throws Exception {
        registry.ok("import", "north", "student", sheet("number,credits", "'007,5", "\u00A0'2024/09,6"), "--upsert");

        assertThat(registry.rows("north", STUDENTS)).containsExactly("007,5,extra time", "2024/09,6,", "S8,1,appeal");
    }

    @Test
    void anApostropheBeforeLettersIsRefusedWhereTheTableHasTheTextWithoutIt() throws Exception {
        for (String row : List.of("'S8,", "\u2018007,", "S8,'appeal")) {
            assertThat(registry.failure("import", "north", "student", sheet("number,remark", row), "--upsert"))
                    .contains("apostrophe");
        }
        registry.ok("import", "north", "student", sheet("number,remark", "S9,'t Hooft"), "--upsert");

        assertThat(registry.rows(
                        "north", "SELECT number FROM student WHERE credits = 1 OR remark = '''t Hooft' ORDER BY 1"))
                .containsExactly("007", "S8", "S9");
    }

    @Test
    void anApostropheThatIsPartOfANumberOutlastsAnExport() throws Exception {
        registry.ok("sql", "north", "INSERT INTO student VALUES ('''007', 2, '''68'), ('S9', 2, '68 ')");
        Path file = scratch.resolve("export.csv");
        registry.ok("export", "north", "student", file);

        assertThat(registry.ok("import", "north", "student", file, "--upsert")).contains("Nothing was committed");
    }

    @Test
    void norIsOneTakenFromATextThatTheTableHas() throws Exception {
        registry.ok("sql", "north", "INSERT INTO student VALUES ('''24', 2, '''68')");

        assertThat(registry.ok("import", "north", "student", sheet("number,remark", "'24,'68"), "--upsert"))
                .contains("Nothing was committed");
    }
}

package org.crosswalk.host.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which changes of definition take back something that has come. */
class RemovalsTest {
    private static final String SCHEMA = """
            CREATE TABLE student (id INTEGER PRIMARY KEY, name TEXT, faculty TEXT);
            CREATE TABLE exam (id INTEGER PRIMARY KEY, student INTEGER, grade DECIMAL(4,1), day DATE);""";
    private static final String EXAMS = "mapping m: a.exam(id: i, grade: g) -> b.exam(id: i, grade: g).";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            g > 5                                | g >= 5
            g > 5                                | g > 4.5
            g = 7                                | g BETWEEN 5 AND 9
            g > 5, g < 8                         | g < 8
            g > 5, g < 8                         | g <> 9
            g > 5                                | g IS NOT NULL
            g > 5                                | g > 5 OR s = 1
            g IN (1, 2)                          | g IN (3, 2, 1)
            d >= '2025-01-01'                    | d >= '2024-09-01'
            g + s > 5, s > 0                     | g + s > 5
            FALSE                                | g > 5
            g > 5                                | TRUE
            """)
    void aFilterMayBeWidenedButNotNarrowed(String narrow, String wide) {
        String rule = "mapping m: a.exam(id: i, student: s, grade: g, day: d), %s -> b.exam(id: i, grade: g).";
        assertThat(removals(rule.formatted(narrow), rule.formatted(wide))).isEmpty();
        assertThat(removals(rule.formatted(wide), rule.formatted(narrow)))
                .containsExactly("mapping m may give fewer rows or columns");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a.exam(id: i) -> b.exam(id: i)                                     | a.exam(grade: g, id: k) -> b.exam(id: k, grade: g)
            a.exam(id: i) -> b.exam(id: i, grade: 0)                           | a.exam(id: i, grade: g) -> b.exam(id: i, grade: g)
            a.exam(id: i) -> b.exam(id: i, student: p)                         | a.exam(id: i, student: s) -> b.exam(id: i, student: s)
            a.exam(id: i, student: s) -> b.exam(id: i)                         | a.exam(id: i, student: s) -> b.exam(id: i), b.student(id: s)
            a.exam(id: i, student: s), a.student(id: s) -> b.exam(id: i)       | a.exam(id: i) -> b.exam(id: i)
            a.exam(id: i, student: i) -> b.exam(id: i)                         | a.exam(id: i, student: s) -> b.exam(id: i)
            a.student(id: s, faculty: 'Law') -> b.student(id: s)               | a.student(id: s, faculty: f), f IN ('Art', 'Law') -> b.student(id: s)
            a.student(id: s, faculty: f), f = 'Law' -> b.student(id: s)        | a.student(id: s) -> b.student(id: s)
            """)
    void aMappingMayGiveMoreButNotLess(String less, String more) {
        String rule = "mapping m: %s.";
        assertThat(removals(rule.formatted(less), rule.formatted(more))).isEmpty();
        assertThat(removals(rule.formatted(more), rule.formatted(less))).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a.exam(id: i, grade: g) -> a.exam(id: i, grade: g)
            b.exam(id: i, grade: g) -> a.exam(id: i, grade: g)
            a.exam(id: i, grade: g) -> b.exam(id: i + 1000, grade: g)
            a.exam(id: i, student: g) -> b.exam(id: i, grade: g)
            a.exam(id: i) -> b.student(id: i)
            """)
    void aMappingThatKeepsOnlyItsNameTakesItsRowsBack(String rule) {
        assertThat(removals(EXAMS, "mapping m: " + rule + ".")).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            CASE WHEN g > 8 THEN g END           | 1
            CASE WHEN g > 8 THEN NULL ELSE g END | 1
            g + s                                | 1
            CASE WHEN g > 8 THEN 8 ELSE g END    | 0
            g + i                                | 0
            """)
    void aNewFormulaMayNotTurnAValueIntoNull(String formula, int causes) {
        String rule = "mapping m: a.exam(id: i, student: s, grade: g) -> b.exam(id: i, grade: %s).";
        assertThat(removals(rule.formatted("g"), rule.formatted(formula))).hasSize(causes);
    }

    @Test
    void aMappingMayGoIfOthersGiveAllThatItGave() {
        assertThat(removals(EXAMS, "")).containsExactly("mapping m is removed");
        assertThat(removals(EXAMS, EXAMS.replace("mapping m", "mapping renamed")))
                .isEmpty();
        String both = "mapping m: a.student(id: s, name: n, faculty: f) -> b.student(id: s, name: n, faculty: f).";
        String names = "mapping names: a.student(id: s, name: n) -> b.student(id: s, name: n).";
        String faculties = "mapping faculties: a.student(id: s, faculty: f) -> b.student(id: s, faculty: f).";
        assertThat(removals(both, names + faculties)).isEmpty();
        assertThat(removals(names + faculties, both)).isEmpty();
        assertThat(removals(both, names)).containsExactly("mapping m is removed");
    }

    @Test
    void aNewScaleOrANewColumnTakesNothingBack() {
        assertThat(removals(EXAMS, EXAMS.replace("grade: g).", "grade: g * 10).")))
                .isEmpty();
        String wider = SCHEMA.replace("day DATE", "day DATE, room TEXT");
        Network before = network(SCHEMA, EXAMS, "");
        assertThat(Removals.of(new DefinitionChange(before, network(wider, EXAMS.replace("g)", "g, room: r)"), ""))))
                .isEmpty();
        assertThat(Removals.of(
                        new DefinitionChange(before, network(wider, EXAMS.replace("g) ", "g, room: 'A') "), ""))))
                .hasSize(1);
    }

    @Test
    void distrustTakesRowsBackAndARankDoesNot() {
        Network trusting = network(SCHEMA, EXAMS, "");
        Network ofExams = network(SCHEMA, EXAMS, "[trust.tables.exam]\ndistrust = [\"a\"]");
        Network ofAll = network(SCHEMA, EXAMS, "[trust]\ndistrust = [\"a\"]");
        assertThat(Removals.of(new DefinitionChange(trusting, ofExams))).containsExactly("b comes to distrust a");
        assertThat(Removals.of(new DefinitionChange(ofAll, ofExams))).isEmpty();
        assertThat(Removals.of(new DefinitionChange(trusting, network(SCHEMA, EXAMS, "[trust]\nrank = { a = -1 }"))))
                .isEmpty();
    }

    @Test
    void aNewDefaultTakesRowsBackOnlyInTheirKey() {
        String schema = "CREATE TABLE exam (id INTEGER, year INTEGER DEFAULT %d, grade INTEGER, PRIMARY KEY (%s));";
        Function<String, List<String>> withKey = key -> Removals.of(new DefinitionChange(
                network(schema.formatted(2025, key), EXAMS, ""), network(schema.formatted(2026, key), EXAMS, "")));

        assertThat(withKey.apply("id")).isEmpty();
        assertThat(withKey.apply("id, year")).containsExactly("rows get other keys by new values in b.exam.year");
    }

    @Test
    void soDoesANewFormulaForTheColumnThatNamesAnInventedId() {
        String schema = SCHEMA.replace("name TEXT", "name TEXT UNIQUE");
        String rule = "mapping m: a.student(name: n, faculty: f) -> b.student(id: p, name: %s, faculty: %s).";
        Network before = network(schema, rule.formatted("n", "f"), "");

        assertThat(Removals.of(new DefinitionChange(before, network(schema, rule.formatted("n", "upper(f)"), ""))))
                .isEmpty();
        assertThat(Removals.of(new DefinitionChange(before, network(schema, rule.formatted("upper(n)", "f"), ""))))
                .containsExactly("rows get other keys by new values in b.student.name");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            b.exam(id: i, grade: g), g < 5 -> b.student(id: i)      | 1
            b.exam(id: i, grade: 5) -> b.student(id: i)             | 1
            b.exam(grade: g) -> b.student(id: CAST(g AS INTEGER))   | 1
            b.exam(id: i, grade: g), i < 5 -> a.exam(id: i, grade: g) | 0
            """)
    void aNewScaleTakesRowsBackWhereALaterMappingSelectsByIt(String later, int causes) {
        String rest = "mapping later: " + later + ".";

        assertThat(removals(EXAMS + rest, EXAMS.replace("grade: g).", "grade: g * 10).") + rest))
                .hasSize(causes);
    }

    @Test
    void soDoesAWiderTypeUnderADivision() {
        String halves = EXAMS.replace(" ->", ", g / 2 = 3 ->");

        assertThat(Removals.of(new DefinitionChange(
                        network(SCHEMA.replace("DECIMAL(4,1)", "INTEGER"), halves, ""), network(SCHEMA, halves, ""))))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"g / 3, '5,2', 1", "g / 3, '5,1', 0", "g, '5,2', 0"})
    void soDoMoreDecimalsWhereALaterMappingSelectsByARoundedValue(String formula, String digits, int causes) {
        String rules = EXAMS.replace("grade: g).", "grade: " + formula + ").")
                + "mapping passes: b.exam(id: i, grade: g), g >= 5.5 -> b.student(id: i).";

        assertThat(Removals.of(new DefinitionChange(
                        network(SCHEMA, rules, ""), network(SCHEMA.replace("4,1", digits), rules, ""))))
                .hasSize(causes);
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '`', textBlock = """
            g || '' = '3'          ; DECIMAL(4,1) ; 1
            CAST(g AS TEXT) = '3'  ; DECIMAL(4,1) ; 1
            g * 0.1 = 0.3          ; REAL         ; 1
            g * 0.1 = 0.3          ; DECIMAL(4,1) ; 0
            g > 3                  ; REAL         ; 0
            """)
    void orUnderAnyFormulaThatTellsTheTypesApart(String condition, String wider, int causes) {
        String rule = EXAMS.replace(" ->", ", " + condition + " ->");

        assertThat(Removals.of(new DefinitionChange(
                        network(SCHEMA.replace("DECIMAL(4,1)", "INTEGER"), rule, ""),
                        network(SCHEMA.replace("DECIMAL(4,1)", wider), rule, ""))))
                .hasSize(causes);
    }

    private static List<String> removals(String before, String after) {
        return Removals.of(new DefinitionChange(network(SCHEMA, before, ""), network(SCHEMA, after, "")));
    }

    private static Network network(String schema, String mappings, String trustOfB) {
        return NetworkReader.read(Map.of(
                "peers/a/schema.sql",
                schema,
                "peers/a/peer.toml",
                "api = \"127.0.0.1:7001\"\nlink = \"127.0.0.1:8001\"",
                "peers/b/schema.sql",
                schema,
                "peers/b/peer.toml",
                "api = \"127.0.0.1:7002\"\n" + trustOfB,
                "mappings/all.map",
                mappings.replace(".mapping", ".\nmapping")));
    }
}

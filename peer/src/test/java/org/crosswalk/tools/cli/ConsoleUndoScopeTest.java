package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An Undo takes back what it says, all of it and no more, or asks first. */
class ConsoleUndoScopeTest extends WithOwnNetwork {
    private static final String SCHEMA = """
            CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER);
            CREATE TABLE thesis (id INTEGER PRIMARY KEY, grade INTEGER, remark TEXT);
            CREATE TABLE appeal (id INTEGER PRIMARY KEY, exam INTEGER REFERENCES exam ON DELETE CASCADE);
            CREATE TABLE script (id INTEGER PRIMARY KEY, exam INTEGER REFERENCES exam ON DELETE SET NULL);""";

    @AutoClose
    private Browser browser;

    @BeforeEach
    void enter() throws Exception {
        campus("north", SCHEMA, "rank = { west = -1 }");
        campus("west", SCHEMA);
        start(copies("north", "west", "exam(id: i, grade: g)"));
        registry.commit("north", "INSERT INTO exam VALUES (1, 4), (2, 5)");
        browser = new Browser();
        browser.signIn(registry, "north");
    }

    @Test
    void aDeleteComesBackWithWhatItsActionsTook() {
        registry.commit(
                "north",
                "INSERT INTO appeal VALUES (1, 1); INSERT INTO script VALUES (1, 1); DELETE FROM exam WHERE id = 1");
        browser.openWhy("exam", "{'id':1}");

        browser.click("Undo");
        assertThat(browser.awaitQuestion().getText()).contains("1 row of appeal", "1 row of script");
        browser.awaitQuestion().accept();

        browser.awaitText(".notices", "Undone in");
        assertThat(registry.rows("north", "SELECT exam FROM appeal UNION ALL SELECT exam FROM script"))
                .containsExactly("1", "1");
    }

    @Test
    void oneOfSeveralDeletedRowsComesBackAlone() {
        registry.commit("north", "INSERT INTO appeal VALUES (1, 2); DELETE FROM exam");
        browser.openWhy("exam", "{'id':1}");

        browser.click("Undo");

        browser.awaitText(".notices", "Undone in");
        assertThat(registry.rows("north", "SELECT id FROM exam")).containsExactly("1");
    }

    @Test
    void theRemovedValueIsTheOneThatComesBack() {
        registry.commit("north", "UPDATE exam SET grade = 9 WHERE id = 1; DELETE FROM exam WHERE id = 1");
        browser.openWhy("exam", "{'id':1}");

        assertThat(browser.texts("td[data-label=Value]")).containsExactly("", "9");
        assertThat(registry.ok("why", "north", "exam", "id=1"))
                .containsPattern("grade +9 +removed")
                .doesNotContainPattern(" 4 +removed");
    }

    @Test
    void aValueThatLostToTheInsertOffersNoUndoOfTheRow() {
        registry.commit("west", "UPDATE exam SET grade = 10 WHERE id = 1");

        browser.click("Conflicts");
        browser.awaitText("td", "north ranks north");

        assertThat(browser.texts("td button")).isEmpty();
    }

    @Test
    void oneOfTwoInsertsIsUndoneOnlyAfterAQuestion() {
        registry.ok("offline", "west");
        registry.ok("sql", "west", "INSERT INTO exam VALUES (3, 10)");
        registry.ok("sql", "north", "INSERT INTO exam VALUES (3, 7)");
        registry.ok("online", "west");
        registry.ok("wait");
        browser.click("Conflicts");

        browser.click("Undo");
        assertThat(browser.awaitQuestion().getText()).contains("takes back the row");
        browser.awaitQuestion().accept();

        browser.awaitText(".notices", "Undone in");
        assertThat(registry.rows("north", "SELECT grade FROM exam WHERE id = 3"))
                .containsExactly("10");
    }

    @Test
    void anOwnCorrectionIsNoConflict() {
        String entered = registry.commit("north", "INSERT INTO exam VALUES (3, 7), (4, 7)");
        registry.commit("north", "UPDATE exam SET grade = 9 WHERE id = 3; UPDATE exam SET grade = NULL WHERE id = 4");

        browser.click("Conflicts");

        browser.awaitText(".note", "None found");
        assertThat(registry.ok("arrived", entered)).doesNotContain("lost");
    }

    @Test
    void aClearedCellComesBackOnlyAfterAQuestion() {
        registry.commit(
                "north", "INSERT INTO thesis VALUES (1, 4, 'late'); UPDATE thesis SET grade = 9, remark = NULL");
        browser.openWhy("thesis", "{'id':1}");
        browser.click("Undo");

        assertThat(browser.awaitQuestion().getText()).contains("grade", "remark");
        browser.awaitQuestion().dismiss();
    }
}

package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.host.credentials.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.Alert;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** The editor stores what was typed, loses nobody else's edit, and says truly what became of a save. */
@Timeout(240)
class ConsoleKeepsEditsTest extends AtTheOffice {
    private static final String COMMITS = "/v1/transactions";

    @Test
    void aSecondEnterDoesNotOverwriteWhatStoppedTheFirst() {
        browser.click("Edit");
        registry.commit("office", "UPDATE student SET fee = 30 WHERE id = 1");
        browser.type("[name=fee]", "4\n");
        browser.awaitText("dialog .problem", "is now 30.00");
        browser.type("[name=fee]", "4\n");
        browser.click("Save");
        browser.click("Cancel");
        browser.awaitText("td", "30.00");
        assertThat(browser.texts("dialog, main [role=status] *")).isEmpty();
        assertThat(fee()).isEqualTo("30.00");
    }

    @Test
    void anUndoIsRefusedOnceItsRowHasChanged() {
        browser.click("Add a row");
        browser.type("[name=id]", "0");
        browser.type("[name=name]", "Di\n");
        assertUndoIsRefusedAfter("Saved as .*: student id 0", "UPDATE student SET fee = 8 WHERE id = 0");

        browser.awaitText("td", "8.00");
        browser.click("Edit");
        browser.type("[name=id]", "-1\n");
        assertUndoIsRefusedAfter("id -1", "UPDATE student SET name = 'Dee' WHERE id = -1");

        browser.awaitText("td", "Dee");
        browser.click("Edit");
        browser.type("[name=fee]", "1\n");
        assertUndoIsRefusedAfter("id -1", "UPDATE student SET fee = 2 WHERE id = -1");

        browser.awaitText("td", "2.00");
        browser.click("Edit");
        browser.click("Delete");
        browser.awaitQuestion().accept();
        assertUndoIsRefusedAfter("Deleted as", "INSERT INTO student (id, name) VALUES (-1, 'Ed')");

        browser.awaitMatch("td", "^Ed$");
        browser.click("Edit");
        browser.type("[name=fee]", "1.006");
        browser.awaitText("dialog .warning", "rounded to 2 decimals");
        browser.click("Save");
        browser.awaitText("td", "1.01");
        registry.commit("office", "UPDATE student SET name = 'Eddy' WHERE id = -1");
        browser.click("Undo");
        browser.awaitText(".note", "Undone in");
        assertThat(registry.rows("office", "SELECT name, fee FROM student WHERE id < 1"))
                .containsExactly("Eddy,");
    }

    @Test
    void theEditorStaysUntilItsAnswerHasCome() {
        browser.intercept(COMMITS, "await new Promise(go => window.go = go); throw new Error();");
        browser.click("Edit");
        browser.type("[name=fee]", "4\n");
        browser.awaitText("dialog fieldset:disabled", "Save");
        browser.driver.switchTo().activeElement().sendKeys(Keys.ESCAPE, Keys.ESCAPE);
        browser.driver.executeAsyncScript(
                "const wait = () => window.go ? arguments[0](go()) : setTimeout(wait); wait()");
        browser.awaitText("dialog[open] .problem", "It is not known whether this was saved");
        assertThat(browser.valueOf("[name=fee]")).isEqualTo("4");
        browser.click("Cancel");
        browser.awaitText("main .problem", "It is not known whether your edit of student id 1 was saved");
    }

    @Test
    void goingBackToTheOldValueAfterALostAnswerIsNotTakenForNoChange() {
        browser.intercept(COMMITS, "await send(); throw new Error();");
        browser.click("Edit");
        browser.type("[name=fee]", "4\n");
        browser.awaitText("dialog .problem", "It is not known");
        browser.intercept(COMMITS, "");
        browser.type("[name=fee]", "12.50\n");
        browser.awaitText("dialog .problem", "Your first try was saved after all");
        assertThat(fee()).isEqualTo("4.00");
    }

    @Test
    void textsKeepTheirLineBreaksAndMayBeEmptyOrNull() {
        registry.commit("office", "INSERT INTO memo (id, body) VALUES (9, 'a\r\nb\nc')");
        browser.click("memo");
        browser.awaitText("td", "b\nc");
        browser.click("Edit");
        browser.driver.findElement(By.name("body")).sendKeys("d");
        browser.click("Save");
        browser.awaitText("td", "cd");

        addMemo(8, "x" + Keys.chord(Keys.SHIFT, Keys.ENTER) + "y\nz", "");
        addMemo(7, "", "an empty text");
        addMemo(6, "", "no value (NULL)");
        addMemo(5, "", "the default");
        addMemo(4, "", "an empty text");
        browser.click("Edit");
        browser.driver.findElement(By.cssSelector("[name=body] + .meaning")).sendKeys("no value");
        browser.click("Save");
        browser.awaitMatch("tr", "^4NULL");
        assertThat(registry.ok("sql", "office", "SELECT body FROM memo ORDER BY id", "--format", "json"))
                .contains("[[null],[\"none\"],[null],[\"\"],[\"x\\ny\\nz\"],[\"a\\r\\nb\\ncd\"]]");
    }

    @Test
    void whatADeleteOrANewKeyDoesToOtherRowsIsAskedUntilItStands() {
        registry.commit("office", "UPDATE student SET mentor = 1 WHERE id = 43");
        browser.click("Edit");
        browser.type("[name=id]", "2\n");
        Alert question = browser.awaitQuestion();
        assertThat(question.getText()).contains("It empties mentor in 1 row of student.");
        question.dismiss();

        browser.click("Delete");
        question = browser.awaitQuestion();
        registry.commit("office", "INSERT INTO course VALUES (1, 'LAW1'); INSERT INTO exam VALUES (1, 1, 7)");
        question.accept();
        question = browser.awaitQuestion();
        assertThat(question.getText()).contains("Other rows have changed", "This also deletes 1 row of exam.");
        question.dismiss();
        assertThat(fee()).isEqualTo("12.50");
    }

    @Test
    void aChildThatComesAfterTheLastCountIsNotDeletedUnasked() {
        browser.intercept(COMMITS, "await new Promise(go => window.go = go);");
        browser.click("Edit");
        browser.click("Delete");
        browser.awaitQuestion().accept();
        browser.driver.executeAsyncScript("const wait = () => window.go ? arguments[0]() : setTimeout(wait); wait()");
        registry.commit("office", "INSERT INTO course VALUES (1, 'LAW1'); INSERT INTO exam VALUES (1, 1, 7)");
        browser.driver.executeScript("go()");
        browser.awaitMatch("main [role=status], dialog .problem", ".");
        assertThat(registry.rows("office", "SELECT count(*) FROM exam")).containsExactly("1");
    }

    @Test
    void aSaveIsReportedOnWhicheverPageIsShownAndOutlastsTheToken() throws IOException {
        browser.click("memo");
        browser.click("Add a row");
        browser.type("[name=id]", "7.000\n");
        browser.awaitText("dialog .problem", "takes a whole number, not 7.000");
        browser.type("[name=id]", "7");
        browser.type("[name=at]", "2025-06-30 16:05+02:00");
        browser.awaitText("dialog .warning", "moved to UTC");
        browser.driver.navigate().back();
        browser.driver.executeScript("sessionStorage.setItem('token ', 'replaced')");
        browser.awaitText("dialog .problem", "office no longer takes your token");
        browser.type(
                "[type=password]", Credentials.of(registry.folder, "office").token() + "\n");
        browser.click("Save");
        browser.awaitMatch("main .note", "Saved as .*: memo id 7");

        browser.click("memo");
        browser.awaitText("h1", "memo");
        browser.type("[type=search]", "2025-06-30 14:05\n");
        browser.awaitText(".note", "Rows 1 to 1 with “2025-06-30 14:05”");
    }

    @Test
    void aPageStartsAfterTheLastRowShownWhateverItsKeyHolds() {
        registry.commit("home", """
                INSERT INTO result WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 40)
                SELECT id, 'C' || i, 5 FROM n, (VALUES (1), (43)) student (id)""");
        List<String> all = registry.rows(
                "office", "SELECT student || code FROM exam JOIN course ON id = course ORDER BY student, course");
        browser.click("exam");
        browser.awaitText(".note", "Rows 1 to 25");
        List<String> shown = new ArrayList<>(exams());
        registry.commit(
                "home",
                "DELETE FROM result WHERE student = 1 AND code = '"
                        + all.get(30).substring(1) + "'");
        all = new ArrayList<>(all);
        all.remove(30);
        browser.click("Next");
        browser.awaitText(".note", "Rows 26 to 50");
        registry.commit(
                "home",
                "DELETE FROM result WHERE student = 1 AND code = '"
                        + all.get(24).substring(1) + "'");
        browser.awaitText(".note", "Rows 25 to 49");
        shown.addAll(exams());
        browser.click("Next");
        browser.awaitText(".note", "Rows 50 to 74");
        shown.addAll(exams());
        assertThat(shown).isEqualTo(all.subList(0, 75));
        browser.click("Previous");
        browser.awaitText(".note", "Rows 25 to 49");
        assertThat(exams()).isEqualTo(all.subList(25, 50));
    }

    private List<String> exams() {
        return browser.texts("tbody tr").stream()
                .map(row -> row.replaceAll("\\?\\w{8} \\(code (\\w+)\\).*", "$1"))
                .toList();
    }

    private void addMemo(int id, String body, String meaning) {
        browser.click("Add a row");
        browser.type("[name=id]", id + Keys.chord(Keys.SHIFT, Keys.ENTER));
        browser.driver
                .findElement(By.cssSelector(body.isEmpty() ? "[name=body] + .meaning" : "[name=body]"))
                .sendKeys(body + meaning);
        browser.click("Save");
        browser.awaitMatch("tr", "^" + id);
    }

    private void assertUndoIsRefusedAfter(String notice, String sql) {
        browser.awaitMatch("main [role=status] .note", notice);
        registry.commit("office", sql);
        String students = "SELECT * FROM student ORDER BY id";
        List<String> before = registry.rows("office", students);
        browser.click("Undo");
        browser.awaitText(".problem", "Nothing was undone");
        assertThat(registry.rows("office", students)).isEqualTo(before);
    }

    private String fee() {
        return registry.rows("office", "SELECT fee FROM student WHERE id = 1").getFirst();
    }
}

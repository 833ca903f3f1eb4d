package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.Alert;

/** Adding, changing and deleting rows. */
@Timeout(240)
class ConsoleEditorTest extends AtTheOffice {
    private static final String ADA = "SELECT name, fee FROM student WHERE id = 1";

    @Test
    void anEditDoesNotOverwriteOneThatWasMadeMeanwhile() throws IOException {
        browser.click("Edit");
        registry.commit("office", "UPDATE student SET fee = 30, name = 'Ada Jones' WHERE id = 1");
        browser.type("[name=fee]", "13.5\n");
        browser.awaitText("dialog .problem", "fee was 12.50, and is now 30.00");
        browser.screenshot("stale");
        assertThat(registry.rows("office", ADA)).containsExactly("Ada Jones,30.00");
        assertThat(browser.valueOf("[name=name]")).isEqualTo("Ada Jones");
        assertThat(browser.valueOf("[name=fee]")).isEqualTo("13.5");

        browser.clickOn(".consent input");
        browser.click("Save");
        browser.awaitText("td", "13.50");
        assertThat(registry.rows("office", ADA)).containsExactly("Ada Jones,13.50");
    }

    @Test
    void aDeleteDoesNotTakeAnEditAlongThatWasMadeMeanwhile() {
        browser.click("Edit");
        registry.commit("office", "UPDATE student SET fee = 30 WHERE id = 1");
        browser.click("Delete");
        browser.awaitQuestion().accept();
        browser.awaitText("dialog .problem", "is now 30.00");
        assertThat(registry.rows("office", ADA)).containsExactly("Ada Smith,30.00");

        registry.commit("office", "DELETE FROM student WHERE id = 1");
        browser.clickOn(".consent input");
        browser.type("[name=fee]", "1\n");
        browser.awaitText("dialog .problem", "this row has been deleted");
    }

    @Test
    void generatedIdsAreNotAskedForAndAreShownOnceMade() throws IOException {
        browser.click("appeal");
        browser.awaitText("h1", "appeal");
        browser.click("Add a row");
        browser.type("[name=student]", "1");
        assertThat(browser.texts("[name=number], [name=receipt]")).isEmpty();
        browser.click("Save");
        browser.awaitText(".note", "The new row has");
        List<String> made = registry.rows("office", "SELECT 'number ' || number FROM appeal");
        assertThat(made).singleElement().asString().matches("number \\d{15}");
        browser.awaitMatch(".note a", made.getFirst() + ", receipt [-0-9a-f]{36}");
        browser.screenshot("made-id");
        browser.clickOn(".note a");
        browser.awaitText(".note", "Rows 1 to 1 where");
    }

    @Test
    void aDeleteSaysWhatElseItDoes() {
        registry.commit("office", """
                INSERT INTO course VALUES (1, 'LAW1'), (2, 'ART1');
                INSERT INTO exam VALUES (1, 1, 7), (1, 2, 8), (43, 1, 5);
                INSERT INTO appeal (number, student, course) VALUES (1, 1, 2), (2, 43, 1);
                UPDATE student SET mentor = 1""");
        browser.awaitMatch("td:nth-child(7)", "^1$");
        browser.click("Edit");
        browser.click("Delete");
        Alert question = browser.awaitQuestion();
        assertThat(question.getText().lines().filter(line -> !line.isEmpty()))
                .containsExactly(
                        "Delete id 1 from student?",
                        "This also deletes 2 rows of exam and 1 row of appeal.",
                        "It empties mentor in 2 rows of student.");
        question.accept();
        browser.awaitText(".note", "Rows 1 to 2");
        assertThat(registry.rows("office", "SELECT count(*) FROM exam UNION ALL SELECT count(*) FROM appeal"))
                .containsExactly("1", "1");

        browser.click("course");
        browser.awaitText("td", "LAW1");
        browser.click("Edit");
        browser.click("Delete");
        browser.awaitText("dialog .problem", "cannot be deleted, because it is still needed by 1 row of exam.");
    }

    @Test
    void aDeleteGoesThroughIfItMovesChildrenThatHaveChildren() {
        registry.commit(
                "office",
                "INSERT INTO room VALUES (-1), (0); INSERT INTO slot VALUES (-1, 9); INSERT INTO seat VALUES (1, -1, 9)");
        browser.click("room");
        browser.awaitText("td", "-1");
        browser.click("Edit");
        browser.click("Delete");
        browser.awaitQuestion().accept();
        browser.awaitText(".note", "Deleted as");
        assertThat(registry.rows("office", "SELECT * FROM seat")).containsExactly("1,0,9");
    }

    @Test
    void aDeleteOfVeryManyRowsSaysSo() {
        registry.commit("office", """
                INSERT INTO course WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1200)
                SELECT i, 'C' || i FROM n;
                INSERT INTO exam SELECT 1, id, 5 FROM course""");
        browser.click("Edit");
        browser.click("Delete");
        Alert question = browser.awaitQuestion();
        assertThat(question.getText()).contains("This also deletes 1,200 rows of exam.");
        question.dismiss();
        browser.click("Cancel");
        assertThat(registry.rows("office", "SELECT count(*) FROM exam")).containsExactly("1200");
    }

    @Test
    void refusalsAndHoldsAreInARegistrarsWords() {
        assertRefused("id", "99999999999999999999", "99999999999999999999 has too many digits for id.");
        assertRefused("id", "7.5", "id takes a whole number, not 7.5.");
        assertRefused("id", "43", "There is already a row of student with id 43.");
        assertRefused("id", "", "id must be filled in.");
        assertRefused("name", "", "name must be filled in.");
        assertRefused("name", "x".repeat(21), "name has room for 20 characters, and this has 21.");
        assertRefused(
                "email",
                "a=b@example.org",
                "Another row of student already has email “a=b@example.org”, and only one may.");
        assertRefused("born", "3.2.2001", "born takes a date as year-month-day, such as 2025-06-30, not “3.2.2001”.");
        assertRefused("born", "2001-02-03 10:00", "born takes a date without a time of day.");
        assertRefused("fee", "1000", "1000 is too large: fee takes 3 digits before the point.");
        assertRefused("mentor", "9", "A row of student needs a row of student with id 9, and there would be none.");

        browser.click("Add a row");
        browser.type("[name=name]", "Di\n");
        browser.awaitMatch("dialog .problem", "^Nothing was saved. id must be filled in.$");
        browser.click("Cancel");

        registry.commit("home", "INSERT INTO result VALUES (1, 'LAW1', 11)");
        browser.click("Holds");
        browser.awaitText("td", "exam does not allow grade 11. Its rule is: grade <= 10");
        browser.awaitText(".tag", "breaks a rule");
    }

    private void assertRefused(String column, String typed, String words) {
        browser.click("Edit");
        browser.type("[name=" + column + "]", typed + "\n");
        browser.awaitText("dialog .problem", "");
        assertThat(browser.texts("dialog .problem")).containsExactly("Nothing was saved. " + words);
        browser.click("Cancel");
    }
}

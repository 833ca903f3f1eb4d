package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The console shows nobody another's name or edits, and no hidden value as NULL. It says what to correct. */
class ConsoleOfClerksTest extends WithClerks {
    @AutoClose
    private final Browser browser = new Browser();

    private void signIn(String name, String... rights) {
        browser.signIn(registry.network.peer("north"), clerk(name, rights).token());
        browser.click("exam");
        browser.awaitText("th", "grade");
    }

    @Test
    void anotherPersonsTokenClosesTheEditor() {
        signIn("ada", "write exam");
        browser.click("Edit");
        browser.type("[name=grade]", "1");
        Site.run(0, "user", "remove", registry.folder, "north", "ada");

        browser.type("[type=password]", clerk("bob", "write exam").token() + "\n");

        browser.awaitText("header", "bob");
        assertThat(browser.texts("dialog")).isEmpty();
    }

    @Test
    void aSaveThatHangsCanBeLeftAndItsDoubtWaitsForItsAuthor() {
        String ada = clerk("ada", "write exam").token();
        browser.signIn(registry.network.peer("north"), ada);
        browser.intercept("/v1/transactions", "await new Promise((_, fail) => options.signal.onabort = fail);");
        browser.click("Edit");
        browser.type("[name=grade]", "1\n");
        browser.awaitText("dialog .note", "Saving…");
        browser.click("Stop waiting");
        browser.awaitText("dialog .problem", "It is not known");
        browser.click("Cancel");
        browser.click("Sign out");

        browser.type("[type=password]", clerk("bob", "read student").token() + "\n");
        browser.awaitText("td", "Ada");
        assertThat(browser.texts(".problem")).isEmpty();

        browser.click("Sign out");
        browser.type("[type=password]", ada + "\n");
        browser.awaitText("main .problem", "It is not known whether your edit of exam");
    }

    @Test
    void aHiddenValueIsNoNull() {
        signIn("ada", GRADES, "read exam(student, course)");

        assertThat(browser.texts("td[data-label=grade]")).containsExactly("hidden", "7", "6");
        assertThat(browser.texts("td button")).hasSize(2);
        browser.openWhy("exam", "{'student':1,'course':'A1'}");
        browser.awaitText(".history", "grade: hidden");
    }

    @Test
    void aRefusalSaysWhatToCorrect() {
        signIn("ada", "write exam");
        browser.click("Add a row");
        browser.type("[name=course]", "B2");
        browser.type("[name=student]", "5o2\n");
        browser.awaitText("dialog .problem", "student takes a whole number");
        browser.type("[name=student]", "502\n");
        browser.awaitText("dialog .problem", "needs a row of student with id 502");
        browser.type("[name=student]", "1");
        browser.type("[name=grade]", "11\n");
        browser.awaitText("dialog .problem", "does not allow grade 11");

        browser.intercept("/v1/transactions", "options.headers.Authorization = 'Bearer removed';");
        browser.type("[name=grade]", "9\n");
        browser.awaitText("dialog .problem", "Your token is no longer valid");
    }

    @Test
    void aRemovedRowCanBeFoundAndRestored() {
        signIn("ada", "write exam");
        browser.click("Edit");
        browser.click("Delete");
        browser.awaitQuestion().accept();
        browser.awaitText(".notices", "Deleted as");

        browser.click("Removed rows");
        browser.awaitText("td", "ada");
        browser.clickOn("td a");
        browser.awaitMatch(".history li", "Removed by ada on .* (UTC|GMT\\S*|[A-Z]+T), in");
        browser.click("Undo");

        browser.awaitText(".notices", "Undone in");
        assertThat(registry.rows("north", "SELECT count(*) FROM exam")).containsExactly("3");
    }

    @Test
    void aLongWordLeavesTheOtherColumnsInView() {
        north("UPDATE exam SET course = '" + "x".repeat(500) + "' WHERE student = 2");

        signIn("ada", "write exam");

        assertThat(browser.places("td[data-label=grade]")).isNotEmpty().allMatch(cell -> cell.x + cell.width <= 1200);
    }
}

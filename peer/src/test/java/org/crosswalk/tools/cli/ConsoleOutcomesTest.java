package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** After each save the console says one of three things: saved, and as what; not saved; or not known. */
@Timeout(240)
class ConsoleOutcomesTest extends AtTheOffice {
    private static final String COMMITS = "/v1/transactions";
    private static final String STOPPING =
            "return Response.json({error: {code: 'stopping', message: 'the peer is stopping'}}, {status: 503});";

    @Test
    void theOldValueTypedAgainIsNotDroppedIfTheRowHasChanged() {
        browser.click("Edit");
        registry.commit("office", "UPDATE student SET fee = 1 WHERE id = 1");
        browser.type("[name=fee]", "12.50\n");
        browser.awaitText("dialog .problem", "fee was 12.50, and is now 1.00");
        browser.clickOn("dialog [type=checkbox]");
        browser.click("Save");
        browser.awaitText(".note", "Saved as");
        assertThat(registry.rows("office", "SELECT fee FROM student WHERE id = 1"))
                .containsExactly("12.50");
    }

    @Test
    void aSecondEnterLeavesTheNoticeAndOpensNothing() {
        browser.click("Edit");
        browser.type("[name=fee]", "4");
        new Actions(browser.driver)
                .sendKeys(Keys.ENTER)
                .pause(Duration.ofMillis(150))
                .sendKeys(Keys.ENTER)
                .perform();
        browser.awaitText("td", "4.00");
        assertThat(browser.texts("dialog")).isEmpty();
        browser.click("Edit");
        browser.click("Cancel");
        browser.click("Undo");
        browser.awaitText("td", "12.50");
    }

    @Test
    void aDoubtOutlastsRefusalsThatSayNothingOfItAndAReload() {
        browser.intercept(COMMITS, STOPPING);
        browser.click("Edit");
        browser.type("[name=fee]", "4\n");
        browser.awaitText("dialog .problem", "Nothing was saved. the peer is stopping");
        browser.intercept(COMMITS, "await send(); throw new Error();");
        browser.click("Save");
        browser.awaitText("dialog .problem", "It is not known");
        browser.intercept(COMMITS, "");
        browser.type("[name=fee]", "4000\n");
        browser.awaitMatch("dialog .problem", "This try was not saved.*too large.*still not known");
        browser.driver.navigate().refresh();
        browser.awaitText("main .problem", "It is not known whether your edit of student id 1 was saved");
        browser.click("Dismiss");
        assertThat(browser.texts(".problem")).isEmpty();

        browser.intercept(COMMITS, "await new Promise(() => {});");
        browser.click("Add a row");
        browser.type("[name=id]", "7\n");
        browser.awaitText("dialog fieldset:disabled", "Save");
        browser.driver.navigate().refresh();
        browser.awaitText("main .problem", "It is not known whether your new row in student was saved");
    }

    @Test
    void aRefusalThatAnEarlierCommitWouldHaveForestalledEndsTheDoubt() {
        browser.intercept(COMMITS, "throw new Error();");
        browser.click("Edit");
        browser.type("[name=email]", "a=b@example.org");
        browser.click("Save");
        browser.awaitText("dialog .problem", "It is not known");
        browser.intercept(COMMITS, "");
        browser.click("Save");
        browser.awaitText("dialog .problem", "Nothing was saved. Another row");
        browser.click("Cancel");
        browser.click("memo");
        browser.awaitText("h1", "memo");
        assertThat(browser.texts(".problem")).isEmpty();
    }

    @Test
    void whatIsKeptOtherwiseThanTypedIsSaidAndCanBeUndone() {
        browser.click("Edit");
        for (String[] typed : new String[][] {
            {"1250e-2", ""},
            {"0e-9", ""},
            {"-4e-3", "0.00"},
            {"5e-3", "0.01"},
            {"1e-999999999", "0.00"},
            {"-9.999", "-10.00"},
            {"1.23456e1", "12.35"}
        }) {
            browser.type("[name=fee]", typed[0]);
            assertThat(warningOf("fee"))
                    .isEqualTo(typed[1].isEmpty() ? "" : "It will be rounded to 2 decimals: " + typed[1] + ".");
        }
        browser.type("[name=born]", "2025-02-29\n");
        browser.awaitText("dialog .problem", "there is no such day");
        browser.type("[name=born]", "2024-02-29\n");
        browser.awaitText("td", "12.35");
        browser.click("Undo");
        browser.awaitText("td", "12.50");

        browser.click("sample");
        browser.awaitText("h1", "sample");
        browser.click("Add a row");
        browser.type("[name=weight]", "0.1");
        assertThat(warningOf("weight")).isEmpty();
        browser.type("[name=weight]", "1e-400");
        assertThat(warningOf("weight")).isEqualTo("It will be rounded to 0.");
        browser.type("[name=taken]", "2025-06-30T14:05:00.123456789");
        assertThat(warningOf("taken")).contains("cut to 6 decimals");
        browser.type("[name=name]", "one\n");
        browser.awaitText("td", "14:05:00.123456");
        browser.click("Undo");
        browser.awaitText(".note", "No rows");
    }

    @Test
    void aNewRowGetsTheTimeUnlessOneIsTyped() {
        browser.click("visit");
        browser.awaitText("h1", "visit");
        browser.click("Add a row");
        browser.type("[name=day]", "2001-02-03");
        browser.type("[name=id]", "1\n");
        browser.awaitMatch("tr", "^1\\d{4}-.*T.*2001-02-03");
        browser.click("Undo");
        browser.awaitText(".note", "No rows");
    }

    @Test
    void aKeyThatNoAddressHasRoomForIsShownAndExplained() {
        registry.commit("office", "INSERT INTO sample (name) VALUES ('" + "é".repeat(40_000) + "')");
        browser.click("sample");
        browser.awaitText("td", "éé");
        browser.click("Why?");
        browser.awaitText(".entry", "Entered at office");
    }

    @Test
    void aPlaceholderIsNamedOnceHoweverManyLoadsOverlap() {
        registry.commit("home", "INSERT INTO result VALUES (1, 'LAW1', 5)");
        browser.click("exam");
        browser.awaitText("td", "LAW1");
        browser.intercept("/v1/query", "await new Promise(go => setTimeout(go, 300));");
        browser.click("Why?");
        browser.awaitText(".tree .self", "LAW1");
        assertThat(browser.texts("h1 .known")).containsExactly(" (code LAW1)");
    }

    private String warningOf(String column) {
        return browser.driver
                .findElement(By.cssSelector("[name=" + column + "] ~ .warning"))
                .getText();
    }
}

package org.crosswalk.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.openqa.selenium.By;
import org.openqa.selenium.interactions.Actions;

/** Where the console misleads, although it stores nothing wrong. */
@Timeout(240)
class OpenConsoleTest extends AtTheOffice {
    @Test
    @ExpectedToFail("a redraw moves another row's button under the pointer")
    void aClickEditsTheRowThatWasAimedAt() {
        browser.click("memo");
        registry.commit("office", "INSERT INTO memo (id, body) VALUES (2, 'late')");
        browser.awaitText("td", "late");
        new Actions(browser.driver)
                .moveToElement(browser.driver.findElement(By.cssSelector("[data-row]")))
                .perform();
        registry.commit("office", "INSERT INTO memo (id, body) VALUES (1, 'soon')");
        browser.awaitText("td", "soon");
        new Actions(browser.driver).click().perform();
        assertThat(browser.texts("dialog h1")).containsExactly("memo: id 2");
    }

    @Test
    @ExpectedToFail("a row is not found by the placeholder that its id has replaced")
    void whyFollowsARowToItsFilledId() {
        registry.commit("home", "INSERT INTO result VALUES (1, 'LAW1', 4)");
        browser.click("course");
        browser.awaitText("td", "LAW1");
        browser.click("Why?");
        browser.awaitText("th", "Entered in");
        registry.commit("office", "UPDATE course SET id = 7");
        browser.driver.navigate().refresh();
        browser.awaitMatch("main", "Entered in|does not show");
        assertThat(browser.texts("main .note")).doesNotContain("This peer does not show the row.");
    }

    @Test
    @ExpectedToFail("a deleted row is listed under its placeholder and under its filled id")
    void aDeletedRowIsListedOnce() {
        registry.commit("home", "INSERT INTO result VALUES (1, 'LAW1', 4)");
        registry.commit("office", "UPDATE course SET id = 7");
        registry.commit("office", "DELETE FROM exam");
        browser.click("Conflicts");
        browser.awaitText(".note", "which is all");
        assertThat(browser.texts("td:first-child"))
                .filteredOn(row -> row.contains("exam"))
                .hasSize(1);
    }
}

package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.interactions.Actions;

/** The console keeps track of a row that moves on the page, or gets its real id. */
@Timeout(240)
class ConsoleFollowsRowsTest extends AtTheOffice {
    @Test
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
    void alsoWhenARowAboveItGoes() {
        new Actions(browser.driver)
                .moveToElement(browser.driver
                        .findElements(By.cssSelector("[data-row]"))
                        .get(1))
                .perform();
        registry.commit(
                "office",
                "BEGIN; DELETE FROM student WHERE id = 1; UPDATE student SET fee = 777 WHERE id = 4321; COMMIT");
        browser.awaitText("td", "777");
        new Actions(browser.driver).click().perform();
        assertThat(browser.texts("dialog h1")).containsExactly("student: id 43");
    }

    @Test
    void anEditIsNotSavedToAnotherRowWithTheSameKeyAndValues() {
        registry.commit("office", "INSERT INTO memo (id, body) VALUES (1, 'alike'), (2, 'alike')");
        browser.click("memo");
        browser.awaitText("td", "alike");
        browser.driver.findElement(By.cssSelector("[data-row]")).click();
        browser.awaitText("dialog h1", "memo: id 1");
        browser.awaitRequest("/v1/births");
        registry.commit("office", "UPDATE memo SET id = 3 WHERE id = 1; UPDATE memo SET id = 1 WHERE id = 2");
        browser.driver.findElement(By.cssSelector("dialog [name=body]")).sendKeys("!");
        browser.click("Save");

        browser.awaitText("dialog", "has passed to another row");
        assertThat(registry.rows("office", "SELECT body FROM memo")).containsExactly("alike", "alike");
    }

    @Test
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

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE course SET id = 7; DELETE FROM exam", "DELETE FROM exam; UPDATE course SET id = 7"})
    void aDeletedRowIsListedOnce(String edits) {
        registry.commit("home", "INSERT INTO result VALUES (1, 'LAW1', 4)");
        registry.commit("office", edits);
        browser.click("Conflicts");
        browser.awaitText(".note", "which is all");
        assertThat(browser.texts("td:first-child"))
                .filteredOn(row -> row.contains("exam"))
                .hasSize(1);
    }
}

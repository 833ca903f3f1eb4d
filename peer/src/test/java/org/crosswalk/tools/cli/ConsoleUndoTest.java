package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The button that takes back an override, on pages that are loaded again and again. */
@Timeout(240)
class ConsoleUndoTest extends WithRegistry {
    @AutoClose
    private Browser browser;

    @Override
    Path network() {
        return Path.of("src/test/resources/networks/bands");
    }

    @BeforeEach
    void override() throws IOException {
        registry.commit("north", "INSERT INTO exam VALUES (1, '2025-06-30', 71)");
        registry.commit("west", "UPDATE result SET band = 9");
        browser = new Browser();
        browser.signIn(registry, "west");
        browser.click("Conflicts");
        browser.awaitText("td", "Undo");
    }

    @Test
    void itGoesByTheLatestLoadOfItsPage() {
        registry.commit("west", "UPDATE result SET note = 'late'");
        browser.awaitText("[data-seen*=late]", "Undo");
        browser.click("Undo");
        browser.awaitText(".note", "None found");
        assertThat(registry.rows("west", "SELECT band, note FROM result")).containsExactly("7,late");
    }

    @Test
    void laterCorrectionsAreOfferedNewestFirst() {
        String second = registry.commit("west", "UPDATE result SET band = 8");
        String third = registry.commit("west", "UPDATE result SET band = NULL");
        for (String[] step : new String[][] {{"null", third}, {"8", second}}) {
            browser.awaitText("[data-seen*='\"band\":" + step[0] + "']", "Undo");
            browser.click("Undo");
            browser.awaitText(".problem", step[1] + " has edited");
            browser.click("Undo " + step[1]);
        }
        browser.awaitText("[data-seen*='\"band\":9']", "Undo");
        browser.click("Undo");
        browser.awaitText(".note", "None found");
        assertThat(registry.rows("west", "SELECT band FROM result")).containsExactly("7");
    }

    @Test
    void theFocusStaysWithItsRowAmongThoseOfOneTransaction() {
        registry.commit(
                "north", "INSERT INTO exam VALUES (2, '2025-06-30', 71), (3, '2025-06-30', 71), (4, '2025-06-30', 71)");
        registry.commit("west", "UPDATE result SET band = 8 WHERE id IN (2, 3)");
        browser.awaitMatch("tbody", "(?s)(Undo.*){3}");
        browser.driver.executeScript("document.querySelectorAll('td button')[2].focus()");
        registry.commit("west", "UPDATE result SET band = 8 WHERE id = 4");
        browser.awaitMatch("tbody", "(?s)(Undo.*){4}");
        browser.driver.switchTo().activeElement().sendKeys("\n");
        browser.awaitMatch("tbody", "(?s)^(?:(?:(?!Undo).)*Undo){3}$");
        assertThat(registry.rows("west", "SELECT band FROM result ORDER BY id")).containsExactly("9", "8", "7", "8");
    }

    @Test
    void aDoubleClickTakesBackOneEdit() {
        registry.commit("north", "INSERT INTO exam VALUES (2, '2025-06-30', 71)");
        registry.commit("west", "UPDATE result SET band = 8 WHERE id = 2");
        browser.awaitText("td", "8");
        browser.click("Undo");
        browser.awaitMatch("tbody", "(?s)^(?:(?!Undo).)*Undo$");
        browser.intercept("/v1/transactions", "window.undos++;");
        Object undos = browser.driver.executeScript("""
            window.undos = 0;
            document.querySelector('td button').dispatchEvent(new MouseEvent('click', {detail: 2}));
            return window.undos;""");
        assertThat(undos).isEqualTo(0L);
        assertThat(registry.rows("west", "SELECT band FROM result ORDER BY id")).containsExactly("7", "8");
    }

    @Test
    void itNamesEveryValueThatItTakesBack() {
        registry.commit("north", "INSERT INTO exam VALUES (2, '2025-06-30', 71)");
        registry.commit("west", "UPDATE result SET band = 8, note = 'late' WHERE id = 2");
        String undo = "[data-seen*=late] button";
        browser.clickOn(undo);
        assertThat(browser.awaitQuestion().getText()).contains("band 8", "note late");
        browser.awaitQuestion().dismiss();
        assertThat(registry.rows("west", "SELECT band FROM result WHERE id = 2"))
                .containsExactly("8");
        browser.clickOn(undo);
        browser.awaitQuestion().accept();
        browser.awaitMatch(".notices", "Undone in .*band was 8, and is now 7.*note was late");
    }

    @Test
    void aLostAnswerLeavesADoubtThatOutlastsItsButton() {
        browser.intercept("/v1/transactions", "await send(); throw new Error();");
        browser.click("Undo");
        browser.awaitText(".note", "None found");
        browser.awaitMatch("main .problem", "It is not known whether your edit of result id 1.* was undone");
    }

    @Test
    void itsRefusalStaysOnALivePage() {
        browser.clickOn("td a");
        browser.awaitText("th", "Entered in");
        browser.intercept("/v1/", """
                if (url.includes('transactions')) return Response.json({error: {code: 'overloaded', message: 'Busy.'}}, {status: 503});
                if (url.includes('why')) window.loads++;""");
        browser.click("Undo");
        browser.awaitText("main .problem", "Busy.");
        browser.driver.executeAsyncScript(
                "window.loads = 0; const wait = () => loads > 2 ? arguments[0]() : setTimeout(wait, 50); wait()");
        assertThat(browser.texts("main .problem")).containsExactly("Nothing was undone. Busy.");
    }
}

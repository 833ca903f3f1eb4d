package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A page shows the present rows, or a warning that is in sight. */
@Timeout(240)
class ConsoleFreshnessTest extends AtTheOffice {
    private static final String SKIP_A_MINUTE =
            "const now = performance.now.bind(performance); performance.now = () => now() + 60_000;";

    @Test
    void aStatusThatLooksTheSameDoesNotKeepOldRows() {
        browser.intercept(
                "/v1/status", "window.looks++; return new Response(window.same ??= await (await send()).text());");
        browser.driver.executeAsyncScript(
                "window.looks = 0; const wait = () => looks > 2 ? arguments[0]() : setTimeout(wait, 50); wait()");
        rename("Ada Jones");
        browser.awaitText("td", "Ada Jones");
    }

    @Test
    void aLoadThatWaitedForAFrozenPeerIsNotTakenForASlowOne() {
        browser.driver.executeScript("window.frozen = new Promise(thaw => window.thaw = thaw)");
        browser.intercept("/v1/", "await frozen;");
        browser.awaitText("header", "is not answering");
        browser.type("[type=search]", "Ada\n");
        browser.awaitText(".note", "Searching");
        browser.driver.executeScript(SKIP_A_MINUTE + "thaw()");
        browser.awaitText(".note", "Rows 1 to 1");
        rename("Ada Jones");
        browser.awaitText("td", "Ada Jones");
    }

    @Test
    void aSlowPageSaysThatItLagsUntilItIsLoadedAgain() {
        browser.intercept("/v1/query", "window.fetch = plain;" + SKIP_A_MINUTE);
        rename("Ada Jones");
        browser.awaitText("td", "Ada Jones");
        rename("Ada Brown");
        browser.awaitText("header.waiting", "may be out of date");
        browser.click("Filter");
        browser.awaitText("td", "Ada Brown");
        browser.awaitMatch("header .summary", "^\\d");
    }

    @Test
    void theBarAndTheNoticeStayInSightAndANewPageStartsAtItsTop() throws IOException {
        registry.commit("office", """
                INSERT INTO student (id, name) WITH RECURSIVE n(i) AS (SELECT 100 UNION ALL SELECT i + 1 FROM n WHERE i < 160)
                SELECT i, 'Cy' FROM n""");
        browser.driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", 1000, "height", 500, "deviceScaleFactor", 1, "mobile", false));
        browser.awaitText(".note", "Rows 1 to 25");
        browser.click("Next");
        browser.awaitText(".note", "Rows 26 to 50");
        assertThat(browser.driver.executeScript("return scrollY")).isEqualTo(0L);

        browser.clickOn("tr:last-child button");
        browser.type("[name=name]", "Di\n");
        browser.awaitText("td", "Di");
        registry.stop("office");
        browser.awaitText("header", "does not answer");
        browser.screenshot("scrolled");
        assertThat(browser.places("thead").getFirst().y).isNegative();
        assertThat(browser.places("header, .notices button")).hasSize(2).allMatch(place -> place.y >= 0);
    }

    private void rename(String name) {
        registry.commit("office", "UPDATE student SET name = '" + name + "' WHERE id = 1");
    }
}

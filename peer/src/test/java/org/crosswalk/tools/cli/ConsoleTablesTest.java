package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.crosswalk.host.client.Addresses;
import org.crosswalk.host.credentials.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.Rectangle;

/** Finding and reading rows. */
@Timeout(240)
class ConsoleTablesTest extends AtTheOffice {
    @Test
    void aWordWithoutAccentsFindsThoseWith() {
        registry.commit("office", "INSERT INTO student (id, name) VALUES (5, 'Émile Müller'), (6, 'Emile Muller')");
        browser.type("[type=search]", "emile muller\n");
        browser.awaitText(".note", "Rows 1 to 2 with");
        browser.type("[type=search]", "müller\n");
        browser.awaitText(".note", "Rows 1 to 1 with");
    }

    @Test
    void theFilterFindsNumbersAndWordsAndStillTakesSql() {
        assertFinds("4321", "with “4321”", "4321");
        assertFinds("43", "with “43”", "43");
        assertFinds("Smith", "with “Smith”", "1", "4321");
        assertFinds("smith ÅSA", "with “smith” and “ÅSA”", "4321");
        assertFinds("O'Brien", "with “O'Brien”", "43");
        assertFinds("2001-02", "with “2001-02”", "1");
        assertFinds("12,5", "with “12,5”", "1");
        assertFinds("%", "with “%”");
        assertFinds("name", "with “name”");
        assertFinds("\"a=b\"", "with “a=b”", "43");
        assertFinds("id < 50 -- the early ones", "where id < 50", "1", "43");
        assertFinds("born is not null", "where born is not null", "1");
        assertFinds("NOT active", "where NOT active", "4321");
        browser.type("[type=search]", "nmae = 'Ada'\n");
        browser.awaitText(".problem", "there is no column nmae");
        browser.type("[type=search]", "fee >\n");
        browser.awaitText(".problem", "it is not complete");
    }

    @Test
    void theFilterAndThePageSurviveBackAndAReload() {
        registry.commit("office", """
                INSERT INTO student (id, name)
                WITH RECURSIVE n(i) AS (SELECT 100 UNION ALL SELECT i + 1 FROM n WHERE i < 129) SELECT i, 'Jo/nes' FROM n""");
        browser.type("[type=search]", "Jo/nes\n");
        browser.awaitText(".note", "Rows 1 to 25 with “Jo/nes”");
        browser.click("Next");
        browser.awaitText(".note", "Rows 26 to 30 with");
        browser.click("Why?");
        browser.awaitText("h1", "student: id 125");
        browser.driver.navigate().back();
        browser.awaitText(".note", "Rows 26 to 30 with “Jo/nes”");
        browser.driver.navigate().refresh();
        browser.awaitText(".note", "Rows 26 to 30 with “Jo/nes”");
        assertThat(browser.valueOf("[type=search]")).isEqualTo("Jo/nes");
        browser.driver.navigate().back();
        browser.awaitText(".note", "Rows 1 to 25 with “Jo/nes”");
    }

    @Test
    void aPlaceholderIsShownAndFoundByTheUniqueValuesOfItsRow() {
        registry.commit("home", "INSERT INTO result VALUES (1, 'LAW1', 7), (43, 'ART1', 8)");
        browser.click("exam");
        browser.awaitMatch("tr", "^1\\?\\w{8} \\(code LAW1\\)7");
        browser.awaitMatch("tr", "^43\\?\\w{8} \\(code ART1\\)8");
        assertFinds("art1", "with “art1”", "43");
        browser.click("Edit");
        browser.awaitText("dialog h1", "(code ART1)");
        browser.click("Cancel");
        browser.click("Why?");
        browser.awaitText("h1", "(code ART1)");

        registry.commit("home", "INSERT INTO result VALUES (99, 'BIO1', 7)");
        browser.click("Holds");
        browser.awaitMatch("td a", "student 99, course \\?\\w{8} \\(code BIO1\\)");
    }

    @Test
    void spacesAtTheEndsOfATextCanBeSeen() {
        registry.commit("office", "INSERT INTO notice VALUES (1, 'Ada'), (2, ' Ada'), (3, 'Ada\u00a0'), (4, '')");
        browser.click("notice");
        browser.awaitText("tr", "4empty text");
        List<Rectangle> bodies = browser.places("td:nth-child(2) .value");
        assertThat(bodies.get(1).width).isGreaterThan(bodies.get(0).width);
        assertThat(browser.places(".blanks"))
                .hasSize(2)
                .allSatisfy(mark -> assertThat(mark.width).isGreaterThan(5));
        browser.click("Edit");
        browser.type("[name=body]", "Ada ");
        browser.awaitText("dialog .warning", "Ends with a space");
    }

    @Test
    void aReadOnlyTokenIsOfferedNothingThatWrites() throws IOException {
        registry.commit("home", "INSERT INTO notice VALUES (1, 'Closed')");
        registry.commit("office", "UPDATE notice SET body = 'Open'");
        browser.click("Sign out");
        browser.awaitText(".sign-in h1", "office");
        assertThat(browser.driver.getTitle()).startsWith("office");
        browser.type("input", Credentials.of(registry.folder, "office").readToken() + "\n");
        browser.awaitText("header", "Read-only");
        browser.click("notice");
        browser.awaitText("td", "Open");
        assertThat(browser.texts("button, [role=switch]")).containsExactly("Sign out", "Filter", "Previous", "Next");
        browser.click("Why?");
        browser.awaitText("td", "replaced it");
        assertThat(browser.texts("button")).doesNotContain("Undo");
        browser.click("Conflicts");
        browser.awaitText(".note", "which is all");
        assertThat(browser.texts("button")).containsExactly("Sign out", "Previous", "Next");
    }

    @Test
    void theLinkOfAHoldThatWaitsForAPeerLeadsToItsTable() {
        registry.ok("offline", "relay");
        registry.commit("home", "INSERT INTO notice VALUES (1, 'Closed')");
        browser.click("Holds");
        browser.awaitText("td", "relay to hear from home");
        browser.clickOn("td a");
        browser.awaitText("h1", "notice");
        browser.awaitText(".note", "No rows");
        registry.ok("online", "relay");
        browser.awaitText("td", "Closed");
    }

    @Test
    void conflictsComeAndGoWhileThePageIsOpen() {
        registry.commit("home", "INSERT INTO notice VALUES (1, 'Closed')");
        browser.click("Conflicts");
        browser.awaitText(".note", "None found");
        String override = registry.commit("office", "UPDATE notice SET body = 'Open'");
        browser.awaitText("td", "Closed");
        registry.ok("undo", override);
        browser.awaitText(".note", "None found");
    }

    @Test
    void onAPhoneTheButtonsAndLinksAreOnTheScreen() throws IOException {
        registry.commit("home", "INSERT INTO notice VALUES (1, 'Closed')");
        registry.commit("office", "UPDATE notice SET body = 'Open'");
        browser.becomePhone();
        browser.driver.get(Addresses.apiUri(registry.network.peer("office")) + "/#table/student");
        browser.awaitText("td", "Ada Smith");
        assertOnScreen("td a, td button, td .value");
        browser.screenshot("phone-rows");
        browser.click("Conflicts");
        browser.awaitText("td", "replaced it");
        assertOnScreen("td a, td button");
        browser.screenshot("phone-conflicts");
        browser.clickOn("td a");
        browser.awaitText(".entry", "Entered at home");
        assertOnScreen(".card");
    }

    private void assertOnScreen(String selector) {
        assertThat(browser.places(selector))
                .isNotEmpty()
                .allSatisfy(place -> assertThat(place.x + place.width).isBetween(1, Browser.PHONE_WIDTH));
    }

    private void assertFinds(String typed, String reading, String... ids) {
        browser.type("[type=search]", typed + "\n");
        browser.awaitText(".note", reading);
        assertThat(browser.texts("td:first-child")).as(typed).containsExactly(ids);
    }
}

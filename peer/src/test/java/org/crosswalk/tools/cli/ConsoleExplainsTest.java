package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What the pages Why, Conflicts and Holds say is so. North's exams go by south to west. */
class ConsoleExplainsTest extends WithOwnNetwork {
    private static final String EXAM = "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER %s);";

    @AutoClose
    private final Browser browser = new Browser();

    @BeforeEach
    void enter() throws Exception {
        campus("north", EXAM.formatted(""));
        campus("south", EXAM.formatted("CHECK (grade <= 10)"));
        campus("west", EXAM.formatted(""));
        start("""
                mapping early: north.exam(id: i, grade: g), i < 100 -> south.exam(id: i, grade: g).
                mapping late: north.exam(id: i, grade: g), i >= 100 -> south.exam(id: i, grade: g).
                mapping onward: south.exam(id: i, grade: g) -> west.exam(id: i, grade: g).""");
        registry.commit("north", "INSERT INTO exam VALUES (1, 7), (100, 7)");
    }

    private void openWhyAtWest(int id) throws IOException {
        browser.signIn(registry, "west");
        browser.openWhy("exam", "{'id':" + id + "}");
        browser.awaitText(".card", "The route is a guess");
        for (String peer : List.of("south", "north")) {
            browser.type(
                    "[data-peer=" + peer + "] input",
                    Credentials.of(registry.folder, peer).readToken() + "\n");
            browser.awaitMatch(".card:has(.premise) strong", peer);
        }
    }

    @Test
    void theRouteIsTheOneThatWasTaken() throws IOException {
        openWhyAtWest(100);
        assertThat(browser.texts(".way span")).containsExactly("onward", "late");

        browser.openWhy("exam", "{'id':1}");
        browser.awaitText(".way span", "early");
    }

    @Test
    void aFormerValueIsMarked() throws IOException {
        registry.ok("offline", "west");
        registry.commit("north", "UPDATE exam SET grade = 9");

        openWhyAtWest(1);

        assertThat(browser.texts(".premise del")).containsExactly("grade 7", "grade 7");
    }

    @Test
    void anOrphanHasAReasonAndCanBeUndoneOnceItIsEnteredAgain() throws IOException {
        registry.ok("offline", "south");
        registry.commit("north", "DELETE FROM exam WHERE id = 1");
        registry.commit("south", "UPDATE exam SET grade = 9 WHERE id = 1");
        registry.ok("online", "south");
        registry.ok("wait");
        registry.commit("south", "INSERT INTO exam VALUES (1, 9)");
        browser.signIn(registry, "south");
        browser.click("Conflicts");
        browser.awaitText("td", "no longer there");

        browser.click("Undo");

        browser.awaitText(".note", "None found");
        assertThat(registry.rows("south", "SELECT grade FROM exam WHERE id = 1"))
                .containsExactly("9");
    }

    @Test
    void backLeadsToTheSamePageOfHolds() throws IOException {
        registry.commit(
                "north",
                IntStream.range(200, 251)
                        .mapToObj(id -> "INSERT INTO exam VALUES (" + id + ", 11)")
                        .collect(Collectors.joining(";")));
        browser.signIn(registry, "south");
        browser.click("Holds");
        browser.awaitText("td", "id 200");
        browser.click("Next");
        browser.awaitText("td", "id 250");
        browser.clickOn("td a");
        browser.awaitText("th", "Entered in");

        browser.driver.navigate().back();

        browser.awaitText("td a", "id 250");
    }

    @Test
    void theSwitchKeepsTheFocus() throws Exception {
        browser.signIn(registry, "south");
        browser.driver.executeScript("document.querySelector('[role=switch]').focus()");
        PeerClient south = PeerClient.of(registry.folder, registry.network.peer("south"));

        for (boolean isOffline : new boolean[] {true, false}) {
            browser.driver.switchTo().activeElement().sendKeys(" ");
            TestNetwork.await(
                    "the switch has acted",
                    () -> south.get("/v1/status").path("offline").asBoolean() == isOffline);
        }
    }

    @Test
    void aHoldGivesItsPresentReason() {
        String first = registry.commit("north", "INSERT INTO exam VALUES (2, 11)");
        registry.commit("north", "UPDATE exam SET grade = 12 WHERE id = 2");

        assertThat(registry.ok("held", "south"))
                .contains("grade = 12", "in this row is " + first)
                .doesNotContain("grade = 11");
    }

    @Test
    void theOpenPageFollowsAHoldsReason() throws IOException {
        String entered = registry.commit("north", "INSERT INTO exam VALUES (2, 11)");
        browser.signIn(registry, "south");
        browser.click("Holds");
        browser.awaitMatch("td", "grade (= )?11\\b");

        registry.commit("north", "UPDATE exam SET grade = 12 WHERE id = 2");

        browser.awaitMatch("tbody tr:first-child td", "grade (= )?12\\b");
        browser.awaitText("tbody tr:nth-child(2) td", entered);
        assertThat(browser.texts("td")).noneMatch(text -> text.matches(".*grade (= )?11\\b.*"));
    }
}

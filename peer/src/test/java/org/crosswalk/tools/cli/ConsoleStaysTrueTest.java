package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.crosswalk.host.credentials.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.Alert;

/** What the console says of other peers while they change. */
@Timeout(240)
class ConsoleStaysTrueTest extends WithConsortium {
    @Test
    void aDeleteThatReachesTheOriginIsCalledFinal() throws IOException {
        registry.commit("north", "INSERT INTO exam VALUES (1, 'LAW1', 9)");
        try (Browser browser = new Browser()) {
            browser.signIn(registry, "laptop");
            browser.click("Edit");
            browser.click("Delete");
            Alert question = browser.awaitQuestion();
            assertThat(question.getText()).contains("deleted at north too", "cannot be undone");
            question.accept();
            browser.awaitText(".note", "Deleted as");
            assertThat(browser.texts("button")).doesNotContain("Undo");
        }
    }

    @Test
    void anotherPeersRowsAreAskedForAgainAndShowNoEcho() throws Exception {
        registry.commit("laptop", "INSERT INTO grade VALUES (1, 'LAW1', 7)");
        try (Browser browser = new Browser()) {
            browser.signIn(registry, "south");
            browser.click("exam");
            browser.awaitText("td", "70");
            browser.click("Why?");
            browser.type("[data-peer=north] input", readToken("north"));
            browser.awaitText(".premise", "grade 7");
            registry.ok("offline", "laptop");
            registry.ok("sql", "laptop", "UPDATE grade SET grade = 3");
            registry.commit("north", "UPDATE exam SET grade = 9");
            browser.awaitText(".premise", "grade 9");
            assertThat(browser.texts(".premise")).noneMatch(text -> text.contains("grade 10"));

            registry.stop("north");
            browser.awaitText(".card .problem", "north does not answer");
            registry.restart("north", scratch.resolve("north"));
            browser.awaitText(".premise", "grade 9");
        }
    }

    @Test
    void theNetworkPageSaysWhatIsWrongWithItsCentreAndFollowsItsAddress() throws IOException {
        try (Browser browser = new Browser()) {
            browser.signIn(registry, "south");
            browser.driver.get(browser.driver.getCurrentUrl().replaceFirst("#.*", "#network/north"));
            browser.type("[data-peer=north] input", readToken("north"));
            browser.awaitText(".node.connected", "laptop");
            String north = ":" + registry.network.peer("north").api().port() + "/";
            browser.intercept(north, "await new Promise(go => window.go = go);");
            browser.awaitText("main .problem", "north is not answering");
            assertThat(browser.texts(".node.connected")).isEmpty();
            browser.intercept(north, "");
            browser.driver.executeScript("go()");
            registry.ok("offline", "north");
            browser.awaitText("main .problem", "north: Offline");

            int west = registry.network.peer("west").api().port();
            browser.intercept(
                    "/v1/network",
                    "return new Response((await (await send()).text()).replace('%s', ':%d'));"
                            .formatted(north.replace("/", ""), west));
            browser.awaitText("main .problem", "not a token of north");
        }
    }

    @Test
    void anOrphanStaysListedWhenAnotherRowTakesItsKey() throws IOException {
        registry.commit("north", "INSERT INTO exam VALUES (1, 'LAW7', 7)");
        registry.ok("offline", "laptop");
        registry.commit("north", "DELETE FROM exam");
        registry.ok("sql", "laptop", "UPDATE grade SET grade = 3");
        registry.commit("north", "INSERT INTO exam VALUES (1, 'LAW7', 5)");
        registry.ok("online", "laptop");
        registry.ok("wait");
        try (Browser browser = new Browser()) {
            browser.signIn(registry, "laptop");
            browser.click("Conflicts");
            browser.awaitMatch("tr", "LAW7grade53.*orphaned");
        }
    }

    @Test
    void aLastPageWithoutConflictsDoesNotSayThatThereAreNone() throws IOException {
        registry.commit("north", """
                INSERT INTO student WITH RECURSIVE n(i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM n WHERE i < 33)
                SELECT i, 'Cy', 'Law' FROM n;
                INSERT INTO enrolment SELECT id, 'south' FROM student WHERE id >= 10;
                INSERT INTO exam SELECT student, 'LAW1', 5 FROM enrolment""");
        registry.commit("south", "UPDATE student SET name = 'Di'");
        try (Browser browser = new Browser()) {
            browser.signIn(registry, "south");
            browser.click("Conflicts");
            browser.awaitText("td", "id 33");
            browser.clickOn("main .bar button:last-of-type:enabled");
            browser.awaitText(".note", "No more.");
        }
    }

    private String readToken(String peer) throws IOException {
        return Credentials.of(registry.folder, peer).readToken() + "\n";
    }
}

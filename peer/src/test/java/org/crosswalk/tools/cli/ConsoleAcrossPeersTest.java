package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.host.credentials.Credentials;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.By;

@Timeout(240)
class ConsoleAcrossPeersTest extends WithConsortium {
    @Test
    void aGradeIsFollowedThroughThePeersWhoseTokensAreGiven() throws IOException {
        registry.commit("north", "INSERT INTO exam VALUES (1, 'LAW1', 9)");
        String correction = registry.commit("laptop", "UPDATE grade SET grade = 7");
        registry.stop("laptop");
        try (Browser browser = new Browser()) {
            browser.signIn(registry, "west");
            browser.click("result");
            browser.click("Why?");
            browser.awaitText(".entry", correction);
            browser.type("[data-peer=south] input", readToken("west"));
            browser.awaitText(".card .problem", "not a token of south");
            assertThat(browser.driver.findElements(By.className("premise"))).isEmpty();

            browser.type("[data-peer=south] input", readToken("south"));
            browser.awaitText(".premise", "scale: letter B");
            browser.awaitText(".premise span", "mark 70");
            browser.type("[data-peer=north] input", readToken("north"));
            browser.awaitText(".premise", "enrolment: student 1, campus south");
            browser.awaitText(".premise del", "grade 9");
            browser.type("[data-peer=laptop] input", readToken("laptop"));
            browser.awaitText(".card .problem", "laptop does not answer");
            browser.screenshot("provenance");

            browser.driver.get(browser.driver.getCurrentUrl().replaceFirst("#.*", "#network/north"));
            browser.awaitText(".node.cut", "laptop");
            browser.awaitText(".node.connected", "south");
        }
    }

    @Test
    void aGradeThatLostIsNotMarkedAsShownBecauseItsRowIs() throws IOException {
        registry.ok("offline", "laptop");
        registry.ok("sql", "laptop", "INSERT INTO grade VALUES (1, 'LAW1', 5)");
        registry.commit("north", "INSERT INTO exam VALUES (1, 'LAW1', 9)");
        registry.ok("online", "laptop");
        registry.ok("wait");
        try (Browser browser = new Browser()) {
            browser.signIn(registry, "north");
            browser.click("exam");
            browser.awaitText("td", "LAW1");
            browser.click("Why?");
            browser.awaitText(".entry", "Entered at laptop");
            assertThat(browser.texts(".entry .fate")).contains("grade 5 lost", "grade 9 shown");
            assertThat(browser.texts("li.lost > .way span")).containsExactly("laptop_to_north");
            browser.awaitMatch(".waiting .summary", "1 row entered twice with different values, see Conflicts$");
            browser.screenshot("lost");

            registry.commit("south", "UPDATE exam SET mark = 70");

            browser.signIn(registry, "west");
            browser.click("result");
            browser.awaitText("td", "LAW1");
            browser.click("Why?");
            browser.awaitMatch("li.bare .entry", "Entered at north.*none of its values");
        }
    }

    @Test
    void aDeletedDerivedRowIsBroughtBackAndFollowsItsOriginAgain() throws IOException {
        registry.commit("north", "INSERT INTO exam VALUES (1, 'LAW1', 7)");
        registry.commit("west", "DELETE FROM result");
        try (Browser browser = new Browser()) {
            browser.signIn(registry, "west");
            browser.click("Conflicts");
            browser.awaitText("td", "deleted it");
            browser.click("Undo");
            browser.awaitText(".note", "None found");
        }
        registry.commit("north", "UPDATE exam SET grade = 9");
        assertThat(registry.rows("west", "SELECT * FROM result")).containsExactly("1,LAW1,A");
    }

    @Test
    void anOverrideOfAGradeThatWasOftenCorrectedIsListed() throws IOException {
        registry.commit("north", "INSERT INTO exam VALUES (1, 'LAW1', 1)");
        for (int grade = 2; grade <= 6; grade++) {
            registry.commit("north", "UPDATE exam SET grade = " + grade);
        }
        registry.commit("south", "UPDATE exam SET mark = 95");
        try (Browser browser = new Browser()) {
            browser.signIn(registry, "south");
            browser.click("Conflicts");
            browser.awaitText(".note", "which is all");
            assertThat(browser.texts("tr")).anyMatch(line -> line.matches(".*mark9560.*overridden.*Undo"));
        }
    }

    @Test
    void conflictsFarIntoATableAreFoundAndPaged() throws IOException {
        registry.commit("north", """
                INSERT INTO exam WITH RECURSIVE n(i) AS (SELECT 1000 UNION ALL SELECT i + 1 FROM n WHERE i < 5499)
                SELECT 2, 'LAW' || i, 5 FROM n""");
        registry.commit("laptop", "UPDATE grade SET grade = 9 WHERE course >= 'LAW5470'");
        try (Browser browser = new Browser()) {
            browser.signIn(registry, "north");
            browser.click("Conflicts");
            browser.awaitText("td", "LAW5494");
            assertThat(browser.places("td .lost")).hasSize(25);
            browser.click("Next");
            browser.awaitText(".note", "4,503 rows searched, which is all");
            assertThat(browser.places("td .lost")).hasSize(5);
        }
    }

    @Test
    void aReturningLaptopSaysHowMuchIsStillToCome() throws IOException {
        int missed = 30_000;
        Path sheet = Files.write(
                scratch.resolve("sheet.csv"),
                Stream.concat(
                                Stream.of("student,course,grade"),
                                IntStream.range(0, missed).mapToObj(i -> "2,LAW" + i + ",5"))
                        .toList());
        try (Browser browser = new Browser()) {
            browser.signIn(registry, "laptop");
            browser.click("Work offline");
            browser.awaitText("header.offline", "0 to send");
            registry.ok("sql", "laptop", "INSERT INTO grade VALUES (1, 'LAW1', 8)");
            browser.awaitText("header.offline", "1 to send");
            registry.ok("import", "north", "exam", sheet, "--batch", 100);
            browser.click("Work offline");
            browser.awaitMatch("header", "[1-9][0-9,]* to receive");
            browser.screenshot("catching-up");
            registry.ok("wait");
            browser.awaitText("header", "nothing left to do");
            assertThat(browser.driver.findElement(By.tagName("progress")).isDisplayed())
                    .isFalse();
        }
        assertThat(registry.rows("laptop", "SELECT count(*) FROM grade")).containsExactly(String.valueOf(missed + 1));
    }

    private String readToken(String peer) throws IOException {
        return Credentials.of(registry.folder, peer).readToken() + "\n";
    }
}

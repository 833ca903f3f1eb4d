package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.crosswalk.host.credentials.Credentials;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.Keys;
import org.openqa.selenium.interactions.Actions;

/** A clerk's ordinary work on the example consortium loses no grade, and is told truly. */
@Timeout(240)
class ConsoleOfGradesTest extends WithRegistry {
    @AutoClose
    private final Browser browser = new Browser();

    @Override
    Path network() {
        return Path.of("../examples/consortium");
    }

    @BeforeEach
    void enter() {
        registry.commit("south", "INSERT INTO scale VALUES ('A', 0, 100); INSERT INTO course VALUES (5, 'ART1')");
        registry.commit("west", "INSERT INTO recognised VALUES ('LAW1'), ('ART1'); INSERT INTO worth VALUES ('A', 9)");
        registry.commit("north", """
                INSERT INTO student VALUES (1, 'Ada', 'Law'), (2, 'Bo', 'Law'), (3, 'Cy', 'Law');
                INSERT INTO enrolment VALUES (1, 'south'), (2, 'south');
                INSERT INTO exam VALUES (1, 'LAW1', 7)""");
    }

    private void press(CharSequence... keys) {
        new Actions(browser.driver).sendKeys(keys).perform();
    }

    private void beginAGrade() throws IOException {
        browser.signIn(registry, "north");
        browser.click("exam");
        browser.awaitText("td", "LAW1");
        browser.click("Add a row");
        browser.awaitText("dialog", "New row");
        press("2\tART 1\t8");
    }

    @Test
    void enterJustAfterASaveOpensTheNextRow() throws IOException {
        beginAGrade();
        // The page's timers stand still, so that the next Enter comes at once, however slow the machine is.
        browser.driver.executeScript("window.setTimeout = () => 0");
        press(Keys.ENTER);
        browser.awaitText(".note", "Saved as");

        press(Keys.ENTER, "3\tART 1\t6", Keys.ENTER);

        browser.awaitMatch(".note", "Saved as .*student 3");
        assertThat(registry.rows("north", "SELECT grade FROM exam WHERE course = 'ART 1' ORDER BY student"))
                .containsExactly("8", "6");
    }

    @Test
    void typingWithNoFieldOpenPressesNoButton() throws IOException {
        beginAGrade();
        press(Keys.ENTER);
        browser.awaitText(".notices button", "Undo");

        press("3\tART 1\t6", Keys.ENTER);

        browser.awaitText(".problem", "was not entered");
        assertThat(registry.rows("north", "SELECT student FROM exam WHERE course = 'ART 1'"))
                .containsExactly("2");
    }

    @Test
    void theUndoBesideAValueBringsThatValueBack() throws IOException {
        String first = registry.commit("north", "UPDATE exam SET grade = 9");
        String second = registry.commit("north", "UPDATE exam SET grade = 4");
        browser.signIn(registry, "north");
        browser.openWhy("exam", "{'student':1,'course':'LAW1'}");
        browser.awaitText("td", first + " corrected it");

        browser.click("Undo");
        browser.click("Undo " + second);
        browser.awaitText("[data-seen*='\"grade\":9']", "Undo");
        browser.click("Undo");

        browser.awaitText(".notices", "grade was 9, and is now 7");
    }

    @Test
    void movingAnExamThatItsHomeWouldKeepAsksFirst() throws IOException {
        browser.signIn(registry, "south");
        browser.click("exam");
        browser.awaitText("td", "70");
        browser.click("Edit");
        browser.type("[name=course]", "5\n");

        assertThat(browser.awaitQuestion().getText()).contains("entered at north", "second row");
        browser.awaitQuestion().dismiss();

        registry.ok("wait");
        assertThat(registry.rows("north", "SELECT course FROM exam")).containsExactly("LAW1");
    }

    @Test
    void historyKeepsSwappedExamsApart() throws IOException {
        registry.commit("north", """
                INSERT INTO exam VALUES (1, 'X', 1); INSERT INTO exam VALUES (2, 'X', 2);
                BEGIN;
                UPDATE exam SET student = 3 WHERE student = 1 AND course = 'X';
                UPDATE exam SET student = 1 WHERE student = 2 AND course = 'X';
                UPDATE exam SET student = 2 WHERE student = 3 AND course = 'X';
                COMMIT""");
        browser.signIn(registry, "north");
        browser.openWhy("exam", "{'student':1,'course':'X'}");

        browser.awaitText(".history h2", "Another row had this key before");
        assertThat(browser.texts(".history ol"))
                .satisfiesExactly(
                        own -> assertThat(own)
                                .contains("grade: 2", "Given another key")
                                .doesNotContain("grade: 1"),
                        other -> assertThat(other).contains("grade: 1").doesNotContain("grade: 2"));
    }

    @Test
    void theNetworkPageShowsAnotherPeersHolds() throws IOException {
        registry.commit("north", "INSERT INTO exam VALUES (1, 'X', 1)");
        browser.signIn(registry, "north");
        browser.driver.executeScript("location.hash = '#network/west'");
        browser.type(
                "[data-peer=west] input",
                Credentials.of(registry.folder, "west").readToken() + "\n");

        browser.awaitMatch("main .problem", "west: .*1 transaction held");
    }

    @Test
    void aLaptopThatIsBackTellsWhatIsHeldAndWhatHasLost() throws IOException {
        registry.ok("offline", "laptop");
        browser.signIn(registry, "laptop");
        browser.awaitText("header", "Offline");
        browser.click("Edit");
        browser.type("[name=grade]", "8\n");
        browser.awaitText(".note", "Saved as");
        registry.commit("laptop", "INSERT INTO grade VALUES (9, 'LAW1', 5)");
        registry.commit("north", "UPDATE exam SET grade = 3");

        registry.ok("online", "laptop");

        browser.awaitText("header", "1 transaction from here held at north");
        browser.awaitMatch(".problem", "has lost .*student 1, course LAW1");
        browser.driver.navigate().refresh();
        browser.click("Holds");
        browser.awaitText(".problem", "north holds 1 transaction from here");
        browser.awaitText(".problem", "has lost");

        browser.click("Dismiss");
        registry.commit("north", "INSERT INTO student VALUES (9, 'Di', 'Law')");
        browser.awaitText("header", "nothing left to do here");
        assertThat(browser.texts(".notices .problem")).isEmpty();
    }

    @Test
    void whyNamesNoCampusThatHasOnlyRepeatedACoursesCode() {
        registry.commit("west", "INSERT INTO result VALUES (2, 'LAW1', 'A')");
        registry.commit("north", "INSERT INTO enrolment VALUES (3, 'south'); INSERT INTO exam VALUES (3, 'LAW1', 3)");

        assertThat(registry.ok("why", "west", "result", "student=3", "course=LAW1"))
                .containsPattern("code = 'LAW1' +north:")
                .doesNotContainPattern("code = 'LAW1' +west:");
    }
}

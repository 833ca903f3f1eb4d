package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The console of a peer process while things happen to it and to its neighbours. */
@Timeout(240)
class ConsoleBarTest {
    private static final String DONE = "nothing left to do";

    @AutoClose
    private Browser browser;

    private Site site;

    @BeforeEach
    void start(@TempDir Path scratch) throws Exception {
        TestNetwork network = new TestNetwork(scratch.resolve("network"))
                .campus("north")
                .campus("south")
                .campus("west")
                .students("north", "south")
                .students("north", "west");
        site = new Site(network.folder(), scratch.resolve("data"));
        site.up();
        browser = new Browser();
        browser.signIn(site.net(), network.read().peer("north"));
        browser.click("student");
        browser.awaitText("header", DONE);
    }

    @AfterEach
    void stop() {
        site.down();
    }

    @Test
    void editsBehindACutLinkOrOnOneDiskAreNotCalledDone() throws Exception {
        Site.run(0, "offline", site.net(), "south");
        browser.awaitText("header", "no link to south · nothing to send");
        enrol(1);
        awaitUnfinished("waiting to go to south$");

        Site.run(0, "offline", site.net(), "west");
        browser.awaitText("header", "0 of 2 links up");
        enrol(2);
        awaitUnfinished("waiting to go to south and west · 1 transaction on this disk alone");
        browser.screenshot("cut-off");

        Site.run(0, "online", site.net(), "south");
        Site.run(0, "online", site.net(), "west");
        browser.awaitText("header", DONE);
    }

    @Test
    void aPeerThatHangsIsNotCalledDone() throws Exception {
        Site.system("kill", "-STOP", site.pid("north"));
        try {
            awaitUnfinished("north is not answering");
        } finally {
            Site.system("kill", "-CONT", site.pid("north"));
        }
        browser.awaitText("header", DONE);
    }

    @Test
    void anErrorLeavesTheBarAndAnEditWithNoAnswerCanBeSentAgain() throws Exception {
        site.kill("north");
        browser.click("Work offline");
        browser.awaitText("header", "Could not go offline");
        browser.click("Add a row");
        browser.type("[name=id]", "1");
        browser.type("[name=name]", "Ada\n");
        browser.awaitText("dialog .problem", "It is not known whether this was saved");
        site.up();
        browser.click("Save");
        browser.awaitText("td", "Ada");
        browser.awaitMatch("header", DONE + " here" + "Work offline$");
    }

    @Test
    void aChangeOfTheDefinitionNeedsNoReload() throws Exception {
        enrol(1);
        Files.writeString(
                site.net().resolve("peers/north/schema.sql"),
                TestNetwork.SCHEMA + "ALTER TABLE student ADD room TEXT DEFAULT 'B12';"
                        + "CREATE TABLE prize (name TEXT PRIMARY KEY);");
        Site.run(0, "apply", site.net());
        browser.awaitText("td", "B12");
        browser.awaitText("nav", "prize");
    }

    private void enrol(int id) {
        Site.run(0, "sql", site.net(), "north", "INSERT INTO student VALUES (" + id + ", 'Ada')");
    }

    private void awaitUnfinished(String pattern) {
        browser.awaitMatch("header:is(.waiting, .trouble) .summary", pattern);
        assertThat(browser.texts("header")).singleElement().asString().doesNotContain(DONE);
    }
}

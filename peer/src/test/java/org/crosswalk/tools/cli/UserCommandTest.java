package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.crosswalk.tools.cli.Site.run;

import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.People;
import org.crosswalk.host.process.RunningPeer;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UserCommandTest extends WithClerks {
    @Test
    void aTokenLastsUntilItIsRemoved() throws Exception {
        Clerk ada = clerk("ada", GRADES, "read student");
        Clerk bo = clerk("bo", "read *");
        assertThat(run(0, "user", "list", registry.folder, "north")).contains("ada", GRADES, "read student", "bo");
        assertThat(registry.folder.resolve("secrets/north/people.json"))
                .content()
                .doesNotContain(ada.token());
        registry.restart("north", scratch.resolve("north"));
        assertThat(ada.get("/v1/status")).startsWith("200");
        try (Stream<String> stream = ada.stream("").body()) {
            run(0, "user", "remove", registry.folder, "north", "ada");
            assertThatThrownBy(stream::toList).isInstanceOf(UncheckedIOException.class);
        }
        assertThat(ada.get("/v1/status")).startsWith("401");
        assertThat(bo.get("/v1/status")).startsWith("200");
        assertThat(run(1, "user", "remove", registry.folder, "north", "ada")).contains("nobody named ada");
    }

    @Test
    void aMistakeAddsNobody() {
        Map.of(
                        "", "starts with read or write",
                        "edit exam", "starts with read or write",
                        "read exams", "no table exams",
                        "read exam(mark)", "no column mark",
                        "read * where mark = 1", "no column mark",
                        "read exam where grade", "type mismatch",
                        "read exam where grade = 1) OR (TRUE", "syntax error",
                        "read exam course = 'L101'", "syntax error")
                .forEach((right, cause) -> assertThat(run(
                                1, "user", "add", registry.folder, "north", "ada", "--may", "read fee", "--may", right))
                        .contains(cause));
        clerk("ada", GRADES);
        assertThat(run(1, "user", "add", registry.folder, "north", "Ada", "--may", "read *"))
                .contains("has a token already");
    }

    @Test
    void aDamagedFileOpensNothingAndIsNotWrittenOver() throws Exception {
        Clerk ada = clerk("ada", GRADES);
        assertThat(ada.get("/v1/status")).startsWith("200");
        Files.writeString(registry.folder.resolve("secrets/north/people.json"), "[{");
        assertThat(ada.get("/v1/status")).startsWith("401");
        assertThat(run(1, "user", "add", registry.folder, "north", "bo", "--may", "read *"))
                .contains("is damaged");
        assertThat(registry.rows("north", "SELECT count(*) FROM exam")).containsExactly("3");
    }

    @Test
    void peopleMoveWithThePeersFirstBundle() throws Exception {
        clerk("ada", GRADES);
        Path first = scratch.resolve("first");
        Path second = scratch.resolve("second");
        registry.stop("north");
        registry.ok("bundle", "north", first);
        assertThat(run(1, "user", "remove", registry.folder, "north", "ada")).contains("runs from a bundle");
        run(0, "user", "remove", first, "north", "ada");
        registry.ok("bundle", "north", second);
        assertThat(run(0, "user", "list", second, "north")).doesNotContain("ada");
    }

    @Test
    void aSpareBundleLeavesThePeerItsPeople() throws Exception {
        Clerk ada = clerk("ada", GRADES);
        Clerk bo = clerk("bo", GRADES);
        Path spare = scratch.resolve("spare");
        registry.stop("north");
        registry.ok("bundle", "north", spare);
        run(0, "user", "remove", spare, "north", "bo");

        registry.restart("north", scratch.resolve("north"));

        await("her token", () -> ada.get("/v1/status").startsWith("200"));
        assertThat(bo.get("/v1/status")).startsWith("401");
        new People(Credentials.of(registry.folder, "north")).remove("ada");
        assertThat(run(0, "user", "list", spare, "north")).doesNotContain("ada");
    }

    @Test
    void oneNeighbourCannotVouchThatABundleHasMetNoOther() throws Exception {
        Path folder = scratch.resolve("three");
        Network network = new TestNetwork(folder)
                .campus("north")
                .campus("south")
                .campus("west")
                .students("north", "south")
                .students("north", "west")
                .read();
        People people = new People(Credentials.of(folder, "north"));
        try (var _ = RunningPeer.start(folder, network, "west", scratch.resolve("w"))) {
            RunningPeer.start(folder, network, "north", scratch.resolve("n")).close();
            people.add("ada", List.of("read *"), 0);
            run(0, "bundle", folder, "north", scratch.resolve("bundle"));

            try (var _ = RunningPeer.start(folder, network, "north", scratch.resolve("n"))) {
                assertThat(people.list()).isEmpty();
                try (var _ = RunningPeer.start(folder, network, "south", scratch.resolve("s"))) {
                    await("her return", () -> !people.list().isEmpty());
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "another disk"})
    void aSpareThatWasMovedAwayBringsNobodyBack(String data) throws Exception {
        Clerk ada = clerk("ada", GRADES);
        Clerk bo = clerk("bo", GRADES);
        registry.stop("north");
        registry.ok("bundle", "north", scratch.resolve("made"));
        Path spare = Files.move(scratch.resolve("made"), scratch.resolve("spare"));
        registry.restart("north", scratch.resolve("north"));
        People people = new People(Credentials.of(registry.folder, "north"));
        people.remove("ada");
        await("what the command waits for", () -> people.unloggedRemovals().isEmpty());
        await(
                "a second copy",
                () -> PeerClient.of(registry.folder, registry.network.peer("north"))
                                .status()
                                .onOneDisk()
                        == 0);
        registry.stop("north");

        try (var _ = RunningPeer.start(spare, registry.network, "north", scratch.resolve(data))) {
            await("his token", () -> bo.query("SELECT 1").startsWith("200"));
            assertThat(ada.get("/v1/status")).startsWith("401");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "another disk"})
    void aBundleThatHasRunKeepsThem(String data) throws Exception {
        Clerk ada = clerk("ada", GRADES);
        Path bundle = scratch.resolve("bundle");
        registry.stop("north");
        registry.ok("bundle", "north", scratch.resolve("made"));
        Files.move(scratch.resolve("made"), bundle);
        try (var _ = RunningPeer.start(bundle, registry.network, "north", scratch.resolve(data))) {
            await("her token", () -> ada.query("SELECT 1").startsWith("200"));
            run(0, "user", "remove", bundle, "north", "ada");
        }

        registry.restart("north", scratch.resolve("north"));

        await("the peer's decision", () -> !new People(Credentials.of(registry.folder, "north")).areLent());
        assertThat(ada.get("/v1/status")).startsWith("401");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newCredentialsLeaveABundlesPeopleAsTheyAre(boolean isOfAnEarlierRelease) throws Exception {
        clerk("ada", GRADES);
        Path bundle = scratch.resolve("bundle");
        Path people = registry.folder.resolve("secrets/north/people.json");
        String old = Files.readString(people);
        registry.stop("north");
        registry.ok("bundle", "north", bundle);
        assertThat(people).doesNotExist();
        if (isOfAnEarlierRelease) {
            Files.writeString(people, old);
        }
        run(0, "user", "remove", bundle, "north", "ada");
        run(0, "user", "add", bundle, "north", "bo", "--may", "read student");
        registry.ok("revoke", "north", "--replace");
        Site.system("cp", "-r", registry.folder.resolve("secrets/north"), bundle.resolve("secrets"));
        assertThat(run(0, "user", "list", bundle, "north")).contains("bo").doesNotContain("ada");
    }

    @Test
    void aSecondBundleHasNoPeopleAlthoughTheFirstWasOfARunningPeer() throws Exception {
        clerk("ada", GRADES);
        registry.ok("bundle", "north", scratch.resolve("first"));
        registry.stop("north");
        registry.ok("bundle", "north", scratch.resolve("second"));
        assertThat(run(0, "user", "list", scratch.resolve("second"), "north")).doesNotContain("ada");
    }

    @Test
    void aCopyOfTheSecretsBringsNobodyBack() throws Exception {
        Clerk ada = clerk("ada", GRADES);
        Path people = registry.folder.resolve("secrets/north/people.json");
        String old = Files.readString(people);
        run(0, "user", "remove", registry.folder, "north", "ada");
        Files.writeString(people, old);
        assertThat(ada.get("/v1/status")).startsWith("401");
        assertThat(clerk("ada", GRADES).get("/v1/status")).startsWith("200");
    }

    @Test
    void aFolderThatThePeerDoesNotRunFromRemovesNobody() throws Exception {
        clerk("ada", GRADES);
        Path copy = scratch.resolve("copy");
        Site.system("cp", "-r", registry.folder, copy);
        assertThat(run(1, "user", "remove", copy, "north", "ada")).contains("runs from another folder");
    }

    @Test
    void aClerkCorrectsAGradeInTheConsole() throws Exception {
        Clerk ada = clerk("ada", GRADES, "read student(name) where faculty = 'Law'");
        try (Browser browser = new Browser()) {
            browser.signIn(registry.network.peer("north"), ada.token());
            browser.awaitText("td", "Ada");
            assertThat(browser.texts("nav a")).containsExactly("student", "exam", "Holds", "Network");
            assertThat(browser.texts("body").getFirst()).doesNotContain("secret", "Edit", "Work offline");
            browser.click("exam");
            browser.awaitText("td", "L101");
            browser.click("Edit");
            browser.awaitText("dialog button", "Save");
            assertThat(browser.texts("button")).doesNotContain("Delete", "Add a row");
            assertThat(browser.texts("dialog [name]:disabled")).hasSize(2);
            browser.screenshot("clerk-edit");
            browser.type("dialog [name=grade]", "9\n");
            browser.awaitText("main", "north:");
            assertThat(registry.rows("north", "SELECT grade FROM exam ORDER BY grade"))
                    .containsExactly("5", "6", "9");
            browser.click("Undo");
            browser.awaitText("main", "Undone in");
            registry.commit(
                    "south",
                    "INSERT INTO exam VALUES (1, 'L101', 'secret w', 3); INSERT INTO exam VALUES (8, 'L101', 'secret x', 1)");
            browser.click("Why?");
            browser.awaitText("main", "by ada");
            browser.awaitText("main", "lost");
            browser.screenshot("clerk-why");
            assertThat(browser.texts("body").getFirst()).doesNotContain("secret ", "may not", "Conflicts");
            browser.clickOn("nav a[href='#holds']");
            browser.awaitText("td", "is not there");
            browser.screenshot("clerk-holds");
        }
    }
}

package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of the manual's page of tasks after the demo, and compares what they print with the page. */
class TasksPageTest {
    private static final Pattern COMMAND_AND_OUTPUT =
            Pattern.compile("(?m)^\\$ crosswalk (.*)\\n((?:(?!\\$ |```).*\\n)*)");
    private static final Pattern MAPPING = Pattern.compile("(?m)^mapping .*\\n.*\\n");
    private static final Pattern WORD = Pattern.compile("\"[^\"]*\"|\\S+");
    private static final Pattern TRANSACTION = Pattern.compile("[a-z]+:\\d{10,}");

    /** The page's ids of transactions, and those that the peers have given in their place. */
    private final Map<String, String> ids = new HashMap<>();

    @TempDir
    private Path folder;

    private Site site;

    @BeforeEach
    void playTheDemo(@TempDir Path home) throws Exception {
        site = new Site(folder.resolve("network"), folder.resolve("data"));
        // The demo's usual ports may be those of a demo in another JVM, so it is given a copy with this JVM's.
        try (Registry copy = new Registry(home.resolve("examples"), Path.of("../examples/consortium"), _ -> false)) {
            Files.move(copy.folder, copy.folder.resolveSibling("consortium"));
        }
        System.setProperty("crosswalk.home", home.toString());
        Site.run(0, "demo", "--in", folder);
    }

    @AfterEach
    void stop() {
        System.clearProperty("crosswalk.home");
        site.down();
    }

    @Test
    void eachCommandPrintsWhatThePageSays() throws Exception {
        String page = Files.readString(Path.of("../docs/tasks.md"))
                .replace("$NET", site.net().toString())
                .replace("$DATA", site.data().toString());
        List<MatchResult> steps = COMMAND_AND_OUTPUT.matcher(page).results().toList();
        assertThat(steps).hasSizeGreaterThan(20);
        assertThat(Files.readString(Path.of("../scenarios/1-a-former-visitor-keeps-the-hosts-grade.scenario")))
                .as("the scenario that plays the page's mappings")
                .contains(all(MAPPING, page));

        for (MatchResult step : steps) {
            String command = step.group(1);
            String expected = step.group(2);
            if (command.startsWith("status")) {
                // Copying a log to the neighbours is no part of what "wait" waits for.
                await(expected, () -> comparable(run(command)).equals(comparable(expected)));
                continue;
            }
            String printed = run(command);
            assertThat(comparable(printed)).as(command).isEqualTo(comparable(expected));
            List<String> given = all(TRANSACTION, printed);
            List<String> named = all(TRANSACTION, expected);
            for (int i = 0; i < named.size(); i++) {
                ids.putIfAbsent(named.get(i), given.get(i));
                assertThat(given.get(i)).as(command).isEqualTo(ids.get(named.get(i)));
            }
        }
    }

    private String run(String command) {
        return Site.run(
                0,
                all(WORD, command).stream()
                        .map(word -> ids.getOrDefault(word, word.replace("\"", "")))
                        .toArray());
    }

    private static List<String> comparable(String output) {
        return TRANSACTION
                .matcher(output)
                .replaceAll("ID")
                .replaceAll("[\\d,]+ bytes", "N bytes")
                .lines()
                .map(String::stripTrailing)
                .toList();
    }

    private static List<String> all(Pattern pattern, String text) {
        return pattern.matcher(text).results().map(MatchResult::group).toList();
    }
}

package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.insertStudents;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Paths, hosts and locales of the kinds that campuses have. */
@Timeout(180)
class NamesAndLocalesTest {
    /** An accent and an emoji, as the shell writes their bytes. This JVM's own locale may have neither. */
    private static final String DATA = "$'caf\\303\\251 \\360\\237\\216\\223'";

    @TempDir
    Path folder;

    @Test
    @EnabledOnOs(OS.LINUX)
    void dataUnderRareLettersIsKeptAndRestoredAndItsPeerIsKnownInAnyLocale() throws Exception {
        Site site = new Site(folder.resolve("network"), folder);
        new TestNetwork(site.net()).laptop("north");
        try {
            inLocale("C.UTF-8", "up network --data " + DATA);
            site.client("north").commit(insertStudents(1, 2));
            Files.writeString(
                    site.net().resolve("peers/north/schema.sql"),
                    TestNetwork.SCHEMA + "CREATE TABLE room (id INTEGER PRIMARY KEY);");
            assertThat(inLocale("C", "apply network")).contains("Running the new definition: north");
            assertThat(site.rows("north", "SELECT count(*) FROM room")).isEqualTo("[[0]]");
            run(0, "backup", site.net(), "north", folder.resolve("north.zip"));
        } finally {
            inLocale("C.UTF-8", "down --data " + DATA);
        }
        assertThat(inLocale("C.UTF-8", "restore north.zip --data " + DATA + "/restored"))
                .contains("Restored north");
    }

    @ParameterizedTest
    @ValueSource(strings = {"db_1", "north.main_campus.localhost", "-north.localhost", "north..localhost"})
    void aHostThatNoClientCanCallIsRefusedBeforeAnythingStarts(String host) throws IOException {
        Path net = folder.resolve("network");
        new TestNetwork(net).peer("north", "api = \"" + host + ":7001\"");
        assertThat(run(1, "check", net)).contains("peer.toml:1", "cannot call the host " + host, "hyphens");
        assertThat(run(1, "up", net, "--data", folder.resolve("data"))).contains("cannot call the host");
    }

    @Test
    void neighboursMeetAtAHostWithAnUnderscore(@TempDir Path scratch) throws Exception {
        new TestNetwork(folder)
                .peer("north", "api = \"127.0.0.1:7001\"\nlink = \"north_campus.localhost:8001\"")
                .peer("ada", "api = \"127.0.0.1:7002\"")
                .students("north", "ada");
        try (Registry registry = new Registry(scratch, folder)) {
            registry.commit("north", "INSERT INTO student VALUES (1, 'Ula')");
            assertThat(registry.rows("ada", "SELECT name FROM student")).containsExactly("Ula");
        }
    }

    /** Runs a command that must succeed in a JVM of its own, and returns what it printed. */
    private String inLocale(String locale, String arguments) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(
                        "bash",
                        "-c",
                        "exec \"$0\" --enable-native-access=ALL-UNNAMED " + Main.class.getName() + " " + arguments,
                        Path.of(System.getProperty("java.home"), "bin", "java").toString())
                .directory(folder.toFile())
                .redirectErrorStream(true);
        builder.environment().put("LC_ALL", locale);
        builder.environment()
                .put(
                        "CLASSPATH",
                        Stream.of(System.getProperty("java.class.path").split(":"))
                                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                                .collect(Collectors.joining(":")));
        Process process = builder.start();
        String said = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(said).isZero();
        return said;
    }
}

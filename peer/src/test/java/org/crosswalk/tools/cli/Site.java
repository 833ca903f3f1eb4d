package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.definition.NetworkReader;

/** A network folder and a data folder, worked on with the operator's commands. Its peers are real processes. */
record Site(Path net, Path data) {
    void up(String... only) {
        if (only.length == 0) {
            run(0, "up", net, "--data", data);
        } else {
            run(0, "up", net, "--data", data, "--only", String.join(",", only));
        }
    }

    void settle() {
        run(0, "wait", net, "--timeout", 100);
    }

    void down() {
        run(0, "down", "--data", data);
    }

    void kill(String peer) throws Exception {
        ProcessHandle process = ProcessHandle.of(Long.parseLong(pid(peer))).orElseThrow();
        process.destroyForcibly();
        await(peer + " is gone", () -> !process.isAlive());
    }

    PeerClient client(String peer) throws IOException {
        return PeerClient.of(net, NetworkReader.read(net).peer(peer));
    }

    String rows(String peer, String sql) throws IOException {
        return client(peer).query(List.of(sql)).at("/0/rows").toString();
    }

    int students(String peer) throws IOException {
        return Integer.parseInt(rows(peer, "SELECT count(*) FROM student").replaceAll("\\D", ""));
    }

    String pid(String peer) throws IOException {
        return Files.readString(data.resolve(peer + ".pid")).strip();
    }

    static boolean succeeds(Object... command) throws InterruptedException {
        try {
            return new ProcessBuilder(words(command)).start().waitFor() == 0;
        } catch (IOException _) {
            return false;
        }
    }

    static void system(Object... command) throws InterruptedException {
        assertThat(succeeds(command)).as("%s", List.of(command)).isTrue();
    }

    /** Returns all that the command printed. */
    static String run(int exitCode, Object... arguments) {
        StringWriter text = new StringWriter();
        PrintWriter out = new PrintWriter(text, true);
        int actual = Main.commandLine().setOut(out).setErr(out).execute(words(arguments));
        assertThat(actual)
                .as("the exit code of %s, which printed %s", arguments[0], text)
                .isEqualTo(exitCode);
        return text.toString();
    }

    private static String[] words(Object... arguments) {
        return Stream.of(arguments).map(String::valueOf).toArray(String[]::new);
    }
}

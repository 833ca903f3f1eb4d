package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckCommandTest {
    private final StringWriter output = new StringWriter();

    @TempDir
    Path folder;

    @BeforeEach
    void writeOnePeer() throws IOException {
        Path peer = Files.createDirectories(folder.resolve("peers/north"));
        Files.writeString(peer.resolve("schema.sql"), "CREATE TABLE exam (id INT PRIMARY KEY);");
        Files.writeString(peer.resolve("peer.toml"), "api = '127.0.0.1:7001'");
        Files.createDirectories(folder.resolve("mappings"));
    }

    @Test
    void failsWithFileLineAndCause() throws IOException {
        Files.writeString(folder.resolve("mappings/a.map"), "mapping m:\n north.exma(id: x) -> north.exam(id: x).");

        assertThat(check("check", folder.toString())).isEqualTo(1);
        assertThat(output.toString().lines())
                .containsExactly(
                        "mappings/a.map:2: unknown table exma at peer north; did you mean exam?",
                        "1 error in " + folder);
    }

    @Test
    void succeedsWithAShortListOfCycles() throws IOException {
        for (int i = 0; i < 25; i++) {
            Files.writeString(
                    folder.resolve("mappings/m" + i + ".map"),
                    "mapping m" + i + ": north.exam(id: x) -> north.exam(id: x + 1).");
        }

        assertThat(check("check", folder.toString())).isZero();
        assertThat(output.toString().lines())
                .hasSize(13)
                .startsWith(
                        folder + " is valid: 1 peer, 25 mappings.",
                        "25 cycles on which the chase may be stopped:",
                        "  computes the key column north.exam.id: m0")
                .endsWith("  and 15 more, which --all lists");
        assertThat(check("check", "--all", folder.toString())).isZero();
        assertThat(output.toString().lines()).hasSize(27);
    }

    private int check(String... arguments) {
        output.getBuffer().setLength(0);
        PrintWriter writer = new PrintWriter(output);
        return Main.commandLine().setOut(writer).setErr(writer).execute(arguments);
    }
}

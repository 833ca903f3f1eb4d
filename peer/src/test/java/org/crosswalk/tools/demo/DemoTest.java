package org.crosswalk.tools.demo;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosswalk.tools.cli.Main;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoTest {
    private final StringWriter printed = new StringWriter();

    @TempDir
    private Path folder;

    @BeforeEach
    void pointAtTheCheckout() {
        System.setProperty("crosswalk.home", "..");
    }

    @AfterEach
    void forgetTheCheckout() {
        System.clearProperty("crosswalk.home");
    }

    @Test
    void thePeersShowWhatTheNarrationSays() {
        assertThat(demo()).as(printed::toString).isZero();
        assertThat(printed.toString().replaceAll("[ |]+", " "))
                .containsSubsequence(
                        "1. A GRADE'S JOURNEY",
                        " 70 Law",
                        "1 LAW1 B",
                        "1 LAW1 7",
                        "2. A PLACEHOLDER IS FILLED",
                        "1 501 70 Law",
                        "3. A HOLD",
                        "foreign_key",
                        "1 LAW1 B",
                        "1 ART1 C",
                        "1 LAW1 A",
                        "4. AN EDIT MADE OFFLINE",
                        "1 LAW1 9",
                        "1 LAW1 8",
                        "1 LAW1 B",
                        "4 stopped",
                        "GOING ON BY HAND");
    }

    @Test
    void aFolderThatIsInUseIsLeftAlone() throws IOException {
        Files.writeString(folder.resolve("notes.txt"), "mine");
        assertThat(demo()).isOne();
        assertThat(printed.toString()).contains("is not empty");
        assertThat(folder.toFile().list()).containsExactly("notes.txt");
    }

    private int demo() {
        return Main.commandLine()
                .setOut(new PrintWriter(printed))
                .setErr(new PrintWriter(printed, true))
                .execute("demo", "--stop", "--in", folder.toString());
    }
}

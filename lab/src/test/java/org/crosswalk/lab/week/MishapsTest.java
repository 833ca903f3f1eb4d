package org.crosswalk.lab.week;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.crosswalk.lab.process.Machine;
import org.crosswalk.lab.process.Ports;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A small audited grading week on real peers, of which one after another is harmed. */
class MishapsTest {
    @Test
    void everyStepAndEveryFinalRowIsRight(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws IOException {
        Path launcher = Files.writeString(
                folder.resolve("crosswalk"),
                Machine.launcher().stream().collect(joining("' '", "#!/bin/sh\nexec '", "' \"$@\"\n")));
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        StringWriter printed = new StringWriter();

        int exit = new CommandLine(new WeekCommand())
                .setOut(new PrintWriter(printed))
                .setErr(new PrintWriter(printed))
                .execute(
                        "--dir=" + folder,
                        "--crosswalk=" + launcher,
                        "--port=" + Ports.freeRange(2 * 12),
                        "--peers=12",
                        "--rows=8000",
                        "--rate=50",
                        "--seconds=45",
                        "--mishaps=6",
                        "--audit");

        String report = printed.toString();
        String summary = "%s%nThe record is kept in %s.".formatted(findingsIn(report), folder);
        Files.writeString(folder.resolve("report.txt"), report);
        assertThat(exit).withFailMessage(() -> summary + report).isZero();
        assertThat(report).as(() -> summary).contains("WIPE", "KILL", "FREEZE", "OFFLINE", ": 0 differences");
        assertThat(report).doesNotContain("slowest never");
    }

    private static String findingsIn(String report) {
        return report.lines()
                .filter(line -> line.matches("(  WRONG|VOID:|crosswalk-lab:) .*"))
                .collect(joining("\n"));
    }
}

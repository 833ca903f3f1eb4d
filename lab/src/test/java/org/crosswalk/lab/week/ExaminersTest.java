package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ExaminersTest {
    @Test
    void laptopsThatComeEditAndGoLeaveEveryRowRight(@TempDir Path folder) {
        StringWriter out = new StringWriter();

        int exitCode = new CommandLine(new CountCommand())
                .setOut(new PrintWriter(out))
                .execute(
                        "--dir=" + folder.resolve("network"),
                        "--peers=12",
                        "--laptops=22",
                        "--rows=10000",
                        "--rate=100",
                        "--seconds=3");

        assertThat(exitCode).as("%s", out).isZero();
    }
}

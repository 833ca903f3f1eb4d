package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GuardedCommandsTest {
    private final StringWriter output = new StringWriter();

    @TempDir
    Path folder;

    @Test
    void aLaptopDoesNotGetTheNameOfOneThatWasRevokedAndRetired() throws IOException {
        TestNetwork network = new TestNetwork(folder).campus("north").laptop("ada");
        Issuer issuer = new Issuer(folder, network.read());
        issuer.ensure(List.of("ada"));
        issuer.revoke("ada");
        PrivateFiles.deleteAll(folder.resolve("peers/ada"));

        assertThat(run("laptop", folder.toString(), "north", "ada")).isEqualTo(1);
        assertThat(output.toString()).contains("an earlier peer named ada was revoked");
        assertThat(folder.resolve("peers/ada")).doesNotExist();
        assertThat(run("laptop", folder.toString(), "north", "bo")).isZero();
    }

    @Test
    void anErrorThatQuotesATextCannotSteerTheTerminal() throws IOException {
        new TestNetwork(folder).campus("north");
        assertThat(run("laptop", folder.toString(), "\u001b[2Jwest", "ada")).isEqualTo(1);
        assertThat(output.toString()).contains("[2Jwest").doesNotContain("\u001b");
    }

    private int run(String... arguments) {
        PrintWriter writer = new PrintWriter(output);
        return Main.commandLine().setOut(writer).setErr(writer).execute(arguments);
    }
}

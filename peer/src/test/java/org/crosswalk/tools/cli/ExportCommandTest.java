package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.crosswalk.host.client.PeerClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(300)
class ExportCommandTest extends WithRegistry {
    @Test
    void aTableOfMoreRowsThanAnAnswerIsExportedAsOfOneMoment() {
        for (int first : List.of(1, 50_002)) {
            registry.ok("sql", "north", """
                    INSERT INTO account (number, amount)
                    WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 50000)
                    SELECT i + %d, 0 FROM n""".formatted(first));
        }
        CompletableFuture<List<String>> export = CompletableFuture.supplyAsync(
                () -> registry.ok("export", "north", "account").lines().toList());
        for (int i = 1; !export.isDone(); i++) {
            registry.ok("sql", "north", "UPDATE account SET amount = " + i + " WHERE number IN (1, 100002)");
        }
        List<String> lines = export.join();
        assertThat(lines.size()).isEqualTo(100_003);
        assertThat(lines.getLast()).isEqualTo("100002," + lines.get(1).substring("1,".length()));
    }

    @Test
    void finishedAndAbandonedExportsMakeRoomForOthers() throws IOException {
        PeerClient north = PeerClient.of(registry.folder, registry.network.peer("north"));
        for (int i = 0; i < 20; i++) {
            north.export("account").csv().close();
            assertThat(registry.ok("export", "north", "account")).isEqualTo("number,amount,rate\r\n");
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aCommandWhoseOutputIsLostFailsAndItsScriptStops() throws Exception {
        registry.ok("sql", "north", "INSERT INTO student (id, name) VALUES (1, 'Ada')");
        assertFailsIntoAFullDisk("export", "north", "student");
        assertFailsIntoAFullDisk("held", "north");
        assertFailsIntoAFullDisk("sql", "north", "SELECT * FROM student; DELETE FROM student", "--format=csv");
        assertThat(registry.rows("north", "SELECT name FROM student")).containsExactly("Ada");
    }

    private void assertFailsIntoAFullDisk(String command, String... arguments)
            throws IOException, InterruptedException {
        List<String> words = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                command,
                registry.folder.toString()));
        words.addAll(List.of(arguments));
        Path errors = scratch.resolve("errors");
        Process process = new ProcessBuilder(words)
                .redirectOutput(new File("/dev/full"))
                .redirectError(errors.toFile())
                .start();
        assertThat(process.waitFor()).as(command).isEqualTo(1);
        assertThat(Files.readString(errors)).contains("standard output could not be written");
    }
}

package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.network.Peer;
import org.crosswalk.tools.shell.ShellSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An export that is imported again enters only what has been changed in it. */
@Timeout(180)
class ImportEchoTest extends WithRegistry {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/bands");
    }

    @Test
    void anUnchangedBandDoesNotRoundItsGrade() throws IOException {
        registry.commit(
                "north", "INSERT INTO exam VALUES (1, '2025-06-30', 71), (2, '2025-06-30', 76), (3, '2025-07-01', 81)");
        Path file = scratch.resolve("results.csv");
        registry.ok("export", "west", "result", file);
        assertThat(registry.ok("import", "west", "result", file, "--upsert", "--erase-empty"))
                .contains("Nothing was committed.", "had 3 of the file's rows");

        Files.writeString(
                file,
                Files.readString(file)
                        .replace("1,2025-06-30,7,", "1,2025-06-30,7,late")
                        .replace(",8,", ",9,"));
        assertThat(registry.ok("import", "west", "result", file, "--upsert")).contains("had 1 of the file's rows");
        registry.commit("west", "INSERT INTO result VALUES (4, '2025-07-01', 5, NULL)");
        assertThat(registry.rows("north", "SELECT grade FROM exam ORDER BY id"))
                .containsExactly("71", "76", "90", "50");
        assertThat(registry.rows("west", "SELECT note FROM result WHERE id = 1"))
                .containsExactly("late");
    }

    @Test
    void norIfItsRowHasGotARealIdSinceTheExport() throws IOException {
        registry.commit("north", "INSERT INTO score VALUES ('LAW1', 76)");
        Path file = scratch.resolve("modules.csv");
        registry.ok("export", "west", "module", file);
        registry.commit("west", "UPDATE module SET id = 7");

        Files.writeString(file, Files.readString(file).replace("LAW1,7,", "LAW1,7,late"));
        registry.ok("import", "west", "module", file, "--upsert");
        registry.ok("wait");
        assertThat(registry.rows("west", "SELECT * FROM module")).containsExactly("7,LAW1,7,late");
        assertThat(registry.rows("north", "SELECT points FROM score")).containsExactly("76");
    }

    @Test
    void aTextOfDigitsIsNotReplacedByWhatASpreadsheetMakesOfIt() throws IOException {
        registry.commit(
                "west", "INSERT INTO unit (id, code) VALUES (1, '007'), (2, '1234567890123456789'), (3, '1.5E+11')");
        Path file = scratch.resolve("units.csv");
        registry.ok("export", "west", "unit", file);
        String exported = Files.readString(file);
        assertThat(registry.ok("import", "west", "unit", file, "--upsert")).contains("had 3 of the file's rows");

        for (String spoilt : List.of(exported.replace("007", "7"), exported.replace("3456789,", "3450000,"))) {
            Files.writeString(file, spoilt);
            assertThat(registry.run("import", "west", "unit", file, "--upsert").err())
                    .contains("what a spreadsheet makes of");
        }
        assertThat(registry.rows("west", "SELECT code FROM unit WHERE id < 3 ORDER BY id"))
                .containsExactly("007", "1234567890123456789");
    }

    @Test
    void aKeyThatHasLostItsDigitsMakesNoSecondRow() throws IOException {
        registry.commit(
                "north",
                "INSERT INTO paper VALUES ('A', 1, 1), ('007', 1, 1), ('7', 2, 1), ('1234567890123456789', 1, 1)");
        Path file = scratch.resolve("papers.csv");
        for (String code : List.of("7", "1234567890123450000", "1234567890123460000")) {
            Files.writeString(file, "code,nr,points\nB,1,5\n" + code + ",1,5\n");
            assertThat(registry.failure("import", "north", "paper", file, "--upsert", "--batch", 1))
                    .contains("line 3", "what a spreadsheet makes of", "Nothing was committed");
            assertThat(registry.failure("import", "north", "paper", file)).contains("what a spreadsheet makes of");
        }
        assertThat(registry.rows("north", "SELECT count(*) FROM paper")).containsExactly("4");
    }

    @Test
    void keysThatDifferInTheirZerosAreTwoWhereTheFileOrTheTableHasBoth() throws IOException {
        registry.commit("north", "INSERT INTO score VALUES ('01', 1), ('02', 1), ('2', 1)");
        Path file = Files.writeString(scratch.resolve("scores.csv"), "code,points\n1,5\n01,6\n2,7\n3,8\n");
        registry.ok("import", "north", "score", file, "--upsert");
        assertThat(registry.rows("north", "SELECT * FROM score ORDER BY code"))
                .containsExactly("01,6", "02,1", "1,5", "2,7", "3,8");
    }

    @Test
    void aReferenceToAPlaceholderFollowsItsFill() throws IOException {
        registry.commit("north", "INSERT INTO score VALUES ('LAW1', 76), ('LAW2', 50)");
        registry.commit("west", "INSERT INTO sitting SELECT 1, id, 'A' FROM module WHERE code = 'LAW1'");
        Path file = scratch.resolve("sittings.csv");
        registry.ok("export", "west", "sitting", file);
        registry.commit("west", "UPDATE module SET id = 7 WHERE code = 'LAW1'");

        String line = Files.readAllLines(file).getLast();
        Files.writeString(file, "id,module,room\n" + line.replace(",A", ",B") + "\n2" + line.substring(1));
        registry.ok("import", "west", "sitting", file, "--upsert");
        assertThat(registry.rows("west", "SELECT * FROM sitting ORDER BY id")).containsExactly("1,7,B", "2,7,A");
    }

    @Test
    void aReferenceStaysAsTheFileHasItWhenItsCodeChangesHands() throws IOException {
        registry.commit(
                "west",
                "INSERT INTO unit VALUES (1, 'A', NULL, NULL), (2, 'B', NULL, NULL), (3, 'C', 'A', NULL), (4, 'D', 'C', 'A')");
        String lines = "1,Z,,\n2,A,,\n3,C,A,\n4,D,C,A\n";
        Path file = Files.writeString(scratch.resolve("units.csv"), "id,code,parent,partner\n" + lines);
        registry.ok("import", "west", "unit", file, "--upsert");
        assertThat(registry.rows("west", "SELECT * FROM unit ORDER BY id"))
                .isEqualTo(lines.lines().toList());
    }

    @Test
    void aReplacedValueThatOnlyLooksLikeAReferenceRoundsNoGrade() throws IOException {
        registry.commit(
                "north", "INSERT INTO score VALUES ('A', 50); INSERT INTO paper VALUES ('A', 1, 84), ('A', 2, 76)");
        registry.commit("west", "UPDATE desk SET label = 'A' WHERE nr = 1");
        Path file = Files.writeString(scratch.resolve("desks.csv"), "module,nr,label,band\nA,1,Z,8\nA,2,,7\n");
        registry.ok("import", "west", "desk", file, "--upsert");
        registry.ok("wait");
        assertThat(registry.rows("west", "SELECT label FROM desk WHERE nr = 1")).containsExactly("Z");
        assertThat(registry.rows("north", "SELECT points FROM paper ORDER BY nr"))
                .containsExactly("84", "76");
    }

    @Test
    void anotherClientsEditsOfUnchangedCellsDoNotStopIt() throws IOException {
        registry.commit("west", "INSERT INTO unit (id, code) VALUES (1, 'A'), (2, 'B')");
        Peer west = registry.network.peer("west");
        PeerClient direct = PeerClient.of(registry.folder, west);
        HttpServer line = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        line.createContext("/", exchange -> {
            try (exchange) {
                String path = exchange.getRequestURI().getPath();
                if (path.equals("/v1/transactions")) {
                    new ShellSession(new RemoteTables(west, direct)).run("UPDATE unit SET code = 'X' WHERE id = 2");
                }
                JsonNode answer = direct.send(
                        exchange.getRequestMethod(),
                        path,
                        exchange.getRequestBody().readAllBytes());
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(answer.toString().getBytes(UTF_8));
            }
        });
        line.start();
        try {
            Path toml = registry.folder.resolve("peers/west/peer.toml");
            Files.writeString(
                    toml,
                    Files.readString(toml)
                            .replace(
                                    ":" + west.api().port() + '"',
                                    ":" + line.getAddress().getPort() + '"'));
            Path file = Files.writeString(scratch.resolve("units.csv"), "id,code\n1,Z\n2,B\n");
            registry.ok("import", "west", "unit", file, "--upsert");
            assertThat(registry.rows("west", "SELECT code FROM unit ORDER BY id"))
                    .containsExactly("Z", "X");
        } finally {
            line.stop(0);
        }
    }

    @Test
    void everyTypeIsKnownAgain() throws IOException {
        registry.commit(
                "west",
                "INSERT INTO sample VALUES ('it''s', 0.1e0, 1.50, TRUE, '2025-06-30 14:05:00.25'),"
                        + " ('=1', 1e300, -7, FALSE, '2025-06-30 00:00'), ('', 3, NULL, NULL, NULL)");
        Path file = scratch.resolve("samples.csv");
        registry.ok("export", "west", "sample", file);
        assertThat(registry.ok("import", "west", "sample", file, "--upsert")).contains("had 3 of the file's rows");
    }
}

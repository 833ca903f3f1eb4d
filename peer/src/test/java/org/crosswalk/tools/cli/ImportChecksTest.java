package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.network.Peer;
import org.crosswalk.tools.sheet.CheckedSheet;
import org.crosswalk.tools.sheet.Import;
import org.crosswalk.tools.sheet.Progress;
import org.crosswalk.tools.sheet.SheetOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ImportChecksTest extends WithRegistry {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/actions");
    }

    @Test
    void optionsHoldForEverySpellingAndColumn() throws IOException {
        registry.ok("sql", "north", "INSERT INTO note (id, status) VALUES (1, 'blocked'), (2, 'blocked')");
        Path file = sheet("id,day,status", "1,06.07.2025,", "2,6. 30. 2025,late", "3,06-07-2025,");
        registry.ok("import", "north", "note", file, "--upsert", "--erase-empty", "--dates", "mdy");
        assertThat(registry.rows("north", "SELECT day, status FROM note ORDER BY id"))
                .containsExactly("2025-06-07,open", "2025-06-30,late", "2025-06-07,open");
    }

    @Test
    void whatTheFileLeavesOutIsCheckedFirstToo() throws IOException {
        assertThat(registry.failure("import", "north", "note", sheet("id,points", "1,10", "2,11"), "--batch", 1))
                .contains("line 3: ", "CHECK (points <= most)", "Nothing was committed.");
        assertThat(registry.failure("import", "north", "guest", sheet("no,mark", "1,5"), "--dry-run"))
                .contains("the header lacks \"name\"");

        registry.ok("sql", "north", "INSERT INTO note (id, most) VALUES (2, 20)");
        registry.ok("import", "north", "note", sheet("id,points", "2,11"), "--upsert");
    }

    @Test
    void rowsOfSettingsUnderTheHeaderAreLeftOutFromALineOn() throws IOException {
        Path file = sheet(
                "status;id;points",
                "Manual posting",
                "  Points Possible;;10,00",
                "(read only);;-",
                "",
                "late;1;8",
                "open;2;7");
        assertThat(registry.failure("import", "north", "note", file))
                .contains("line 2: ", "line 3: ", "--from-line 6", "Nothing was committed.");
        assertThat(registry.failure("import", "north", "note", file, "--from-line", 4))
                .contains("line 4: ")
                .doesNotContain("line 3: ");
        assertThat(registry.ok("import", "north", "note", file, "--from-line", 5, "--dry-run"))
                .contains("All 2 rows");
        registry.ok("import", "north", "note", file, "--from-line", 6, "--upsert");
        assertThat(registry.rows("north", "SELECT id, points, status FROM note ORDER BY id"))
                .containsExactly("1,8,late", "2,7,open");

        // The lines that are left out still say whether the day comes first.
        registry.ok("import", "north", "note", sheet("id,day", "3,30/06/2025", "4,01/02/2025"), "--from-line", 3);
        assertThat(registry.rows("north", "SELECT id, day FROM note WHERE id > 2"))
                .containsExactly("4,2025-02-01");
    }

    @Test
    void aLineWithACellTooManyIsRefusedThoughThatIsEmpty() throws IOException {
        assertThat(registry.failure("import", "north", "note", sheet("id,points,status", "1,8,5,", "2,7,late")))
                .contains("line 2: it has 4 cells, and the header 3", "Nothing was committed.");

        registry.ok("import", "north", "note", sheet("id,points,status", "1,8,early,", "2,7,late,"));
        assertThat(registry.rows("north", "SELECT points, status FROM note ORDER BY id"))
                .containsExactly("8,early", "7,late");
    }

    @Test
    void aBatchGoesOnToTheRowsThatItRefersTo() throws IOException {
        Path file = sheet("id,parent", "1,", "2,4", "3,1", "4,5", "5,2", "6,6", "7,5");
        assertThat(registry.ok("import", "north", "unit", file, "--batch", 1)).contains("7 rows", "as 4 transactions");
    }

    @Test
    void anUpsertKeepsToItsBatchesWhereThoseRowsAreThere() throws IOException {
        registry.ok("sql", "north", "INSERT INTO unit VALUES (5, NULL)");
        Path file = sheet("id,parent", "1,5", "2,4", "3,5", "4,5", "5,", "6,5");
        assertThat(registry.ok("import", "north", "unit", file, "--batch", 1, "--upsert"))
                .contains("6 rows", "as 3 transactions");
        assertThat(registry.rows("north", "SELECT * FROM unit ORDER BY id"))
                .containsExactly("1,5", "2,4", "3,5", "4,5", "5,", "6,5");
    }

    @Test
    void referencesThatNoTransactionCanSpanAreRefusedFirst() throws IOException {
        assertThat(registry.failure(
                        "import", "north", "unit", units(id -> id < 1500 ? "" : id == 102_000 ? 1500 : id + 1)))
                .contains("over 100000", "Nothing was committed.");
    }

    @Test
    void anExportOfAnySizeImportsWhateverItsRowsReferTo() throws IOException {
        Map<Integer, Object> parents =
                Map.of(3, 1500, 7, 7, 8, 101_000, 9, 8, 1500, 102_000, 2500, 999_999, 101_000, 8);
        Path units = units(id -> parents.getOrDefault(id, ""));

        assertThat(registry.failure("import", "north", "unit", units))
                .contains("line 2501", "Committed 2000 rows", "--upsert --erase-empty");
        registry.ok("sql", "north", "INSERT INTO unit VALUES (999999, NULL)");
        registry.ok("import", "north", "unit", units, "--upsert", "--erase-empty");

        assertThat(registry.rows("north", "SELECT count(*), count(parent) FROM unit"))
                .containsExactly("102001,7");
    }

    private Path units(IntFunction<Object> parents) throws IOException {
        return sheet(IntStream.rangeClosed(0, 102_000)
                .mapToObj(id -> id == 0 ? "id,parent" : id + "," + parents.apply(id))
                .toArray(String[]::new));
    }

    @Test
    void afterALostAnswerTheAdviceSkipsNoBatchAndAddsNoRowTwice() throws IOException {
        Peer north = registry.network.peer("north");
        RemoteTables remote = new RemoteTables(north, PeerClient.of(registry.folder, north), Duration.ZERO);
        registry.stop("north");
        HttpServer silent = withoutRows(north, HttpExchange::close);
        try {
            assertThat(advice(remote, "unit", sheet("id,parent", "1,", "2,1"))).endsWith(" Go on with --from-line 2.");
            assertThat(advice(remote, "ticket", sheet("id,text", "1,a", ",b")))
                    .contains("the row of line 3: if it is there", "--from-line 4", "--from-line 2");
        } finally {
            silent.stop(0);
        }
    }

    @Test
    void aRefusedTokenAfterALostAnswerDoesNotMeanThatNothingWasCommitted() throws IOException {
        Peer north = registry.network.peer("north");
        RemoteTables remote = new RemoteTables(north, PeerClient.of(registry.folder, north), Duration.ofSeconds(2));
        registry.stop("north");
        AtomicInteger tries = new AtomicInteger();
        HttpServer api = withoutRows(north, exchange -> {
            try (exchange) {
                if (tries.incrementAndGet() > 1) {
                    exchange.sendResponseHeaders(401, -1);
                }
            }
        });
        try {
            assertThat(advice(remote, "ticket", sheet("id,text", ",a"))).contains("Look for the row of line 2");
        } finally {
            api.stop(0);
        }
    }

    @Test
    void aFileThatIsSavedAgainAfterItsCheckIsNotCommitted() throws IOException {
        Peer north = registry.network.peer("north");
        RemoteTables remote = new RemoteTables(north, PeerClient.of(registry.folder, north));
        Progress progress = new Progress(new PrintWriter(Writer.nullWriter()));
        SheetOptions options = new SheetOptions(UTF_8, Map.of(), null, null, null, null, SheetOptions.Mode.INSERT);
        CheckedSheet checked =
                CheckedSheet.read(sheet("id,parent", "1,1", "2,1"), remote, "unit", options, 0, progress);
        sheet("parent,id", "3,3");
        assertThatThrownBy(() -> new Import(remote, new Import.Plan(false, 1), progress).run(checked))
                .hasMessage("it has been changed during its import");
        assertThat(registry.rows("north", "SELECT * FROM unit")).isEmpty();
    }

    private static String advice(RemoteTables remote, String table, Path file) {
        Progress progress = new Progress(new PrintWriter(Writer.nullWriter()));
        SheetOptions options = new SheetOptions(UTF_8, Map.of(), null, null, null, null, SheetOptions.Mode.UPSERT);
        Import job = new Import(remote, new Import.Plan(true, null), progress);
        assertThatThrownBy(() -> job.run(CheckedSheet.read(file, remote, table, options, 0, progress)))
                .hasMessageContaining("may or may not be committed");
        return job.stop();
    }

    /** Stands in for a peer whose tables are empty. */
    private static HttpServer withoutRows(Peer peer, HttpHandler commits) throws IOException {
        HttpServer api = HttpServer.create(
                new InetSocketAddress(
                        InetAddress.getLoopbackAddress(), peer.api().port()),
                0);
        api.createContext("/v1/transactions", commits);
        api.createContext("/v1/query", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("{\"results\": [{\"rows\": []}]}".getBytes(UTF_8));
            }
        });
        api.createContext("/v1/births", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("{\"births\": [null, null]}".getBytes(UTF_8));
            }
        });
        api.start();
        return api;
    }

    private Path sheet(String... lines) throws IOException {
        return Files.write(scratch.resolve("sheet.csv"), List.of(lines));
    }
}

package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.crosswalk.host.client.Addresses;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Peer;
import org.crosswalk.tools.sheet.CheckedSheet;
import org.crosswalk.tools.sheet.Import;
import org.crosswalk.tools.sheet.Progress;
import org.crosswalk.tools.sheet.SheetOptions;
import org.crosswalk.tools.shell.ShellSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ada's number passes to Bob while a client is about to write on her. Their exams have the same values. */
class SeenRowsTest extends WithOwnNetwork {
    private static final String GRADES =
            "SELECT name, course, grade FROM exam JOIN student ON no = student ORDER BY 1, 2";

    @SuppressWarnings("NullAway.Init")
    private ShellSession shell;

    @BeforeEach
    void enrol() throws Exception {
        campus("north", """
                CREATE TABLE student (no TEXT PRIMARY KEY, name TEXT NOT NULL);
                CREATE TABLE exam (student TEXT REFERENCES student ON UPDATE CASCADE, course TEXT, grade INTEGER, PRIMARY KEY (student, course));
                CREATE TABLE room (id INTEGER PRIMARY KEY, code TEXT UNIQUE);
                CREATE TABLE booking (id INTEGER PRIMARY KEY, room TEXT REFERENCES room (code) ON UPDATE CASCADE);""");
        start();
        registry.ok(
                "sql",
                "north",
                "INSERT INTO student VALUES ('R1', 'Ada'), ('R2', 'Bob'); INSERT INTO exam VALUES ('R1', 'LAW', NULL), ('R2', 'LAW', NULL)");
        shell = new ShellSession(new RemoteTables(
                registry.network.peer("north"), PeerClient.of(registry.folder, registry.network.peer("north"))));
    }

    @Test
    void statementsThatFindHerByNameFollowHer() throws IOException {
        shell.run("BEGIN");
        shell.run("UPDATE exam SET grade = 9 WHERE student IN (SELECT no FROM student WHERE name = 'Ada')");
        passHerNumberOn();
        shell.run("COMMIT");
        assertThat(registry.rows("north", GRADES)).containsExactly("Ada,LAW,9", "Bob,LAW,");
    }

    @Test
    void soDoesANewExam() throws IOException {
        shell.run("BEGIN");
        shell.run("INSERT INTO exam SELECT no, 'ART', 7 FROM student WHERE name = 'Ada'");
        passHerNumberOn();
        shell.run("COMMIT");
        assertThat(registry.rows("north", GRADES)).containsExactly("Ada,ART,7", "Ada,LAW,", "Bob,LAW,");
    }

    @Test
    void andOneThatRefersToAUniqueValue() throws IOException {
        registry.ok("sql", "north", "INSERT INTO room VALUES (1, 'A'), (2, 'B')");
        shell.run("BEGIN");
        shell.run("INSERT INTO booking SELECT 7, code FROM room WHERE id = 1");
        registry.ok("sql", "north", "UPDATE room SET code = 'C' WHERE id = 1; UPDATE room SET code = 'A' WHERE id = 2");
        shell.run("COMMIT");
        assertThat(registry.rows("north", "SELECT room FROM booking")).containsExactly("C");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE exam SET grade = 9 WHERE student = 'R1'",
                "DELETE FROM exam WHERE student = 'R1'",
                "INSERT INTO exam VALUES ('R1', 'ART', 7)"
            })
    void oneThatNamesHerNumberIsNotCommitted(String statement) throws IOException {
        shell.run("BEGIN");
        shell.run(statement);
        passHerNumberOn();
        assertThatThrownBy(() -> shell.run("COMMIT"))
                .hasMessageContaining("'R1'")
                .hasMessageContaining("is another row by now");
        assertThat(registry.rows("north", GRADES)).containsExactly("Ada,LAW,", "Bob,LAW,");
    }

    @Test
    void aClerkLearnsTheBirthsOfHerRowsAloneAndCanNameThem() throws Exception {
        try (HttpClient http = HttpClient.newHttpClient()) {
            String token = Site.run(
                    0,
                    "user",
                    "add",
                    registry.folder,
                    "north",
                    "ines",
                    "--may",
                    "write exam(grade) where student = 'R1'");
            Clerk clerk = new Clerk(http, Addresses.apiUri(registry.network.peer("north")), token.strip());
            String key = "{'student': 'R1', 'course': 'LAW'}";
            String births = clerk.call(
                    "POST",
                    "/v1/births",
                    ("{'table': 'exam', 'keys': [" + key + ", " + key.replace("R1", "R2") + "]}").replace('\'', '"'));
            assertThat(births).matches("200 \\{'births':\\['\\w+',null]}");
            String expect = "{'op': 'expect', 'table': 'exam', 'key': %s, 'row': {}, 'birth': '%s'}"
                    .formatted(key, births.replaceAll(".*\\['(\\w+)'.*", "$1"));
            String erase = WithClerks.update("exam", "'student': 'R1', 'course': 'LAW'", "'grade': null");

            assertThat(clerk.edit(expect, erase)).startsWith("200");
            passHerNumberOn();
            assertThat(clerk.edit(expect, erase)).startsWith("409").contains("stale", "another row");
        }
    }

    @Test
    void anUpsertStopsIfHerNumberPassesOnBeforeItsBatchIsCommitted() throws Exception {
        HttpServer relay = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        AtomicBoolean hasPassed = new AtomicBoolean();
        PeerClient client = PeerClient.of(registry.folder, registry.network.peer("north"));
        relay.createContext("/", exchange -> {
            try (exchange) {
                String path = exchange.getRequestURI().toString();
                if (path.equals("/v1/transactions") && !hasPassed.getAndSet(true)) {
                    passHerNumberOn();
                }
                pass(exchange, client);
            }
        });
        relay.start();
        try {
            Peer north = NetworkReader.read(Map.of(
                            "peers/north/peer.toml",
                            "api = '127.0.0.1:" + relay.getAddress().getPort() + "'",
                            "peers/north/schema.sql",
                            Files.readString(registry.folder.resolve("peers/north/schema.sql"))))
                    .peer("north");
            RemoteTables remote = new RemoteTables(north, PeerClient.of(registry.folder, north));
            Progress progress = new Progress(new PrintWriter(Writer.nullWriter()));
            SheetOptions options = new SheetOptions(UTF_8, Map.of(), null, null, null, null, SheetOptions.Mode.UPSERT);
            CheckedSheet sheet =
                    CheckedSheet.read(sheet("student,course,grade", "R1,LAW,9"), remote, "exam", options, 0, progress);

            assertThatThrownBy(() -> new Import(remote, new Import.Plan(true, null), progress).run(sheet))
                    .hasMessageContaining("has become another row");
        } finally {
            relay.stop(0);
        }
        assertThat(registry.rows("north", GRADES)).containsExactly("Ada,LAW,", "Bob,LAW,");
    }

    private static void pass(HttpExchange exchange, PeerClient client) throws IOException {
        String answer;
        try {
            answer = client.send(
                            "POST",
                            exchange.getRequestURI().toString(),
                            exchange.getRequestBody().readAllBytes())
                    .toString();
            exchange.sendResponseHeaders(200, 0);
        } catch (ApiException e) {
            answer = "{\"error\": {\"code\": \"" + e.code() + "\"}}";
            exchange.sendResponseHeaders(e.status(), 0);
        }
        exchange.getResponseBody().write(answer.getBytes(UTF_8));
    }

    private void passHerNumberOn() {
        registry.ok(
                "sql",
                "north",
                "UPDATE student SET no = 'R3' WHERE no = 'R1'; UPDATE student SET no = 'R1' WHERE no = 'R2'");
    }
}

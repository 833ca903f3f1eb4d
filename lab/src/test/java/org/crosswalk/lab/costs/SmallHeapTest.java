package org.crosswalk.lab.costs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosswalk.lab.process.Fleet;
import org.crosswalk.lab.process.Follower;
import org.crosswalk.lab.process.Machine;
import org.crosswalk.lab.process.Patience;
import org.crosswalk.lab.process.Ports;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real peers, each with a heap that is smaller than the rows which one piece of its work touches. */
class SmallHeapTest {
    private static final int HEAP_MB = 256;
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final String EXAMS = "CREATE TABLE exam (id INTEGER PRIMARY KEY, term TEXT, essay TEXT);";
    private static final String TERMS = "CREATE TABLE term (name TEXT PRIMARY KEY);";
    private static final String COPY =
            "mapping exams: north.exam(id: i, term: t, essay: e) -> south.exam(id: i, term: t, essay: e).";
    private static final int SHEETS = 32;
    private static final int SHEET = 100;
    private static final int ESSAY = 50_000;

    private Fleet fleet;

    @AfterEach
    void stop() throws IOException {
        fleet.close();
    }

    @Test
    void aHeldImportOutlastsAStartAndShowsWithItsParent() throws IOException {
        start(
                EXAMS + TERMS,
                TERMS + EXAMS.replace("term TEXT", "term TEXT REFERENCES term"),
                COPY + " mapping terms: north.term(name: n) -> south.term(name: n).");
        load("north", SHEETS * SHEET, SHEET, id -> put("north", "exam", id, "autumn", text(ESSAY, id)));
        awaitHolds(SHEETS);

        restartSouth();
        awaitHolds(SHEETS);

        commit("north", List.of(put("north", "term", "autumn")));
        awaitAtSouth("SELECT count(*) FROM exam", SHEETS * SHEET);
    }

    @Test
    void aPopularPlaceholderGetsItsRealId() throws IOException {
        String terms = "CREATE TABLE term (id INTEGER PRIMARY KEY, name TEXT UNIQUE);";
        start(EXAMS + terms, terms + EXAMS.replace("term TEXT", "term INTEGER REFERENCES term"), """
                mapping exams: north.exam(id: i, term: n, essay: e) -> south.term(id: t, name: n), south.exam(id: i, term: t, essay: e).
                mapping terms: north.term(id: t, name: n) -> south.term(id: t, name: n).
                """);
        load("north", SHEETS * SHEET, SHEET, id -> put("north", "exam", id, "autumn", text(ESSAY, id)));
        awaitAtSouth("SELECT count(*) FROM exam", SHEETS * SHEET);

        commit("north", List.of(put("north", "term", 26, "autumn")));
        awaitAtSouth("SELECT count(*) FROM exam WHERE term = 26", SHEETS * SHEET);
    }

    @Test
    void aSmallSheetLandsOnRowsWithLongTexts() throws IOException {
        start(EXAMS, EXAMS, COPY.replace(", essay: e", ""));
        load("north", 400, 400, id -> put("north", "exam", id, "autumn"));
        awaitAtSouth("SELECT count(*) FROM exam", 400);
        load("south", 400, 5, id -> update("south", id, 2, text(400_000, id)));

        load("north", 400, 400, id -> update("north", id, 1, "spring"));
        awaitAtSouth("SELECT count(*) FROM exam WHERE term = 'spring'", 400);
    }

    @Test
    void theCopyForSqlIsRebuiltFromRowsWithLongTexts() throws IOException {
        start(EXAMS, EXAMS, COPY);
        load("south", 400, 5, id -> put("south", "exam", id, "autumn", text(400_000, id)));

        south().dropTables();
        restartSouth();
        awaitAtSouth("SELECT count(*) FROM exam WHERE essay LIKE id || ' Ada%'", 400);
    }

    @Test
    void aSmallSheetRefersToRowsWithLongTexts() throws IOException {
        String appeals = "CREATE TABLE appeal (exam INTEGER PRIMARY KEY%s);";
        start(
                appeals.formatted(""),
                EXAMS + appeals.formatted(" REFERENCES exam"),
                "mapping m: north.appeal(exam: e) -> south.appeal(exam: e).");
        load("south", 400, 5, id -> put("south", "exam", id, "autumn", text(400_000, id)));

        load("north", 400, 400, id -> put("north", "appeal", id));
        awaitAtSouth("SELECT count(*) FROM appeal", 400);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", essay: e"})
    void aLateEditMeetsALongPast(String mapped) throws IOException {
        start(EXAMS, EXAMS, """
                mapping out: south.exam(id: i, term: t%s) -> north.exam(id: i, term: t%1$s).
                mapping back: north.exam(id: i, term: t%1$s) -> south.exam(id: i, term: t%1$s).
                """.formatted(mapped));
        commit("south", List.of(put("south", "exam", 1, "autumn", "")));
        Patience.await(
                "north has the exam",
                () -> !fleet.machine("north").api().query("SELECT id FROM exam").isEmpty());
        fleet.machine("north").api().setOffline(true);
        commit("north", List.of(update("north", 1, 1, "spring")));
        load("south", 400, 1, save -> update("south", 1, 2, text(400_000, save)));

        fleet.machine("north").api().setOffline(false);
        awaitAtSouth("SELECT count(*) FROM exam WHERE term = 'spring' AND essay LIKE '399 %'", 1);
        Patience.await("both are at rest", PATIENCE, () -> fleet.atRest(fleet.statuses()));
        assertThat(south().api()
                        .why(fleet.network().peer("south").tables().get("exam"), List.of(new Value.Int(1)))
                        .toString())
                .contains("north:");
    }

    @Test
    void aSheetThatLandsOnRowsWithLongTextsIsHeld() throws IOException {
        start(EXAMS, EXAMS.replace("term TEXT", "term TEXT CHECK (term <> 'never')"), COPY.replace(", essay: e", ""));
        load("north", 400, 400, id -> put("north", "exam", id, "autumn"));
        awaitAtSouth("SELECT count(*) FROM exam", 400);
        fleet.machine("north").api().setOffline(true);
        load("north", 400, 400, id -> update("north", id, 1, id == 7 ? "never" : "spring"));
        load("south", 400, 5, id -> update("south", id, 2, text(400_000, id)));

        fleet.machine("north").api().setOffline(false);
        Patience.await("south holds it for its CHECK", PATIENCE, () -> {
            south().requireAlive();
            return south().api().held(10).stream()
                    .anyMatch(hold -> hold.reason().equals("check"));
        });

        restartSouth();
        awaitHolds(1);

        commit("south", List.of(update("south", 7, 1, "summer")));
        awaitAtSouth("SELECT count(*) FROM exam WHERE term = 'spring'", 399);
    }

    @Test
    void aHeldSheetHasAFaultInEachOfItsRowsWithLongTexts() throws IOException {
        start(
                EXAMS + TERMS,
                TERMS + EXAMS.replace("term TEXT", "term TEXT REFERENCES term"),
                COPY.replace(", essay: e", "") + " mapping terms: north.term(name: n) -> south.term(name: n).");
        load("north", 400, 400, id -> put("north", "exam", id));
        awaitAtSouth("SELECT count(*) FROM exam", 400);
        load("south", 400, 5, id -> update("south", id, 2, text(400_000, id)));

        load("north", 400, 400, id -> update("north", id, 1, "spring"));
        awaitHolds(1);
        restartSouth();
        awaitHolds(1);

        commit("north", List.of(put("north", "term", "spring")));
        awaitAtSouth("SELECT count(*) FROM exam WHERE term = 'spring' AND essay LIKE id || ' Ada%'", 400);
    }

    @Test
    void aMappingWithinTheReceiverRepeatsALongText() throws IOException {
        String terms = "CREATE TABLE term (name TEXT PRIMARY KEY, rules TEXT);";
        start(terms, terms + EXAMS + "CREATE TABLE handout (exam INTEGER PRIMARY KEY, rules TEXT);", """
                mapping terms: north.term(name: n, rules: r) -> south.term(name: n, rules: r).
                mapping handouts: south.exam(id: i, term: n), south.term(name: n, rules: r) -> south.handout(exam: i, rules: r).
                """);
        load("south", SHEETS * SHEET, SHEET, id -> put("south", "exam", id, "autumn"));

        commit("north", List.of(put("north", "term", "autumn", text(2 * ESSAY, 1))));

        awaitAtSouth("SELECT count(*) FROM handout", SHEETS * SHEET);
    }

    private void start(String north, String south, String mappings) throws IOException {
        Map<String, String> files = new HashMap<>(Map.of("mappings/all.map", mappings));
        Map.of("north", north, "south", south).forEach((peer, schema) -> {
            files.put("peers/" + peer + "/schema.sql", schema);
            files.put(
                    "peers/" + peer + "/peer.toml",
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"".formatted(Ports.free(), Ports.free()));
        });
        fleet = new Fleet(files, new Follower.Listener() {
            @Override
            public void startedOver(String peer, Tables tables) {}

            @Override
            public void stepped(String peer, Step step) {}
        });
        fleet.machines().forEach(machine -> machine.limitHeap(HEAP_MB));
        fleet.start(List.of("north", "south"));
    }

    private Machine south() {
        return fleet.machine("south");
    }

    private void restartSouth() throws IOException {
        south().kill();
        fleet.start(List.of("south"));
    }

    /** Its apostrophe makes each character take two bytes of the heap. */
    private static String text(int length, int number) {
        return number + " Ada’s " + "x".repeat(length);
    }

    private Edit put(String peer, String table, Object... values) {
        Map<Integer, Value> cells = new HashMap<>();
        for (Object value : values) {
            cells.put(
                    cells.size(),
                    value instanceof Integer number ? new Value.Int(number) : new Value.Text((String) value));
        }
        return new Edit.Insert(fleet.network().peer(peer).tables().get(table), cells);
    }

    private Edit update(String peer, int id, int column, String text) {
        return new Edit.Update(
                fleet.network().peer(peer).tables().get("exam"),
                List.of(new Value.Int(id)),
                Map.of(column, new Value.Text(text)));
    }

    private void load(String peer, int count, int atOnce, IntFunction<Edit> edit) throws IOException {
        for (List<Integer> numbers :
                Lists.partition(IntStream.range(0, count).boxed().toList(), atOnce)) {
            commit(peer, numbers.stream().map(edit::apply).toList());
        }
    }

    private void commit(String peer, List<Edit> edits) throws IOException {
        assertThat(fleet.machine(peer).api().commit(null, edits)).isInstanceOf(Outcome.Committed.class);
    }

    private void awaitHolds(int count) {
        Patience.await(
                "south holds " + count,
                PATIENCE,
                () -> fleet.atRest(fleet.statuses()) && south().api().status().held() == count);
    }

    private void awaitAtSouth(String sql, int number) {
        Patience.await(sql + " gives " + number, PATIENCE, () -> {
            south().requireAlive();
            return Values.text(south().api().query(sql).getFirst().getFirst()).equals(String.valueOf(number));
        });
    }
}

package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;
import static org.crosswalk.lab.sim.Networks.value;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.storage.Space;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * However much has to show, a peer writes little at once, and its readers see whole transactions. North's exams go straight to
 * south and to a laptop, and its courses reach south by way of east.
 */
class LargeStepsTest implements Observer {
    private static final Limits SMALL = new Limits(100, 16_384, 8);
    private static final int SHEETS = 200;
    private static final int SHEET = 10;
    private static final int EXAMS = SHEETS * SHEET;
    private static final int FEW_BYTES = 200_000;

    private final Network network = Networks.of("""
        CREATE TABLE course (id INTEGER PRIMARY KEY, syllabus TEXT);
        CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER REFERENCES course (id), note TEXT);
        CREATE TABLE handout (exam INTEGER PRIMARY KEY, syllabus TEXT);
        """, """
        mapping a: north.exam(id: i, course: c, note: n) -> south.exam(id: i, course: c, note: n).
        mapping b: north.course(id: c) -> east.course(id: c).
        mapping c: east.course(id: c) -> south.course(id: c).
        mapping d: north.exam(id: i, course: c), north.course(id: c, syllabus: s) -> west.handout(exam: i, syllabus: s).
        mapping e: north.exam(id: i, note: n) -> laptop.exam(id: i, note: n).
        mapping f: west.exam(id: i, note: n) -> north.exam(id: i, note: n).
        """, "north", "east", "south", "west", "laptop");
    private final Cluster cluster = new Cluster(network, 1, new Timing(2, 10, 40, 500, 80_000, SMALL), this);
    private final ListMultimap<String, Step> published = ArrayListMultimap.create();
    private int mostChangesAtSouth;

    LargeStepsTest() {
        cluster.startAll();
        cluster.runUntilQuiet();
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        published.put(peer, step);
    }

    @Override
    public void turned(String peer, Engine engine, List<Step> steps) {
        if (peer.equals("south")) {
            steps.forEach(step -> mostChangesAtSouth =
                    Math.max(mostChangesAtSouth, step.changes().size()));
        }
    }

    @Test
    void allThatHasWaitedForAPeerShowsInOneStepOfManyWrites() {
        List<String> waiting = enterWhileEastIsAway(List.of());
        cluster.host("east").setOffline(false);
        cluster.runUntilQuiet();

        assertThat(published.get("south")).hasSize(1);
        assertThat(published.get("south").getFirst().changes()).hasSize(1 + EXAMS);
        assertThat(published.get("south").getFirst().transactions()).isEqualTo(waiting);
        assertThat(cluster.host("south").disk().largestWrite()).isLessThan(FEW_BYTES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPeerThatFailsInTheMiddleOfSuchAStepFinishesIt(boolean losesPower) {
        enterWhileEastIsAway(List.of());
        Host south = cluster.host("south");
        south.disk().failAfterWritesTo(Space.STEP_PART, 1);
        cluster.host("east").setOffline(false);
        assertThat(cluster.runUntil(() -> !south.isUp(), 60_000)).isTrue();
        if (losesPower) {
            south.cutPower();
        }
        south.disk().setRoom(Long.MAX_VALUE);
        south.start();
        cluster.runUntilQuiet();

        assertThat(published.get("south")).hasSize(1);
        assertThat(south.tables().rows("exam")).hasSize(EXAMS);
        assertThat(south.engine().held(null, 10)).isEmpty();
    }

    @Test
    void aTransactionThatItsLastPieceHoldsLeavesNoTraceInTheStep() {
        commit("north", List.of(insert(at("north", "course"), 2, "x")));
        cluster.runUntilQuiet();
        commit("south", List.of(delete(at("south", "course"), 2)));
        int last = EXAMS + 500;
        List<String> waiting =
                enterWhileEastIsAway(edits(EXAMS, last + 1, id -> insert(at("north", "exam"), id, id < last ? 1 : 2)));
        cluster.host("east").setOffline(false);
        cluster.runUntilQuiet();

        assertThat(cluster.host("south").engine().held(null, 10))
                .extracting(Hold::transaction)
                .containsExactly(waiting.removeLast());
        assertThat(published.get("south")).hasSize(1);
        assertThat(published.get("south").getFirst().changes()).hasSize(1 + EXAMS);
        assertThat(published.get("south").getFirst().transactions()).isEqualTo(waiting);
    }

    @Test
    void aDeleteOfAParentWithAllItsChildrenGoesInPieces() {
        commit("north", List.of(insert(at("north", "course"), 1, "x")));
        enterSheets();
        cluster.runUntilQuiet();
        List<Edit> deletes = new ArrayList<>(edits(0, EXAMS, id -> delete(at("north", "exam"), id)));
        deletes.add(delete(at("north", "course"), 1));
        cluster.host("east").setOffline(true);
        commit("north", deletes);
        commit("north", List.of(insert(at("north", "course"), 2, "x")));
        cluster.runUntilQuiet();
        published.clear();
        cluster.host("east").setOffline(false);
        cluster.runUntilQuiet();

        assertThat(cluster.host("south").tables().rows("exam")).isEmpty();
        assertThat(published.get("south").getFirst().changes()).hasSizeGreaterThan(EXAMS);
        assertThat(cluster.host("south").disk().largestWrite()).isLessThan(FEW_BYTES);
    }

    @Test
    void aLongTextFansOutAFewRowsAtATimeAndShowsInOneStep() {
        String syllabus = "y".repeat(50_000);
        commit("north", List.of(insert(at("north", "course"), 1, "x")));
        commit("north", edits(0, 300, id -> insert(at("north", "exam"), id, 1)));
        cluster.runUntilQuiet();
        published.clear();
        commit("north", List.of(update(at("north", "course"), 1, 1, syllabus)));
        cluster.runUntilQuiet();

        assertThat(published.get("west")).hasSize(1);
        assertThat(cluster.host("west").tables().rows("handout").values())
                .hasSize(300)
                .allMatch(row -> row.get(1).equals(value(syllabus)));
        assertThat(cluster.host("north").disk().largestWrite()).isLessThan(20L * syllabus.length());
        assertThat(cluster.host("west").disk().largestWrite()).isLessThan(20L * syllabus.length());
    }

    @Test
    void newExamsThatEachRepeatALongTextLeaveAFewAtATime() {
        String syllabus = "y".repeat(50_000);
        commit("north", List.of(insert(at("north", "course"), 1, syllabus)));
        commit("north", edits(0, 99, id -> insert(at("north", "exam"), id, 1)));
        commit("north", edits(99, 400, id -> insert(at("north", "exam"), id, 1)));
        cluster.runUntilQuiet();

        assertThat(published.get("west"))
                .extracting(step -> step.changes().size())
                .containsExactly(99, 301);
        assertThat(cluster.host("north").disk().largestWrite()).isLessThan(50L * syllabus.length());
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", "south"})
    void aParentLiftsVeryManyHoldsInSeveralStepsOfWholeSheets(String author) {
        commit("north", List.of(insert(at("north", "course"), 1, "x")));
        cluster.runUntilQuiet();
        String deleter = commit(author, List.of(delete(at(author, "course"), 1)));
        enterSheets();
        cluster.runUntilQuiet();
        assertThat(cluster.host("south").engine().status().held()).isEqualTo(SHEETS);
        published.clear();
        commit(author, List.of(new Edit.Undo(deleter, null, List.of())));
        cluster.runUntilQuiet();

        assertThat(cluster.host("south").engine().status().held()).isZero();
        assertThat(cluster.host("south").tables().rows("exam")).hasSize(EXAMS);
        assertThat(published.get("south"))
                .allSatisfy(step -> assertThat(step.changes())
                        .filteredOn(change -> change.table().name().equals("exam"))
                        .hasSize(SHEET
                                * (int) step.transactions().stream()
                                        .filter(name -> name.startsWith("north"))
                                        .count())
                        .hasSizeLessThan(EXAMS / 2));
    }

    @Test
    void aLaptopTakesWhatTwoOriginsHaveEnteredInTurnInSmallStepsOfWholeSheets() {
        cluster.host("laptop").setOffline(true);
        for (int first = 0; first < 2 * EXAMS; first += SHEET) {
            String origin = first < EXAMS ? "north" : "west";
            commit(origin, edits(first, first + SHEET, id -> insert(at(origin, "exam"), id)));
            cluster.runFor(100);
        }
        cluster.runUntilQuiet();
        cluster.host("laptop").setOffline(false);
        cluster.runUntilQuiet();

        assertThat(cluster.host("laptop").tables().rows("exam")).hasSize(2 * EXAMS);
        assertThat(published.get("laptop"))
                .allSatisfy(step -> assertThat(step.changes())
                        .hasSize(SHEET * step.transactions().size())
                        .hasSizeLessThan(EXAMS / 2));
    }

    @Test
    void aLostDiskShowsItsRowsAPageAtATime() {
        commit("north", List.of(insert(at("north", "course"), 1, "x")));
        enterSheets();
        cluster.runUntilQuiet();
        mostChangesAtSouth = 0;
        cluster.host("south").wipe();
        cluster.host("south").start();
        cluster.runUntilQuiet();

        assertThat(cluster.host("south").tables().rows("exam")).hasSize(EXAMS);
        assertThat(mostChangesAtSouth).isLessThanOrEqualTo(500);
    }

    @Test
    void theChangesOfAForgottenStepLeaveTheDisk() {
        enterWhileEastIsAway(List.of());
        cluster.host("east").setOffline(false);
        cluster.runUntilQuiet();
        Host south = cluster.host("south");
        long step = south.engine().lastStep();
        south.engine().forgetSteps(step);
        commit("north", List.of(insert(at("north", "exam"), EXAMS, 1)));
        cluster.runUntilQuiet();

        assertThat(south.engine().part(step, null)).isEmpty();
        south.disk()
                .forEach((key, _) ->
                        assertThat(key[0]).isNotEqualTo(Space.STEP_PART.key().toBytes()[0]));
    }

    /** The first sheet brings the course, and so waits at south. Each of the others edits a row of the one before. */
    private List<String> enterWhileEastIsAway(List<Edit> last) {
        cluster.host("east").setOffline(true);
        List<String> names = new ArrayList<>();
        List<Edit> sheet = new ArrayList<>(List.of(insert(at("north", "course"), 1, "x")));
        for (int first = 0; first < EXAMS; first += SHEET) {
            sheet.addAll(edits(first, first + SHEET, id -> insert(at("north", "exam"), id, 1)));
            names.add(commit("north", List.copyOf(sheet)));
            sheet = new ArrayList<>(List.of(update(at("north", "exam"), first, 2, "checked")));
        }
        if (!last.isEmpty()) {
            sheet.addAll(last);
            names.add(commit("north", sheet));
        }
        cluster.runUntilQuiet();
        assertThat(cluster.host("south").tables().rows("exam")).isEmpty();
        published.clear();
        return names;
    }

    private void enterSheets() {
        for (int first = 0; first < EXAMS; first += SHEET) {
            commit("north", edits(first, first + SHEET, id -> insert(at("north", "exam"), id, 1)));
        }
    }

    private static List<Edit> edits(int from, int to, IntFunction<Edit> edit) {
        return IntStream.range(from, to).mapToObj(edit).toList();
    }

    private String commit(String peer, List<Edit> edits) {
        return ((Outcome.Committed) cluster.commit(peer, null, edits)).transaction();
    }

    private Table at(String peer, String table) {
        return Networks.table(network, peer, table);
    }
}

package org.crosswalk.lab.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 5 on a chain of four peers, where a link takes many virtual seconds over a large transaction. */
class LargeWorkTest {
    private static final List<String> CHAIN = List.of("side", "origin", "relay", "far");
    private static final int ROWS = 3_000;
    private static final long ANSWER_MS = 12_000;
    private static final Timing TIMING = new Timing(2, 10, 40, 500, 8_000, new Limits(100, 1_024, 8));

    private final Network network = network();
    private final Map<String, Long> readsSoFar = new HashMap<>();
    private final Map<String, List<Step>> steps = new HashMap<>();
    private long mostReadsInATurn;
    private boolean relayHasTakenAStep;
    private final Cluster cluster = new Cluster(network, 1, TIMING, new Observer() {
        @Override
        public void turned(String peer, Engine engine, List<Step> taken) {
            long reads = cluster.host(peer).disk().reads();
            // Readers have fetched a large step's changes from the disk, which is not the turn's work.
            readsSoFar.merge(peer, taken.stream().mapToLong(Step::size).sum(), Long::sum);
            mostReadsInATurn = Math.max(mostReadsInATurn, reads - readsSoFar.getOrDefault(peer, 0L));
            readsSoFar.put(peer, reads);
            relayHasTakenAStep |= peer.equals("relay") && !taken.isEmpty();
        }

        @Override
        public void stepped(String peer, Step step, Tables tables) {
            steps.computeIfAbsent(peer, _ -> new ArrayList<>()).add(step);
        }
    });
    private final List<Outcome> answers = new ArrayList<>();
    private int lastId = 10 * ROWS;

    @BeforeEach
    void start() {
        cluster.startAll();
        cluster.runUntilQuiet();
    }

    @Test
    void aLargeTransactionStallsNobody() {
        cluster.submit("origin", null, exams("origin", 0, ROWS), answers::add);

        keepEditingUntil(() -> count("far", "exam") == ROWS);

        assertThat(largeSteps("origin", "relay", "far")).containsExactly(ROWS, ROWS, ROWS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"origin", "relay"})
    void aLargeFanOutStallsNobody(String peer) {
        cluster.commit("origin", null, exams("origin", 0, ROWS));
        settle();
        cluster.submit("origin", null, List.of(insert("origin", "release", CHAIN.indexOf(peer), 2)), answers::add);

        keepEditingUntil(() -> count("far", "result") == ROWS);

        assertThat(largeSteps("far")).as("the release and its results").containsExactly(1 + ROWS);
    }

    @Test
    void aLeafThatIsBehindWithALargeTransactionShowsOthers() {
        cluster.host("far").lag(80);
        cluster.submit("relay", null, exams("relay", 0, ROWS), answers::add);

        keepEditingUntil(() -> count("far", "exam") == ROWS);

        assertThat(largeSteps("relay", "far")).containsExactly(ROWS, ROWS);
    }

    @Test
    void aFanOutCoversTheRowsThatComeMeanwhile() {
        cluster.commit("origin", null, exams("origin", 0, ROWS));
        settle();
        cluster.submit("origin", null, List.of(insert("origin", "release", 1, 2)), answers::add);
        int added = 0;
        for (; count("far", "result") < ROWS; added++) {
            assertThat(added).isLessThan(ROWS);
            cluster.submit("side", null, exams("side", ROWS + added, 1), _ -> {});
            cluster.runFor(added < 10 ? 2 : 500);
        }
        assertThat(mostReadsInATurn).isLessThan(ROWS / 2);
        cluster.runUntilQuiet();

        assertThat(added).isGreaterThan(10);
        assertThat(count("far", "result")).isEqualTo(ROWS + added);
    }

    /** A slice takes no virtual time, so only the order of the answers tells whether the small one had to wait. */
    @Test
    void aSmallEditIsAnsweredWhileALargeOneIsBeingCommitted() {
        cluster.submit("origin", null, exams("origin", 0, ROWS), answers::add);

        assertThat(cluster.commit("origin", null, exams("origin", ROWS, 1))).isInstanceOf(Outcome.Committed.class);

        assertThat(answers).as("the answer to the large one").isEmpty();
        assertThat(count("origin", "exam")).isOne();
    }

    @Test
    void aLargeTransactionComesAfterThoseThatWereAnsweredBeforeIt() {
        cluster.submit("origin", null, exams("origin", 0, ROWS), answers::add);
        cluster.submit("origin", null, exams("origin", ROWS, 1), answers::add);
        cluster.runUntil(() -> answers.size() == 2, ANSWER_MS);
        answers.add(cluster.commit("origin", null, exams("origin", ROWS + 1, 1)));
        cluster.runUntilQuiet();

        List<Outcome.Committed> inOrder =
                answers.stream().map(Outcome.Committed.class::cast).toList();
        assertThat(inOrder).hasSize(3).extracting(Outcome.Committed::stamp).isSorted();
        assertThat(steps.get("far"))
                .flatExtracting(Step::transactions)
                .containsExactlyElementsOf(
                        inOrder.stream().map(Outcome.Committed::transaction).toList());
    }

    @Test
    void aLargeTransactionAndASmallOneBesideItCannotBothTakeAKey() {
        cluster.submit("origin", null, exams("origin", 0, ROWS), answers::add);
        Outcome small = cluster.commit("origin", null, exams("origin", ROWS - 1, 1));
        cluster.runUntil(() -> !answers.isEmpty(), ANSWER_MS);
        cluster.runUntilQuiet();

        boolean smallWins = small instanceof Outcome.Committed;
        assertThat(((Outcome.Refused) (smallWins ? answers.getFirst() : small)).code())
                .isEqualTo("duplicate_key");
        assertThat(count("far", "exam")).isEqualTo(smallWins ? 1 : ROWS);
    }

    @Test
    void aLargeTransactionThatIsSentTwiceIsCommittedOnce() {
        cluster.submit("origin", "import", exams("origin", 0, ROWS), answers::add);
        cluster.submit("origin", "import", exams("origin", 0, ROWS), answers::add);
        cluster.runUntil(() -> answers.size() == 2, ANSWER_MS);

        assertThat(answers).hasSize(2).containsOnly((Outcome.Committed) answers.getFirst());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPowerCutWhileAReceiverTakesInOrAdmitsLosesNothing(boolean isAdmitting) {
        cluster.commit("origin", null, exams("origin", 0, ROWS));
        assertThat(cluster.runUntil(() -> relayHasTakenAStep, isAdmitting ? 120_000 : 500))
                .isEqualTo(isAdmitting);
        assertThat(count("relay", "exam")).isZero();
        cluster.host("relay").cutPower();
        cluster.host("relay").start();
        cluster.runUntilQuiet();

        assertThat(largeSteps("relay", "far")).containsExactly(ROWS, ROWS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"origin", "relay"})
    void aPowerCutDuringAFanOutLosesNothing(String peer) {
        cluster.commit("origin", null, exams("origin", 0, ROWS));
        settle();
        cluster.commit("origin", null, List.of(insert("origin", "release", CHAIN.indexOf(peer), 2)));
        assertThat(cluster.runUntil(() -> hasUnfinishedFanOut(peer), ANSWER_MS)).isTrue();
        cluster.host(peer).disk().sync();
        cluster.host(peer).cutPower();
        assertThat(hasUnfinishedFanOut(peer)).isTrue();
        cluster.host(peer).start();
        cluster.runUntilQuiet();

        assertThat(largeSteps("far")).containsExactly(1 + ROWS);
        assertThat(hasUnfinishedFanOut(peer)).isFalse();
    }

    @Test
    void aPowerCutDuringALargeCommitLeavesNothingOfIt() {
        cluster.submit("origin", null, exams("origin", 0, ROWS), answers::add);
        cluster.commit("origin", null, exams("origin", ROWS, 1));
        assertThat(answers).isEmpty();
        cluster.host("origin").cutPower();
        cluster.host("origin").start();
        cluster.runUntilQuiet();

        assertThat(count("origin", "exam")).isOne();
        assertThat(count("far", "exam")).isOne();
    }

    @Test
    void aLargeTransactionIsCommittedThoughOneOfItsRowsKeepsChanging() {
        cluster.commit("origin", null, exams("origin", 0, ROWS));
        cluster.submit(
                "origin",
                null,
                IntStream.range(0, ROWS).mapToObj(id -> delete("origin", id)).toList(),
                answers::add);
        int updates = 0;
        for (; answers.isEmpty(); updates++) {
            assertThat(updates).isLessThan(100);
            cluster.commit(
                    "origin",
                    null,
                    List.of(new Edit.Update(
                            requireNonNull(network.peer("origin").tables().get("exam")),
                            List.of(new Value.Int(0)),
                            Map.of(1, new Value.Int(updates)))));
        }
        cluster.runUntilQuiet();

        assertThat(updates).isGreaterThan(1);
        assertThat(answers).singleElement().isInstanceOf(Outcome.Committed.class);
        assertThat(count("far", "exam")).isZero();
    }

    @Test
    void anEditOverridesWhatALargeTransactionIsAboutToRemove() {
        cluster.commit("origin", null, exams("origin", 0, ROWS));
        settle();
        cluster.submit(
                "origin",
                null,
                IntStream.range(0, ROWS).mapToObj(id -> delete("origin", id)).toList(),
                answers::add);
        List<Boolean> areGone = new ArrayList<>();
        for (int id = 0; count("relay", "exam") > 0; id++) {
            List<Value> key = List.of(new Value.Int(id));
            cluster.submit("relay", null, List.of(delete("relay", id)), outcome -> {
                if (outcome instanceof Outcome.Committed) {
                    areGone.add(!cluster.host("relay").tables().rows("exam").containsKey(key));
                }
            });
            cluster.runFor(500);
        }

        assertThat(areGone).containsOnly(true);
    }

    /** Side's updates of a row get no further than the large delete of it. All else of their transactions goes on. */
    @Test
    void editsOfARowGoOnWhileALargeTransactionDeletesIt() {
        cluster.commit("side", null, List.of(insert("side", "exam", 0, 0)));
        cluster.commit("origin", null, exams("origin", 1, ROWS));
        settle();
        cluster.host("far").lag(80);
        cluster.commit(
                "origin",
                null,
                IntStream.rangeClosed(0, ROWS)
                        .mapToObj(id -> delete("origin", id))
                        .toList());
        List<Value> key = List.of(new Value.Int(0));
        int notes = 0;
        while (count("far", "exam") > 0) {
            Edit update = new Edit.Update(
                    requireNonNull(network.peer("side").tables().get("exam")), key, Map.of(1, new Value.Int(++notes)));
            cluster.submit("side", null, List.of(update, insert("side", "note", notes, 0)), _ -> {});
            for (int look = 0; look < 50; look++) {
                cluster.runFor(10);
                for (String peer : List.of("relay", "far")) {
                    List<Value> exam = cluster.host(peer).tables().rows("exam").get(key);
                    assertThat(exam == null || ((Value.Int) exam.getLast()).value() <= count(peer, "note"))
                            .as("%s shows %s beside %d notes", peer, exam, count(peer, "note"))
                            .isTrue();
                }
            }
        }
        cluster.runUntilQuiet();

        assertThat(count("far", "note")).isEqualTo(notes).isGreaterThan(5);
    }

    /** Each edit is answered within 100 ms, and one from the head of the chain shows at its end within 2 s. */
    private void keepEditingUntil(BooleanSupplier isDone) {
        long startMs = cluster.nowMs();
        int rounds = 0;
        for (; !isDone.getAsBoolean(); rounds++) {
            assertThat(cluster.nowMs() - startMs).isLessThan(120_000);
            for (String peer : CHAIN) {
                long sentMs = cluster.nowMs();
                assertThat(cluster.commit(
                                peer, null, List.of(insert(peer, peer.equals("side") ? "note" : "memo", ++lastId, 0))))
                        .isInstanceOf(Outcome.Committed.class);
                assertThat(cluster.nowMs() - sentMs).as("the answer of " + peer).isLessThan(100);
            }
            assertThat(cluster.runUntil(() -> count("far", "note") == count("side", "note"), 2_000))
                    .as("the note of %d ms shows", cluster.nowMs() - startMs)
                    .isTrue();
        }
        assertThat(rounds).as("rounds of edits beside the large work").isGreaterThan(5);
        assertThat(answers).singleElement().isInstanceOf(Outcome.Committed.class);
        assertThat(mostReadsInATurn).isLessThan(ROWS / 2);
    }

    /** The reads by which the cluster checks the tables then are no turn's. */
    private void settle() {
        cluster.runUntilQuiet();
        cluster.hosts().forEach(host -> readsSoFar.put(host.name(), host.disk().reads()));
        steps.clear();
    }

    private boolean hasUnfinishedFanOut(String peer) {
        List<byte[]> found = new ArrayList<>();
        new Batch(cluster.host(peer).disk()).forEach(Space.JOB.key(), (key, _) -> found.add(key));
        return !found.isEmpty();
    }

    /** Their sizes, without a note of side's that may share the step. */
    private List<Integer> largeSteps(String... peers) {
        return List.of(peers).stream()
                .flatMap(peer -> steps.getOrDefault(peer, List.of()).stream())
                .map(step -> (int) step.changes().stream()
                        .filter(change -> !change.table().name().equals("note"))
                        .count())
                .filter(size -> size > 10)
                .toList();
    }

    private int count(String peer, String table) {
        return cluster.host(peer).tables().rows(table).size();
    }

    private List<Edit> exams(String peer, int first, int count) {
        return IntStream.range(first, first + count)
                .mapToObj(id -> insert(peer, "exam", id, 5))
                .toList();
    }

    private Edit insert(String peer, String table, int id, int value) {
        return new Edit.Insert(
                requireNonNull(network.peer(peer).tables().get(table)),
                Map.of(0, new Value.Int(id), 1, new Value.Int(value)));
    }

    private Edit delete(String peer, int id) {
        return new Edit.Delete(requireNonNull(network.peer(peer).tables().get("exam")), List.of(new Value.Int(id)));
    }

    /** All but memos are copied along the chain. A release makes results of all exams at the peer that it names. */
    private static Network network() {
        Map<String, String> files = new HashMap<>();
        StringBuilder schema = new StringBuilder("CREATE TABLE memo (id INTEGER PRIMARY KEY, n INTEGER);\n");
        StringBuilder mappings = new StringBuilder();
        for (String table : List.of("exam", "note", "release", "result")) {
            schema.append("CREATE TABLE %s (id INTEGER PRIMARY KEY, n INTEGER);\n".formatted(table));
            for (int i = 1; i < CHAIN.size(); i++) {
                mappings.append("mapping %1$s_%2$s: %1$s.%2$s(id: i, n: n) -> %3$s.%2$s(id: i, n: n).\n"
                        .formatted(CHAIN.get(i - 1), table, CHAIN.get(i)));
            }
        }
        for (int i = 1; i <= 2; i++) {
            mappings.append(
                    "mapping %1$s_releases: %1$s.release(id: %2$d, n: f), %1$s.exam(id: i, n: n) -> %3$s.result(id: i, n: n * f).\n"
                            .formatted(CHAIN.get(i), i, CHAIN.get(i + 1)));
        }
        files.put("mappings/all.map", mappings.toString());
        for (int i = 0; i < CHAIN.size(); i++) {
            files.put("peers/" + CHAIN.get(i) + "/schema.sql", schema.toString());
            files.put(
                    "peers/" + CHAIN.get(i) + "/peer.toml",
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n".formatted(7001 + i, 8001 + i));
        }
        return NetworkReader.read(files);
    }
}

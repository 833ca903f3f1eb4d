package org.crosswalk.lab.costs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** An own transaction that would not fit into the heap is refused before it has filled that. */
class OwnLimitsTest {
    @Test
    void cellsCountThatTheRequestLeavesOut() {
        SmallNetwork network = new SmallNetwork(
                Map.of(
                        "a",
                        IntStream.range(1, 1_000)
                                .mapToObj(i -> ", q" + i + " INTEGER DEFAULT 1")
                                .collect(Collectors.joining("", "CREATE TABLE survey (id INTEGER PRIMARY KEY", ");"))),
                "");

        assertTooLarge(commit(
                network,
                IntStream.range(0, 15_000)
                        .mapToObj(id -> network.insert("a", "survey", new Value.Int(id)))
                        .toList()));
        assertThat(network.rows("a", "survey")).isEmpty();
    }

    @Test
    void aCascadeIsRefusedBeforeItHasReadAllItsTexts() {
        SmallNetwork network = new SmallNetwork(Map.of("a", """
                CREATE TABLE course (id INTEGER PRIMARY KEY);
                CREATE TABLE essay (id INTEGER PRIMARY KEY, course INTEGER REFERENCES course ON DELETE CASCADE, body TEXT);
                """), "");
        Value one = new Value.Int(1);
        Value body = new Value.Text("x".repeat(1_000_000));
        commit(network, List.of(network.insert("a", "course", one)));
        IntStream.range(0, 560)
                .forEach(id -> commit(network, List.of(network.insert("a", "essay", new Value.Int(id), one, body))));
        network.bench.report(1);

        assertTooLarge(commit(
                network,
                List.of(new Edit.Delete(network.rows("a", "course").getFirst().table(), List.of(one)))));
        assertThat(network.bench.costs().of(Costs.Count.READ_BYTES)).isLessThan(500_000_000);
        assertThat(network.rows("a", "course")).hasSize(1);
    }

    @Test
    void earlierDraftsDoNotCountAgainstASheet() {
        SmallNetwork network = new SmallNetwork(
                Map.of("a", "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER, essay TEXT);"), "");
        commit(
                network,
                IntStream.range(0, 60)
                        .mapToObj(id -> network.insert("a", "exam", new Value.Int(id)))
                        .toList());
        List<Step.Change> exams = network.rows("a", "exam");
        for (int draft = 0; draft < 8; draft++) {
            Value essay = new Value.Text(draft + "x".repeat(1_000_000));
            exams.forEach(exam ->
                    commit(network, List.of(new Edit.Update(exam.table(), exam.key(), Map.of(2, essay)))));
        }

        assertThat(commit(
                        network,
                        exams.stream()
                                .<Edit>map(
                                        exam -> new Edit.Update(exam.table(), exam.key(), Map.of(1, new Value.Int(7))))
                                .toList()))
                .isInstanceOf(Outcome.Committed.class);
    }

    private static void assertTooLarge(Outcome outcome) {
        assertThat(outcome)
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.code()).isEqualTo(Outcome.Refused.TOO_LARGE));
    }

    private static Outcome commit(SmallNetwork network, List<Edit> edits) {
        List<Outcome> answers = new ArrayList<>();
        network.bench.submit("a", null, edits, answers::add);
        network.bench.settle();
        return answers.getFirst();
    }
}

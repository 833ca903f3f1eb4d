package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Promise 2. A relay repeats a course's title in each result. An exam that is entered while a new title fans out does not show it first. */
class TitleAmidFanOutTest implements Observer {
    private static final int EXAMS = 60;
    private static final Timing SMALL_TURNS = new Timing(2, 10, 40, 500, 8_000, new Limits(40, 1 << 12, 2));

    private static final String SCHEMA = """
        CREATE TABLE course (code INTEGER PRIMARY KEY, title TEXT);
        CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER);
        CREATE TABLE result (id INTEGER PRIMARY KEY, course INTEGER, title TEXT);
        """;

    private static final String COURSE = "course(code: c, title: t)";
    private static final String EXAM = "exam(id: i, course: c)";
    private static final String RESULT = "result(id: i, course: c, title: t)";

    private final List<String> mixedReads = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "south, false, north, relay",
        "south, false, south, north",
        "south, false, south, relay",
        "laptop, false, laptop, north",
        "south, true, north, relay",
        "south, true, south, relay",
        "laptop, true, relay, north",
        "laptop, true, relay, laptop"
    })
    void allResultsHaveOneTitleAfterEachStep(String next, boolean hasRelayResults, String titler, String examiner) {
        Network network = Networks.of(SCHEMA, mappings(next, hasRelayResults), "north", "relay", next);
        for (int gapMs : List.of(0, 30, 120)) {
            Cluster cluster = new Cluster(network, 1, SMALL_TURNS, this);
            cluster.startAll();
            cluster.commit("north", null, List.of(insert(Networks.table(network, "north", "course"), 1, "old")));
            cluster.commit(
                    "north",
                    null,
                    IntStream.range(0, EXAMS)
                            .mapToObj(id -> insert(Networks.table(network, "north", "exam"), id, 1))
                            .toList());
            cluster.runUntilQuiet();

            cluster.submit(
                    titler, null, List.of(update(Networks.table(network, titler, "course"), 1, 1, "new")), _ -> {});
            cluster.runFor(gapMs);
            cluster.commit(examiner, null, List.of(insert(Networks.table(network, examiner, "exam"), EXAMS, 1)));
            cluster.runUntilQuiet();

            assertThat(mixedReads).isEmpty();
            assertThat(cluster.host(next).tables().rows("result").values())
                    .hasSize(EXAMS + 1)
                    .allMatch(row -> row.contains(Networks.value("new")));
        }
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        if (tables.rows("result").values().stream()
                        .map(List::getLast)
                        .distinct()
                        .count()
                > 1) {
            mixedReads.add(peer + " after " + step.transactions());
        }
    }

    private static String mappings(String next, boolean hasRelayResults) {
        return copy("north", "relay", COURSE)
                + copy("north", "relay", EXAM)
                + (hasRelayResults ? join("relay") + copy("relay", next, RESULT) : join(next))
                + copy(next, "relay", COURSE)
                + copy("relay", next, COURSE)
                + copy(next, "relay", EXAM)
                + copy("relay", "north", COURSE);
    }

    private static String copy(String from, String to, String atom) {
        return "mapping %1$s_%2$s_%3$s: %1$s.%4$s -> %2$s.%4$s.\n"
                .formatted(from, to, atom.substring(0, atom.indexOf('(')), atom);
    }

    private static String join(String to) {
        return "mapping results: relay.%s, relay.%s -> %s.%s.\n".formatted(EXAM, COURSE, to, RESULT);
    }
}

package org.crosswalk.lab.stalls;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.crosswalk.lab.process.Patience;
import org.crosswalk.model.api.Edit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "fan-out", description = "Times one edit that changes many rows at each peer of a chain.")
public final class FanOutCommand implements Callable<Integer> {
    private static final String SCHEMA = """
            CREATE TABLE course (code INTEGER PRIMARY KEY, credits INTEGER);
            CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER NOT NULL REFERENCES course,
                               grade INTEGER CHECK (grade < 100), credits INTEGER);
            """;
    private static final String FIRST_HOP = """
            mapping FROM_exams: FROM.exam(id: i, course: c, grade: g), FROM.course(code: c, credits: k)
              -> TO.exam(id: i, course: c, grade: g, credits: k), TO.course(code: c).
            """;
    private static final String LATER_HOP = """
            mapping FROM_exams: FROM.exam(id: i, course: c, grade: g, credits: k), FROM.course(code: c)
              -> TO.exam(id: i, course: c, grade: g, credits: k), TO.course(code: c).
            """;
    private static final int EDITS_PER_SHEET = 500;
    private static final int EDITS = 5;

    @Option(
            names = "--rows",
            paramLabel = "N",
            description = "The rows that change at each peer (default: ${DEFAULT-VALUE}).")
    private int rows = 10_000;

    @Option(names = "--hops", paramLabel = "N", description = "The length of the chain (default: ${DEFAULT-VALUE}).")
    private int hops = 6;

    @Override
    public Integer call() throws IOException {
        List<String> peers = IntStream.rangeClosed(0, hops)
                .mapToObj(hop -> hop == 0 ? "origin" : "hop" + hop)
                .toList();
        try (Chain chain = new Chain(peers, SCHEMA, hop -> hop == 0 ? FIRST_HOP : LATER_HOP)) {
            chain.commit("origin", List.of(chain.upsert("course", 1, 0)));
            List<Edit> exams = IntStream.range(0, rows)
                    .mapToObj(id -> chain.upsert("exam", id, 1, id % 10))
                    .toList();
            for (List<Edit> sheet : Lists.partition(exams, EDITS_PER_SHEET)) {
                chain.commit("origin", sheet);
            }
            awaitCredits(chain, peers, 0);
            for (int credits = 1; credits <= EDITS; credits++) {
                long startNs = System.nanoTime();
                chain.commit("origin", List.of(chain.upsert("course", 1, credits)));
                awaitCredits(chain, peers, credits);
                System.out.printf(
                        "%,d rows show at each of %d peers after %.2f s%n",
                        rows, hops, (System.nanoTime() - startNs) / 1e9);
            }
        }
        return 0;
    }

    private void awaitCredits(Chain chain, List<String> peers, int credits) throws IOException {
        for (String peer : peers.subList(1, peers.size())) {
            Patience.await(
                    "the credits at " + peer,
                    () -> chain.number(peer, "SELECT count(*) FROM exam WHERE credits = " + credits) == rows);
        }
    }
}

package org.crosswalk.lab.stalls;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.crosswalk.lab.process.Patience;
import org.crosswalk.model.api.Edit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "stalls",
        description = "Sends large work down a chain of peers, and prints how long small work then takes.")
public final class StallsCommand implements Callable<Integer> {
    private interface Work {
        void begin() throws IOException;
    }

    private static final int COURSES = 500;
    private static final int EDITS_PER_SHEET = 100;
    /** With it, 100,000 edits are close to the largest request. */
    private static final String LONG_REMARK = "x".repeat(560);

    private static final long AFTERMATH_MS = 3_000;

    @Option(
            names = "--rows",
            paramLabel = "N",
            description = "The rows of each large work (default: ${DEFAULT-VALUE}).")
    private int rows = 100_000;

    private final AtomicInteger lastProbe = new AtomicInteger();

    @Override
    public Integer call() throws IOException, InterruptedException, ExecutionException {
        System.out.println("The longest times in seconds, at origin, relay and far end:");
        try (Chain chain = new Chain()) {
            addCourses(chain);
            measure(chain, "nothing large", "exam WHERE id < 0", () -> {});
            measure(chain, "one transaction", exam(1), () -> chain.commit("origin", exams(chain, 1, "")));
            for (int peer = 1; peer <= 2; peer++) {
                List<Edit> release = List.of(chain.upsert("release", peer, 2));
                String last = "result WHERE peer = %d AND exam = %d".formatted(peer, rows);
                measure(chain, "fan-out at " + Chain.PEERS.get(peer), last, () -> chain.commit("origin", release));
            }
        }
        try (Chain chain = new Chain()) {
            addCourses(chain);
            chain.api("origin").setOffline(true);
            for (List<Edit> sheet : Lists.partition(exams(chain, 1, ""), EDITS_PER_SHEET)) {
                chain.commit("origin", sheet);
            }
            measure(chain, "backlog", exam(1), () -> chain.api("origin").setOffline(false));
            measure(chain, "largest request", exam(2), () -> chain.commit("origin", exams(chain, 2, LONG_REMARK)));
        }
        return 0;
    }

    /** {@code last} selects a row that the far end shows once all is done. */
    private void measure(Chain chain, String name, String last, Work work)
            throws IOException, InterruptedException, ExecutionException {
        Probes probes = new Probes(chain, lastProbe);
        long startNs = System.nanoTime();
        work.begin();
        long answeredNs = System.nanoTime();
        Patience.await(name + " at the far end", () -> chain.number("far", "SELECT count(*) FROM " + last) > 0);
        long shownNs = System.nanoTime();
        Patience.sleep(AFTERMATH_MS);
        System.out.printf(
                "%-18s answered in %.1f, shown in %.1f; %s%n",
                name + ":", (answeredNs - startNs) / 1e9, (shownNs - startNs) / 1e9, probes.stop());
    }

    private static void addCourses(Chain chain) throws IOException {
        chain.commit("side", List.of(chain.upsert("course", 1, 5)));
        chain.commit(
                "origin",
                IntStream.range(0, COURSES)
                        .mapToObj(code -> chain.upsert("course", code, 5))
                        .toList());
    }

    private List<Edit> exams(Chain chain, int lot, String remark) {
        return IntStream.rangeClosed((lot - 1) * rows + 1, lot * rows)
                .mapToObj(id -> chain.upsert("exam", id, id % COURSES, id % 10, remark))
                .toList();
    }

    private String exam(int lot) {
        return "exam WHERE id = " + lot * rows;
    }
}

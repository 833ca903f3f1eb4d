package org.crosswalk.lab.chase;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A source peer inserts and deletes facts. The other peers' tables must be homomorphically equivalent to the {@link Textbook} chase of those. */
@Command(name = "chase", description = "Compares random tgds and keys, or some large cases, with a textbook chase.")
public final class ChaseCommand implements Callable<Integer> {
    private static final int MOST_PRINTED = 200;

    @Option(names = "--seed", paramLabel = "FIRST", description = "The first seed (default: 0).")
    private long first;

    @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to play (default: ${DEFAULT-VALUE}).")
    private int seeds = 300;

    @Mixin
    private Shape shape = new Shape();

    @Option(names = "--sequential", description = "Compare with the sequential run too.")
    private boolean isAlsoSequential;

    @Option(names = "--print", description = "Print each case as a scenario first.")
    private boolean prints;

    @Option(names = "--shrink", description = "Print each failure as a small scenario.")
    private boolean shrinks;

    @Parameters(
            paramLabel = "CASE",
            description =
                    "Large cases instead, each with a size as in path:300: path, ring, doubling, clique, ontology, chain or keys.")
    private List<String> large = new ArrayList<>();

    private final Map<String, Long> tally = new ConcurrentSkipListMap<>();

    @Override
    public Integer call() {
        large.forEach(name -> judge(name, LargeCase.named(name, shape, first)));
        LongStream.range(first, large.isEmpty() ? first + seeds : first)
                .parallel()
                .forEach(seed -> judge("seed " + seed, RandomCase.drawn(shape, seed)));
        System.out.println(tally);
        return tally.keySet().equals(Set.of(Finding.EQUAL.kind())) ? 0 : 1;
    }

    private void judge(String name, ChaseCase drawn) {
        // A dump of the threads then names a case that does not end.
        Thread.currentThread().setName(name);
        System.out.print(prints ? drawn : "");
        Finding finding = play(drawn);
        tally.merge(finding.kind(), 1L, Long::sum);
        if (!finding.equals(Finding.EQUAL)) {
            String text = shrinks ? shrunk(drawn, finding) : Ascii.truncate(finding.toString(), MOST_PRINTED, "...");
            System.out.println("# " + name + ": " + text);
        }
    }

    private String shrunk(ChaseCase failing, Finding finding) {
        for (ChaseCase smaller : failing.smaller().toList()) {
            Finding again = play(smaller);
            if (again.kind().equals(finding.kind())) {
                return shrunk(smaller, again);
            }
        }
        return finding + "\n" + failing;
    }

    private Finding play(ChaseCase played) {
        return ChaseTrial.play(played, !large.isEmpty(), isAlsoSequential);
    }
}

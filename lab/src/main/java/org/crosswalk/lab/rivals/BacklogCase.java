package org.crosswalk.lab.rivals;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.crosswalk.lab.rivals.Contest.Figure;
import org.crosswalk.lab.week.Parallel;
import picocli.CommandLine.Option;

/**
 * A laptop feeds a campus, which feeds a registry. The laptop makes a backlog offline and returns. Then it makes one more
 * edit, and the campus makes live ones until the registry shows the laptop's.
 */
final class BacklogCase {
    static final int PEERS = 3;

    private static final int REGISTRY = 2;
    private static final int LIVE_PER_SECOND = 50;
    private static final int WARM_UP_TRANSACTIONS = 500;

    @Option(names = "--rows", description = "Rows in the backlog.")
    int rows = 2_000_000;

    @Option(names = "--transaction", description = "Rows in each of its transactions. Crosswalk takes up to 100,000.")
    int transaction = 1_000;

    List<Figure> run(Chain.Severable chain) throws IOException, InterruptedException {
        Register laptop = new Register(chain, 0);
        Register campus = new Register(chain, 1);
        new Load(laptop, REGISTRY).flood(1, WARM_UP_TRANSACTIONS, 10);
        new Load(campus, REGISTRY).flood(1, WARM_UP_TRANSACTIONS, 1);

        chain.setFirstLinkDown(true);
        long start = System.nanoTime();
        for (int left = rows; left > 0; left -= transaction) {
            laptop.enter(Math.min(left, transaction));
        }
        double enteringSeconds = (System.nanoTime() - start) / 1e9;
        chain.setFirstLinkDown(false);

        Load behind = new Load(laptop, REGISTRY);
        Load live = new Load(campus, REGISTRY);
        AtomicBoolean absorbing = new AtomicBoolean(true);
        Parallel both = new Parallel();
        both.add(() -> {
            behind.flood(1, 1, 1);
            absorbing.set(false);
        });
        both.add(() -> live.steady(LIVE_PER_SECOND, 1, _ -> absorbing.get()));
        both.run(2);
        Register.check(PEERS, List.of(laptop, campus));
        return List.of(
                new Figure("entering s", enteringSeconds),
                new Figure("laptop's edit shown s", behind.shown.percentileMs(100) / 1_000),
                new Figure("campus's shown p50 ms", live.shown.percentileMs(50)),
                new Figure("campus's shown p99 ms", live.shown.percentileMs(99)),
                new Figure("campus's shown slowest ms", live.shown.percentileMs(100)),
                new Figure("campus's acknowledged p99 ms", live.acknowledged.percentileMs(99)));
    }
}

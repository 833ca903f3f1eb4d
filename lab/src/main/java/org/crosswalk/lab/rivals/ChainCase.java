package org.crosswalk.lab.rivals;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.crosswalk.lab.rivals.Contest.Figure;
import picocli.CommandLine.Option;

/** Rows enter at one end of a chain: first to warm it up, then at a steady rate, then as fast as it takes them. */
final class ChainCase {
    private static final int CLIENTS = 4;
    private static final int STEADY_ROWS = 10;
    private static final int FLOOD_ROWS = 100;

    @Option(names = "--peers", description = "The chain's length, 2 or more.")
    int peers = 2;

    @Option(names = "--rate", description = "Rows a second in the steady spell, in transactions of 10.")
    int rate = 1_000;

    @Option(names = "--seconds", description = "The length of the steady spell. Half as long a one warms up.")
    int seconds = 20;

    @Option(names = "--rows", description = "Rows in the flood, in transactions of 100. A quarter as many warm up.")
    int rows = 300_000;

    List<Figure> run(Chain chain) throws IOException, InterruptedException {
        Register register = new Register(chain, 0);
        flood(register, rows / 4);
        steady(register, TimeUnit.SECONDS.toNanos(seconds) / 2);
        Load steady = steady(register, TimeUnit.SECONDS.toNanos(seconds));
        double rowsPerSecond = flood(register, rows);
        Register.check(peers, List.of(register));
        return List.of(
                new Figure("rows/s", rowsPerSecond),
                new Figure("shown p50 ms", steady.shown.percentileMs(50)),
                new Figure("shown p99 ms", steady.shown.percentileMs(99)),
                new Figure("acknowledged p99 ms", steady.acknowledged.percentileMs(99)));
    }

    private double flood(Register register, int size) throws IOException, InterruptedException {
        return new Load(register, peers - 1).flood(CLIENTS, Math.ceilDiv(size, FLOOD_ROWS), FLOOD_ROWS);
    }

    private Load steady(Register register, long nanos) throws IOException, InterruptedException {
        Load load = new Load(register, peers - 1);
        load.steady((double) rate / STEADY_ROWS, STEADY_ROWS, due -> due < nanos);
        return load;
    }
}

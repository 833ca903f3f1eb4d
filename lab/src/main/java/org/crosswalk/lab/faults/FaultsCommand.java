package org.crosswalk.lab.faults;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.ToLongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "faults",
        showDefaultValues = true,
        description = "Kills, freezes, cuts off and wipes real peers under load, and checks all that clients saw.")
public final class FaultsCommand implements Callable<Integer> {
    private static final long PROMISED_MS = 10_000;

    @Option(names = "--peers", description = "How many campuses, from 4 to 1000.")
    private int peers = 8;

    @Option(names = "--seconds", description = "How long load and faults go on.")
    private int seconds = 60;

    @Option(names = "--rate", description = "Transactions a second at each campus, at most.")
    private int rate = 10;

    @Option(
            names = "--harms",
            split = ",",
            description = "The faults to take in turn. Without --tangled, all but LEG and RESTORE.")
    private List<Harm> harms = new ArrayList<>();

    @Option(names = "--tangled", description = "Adds nested ids, joined and tested columns, and keys that are reused.")
    private boolean isTangled;

    @Option(
            names = "--offices",
            description =
                    "With --virtual: adds laptops, cleared marks, new numbers, undos, and links that end as a frame arrives.")
    private boolean hasOffices;

    @Option(names = "--at-once", description = "How many faults may overlap.")
    private int atOnce = 2;

    @Option(names = "--longest-fault", description = "In seconds.")
    private int longestFault = 12;

    @Option(names = "--seed", description = "Fixes what is drawn, though not the timing of real processes.")
    private long seed = 1;

    @Option(names = "--virtual", paramLabel = "SEEDS", description = "Plays so many seeds in virtual time instead.")
    private int virtual;

    @Override
    public Integer call() throws IOException, InterruptedException {
        checkArgument(virtual > 0 || !hasOffices, "--offices needs --virtual");
        List<Harm> usual = isTangled ? List.of(Harm.values()) : Harm.PLAIN;
        Trial trial = new Trial(
                new Ring(peers, isTangled, hasOffices),
                seconds,
                rate,
                harms.isEmpty() ? usual : harms,
                atOnce,
                longestFault * 1_000,
                seed);
        if (virtual > 0) {
            long failed = VirtualFaults.complaints(trial, virtual, Checker.all(PROMISED_MS))
                    .peek(System.out::println)
                    .toList()
                    .size();
            System.out.printf("%d passed, %d failed%n", virtual - failed, failed);
            return failed == 0 ? 0 : 1;
        }
        Logbook logbook = trial.run();
        describe(logbook);
        int failed = 0;
        List<Checker> checkers = Checker.all(PROMISED_MS);
        for (Checker checker : checkers) {
            List<String> complaints = checker.complaints(logbook);
            System.out.println((complaints.isEmpty() ? "ok   " : "FAIL ")
                    + checker.getClass().getSimpleName());
            complaints.forEach(complaint -> System.out.println("     " + complaint));
            failed += complaints.isEmpty() ? 0 : 1;
        }
        if (failed > 0) {
            logbook.faults.forEach(System.out::println);
        }
        System.out.printf("%d passed, %d failed%n", checkers.size() - failed, failed);
        return failed == 0 ? 0 : 1;
    }

    private static void describe(Logbook logbook) {
        System.out.printf(
                "%d transactions acknowledged, and %d more that went with a disk%n",
                logbook.acks.size(),
                logbook.wipes.stream().mapToInt(wipe -> wipe.lost().size()).sum());
        System.out.println("faults: "
                + logbook.faults.stream().collect(groupingBy(Logbook.Fault::harm, TreeMap::new, counting())));
        System.out.printf(
                "%d snapshots and %d steps read%n",
                sum(logbook, peer -> 2L * logbook.looks(peer).size()),
                sum(
                        logbook,
                        peer -> logbook.streams(peer).stream()
                                .mapToLong(stream -> stream.events().size())
                                .sum()));
        System.out.printf(
                "the last step came %d ms after the last fault and the last edit%n",
                logbook.ring.names().stream()
                        .mapToLong(peer -> PeersConverge.tookMs(logbook, peer))
                        .max()
                        .orElse(0));
    }

    private static long sum(Logbook logbook, ToLongFunction<String> count) {
        return logbook.ring.names().stream().mapToLong(count).sum();
    }
}

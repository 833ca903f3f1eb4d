package org.crosswalk.lab.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "scenario", description = "Plays scenario files, in virtual time or on real peer processes.")
public final class ScenarioCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "FILE", description = "Scenario files, or folders of them.")
    private List<Path> paths = new ArrayList<>();

    @Option(names = "--processes", description = "Play each once, on real peer processes.")
    private boolean processes;

    @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to try (default: ${DEFAULT-VALUE}).")
    private int seeds = 10;

    @Option(names = "--seed", paramLabel = "FIRST", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed;

    @Option(names = "--gaps", description = "Also play those that are marked as a known gap.")
    private boolean gaps;

    @Option(names = "--trace", description = "Print the stack trace of each failure.")
    private boolean trace;

    @Override
    public Integer call() throws IOException {
        int passed = 0;
        int failed = 0;
        int skipped = 0;
        for (Path path : paths) {
            for (Path file : Scenario.filesIn(path)) {
                Scenario scenario = new Scenario(file);
                if (!scenario.runsOn(processes ? Mode.PROCESSES : Mode.VIRTUAL_TIME)) {
                    skipped++;
                } else if (scenario.knownGap().isPresent() && !gaps) {
                    System.out.println(
                            "GAP  " + file + ": " + scenario.knownGap().orElseThrow());
                    skipped++;
                } else if (play(scenario, file)) {
                    passed++;
                } else {
                    failed++;
                }
            }
        }
        System.out.printf("%d passed, %d failed, %d skipped%n", passed, failed, skipped);
        return failed == 0 && passed > 0 ? 0 : 1;
    }

    private boolean play(Scenario scenario, Path file) throws IOException {
        try {
            if (processes) {
                scenario.playOnProcesses();
            } else {
                scenario.playInVirtualTime(firstSeed, seeds);
            }
            System.out.println("ok   " + file);
            return true;
        } catch (AssertionError | RuntimeException e) {
            System.out.println("FAIL " + file + "\n"
                    + String.valueOf(e.getMessage()).indent(5).stripTrailing());
            if (trace) {
                e.printStackTrace(System.out);
            }
            return false;
        }
    }
}

package org.crosswalk.lab.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "dump", description = "Plays scenarios up to a few points, mends the network, and writes its logs, rows and holds.")
public final class DumpCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "SCENARIOS") Path scenarios;
    @Parameters(index = "1", paramLabel = "FOLDER") Path folder;
    @Option(names = "--points", description = "How many for each scenario, its end included.") int points = 4;

    @Override
    public Integer call() throws IOException {
        Scenario.filesIn(scenarios).parallelStream().forEach(file -> {
            try {
                Scenario scenario = new Scenario(file);
                if (scenario.runsOn(Mode.VIRTUAL_TIME)) {
                    scenario.dump(points, folder);
                }
            } catch (IOException | AssertionError | RuntimeException e) {
                System.out.println("not dumped: " + file + ": " + e.toString().lines().findFirst().orElse(""));
            }
        });
        return 0;
    }
}

package org.crosswalk.lab.scenario;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.crosswalk.lab.scenario.UpgradePoint.Verdict;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "upgrade",
        description =
                "Plays scenarios on the second core up to each of their transactions, and from there on the third.")
public final class UpgradeCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "PATH", description = "Scenario files, or folders of them.")
    private List<Path> paths;

    private final Map<Verdict, Integer> counts = new EnumMap<>(Verdict.class);

    @Override
    public Integer call() throws IOException {
        for (Path path : paths) {
            for (Path file : Scenario.filesIn(path)) {
                play(file);
            }
        }
        System.out.println(counts);
        return counts.isEmpty() || counts.containsKey(Verdict.FAILED) ? 1 : 0;
    }

    private void play(Path file) throws IOException {
        Scenario scenario = new Scenario(file);
        if (!scenario.runsOn(Mode.VIRTUAL_TIME) || scenario.knownGap().isPresent()) {
            return;
        }
        for (int line : UpgradePoint.linesOf(scenario)) {
            UpgradePoint.Result result = UpgradePoint.play(scenario, line);
            counts.merge(result.verdict(), 1, Integer::sum);
            if (result.verdict() == Verdict.NOT_REACHED) {
                return;
            }
            if (result.verdict() != Verdict.SAME) {
                System.out.print(result.verdict() + " " + file + " at line " + line + "\n"
                        + result.detail().indent(5));
            }
        }
    }
}

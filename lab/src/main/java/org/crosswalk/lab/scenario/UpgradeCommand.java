package org.crosswalk.lab.scenario;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.crosswalk.lab.scenario.UpgradeJudge.Verdict;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "upgrade",
        description = "Upgrades from 0487a0a before and after the transactions of scenarios, and plays on.")
public final class UpgradeCommand implements Callable<Integer> {
    @Option(
            names = "--recordings",
            required = true,
            paramLabel = "FOLDER",
            description = "What 0487a0a made of each scenario.")
    private Path recordings;

    @Option(
            names = "--release",
            paramLabel = "CHECKOUT",
            description = "A built checkout of 0487a0a, on which to record the scenarios first.")
    private @Nullable Path release;

    @Option(
            names = "--when",
            description =
                    "AT_REST; AT_ONCE, to edit while the peers repair; or DURING_FAULTS, while some peer is away.")
    private UpgradePoint.Moment moment = UpgradePoint.Moment.AT_REST;

    @Parameters(
            paramLabel = "PATH",
            description = "Scenario files, or folders of them. By default, all that are recorded.")
    private List<Path> paths = new ArrayList<>();

    private final Map<Verdict, Integer> counts = new EnumMap<>(Verdict.class);

    @Override
    public Integer call() throws IOException {
        Map<Path, Path> files = new LinkedHashMap<>();
        for (Path path : paths) {
            for (Path file : Scenario.filesIn(path)) {
                if (new Scenario(file).runsOn(Mode.VIRTUAL_TIME)) {
                    files.put(Recording.fileOf(recordings, MoreFiles.getNameWithoutExtension(file)), file);
                }
            }
        }
        if (release != null) {
            Files.createDirectories(recordings);
            try (URLClassLoader loader = OldPlaying.load(release)) {
                for (Map.Entry<Path, Path> file : files.entrySet()) {
                    OldPlaying.record(loader, file.getValue()).write(file.getKey());
                }
            }
        }
        for (Path file : paths.isEmpty() ? Recording.filesIn(recordings) : files.keySet()) {
            judge(Recording.read(file));
        }
        System.out.println(counts);
        return counts.keySet().stream().allMatch(Verdict.NOT_JUDGED::equals)
                        || counts.keySet().stream().anyMatch(Verdict::isBad)
                ? 1
                : 0;
    }

    private void judge(Recording recording) throws IOException {
        for (UpgradeJudge.Result result : new UpgradeJudge(recording).judge(moment)) {
            counts.merge(result.verdict(), 1, Integer::sum);
            if (result.verdict() != Verdict.SAME) {
                System.out.print(result.verdict() + " " + recording.name() + " at line " + result.line() + "\n"
                        + result.detail().indent(5));
            }
        }
    }
}

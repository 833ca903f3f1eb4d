package org.crosswalk.lab.scenario;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import org.crosswalk.lab.scenario.UpgradeJudge.Verdict;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "upgrade",
        description = "Upgrades from an earlier release before and after the transactions of scenarios, and plays on.")
public final class UpgradeCommand implements Callable<Integer> {
    @Option(
            names = "--recordings",
            required = true,
            paramLabel = "FOLDER",
            description = "What that release made of each scenario.")
    private Path recordings;

    @Option(
            names = "--release",
            paramLabel = "CHECKOUT",
            description = "A built checkout of it, on which to record the scenarios first.")
    private @Nullable Path release;

    @Option(
            names = "--when",
            description =
                    "AT_REST; AT_ONCE, to edit while the peers repair; or DURING_FAULTS, while some peer is away.")
    private UpgradePoint.Moment moment = UpgradePoint.Moment.AT_REST;

    @Option(
            names = "--sequel",
            paramLabel = "SEED",
            description = "Record each scenario with random further edits, which expect what this release shows.")
    private @Nullable Long sequel;

    @Parameters(
            paramLabel = "PATH",
            description = "Scenario files, or folders of them. By default, all that are recorded.")
    private List<Path> paths = new ArrayList<>();

    private final Map<Verdict, Integer> counts = new ConcurrentSkipListMap<>();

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
                inParallel(
                        files.keySet(),
                        file -> record(loader, requireNonNull(files.get(file))).write(file));
            }
        }
        inParallel(
                paths.isEmpty() ? Recording.filesIn(recordings) : files.keySet(), file -> judge(Recording.read(file)));
        System.out.println(counts);
        return counts.keySet().stream().allMatch(Verdict.NOT_JUDGED::equals)
                        || counts.keySet().stream().anyMatch(Verdict::isBad)
                ? 1
                : 0;
    }

    private Recording record(ClassLoader loader, Path file) throws IOException {
        List<String> text = new ArrayList<>(Files.readAllLines(file));
        String name = MoreFiles.getNameWithoutExtension(file);
        if (sequel == null) {
            return OldPlaying.record(loader, name, text, 0);
        }
        int lines = text.size();
        long seed = 31 * sequel + name.hashCode();
        try {
            text.addAll(Sequel.of(new Scenario(file), seed));
        } catch (AssertionError e) {
            counts.merge(Verdict.FAILED, 1, Integer::sum);
            System.out.print("FAILED " + name + " without any upgrade\n"
                    + String.valueOf(e.getMessage()).indent(5));
        }
        Recording whole = OldPlaying.record(loader, name, text, lines);
        // One point at random, and the last, which is where the releases part if they do.
        List<Recording.Point> points = whole.points();
        return points.size() < 2
                ? whole
                : new Recording(
                        name,
                        text,
                        whole.passed(),
                        List.of(points.get(Math.floorMod(seed, points.size() - 1)), points.getLast()));
    }

    private interface Work {
        void on(Path file) throws IOException;
    }

    private static void inParallel(Collection<Path> files, Work work) {
        List.copyOf(files).parallelStream().forEach(file -> {
            try {
                work.on(file);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private void judge(Recording recording) throws IOException {
        for (UpgradeJudge.Result result : new UpgradeJudge(recording).judge(moment)) {
            counts.merge(result.verdict(), 1, Integer::sum);
            if (result.verdict() != Verdict.SAME && result.verdict() != Verdict.NOT_JUDGED) {
                System.out.print(result.verdict() + " " + recording.name() + " at line " + result.line() + "\n"
                        + result.detail().indent(5));
            }
        }
    }
}

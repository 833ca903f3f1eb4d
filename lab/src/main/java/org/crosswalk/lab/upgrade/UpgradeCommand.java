package org.crosswalk.lab.upgrade;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.store.Decoder;
import org.crosswalk.value.Tau;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "upgrade", description = "Translates dumped logs of the second core, repairs every peer, and compares rows and holds.")
public final class UpgradeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DUMPS", description = "A dump of the second core, or a folder of them.") Path dumps;
    @Option(names = "--played", paramLabel = "FOLDER", description = "This core's dumps of the same scenarios. Without them, the edits are typed again.") Path played;
    @Option(names = "--state-only", description = "Leave out own rows and values that no longer stand.") boolean isStateOnly;
    @Option(names = "--go-on", description = "Upgrade at each point within a scenario, and type the rest of its edits.") boolean goesOn;
    @Option(names = "--show", description = "0 prints counts, 1 each fault's name, 2 its differences, 3 its log too, 4 any dump's rows.") int show = 1;

    private final Map<String, Long> counts = new ConcurrentSkipListMap<>();

    @Override
    public Integer call() throws IOException {
        System.setProperty("crosswalk.mayBeOld", "true");
        try (Stream<Path> files = Files.walk(dumps)) {
            List.copyOf(files.filter(file -> Files.isRegularFile(file) && (!goesOn || file.toString().contains("@"))).sorted()
                    .collect(Collectors.groupingBy(file -> file.getFileName().toString().split("@")[0])).values())
                    .parallelStream().forEach(this::report);
        }
        counts.forEach((what, count) -> System.out.printf("%7d %s%n", count, what));
        return counts.keySet().stream().anyMatch(what -> what.startsWith("FAULT")) ? 1 : 0;
    }

    /** Edits that were drawn from the old tables mean something else in others. So typing them again tells nothing after the first difference. */
    private void report(List<Path> pointsOfOneRun) {
        for (Path file : pointsOfOneRun) {
            if (!report(file).startsWith("equal") && played == null) {
                return;
            }
        }
    }

    private String report(Path file) {
        StringBuilder details = new StringBuilder();
        String verdict;
        try {
            verdict = goesOn ? judgeTheRest(file, details) : judge(file, details);
        } catch (IOException | AssertionError | RuntimeException | StackOverflowError e) {
            verdict = canBeRetyped(file) ? "FAULT: no result" : "no result, nor when the edits are typed into this core";
            Throwable cause = e.getCause() == null ? e : e.getCause();
            details.append("    %.200s %s%n".formatted(cause, Stream.of(cause.getStackTrace()).limit(4).toList()));
        }
        counts.merge(verdict, 1L, Long::sum);
        System.out.print(show > 3 || show > 0 && verdict.matches("(FAULT|no result).*") ? file.getFileName() + ": " + verdict + "\n" + details : "");
        return verdict;
    }

    private static boolean canBeRetyped(Path file) {
        try {
            return new Trial(new Dumped(file)).retyped() != null;
        } catch (IOException | AssertionError | RuntimeException | StackOverflowError _) {
            return false;
        }
    }

    private String judge(Path file, StringBuilder details) throws IOException {
        Trial trial = new Trial(new Dumped(file));
        Picture before = trial.before();
        Picture after = trial.upgraded(isStateOnly);
        Map.of("pages", trial.pages(), "pages out of order", trial.swapped, "rows", before.lines(_ -> "").size(), "orphans", trial.orphans,
                        "edits", trial.changes, "edits that are keyed", trial.keyed, "peers that were ready too early", trial.readyTooEarly)
                .forEach((what, count) -> counts.merge("(" + what + ")", count.longValue(), Long::sum));
        trial.repeatRequests().forEach(isSame -> counts.merge("(repeated requests with " + (isSame ? "their first" : "another") + " answer)", 1L, Long::sum));
        if (after.isLike(before) && show < 4) {
            trial.useOldKeys().forEach(what -> counts.merge("(old keys with placeholders that find " + what + ")", 1L, Long::sum));
            return after.hasNamesOf(before) ? "equal" : "equal but for the names of placeholders";
        }
        Picture expected = played == null ? trial.retyped() : played(file);
        describe(details, 3, "log", trial.story());
        describe(details, 2, "lost", before.less(after));
        describe(details, 2, "new", after.less(before));
        describe(details, 2, "only when played", expected.isLike(before) ? List.of("as before") : expected.less(after));
        describe(details, 2, "not when played", expected.isLike(before) ? List.of() : after.less(expected));
        describe(details, 2, "refused when played", trial.refusals);
        describe(details, 4, "before", before.lines(Picture::shortName));
        describe(details, 4, "after", after.lines(Picture::shortName));
        describe(details, 5, "definition", trial.dump.files.entrySet().stream().map(Object::toString).toList());
        if (after.isLike(expected)) {
            return "changed, as when this core plays it";
        } else if (played == null && after.isLike(trial.repaired())) {
            return "changed, as when this core plays it and is then repaired, which should change nothing";
        } else if (expected.isLike(before)) {
            return after.shape().equals(before.shape()) ? "FAULT: other holds, where both cores agree" : "FAULT: other rows, where both cores agree";
        }
        return Collections.disjoint(before.less(after), expected.less(after)) && Collections.disjoint(after.less(before), after.less(expected))
                ? "FAULT perhaps: the cores disagree, and each row is as in one of them" : "FAULT: the cores disagree, and a row is as in neither";
    }

    private String judgeTheRest(Path file, StringBuilder details) throws IOException {
        Path end = file.resolveSibling(file.getFileName().toString().split("@")[0]);
        Trial whole = new Trial(new Dumped(end));
        Picture expected = whole.retyped();
        if (!whole.refusals.isEmpty() || !expected.isLike(whole.before())) {
            return "not judged: typed into this core one by one, the edits give other tables than before";
        }
        Trial trial = new Trial(new Dumped(file));
        trial.upgraded(isStateOnly);
        Picture after = trial.goneOnAs(whole);
        describe(details, 3, "log, of which " + trial.pages() + " pages are old", whole.story());
        describe(details, 2, "refused", trial.refusals);
        describe(details, 2, "lost", expected.less(after));
        describe(details, 2, "new", after.less(expected));
        return !trial.refusals.isEmpty() ? "FAULT: an edit is refused" : after.isLike(expected) ? "equal"
                : after.isLike(played(end)) ? "changed, as when this core plays it" : "FAULT: other rows or holds";
    }

    private void describe(StringBuilder details, int level, String what, List<String> lines) {
        if (show >= level && !lines.isEmpty()) {
            details.append("    ").append(what).append(", ").append(lines.size()).append(level == 3 ? ":\n      " : ": ")
                    .append(String.join(level == 3 ? "\n      " : " ", lines.subList(0, Math.min(lines.size(), show == 2 ? 6 : 100_000)))).append('\n');
        }
    }

    private Picture played(Path file) throws IOException {
        Dumped dump = new Dumped(played.resolve(file.getFileName()));
        return Picture.of(dump.rows, dump.holds, id -> id.split(":")[0] + "#" + dump.pages.get(id.split(":")[0]).stream()
                .filter(page -> isUpTo(page, Long.parseLong(id.split(":")[1]))).count());
    }

    /** A page of this core begins with the stamp of the one before it. In early dumps that is one long, with 20 bits below its clock. */
    private static boolean isUpTo(byte[] page, long clock) {
        return (clock < Tau.FIRST_NEW_CLOCK ? new Decoder(page).number() >>> 20 : new Decoder(page).tau().clock()) < clock;
    }
}

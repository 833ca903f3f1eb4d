package org.crosswalk.lab.term;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "term",
        showDefaultValues = true,
        description =
                "Plays a term's visits, grades and new numbers under faults, in virtual time, and judges every step.")
public final class TermCommand implements Callable<Integer> {
    private record Verdict(long seed, int committed, List<String> kinds, String report) {}

    @Option(names = "--seeds", paramLabel = "N", description = "How many.")
    private int seeds = 20;

    @Option(names = "--seed", paramLabel = "FIRST", description = "The first seed.")
    private long firstSeed;

    @Option(names = "--seconds", paramLabel = "N", description = "How long work and faults go on.")
    private int seconds = 40;

    @Option(names = "--rate", paramLabel = "N", description = "Transactions a second, at all peers together.")
    private int rate = 6;

    @Option(names = "--students", paramLabel = "N", description = "The most that are registered.")
    private int students = Integer.MAX_VALUE;

    @Option(names = "--common-courses", paramLabel = "N", description = "Every campus has entered so many more.")
    private int commonCourses;

    @Option(
            names = "--roads",
            split = ",",
            description = "The network is one of these, each with two letters for a road.")
    private List<String> shapes = Registries.SHAPES;

    @Option(names = "--keys", split = ",", description = "Each campus has one of these.")
    private List<Keys> kinds = List.of(Keys.values());

    @Option(names = "--without", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<Work> without = new ArrayList<>();

    @Option(names = "--faults", split = ",", arity = "0..1", description = "With no value, there are none.")
    private List<Mishaps.Fault> faults = List.of(Mishaps.Fault.values());

    @Option(names = "--show", paramLabel = "N", description = "Tell the stories of the first N failures.")
    private int show = 1;

    @Option(names = "--student", paramLabel = "BORN", description = "Tell this student's story, or with 0 everybody's.")
    private @Nullable Long told;

    @Option(names = "--replay", paramLabel = "FILE", description = "Play this script. The seeds give only the delays.")
    private @Nullable Path replayed;

    @Option(
            names = "--shrink",
            paramLabel = "SECONDS",
            description = "Shrink each failure for so long, and tell it as a script.")
    private int shrinkSeconds;

    @Override
    public Integer call() throws IOException {
        List<Work> work =
                Stream.of(Work.values()).filter(each -> !without.contains(each)).toList();
        checkArgument(seconds > 0 && rate > 0 && rate <= 1000, "--seconds must be positive, and --rate from 1 to 1000");
        checkArgument(
                shapes.stream().allMatch(shape -> shape.matches("[a-z]{2}( [a-z]{2})*")), "--roads are like 'ab bc'");
        checkArgument(!work.isEmpty(), "--without leaves no work");
        Term.Settings settings = new Term.Settings(shapes, kinds, work, faults, seconds, rate, students, commonCourses);
        Script script = replayed == null ? null : Script.parse(Files.readAllLines(replayed));
        List<Verdict> verdicts = LongStream.range(firstSeed, firstSeed + seeds)
                .parallel()
                .mapToObj(seed -> verdict(seed, script == null ? Term.play(settings, seed) : Term.play(script, seed)))
                .toList();
        List<Verdict> failed =
                verdicts.stream().filter(verdict -> !verdict.kinds.isEmpty()).toList();
        System.out.printf(
                "%d of %d seeds fail, with %d transactions%n",
                failed.size(),
                seeds,
                verdicts.stream().mapToInt(Verdict::committed).sum());
        TreeMap<String, List<Long>> byKind = new TreeMap<>();
        failed.forEach(verdict -> verdict.kinds.forEach(
                kind -> byKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(verdict.seed)));
        byKind.forEach((kind, some) -> System.out.println("  " + kind + ": " + some));
        failed.stream().limit(show).forEach(verdict -> System.out.println(verdict.report));
        return failed.isEmpty() ? 0 : 1;
    }

    /** It reports the first breach of each kind, and what was done to the student of the first that names one. */
    private Verdict verdict(long seed, Term term) {
        TreeMap<String, Breach> firsts = new TreeMap<>();
        term.breaches.forEach(breach -> firsts.putIfAbsent(breach.kind(), breach));
        long student = term.breaches.stream()
                .mapToLong(Breach::student)
                .filter(born -> born != 0)
                .findFirst()
                .orElse(0);
        return new Verdict(
                seed,
                term.committed(),
                List.copyOf(firsts.keySet()),
                Stream.of(
                                Stream.of("Seed " + seed + ", " + term.registries),
                                firsts.values().stream().map(breach -> breach.kind() + ": " + breach.detail()),
                                shrinkSeconds > 0 && !firsts.isEmpty()
                                        ? shrunk(seed, term, firsts.lastEntry().getValue())
                                        : term.story(told == null ? student : told).stream()
                                                .map(line -> "  " + line))
                        .flatMap(lines -> lines)
                        .collect(Collectors.joining("\n  ")));
    }

    private Stream<String> shrunk(long seed, Term term, Breach breach) {
        Shrinker shrinker = new Shrinker(term.script(), seed, breach.kind(), Duration.ofSeconds(shrinkSeconds));
        Script script = shrinker.shrink(breach.student());
        return Stream.concat(
                Stream.of("# " + breach.kind(), "# seed " + shrinker.seed()),
                script.toString().lines());
    }
}

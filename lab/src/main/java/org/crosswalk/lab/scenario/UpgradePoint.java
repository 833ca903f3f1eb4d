package org.crosswalk.lab.scenario;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.value.Values;

/** One playing of a scenario that begins on the second core and ends on the third. The scenario's own sentences judge it. */
final class UpgradePoint {
    enum Verdict {
        /** Every row, placeholder and hold outlasted the upgrade, and the rest of the scenario passed. */
        SAME,
        /** Some placeholders have other names, and the rest of the scenario passed. */
        RENAMED,
        /** The upgrade changed a row or a hold, and the rest of the scenario passed. */
        CHANGED,
        FAILED,
        /** The second core fell short before that line. */
        NOT_REACHED
    }

    record Result(Verdict verdict, String detail) {}

    private boolean isReached;
    private Set<String> gone = Set.of();
    private Set<String> come = Set.of();

    /** The lines that begin a transaction, or the first expectation after one, up to the first fault: a converted peer still needs all its neighbours. */
    static List<Integer> linesOf(Scenario scenario) {
        List<Sentence> plot = scenario.plot().stream()
                .takeWhile(sentence -> !isFault(sentence))
                .toList();
        return IntStream.range(1, plot.size())
                .filter(i -> commits(plot.get(i)) != commits(plot.get(i - 1)))
                .mapToObj(i -> plot.get(i).line())
                .toList();
    }

    private static boolean commits(Sentence sentence) {
        return sentence.head().matches("\\w+ (commits|undoes)\\b.*");
    }

    private static boolean isFault(Sentence sentence) {
        return sentence.head().endsWith(" is cut")
                || Arrays.stream(Backend.Event.values())
                        .anyMatch(event -> sentence.head().matches(Phrases.NAMES + " " + event.words));
    }

    static Result play(Scenario scenario, int line) throws IOException {
        UpgradePoint point = new UpgradePoint();
        try {
            scenario.playAcrossUpgrade(line, point);
        } catch (AssertionError e) {
            return new Result(
                    point.isReached ? Verdict.FAILED : Verdict.NOT_REACHED, e.getMessage() + "\n" + point.changes());
        }
        return new Result(point.verdict(), point.changes());
    }

    /** A line may stand for several sentences. */
    void takeOnce(EngineBackend backend) {
        if (isReached) {
            return;
        }
        Cluster cluster = backend.cluster();
        cluster.runUntilQuiet();
        if (!cluster.hosts().stream().allMatch(Host::isUp)) {
            throw new AssertionError("some peer has not started");
        }
        isReached = true;
        Set<String> before = contents(backend);
        cluster.hosts().forEach(host -> host.upgrade(host.disk()));
        cluster.startAll();
        cluster.runUntilQuiet();
        Set<String> after = contents(backend);
        gone = before.stream().filter(line -> !after.contains(line)).collect(Collectors.toSet());
        come = after.stream().filter(line -> !before.contains(line)).collect(Collectors.toSet());
    }

    private Verdict verdict() {
        if (gone.isEmpty() && come.isEmpty()) {
            return Verdict.SAME;
        }
        return nameless(gone).equals(nameless(come)) ? Verdict.RENAMED : Verdict.CHANGED;
    }

    private static List<String> nameless(Set<String> lines) {
        return lines.stream()
                .map(line -> line.replaceAll("placeholder \\p{XDigit}+", "?"))
                .sorted()
                .toList();
    }

    private String changes() {
        return "gone " + gone.stream().sorted().toList() + "\ncome "
                + come.stream().sorted().toList();
    }

    private static Set<String> contents(EngineBackend backend) {
        Set<String> lines = new HashSet<>();
        for (Host host : backend.cluster().hosts()) {
            for (String table : host.tables().peer().tables().keySet()) {
                host.tables()
                        .rows(table)
                        .values()
                        .forEach(row -> lines.add(host.name() + "." + table
                                + row.stream().map(Values::text).toList()));
            }
            backend.held(host.name()).forEach(hold -> lines.add(host.name() + " holds " + hold.transaction()));
        }
        return lines;
    }
}

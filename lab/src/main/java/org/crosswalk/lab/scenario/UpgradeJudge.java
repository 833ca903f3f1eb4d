package org.crosswalk.lab.scenario;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.crosswalk.model.network.Network;

/** Judges an upgrade at each point of a recording: by what the old release held there, and by the rest of the scenario. */
final class UpgradeJudge {
    enum Verdict {
        /** Every row, placeholder and hold outlasted the upgrade, and the rest of the scenario passed. */
        SAME,
        /** Some placeholders show under other names, and the rest passed. */
        RENAMED,
        /** The releases differ on this scenario. The tables are as if this one had played it all, and the rest passed. */
        AS_RETYPED,
        /** The tables are as one of the releases has them, and the rest fails only where the old release did, or later. */
        STILL_SHORT,
        /** The scenario could not go on while the upgrade waited for a peer that is away. */
        HELD_UP,
        /** The tables are as neither release has them. */
        CHANGED,
        /** The same logs give other tables if all peers recover from them, so the upgrade has left wrong rows, or made some. */
        STALE,
        FAILED,
        /** The old release fell short before that sentence, or this one fails the scenario without any upgrade. */
        NOT_JUDGED;

        boolean isBad() {
            return this == CHANGED || this == STALE || this == FAILED;
        }
    }

    record Result(int line, Verdict verdict, String detail) {}

    private final Recording recording;
    private final Scenario scenario;
    private final Network network;

    /** What this release holds before each sentence, if it plays them all. */
    private final Map<Integer, Contents> retyped = new HashMap<>();

    UpgradeJudge(Recording recording) throws IOException {
        this.recording = recording;
        scenario = new Scenario(Path.of(recording.name()), recording.text());
        network = scenario.virtualNetwork();
    }

    List<Result> judge(UpgradePoint.Moment moment) throws IOException {
        List<Integer> sentences = UpgradePoint.sentencesOf(scenario.plot());
        List<Recording.Point> points =
                !recording.points().isEmpty() && retype(sentences) ? recording.points() : List.of();
        List<Result> results = new ArrayList<>();
        for (Recording.Point point : points) {
            if (moment.takes(point, scenario.plot().get(point.sentence()))) {
                results.add(judge(point, moment));
            }
        }
        sentences.stream()
                .filter(sentence ->
                        points.isEmpty() || sentence > points.getLast().sentence())
                .forEach(sentence -> results.add(new Result(line(sentence), Verdict.NOT_JUDGED, "")));
        return results;
    }

    private int line(int sentence) {
        return scenario.plot().get(sentence).line();
    }

    private boolean retype(List<Integer> sentences) throws IOException {
        History history = new History();
        EngineBackend backend = new EngineBackend(network, UpgradePoint.SEED, history);
        Story story = new Story(network);
        Predicate<Sentence> isOfSteps = UpgradePoint.isOfSteps(backend, story);
        List<Sentence> plot = scenario.plot();
        try {
            scenario.play(story, backend, history, "retyped", i -> {
                if (sentences.contains(i)) {
                    backend.cluster().runUntilQuiet();
                    retyped.put(i, Contents.of(backend));
                }
                return !isOfSteps.test(plot.get(i));
            });
            return true;
        } catch (AssertionError _) {
            return false;
        }
    }

    private Result judge(Recording.Point point, UpgradePoint.Moment moment) throws IOException {
        UpgradePoint playing = new UpgradePoint(scenario, network, point, moment);
        Verdict verdict;
        String detail = "";
        try {
            playing.play();
            verdict = compare(point, requireNonNull(playing.upgraded()));
        } catch (AssertionError e) {
            verdict = moment == UpgradePoint.Moment.DURING_FAULTS && playing.isUnderWay()
                    ? Verdict.HELD_UP
                    : ofFailure(point, playing);
            detail = e.getMessage() + "\n";
        }
        if (playing.upgraded() instanceof Contents after) {
            detail += "gone " + point.contents().without(after) + "\ncome " + after.without(point.contents());
            if (point.isWhole() && moment == UpgradePoint.Moment.AT_REST && !isAsRetyped(point, after)) {
                Contents afresh = new UpgradePoint(scenario, network, point, moment).derivedAfresh();
                if (!afresh.nameless().equals(after.nameless())) {
                    verdict = Verdict.STALE;
                    detail += "\nleft " + after.without(afresh) + "\nlacking " + afresh.without(after);
                }
            }
        }
        return new Result(line(point.sentence()), verdict, detail);
    }

    private Verdict ofFailure(Recording.Point point, UpgradePoint playing) {
        if (playing.reached() < recording.passed() || !(playing.upgraded() instanceof Contents after)) {
            return Verdict.FAILED;
        }
        return compare(point, after) == Verdict.CHANGED ? Verdict.CHANGED : Verdict.STILL_SHORT;
    }

    private Verdict compare(Recording.Point point, Contents after) {
        if (after.nameless().equals(point.contents().nameless())) {
            return after.equals(point.contents()) ? Verdict.SAME : Verdict.RENAMED;
        }
        return isAsRetyped(point, after) ? Verdict.AS_RETYPED : Verdict.CHANGED;
    }

    private boolean isAsRetyped(Recording.Point point, Contents after) {
        return after.timeless()
                .equals(requireNonNull(retyped.get(point.sentence())).timeless());
    }
}

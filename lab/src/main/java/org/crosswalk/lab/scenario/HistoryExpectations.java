package org.crosswalk.lab.scenario;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** The sentences that say what a peer's readers could see on the way, since the last "from here on". */
final class HistoryExpectations {
    private interface Claim {
        boolean holds(String peer, List<Step> steps, MatchResult head, String body);
    }

    private static final int LOOK_EVERY_MS = 10;
    private static final int MOST_LOOKS = 6_000;

    private final Phrases phrases;
    private final Backend backend;
    private final Story story;
    private final History history;

    HistoryExpectations(Phrases phrases, Backend backend, Story story, History history) {
        this.phrases = phrases;
        this.backend = backend;
        this.story = story;
        this.history = history;
    }

    void teach() {
        phrases.add("from here on", (_, _) -> backend.onceSettled(history::forget));
        phrases.addForPeers("begins to show (\\w+)", (peer, head, _) -> awaitStep(peer, head.group(2)));
        claim("took no step", (_, steps, _, _) -> steps.isEmpty());
        claim(
                "took one step(?:, naming (\\w+))?",
                (_, steps, head, _) -> steps.size() == 1
                        && (head.group(2) == null
                                || naming(steps, head.group(2)).size() == 1));
        claim(
                "showed " + Phrases.NAMES + " in one step(?: each)?",
                (_, steps, head, _) -> Sentence.names(head.group(2)).stream()
                        .allMatch(name -> naming(steps, name).size() == 1));
        claim(
                "showed nothing of (\\w+)",
                (_, steps, head, _) -> naming(steps, head.group(2)).isEmpty());
        claim(
                "showed " + Phrases.NAMES + " in this order",
                (_, steps, head, _) -> inOrder(steps, Sentence.names(head.group(2))));
        claim(
                "showed (\\w+) before (\\w+)",
                (_, steps, head, _) -> inOrder(steps, List.of(head.group(2), head.group(3)))
                        && !inOrder(steps, List.of(head.group(3), head.group(2))));
        claim(
                "never removed a row from (\\w+)",
                (_, steps, head, _) -> changes(steps, head.group(2)).allMatch(change -> change.row() != null));
        claim(
                "never showed (\\w+)(?: \\((.*)\\))?",
                (peer, steps, head, body) -> rowsShown(peer, steps, head).noneMatch(among(peer, body)));
        claim(
                "only ever showed (\\w+)(?: \\((.*)\\))?",
                (peer, steps, head, body) -> rowsShown(peer, steps, head).allMatch(among(peer, body)));
        claim(
                "always changed (\\w+) and (\\w+) together",
                (_, steps, head, _) -> steps.stream()
                        .allMatch(step -> changes(List.of(step), head.group(2)).count()
                                == changes(List.of(step), head.group(3)).count()));
    }

    private void claim(String predicate, Claim claim) {
        phrases.addForPeers(
                predicate,
                (peer, head, body) -> backend.onceSettled(() -> {
                    List<Step> steps = history.of(peer);
                    if (!claim.holds(peer, steps, head, body)) {
                        throw new AssertionError(peer + " took " + steps.size() + " steps"
                                + steps.stream().limit(30).map(this::text).collect(joining()));
                    }
                }));
    }

    /** Waits for this much, and not for the network to settle. */
    private void awaitStep(String peer, String name) {
        for (int looks = 0; naming(history.of(peer), name).isEmpty(); looks++) {
            if (looks == MOST_LOOKS) {
                throw new AssertionError(peer + " never showed " + name);
            }
            backend.pause(LOOK_EVERY_MS);
        }
    }

    private List<Integer> naming(List<Step> steps, String name) {
        return IntStream.range(0, steps.size())
                .filter(i -> steps.get(i).transactions().contains(story.id(name)))
                .boxed()
                .toList();
    }

    /** Several transactions may share a step. */
    private boolean inOrder(List<Step> steps, List<String> names) {
        int previous = 0;
        for (String name : names) {
            List<Integer> shown = naming(steps, name);
            if (shown.isEmpty() || shown.getFirst() < previous) {
                return false;
            }
            previous = shown.getFirst();
        }
        return true;
    }

    private Predicate<List<Value>> among(String peer, String body) {
        ExpectedRows expected = new ExpectedRows(body);
        return row -> expected.anyMatches(row, story.at(peer).placeholders());
    }

    private Stream<List<Value>> rowsShown(String peer, List<Step> steps, MatchResult head) {
        Table table = story.at(peer).table(head.group(2));
        List<Integer> columns = StateExpectations.columns(table, head.group(3));
        return changes(steps, table.name())
                .flatMap(change -> Stream.ofNullable(change.row()))
                .map(row -> Constraints.project(row, columns));
    }

    private static Stream<Step.Change> changes(List<Step> steps, String table) {
        return steps.stream()
                .flatMap(step -> step.changes().stream())
                .filter(change -> change.table().name().equals(table));
    }

    private String text(Step step) {
        return "\n  " + step.transactions().stream().map(story::name).toList() + " "
                + step.changes().stream()
                        .limit(20)
                        .map(HistoryExpectations::text)
                        .collect(joining(", "));
    }

    private static String text(Step.Change change) {
        List<Value> row = change.row();
        return row == null
                ? "-" + change.table().name() + Constraints.text(change.key())
                : "+" + change.table().name() + Constraints.text(row);
    }
}

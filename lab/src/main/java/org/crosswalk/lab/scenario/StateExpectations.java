package org.crosswalk.lab.scenario;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The sentences that say what a peer shows, holds and reports. All but "at once" wait for the network to settle. */
final class StateExpectations {
    private static final Pattern HOLD = Pattern.compile("(\\w+)(?: as (\\w+(?: or \\w+)*))?(?: naming (\\w+))?");
    private static final String TABLE = "(\\w+)(?: \\((.*)\\))?";
    private static final int LISTEN_MS = 1_000;

    private final Phrases phrases;
    private final Backend backend;
    private final Story story;

    StateExpectations(Phrases phrases, Backend backend, Story story) {
        this.phrases = phrases;
        this.backend = backend;
        this.story = story;
    }

    void teach() {
        phrases.addForPeers("at once shows " + TABLE, this::shows);
        settled("shows? " + TABLE, this::shows);
        settled("shows? (at most )?(\\d+) rows? in (\\w+)", this::showsSoMany);
        settled(
                "answers (SELECT .*)",
                (peer, head, body) -> new ExpectedRows(body)
                        .requireExactly(
                                backend.query(peer, head.group(2)),
                                story.at(peer).placeholders()));
        settled("shows? one and the same (\\w+) throughout (\\w+)", this::showsOneValue);
        settled("holds? nothing", (peer, _, _) -> holds(peer, List.of()));
        settled("holds?", (peer, _, body) -> holds(peer, List.of(body.split(" *[,\n]+ *"))));
        settled("explains (\\w+) (\\(.*\\)) with", this::explains);
        settled(
                "(?:has|have) (never )?seen '(.*)'",
                (peer, head, _) -> require(head.group(2) == null, backend.hasSeen(peer, head.group(3)), peer));
        reports("(?:is|are) (ready|recovering)", Status::state);
        reports(
                "waits for " + Phrases.NAMES,
                status -> String.join(
                        " and ", status.waitingFor().stream().sorted().toList()));
        reports("is (offline|online)", status -> status.offline() ? "offline" : "online");
        reports("counts? (\\d+) placeholders?", Status::placeholders);
        reports("counts? (\\d+) collisions?", status -> status.collisions().count());
        reports("counts? (\\d+) orphans?", status -> status.orphans().count());
        reports("counts (\\d+) transactions? on one disk only", Status::onOneDisk);
        reports("reports? (a|no) stopped chase", status -> status.stopped().isEmpty() ? "no" : "a");
        reports(
                "has (a|no) backlog",
                status -> status.links().stream().allMatch(link -> link.backlog() == 0) ? "no" : "a");
        phrases.add(
                "one of " + Phrases.NAMES + " reports a stopped chase",
                (head, _) -> backend.onceSettled(() -> require(
                        true,
                        statuses(head.group(1)).stream()
                                .anyMatch(status -> !status.stopped().isEmpty()),
                        "status")));
        phrases.add(
                "traffic has ended at " + Phrases.NAMES, (head, _) -> backend.onceSettled(() -> silent(head.group(1))));
        phrases.add("(\\w+) is stamped after (\\w+)", (head, _) -> {
            String later = story.commit(head.group(1)).answer().stamp();
            String earlier = story.commit(head.group(2)).answer().stamp();
            require(true, later.compareTo(earlier) > 0, later + " after " + earlier);
        });
    }

    static void require(Object expected, Object actual, String subject) {
        if (!Objects.equals(expected, actual)) {
            throw new AssertionError("%s:\nexpected %s\n  actual %s".formatted(subject, expected, actual));
        }
    }

    private void settled(String predicate, Phrases.MeaningAtPeer check) {
        phrases.addForPeers(predicate, (peer, head, body) -> backend.onceSettled(() -> check.act(peer, head, body)));
    }

    /** The predicate's one group must be what this part of the status reads as. */
    private void reports(String predicate, Function<Status, Object> part) {
        settled(
                predicate,
                (peer, head, _) ->
                        require(head.group(2), part.apply(backend.status(peer)).toString(), peer));
    }

    private void shows(String peer, MatchResult head, String body) throws IOException {
        Table table = story.at(peer).table(head.group(2));
        List<Integer> columns = columns(table, head.group(3));
        List<List<Value>> rows = backend.read(peer).rows(table.name()).values().stream()
                .map(row -> Constraints.project(row, columns))
                .toList();
        try {
            new ExpectedRows(body).requireExactly(rows, story.at(peer).placeholders());
        } catch (AssertionError e) {
            throw new AssertionError(
                    "%s.%s:\n%s\n    held %s".formatted(peer, table.name(), e.getMessage(), text(backend.held(peer))),
                    e);
        }
    }

    static List<Integer> columns(Table table, @Nullable String names) {
        return names == null
                ? Notation.allColumns(table)
                : Sentence.names(names).stream()
                        .map(name -> Words.position(table, name))
                        .toList();
    }

    private void showsSoMany(String peer, MatchResult head, String body) throws IOException {
        int expected = Integer.parseInt(head.group(3));
        Collection<List<Value>> rows = backend.read(peer)
                .rows(story.at(peer).table(head.group(4)).name())
                .values();
        if (head.group(2) == null || rows.size() > expected) {
            require(
                    expected,
                    rows.size(),
                    "rows at " + peer + (rows.size() > 30 ? "" : ", " + ExpectedRows.text(rows)));
        }
    }

    private void showsOneValue(String peer, MatchResult head, String body) throws IOException {
        Table table = story.at(peer).table(head.group(3));
        int column = Words.position(table, head.group(2));
        Collection<List<Value>> rows = backend.read(peer).rows(table.name()).values();
        List<Value> values =
                rows.stream().map(row -> row.get(column)).distinct().toList();
        require(true, values.size() == 1 && values.getFirst().isReal(), peer + " shows " + ExpectedRows.text(rows));
    }

    private void holds(String peer, List<String> expected) throws IOException {
        List<Hold> held = backend.held(peer);
        if (held.size() != expected.size() || !expected.stream().allMatch(one -> isAmong(one, held))) {
            require(expected, text(held), "holds at " + peer);
        }
        require((long) held.size(), backend.status(peer).held(), "holds in the status of " + peer);
    }

    private boolean isAmong(String expected, List<Hold> held) {
        Matcher parts = HOLD.matcher(expected);
        if (!parts.matches()) {
            throw new IllegalArgumentException("cannot read the hold '" + expected + "'");
        }
        return held.stream()
                .anyMatch(hold -> hold.transaction().equals(story.id(parts.group(1)))
                        && (parts.group(2) == null
                                || List.of(parts.group(2).split(" or ")).contains(hold.reason()))
                        && (parts.group(3) == null || mentions(hold.message(), parts.group(3))));
    }

    private String text(List<Hold> held) {
        return held.stream()
                .map(hold -> "%s as %s (%s)".formatted(story.name(hold.transaction()), hold.reason(), hold.message()))
                .toList()
                .toString();
    }

    private void explains(String peer, MatchResult head, String body) throws IOException {
        Table table = story.at(peer).table(head.group(2));
        String explanation = backend.why(peer, table, story.at(peer).key(table, new Words(head.group(3))));
        for (String word : Sentence.names(body)) {
            require(true, mentions(explanation, word), word + " in " + explanation);
        }
    }

    private static boolean mentions(String text, String word) {
        return Pattern.compile("\\b" + Pattern.quote(word) + "\\b")
                .matcher(text)
                .find();
    }

    private void silent(String peers) throws IOException {
        List<Long> before = statuses(peers).stream().map(Status::activity).toList();
        backend.pause(LISTEN_MS);
        List<Status> after = statuses(peers);
        require(before, after.stream().map(Status::activity).toList(), "activity");
        for (Status status : after) {
            require(
                    List.of(),
                    status.links().stream()
                            .filter(link -> link.connected() && link.backlog() > 0)
                            .toList(),
                    "backlogs");
        }
    }

    private List<Status> statuses(String peers) throws IOException {
        List<Status> statuses = new ArrayList<>();
        for (String peer : Sentence.names(peers)) {
            statuses.add(backend.status(peer));
        }
        return statuses;
    }
}

package org.crosswalk.lab.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.regex.MatchResult;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The sentences that do something. None waits for the network to settle, so those in a row race with each other. */
final class Actions {
    private static final int MOMENT_MS = 120;

    private final Backend backend;
    private final Story story;
    private int unnamed;

    private Actions(Backend backend, Story story) {
        this.backend = backend;
        this.story = story;
    }

    static void teach(Phrases phrases, Backend backend, Story story) {
        Actions actions = new Actions(backend, story);
        phrases.add(
                "(\\w+) commits(?: (\\w+))?",
                (head, body) -> actions.commit(
                        head.group(1), head.group(2), story.at(head.group(1)).edits(body)));
        phrases.add("(\\w+) (undoes|refuses to undo) (\\w+)(?: in (\\w+) (.+))?", (head, _) -> actions.undo(head));
        phrases.add(
                "(\\w+) gives the first answer to (\\w+) again",
                (head, _) -> actions.repeat(head.group(1), head.group(2)));
        phrases.add(
                "(\\w+) refuses",
                (head, body) ->
                        actions.refuse(head.group(1), story.at(head.group(1)).edits(body), Outcome.Refused.class));
        phrases.add(
                "(\\w+) is not ready for",
                (head, body) ->
                        actions.refuse(head.group(1), story.at(head.group(1)).edits(body), Outcome.Unavailable.class));
        for (Backend.Event event : Backend.Event.values()) {
            phrases.add(
                    Phrases.NAMES + " " + event.words,
                    (head, _) -> backend.befall(Sentence.names(head.group(1)), event));
        }
        phrases.add("the line (between|from) (\\w+) (?:and|to) (\\w+) is (cut|mended)", (head, _) -> {
            boolean cut = head.group(4).equals("cut");
            backend.setCut(head.group(2), head.group(3), cut);
            if (head.group(1).equals("between")) {
                backend.setCut(head.group(3), head.group(2), cut);
            }
        });
        phrases.add("the clock at (\\w+) is (\\d+) days (ahead|behind)", (head, _) -> {
            long skewMs = Duration.ofDays(Long.parseLong(head.group(2))).toMillis();
            backend.skewClock(head.group(1), head.group(3).equals("ahead") ? skewMs : -skewMs);
        });
        phrases.add("a moment passes", (_, _) -> backend.pause(MOMENT_MS));
        phrases.add("things settle", (_, _) -> backend.onceSettled(() -> {}));
    }

    /** A transaction with a name is sent with that as its id. */
    private void commit(String peer, @Nullable String name, List<Edit> edits) throws IOException {
        Outcome outcome = backend.commit(peer, name, edits);
        if (!(outcome instanceof Outcome.Committed answer)) {
            throw new AssertionError("expected a commit\n  actual " + outcome);
        }
        story.committed(peer, name == null ? "unnamed_" + ++unnamed : name, new Story.Commit(edits, answer));
    }

    private void repeat(String peer, String name) throws IOException {
        Story.Commit first = story.commit(name);
        Outcome outcome = backend.commit(peer, name, first.edits());
        if (!outcome.equals(first.answer())) {
            throw new AssertionError("expected " + first.answer() + "\n  actual " + outcome);
        }
    }

    private void undo(MatchResult head) throws IOException {
        String peer = head.group(1);
        Table table = head.group(4) == null ? null : story.at(peer).table(head.group(4));
        List<Value> key = table == null ? List.of() : story.at(peer).key(table, new Words(head.group(5)));
        List<Edit> edits = List.of(new Edit.Undo(story.id(head.group(3)), table, key));
        if (head.group(2).equals("undoes")) {
            commit(peer, null, edits);
        } else {
            refuse(peer, edits, Outcome.Refused.class);
        }
    }

    private void refuse(String peer, List<Edit> edits, Class<? extends Outcome> expected) throws IOException {
        Outcome outcome = backend.commit(peer, null, edits);
        if (!expected.isInstance(outcome)) {
            throw new AssertionError("expected " + expected.getSimpleName() + "\n  actual " + outcome);
        }
    }
}

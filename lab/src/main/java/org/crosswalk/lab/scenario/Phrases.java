package org.crosswalk.lab.scenario;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The sentences that a scenario may use, each with what it does. */
final class Phrases {
    /** A list of names, as one group. */
    static final String NAMES = "(\\w+(?:(?:, | and )\\w+)*)";

    interface Meaning {
        void act(MatchResult head, String body) throws IOException;
    }

    /** Here the groups of the pattern start at 2, since the first holds the peers. */
    interface MeaningAtPeer {
        void act(String peer, MatchResult head, String body) throws IOException;
    }

    interface Deed {
        void run() throws IOException;
    }

    private record Phrase(Pattern pattern, Meaning meaning) {}

    private final List<Phrase> phrases = new ArrayList<>();

    void add(String pattern, Meaning meaning) {
        phrases.add(new Phrase(Pattern.compile(pattern), meaning));
    }

    /** A sentence that starts with one peer or several, and is meant for each of them. */
    void addForPeers(String predicate, MeaningAtPeer meaning) {
        add(NAMES + " " + predicate, (head, body) -> {
            for (String peer : Sentence.names(head.group(1))) {
                meaning.act(peer, head, body);
            }
        });
    }

    Optional<Deed> understand(Sentence sentence) {
        for (Phrase phrase : phrases) {
            Matcher head = phrase.pattern().matcher(sentence.head());
            if (head.matches()) {
                return Optional.of(() -> phrase.meaning().act(head, sentence.body()));
            }
        }
        return Optional.empty();
    }
}

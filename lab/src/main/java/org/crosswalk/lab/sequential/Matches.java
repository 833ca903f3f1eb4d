package org.crosswalk.lab.sequential;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.core.meaning.State;
import org.crosswalk.model.value.Tau;

/**
 * Follows the matches that say counted claims. One that starts in the round in which an equal one ends takes that one's place, so its receiver
 * is told of neither.
 */
final class Matches {
    /** Matches of these say the same, for the same member. */
    private record Saying(long source, Tau member) {}

    private record Speaking(Saying saying, Object match) {}

    /** For each that has taken a place: the match that the receiver was told of. */
    private final Map<Speaking, Object> toldAs = new HashMap<>();

    /** What a peer is told of one round's inputs. */
    List<Input> net(List<Input> round) {
        Map<Saying, Deque<Input>> ends = new LinkedHashMap<>();
        for (Input input : round) {
            if (input.isCounted() && input.kind() == State.END) {
                Speaking speaking = speaking(input);
                Object told = Objects.requireNonNullElse(toldAs.remove(speaking), speaking.match);
                ends.computeIfAbsent(speaking.saying, _ -> new ArrayDeque<>()).add(input.withMatch(told));
            }
        }
        List<Input> net = new ArrayList<>();
        for (Input input : round) {
            if (!input.isCounted()) {
                net.add(input);
            } else if (input.kind() != State.END) {
                Deque<Input> ended = ends.get(speaking(input).saying);
                if (ended == null || ended.isEmpty()) {
                    net.add(input);
                } else {
                    toldAs.put(speaking(input), requireNonNull(ended.remove().match()));
                }
            }
        }
        ends.values().forEach(net::addAll);
        return net;
    }

    private static Speaking speaking(Input input) {
        return new Speaking(new Saying(input.source(), input.body().member()), requireNonNull(input.match()));
    }
}

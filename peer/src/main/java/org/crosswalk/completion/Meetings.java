package org.crosswalk.completion;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The latest meetings, for {@link Gossip} to spread. A newcomer's other parts carry no crowded gate, and it may send nothing
 * at all from the crowded row. So every peer must hear of the meeting before the newcomer's seal, as it does of a claim.
 */
final class Meetings {
    private record Heard(Meeting meeting, long number, long atMs) {}

    /** While there are no more than this, everybody is told, since a seal may come by any link. */
    private static final int FEW = 64;

    private final Deque<Heard> latest = new ArrayDeque<>();
    private long last;

    void add(Meeting meeting, long nowMs) {
        latest.addLast(new Heard(meeting, ++last, nowMs));
    }

    /** Every link that is up has been told of them by then. */
    void forgetBefore(long timeMs) {
        while (!latest.isEmpty() && latest.getFirst().atMs() < timeMs) {
            latest.removeFirst();
        }
    }

    boolean hasNewsFor(Link link) {
        return link.meetingsTold < last;
    }

    void tell(Link link, Consumer<Meeting> listener) {
        for (Heard heard : latest.reversed()) {
            if (heard.number() <= link.meetingsTold) {
                break;
            }
            if (latest.size() <= FEW || link.follows(heard.meeting().newcomer().origin())) {
                listener.accept(heard.meeting());
            }
        }
        link.meetingsTold = last;
    }
}

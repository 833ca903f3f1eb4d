package org.crosswalk.lab.simulation.script;

import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One line of a script. */
public sealed interface Action {
    /** A transaction whose edits will be drawn, from {@code seed}, when its turn comes. */
    record Draw(String peer, Aim aim, long seed, @Nullable Mark mark) implements Action {}

    /** A transaction is sent, and sent again until it is answered. The script goes on meanwhile. */
    record Commit(
            String peer, List<Change> changes, @Nullable Mark mark) implements Action {
        @Override
        public String toString() {
            return Stream.concat(changes.stream(), Stream.ofNullable(mark))
                    .map(Object::toString)
                    .collect(Collectors.joining("; ", peer + ": ", ""));
        }
    }

    /** A peer takes back one of its last transactions, or only the row of its first edit. */
    record Undo(String peer, int back, boolean isWhole) implements Action {
        @Override
        public String toString() {
            return "%s: undo %s its transaction %d from the last"
                    .formatted(peer, isWhole ? "all of" : "one row of", back);
        }
    }

    /** A fault that ends by itself. {@code other} matters only to a fault of a link, or of two disks. */
    record Fault(Harm harm, String peer, String other, long durationMs) implements Action {
        @Override
        public String toString() {
            return "%s %s%s for %d ms"
                    .formatted(
                            harm.name().toLowerCase(Locale.ROOT),
                            peer,
                            switch (harm.feature()) {
                                case CUTS -> " to " + other;
                                case SEVERAL_DISKS -> " and " + other;
                                default -> "";
                            },
                            durationMs);
        }
    }

    /** Sets a peer's time of day ahead, or back, for good. */
    record Skew(String peer, long aheadMs) implements Action {
        @Override
        public String toString() {
            return "set the clock of %s %+d ms wrong".formatted(peer, aheadMs);
        }
    }

    record Wait(long durationMs) implements Action {
        /** Mostly about as long as a message takes, and now and then longer than any time-out. */
        static Wait drawn(Dice dice) {
            return new Wait((1L << dice.between(0, dice.chance(70) ? 8 : 14)) - 1);
        }

        @Override
        public String toString() {
            return "wait " + durationMs + " ms";
        }
    }

    /** A quiet phase: all faults end, and the network must converge and drain. One follows every script, too. */
    record Settle() implements Action {
        @Override
        public String toString() {
            return "settle";
        }
    }
}

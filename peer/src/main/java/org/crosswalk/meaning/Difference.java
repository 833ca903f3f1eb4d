package org.crosswalk.meaning;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.meaning.Rule.Output;

/** What a match tells its receivers when its claims change from one look to the next. */
public final class Difference {
    /** The kind of a counted claim's input, beside those of {@link State}. The item hears only when the count leaves or reaches 0. */
    public static final int COUNT = 3;

    public interface Sink {
        void add(Output to, long tau, int kind, Claim body, int count);
    }

    private Difference() {}

    /** {@code dead} is what the anchor's item says of itself now. */
    public static void between(List<Output> was, List<Output> now, long tau, long dead, Sink sink) {
        for (int i = 0; i < was.size(); i++) {
            Output old = was.get(i);
            if (old == Output.STOP || counterpart(old, now) != null) {
                continue;
            } else if (old.source() == 0) {
                sink.add(old, tau, COUNT, old.claim(), -1);
            } else {
                sink.add(old, tau, State.END, old.claim().ended(dead != 0 && dead == old.from() && old.claim().root() != 0), 1);
            }
        }
        for (int i = 0; i < now.size(); i++) {
            Output next = now.get(i);
            Output old = next == Output.STOP ? next : counterpart(next, was);
            if (old == null) {
                sink.add(next, tau, next.source() == 0 ? COUNT : State.START, next.claim(), 1);
                resume(next, was, tau, sink);
            } else if (!old.claim().equals(next.claim())) {
                Claim change = old.claim().changeTo(next.claim());
                if (change != Claim.NOTHING) {
                    sink.add(next, tau, change == null ? State.START : State.CHANGE, change == null ? next.claim() : change, 1);
                }
            }
        }
    }

    private static Output counterpart(Output one, List<Output> others) {
        for (int i = 0; i < others.size(); i++) {
            Output other = others.get(i);
            if (one.source() == other.source() && one.landing() == other.landing() && one.claim().id() == other.claim().id()
                    && Arrays.equals(one.key(), other.key()) && (one.source() != 0 || one.claim().equals(other.claim()))) {
                return other;
            }
        }
        return null;
    }

    /** An old row that begins to state a gathered one says so by a claim that lasts one round. Any number of those count as one. */
    private static void resume(Output statement, List<Output> was, long tau, Sink sink) {
        long id = statement.claim().id();
        if (statement.asOf() != 0 && statement.asOf() < Tau.txn(tau) && was.stream().noneMatch(old -> old.claim().id() == id)) {
            sink.add(statement, tau + 1, COUNT, Claim.about(id, Claim.RESUMES), 1);
            sink.add(statement, tau + 2, COUNT, Claim.about(id, Claim.RESUMES), -1);
        }
    }
}

package org.crosswalk.lab.week;

import com.google.common.collect.Range;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An acknowledged transaction on its way, with one clock for each registry that should hear of it. */
final class Flight {
    private static final long RUNNING = Latencies.NEVER;
    private static final long EXCUSED = Long.MIN_VALUE;

    final Transaction.Answer answer;
    final int origin;
    final BitSet heldAt;
    final Lane lane;

    /** The transaction that rightly loses to this one, wherever this one shows. */
    @Nullable
    Flight loser;

    private final List<Transaction.Effect> effects;
    private final List<NewVisit> newVisits;
    private final long dueNanos;
    private final long answeredNanos;
    private final int[] registries;
    private final long[] stoppedNanos;
    private int running;

    Flight(Transaction transaction, Transaction.Answer answer, long answeredNanos, Lane lane) {
        this.answer = answer;
        this.answeredNanos = answeredNanos;
        this.lane = lane;
        dueNanos = transaction.dueNanos;
        origin = transaction.origin.index();
        heldAt = transaction.heldAt;
        effects = transaction.effects;
        newVisits = transaction.newVisits;
        BitSet all = new BitSet();
        for (Transaction.Effect effect : effects) {
            for (int place = 0; place < effect.reach().size(); place++) {
                all.set(effect.reach().campus(place));
            }
        }
        registries = all.stream().toArray();
        stoppedNanos = new long[registries.length];
        Arrays.fill(stoppedNanos, RUNNING);
        running = registries.length;
        stop(origin, answeredNanos);
    }

    /** Returns whether a clock was running there. */
    boolean stop(int campus, long nanos) {
        int index = Arrays.binarySearch(registries, campus);
        if (index < 0 || stoppedNanos[index] != RUNNING) {
            return false;
        }
        stoppedNanos[index] = nanos;
        running--;
        newVisits.stream().filter(visit -> visit.campus == campus).forEach(visit -> visit.noteShown(nanos));
        return true;
    }

    /** Takes a registry out of the timing. */
    void excuse(int campus) {
        stop(campus, EXCUSED);
    }

    /** Stops this flight's clocks wherever the winner has already shown. */
    void loseTo(Flight winner) {
        winner.loser = this;
        for (int index = 0; index < winner.registries.length; index++) {
            if (winner.stoppedNanos[index] != RUNNING) {
                stop(winner.registries[index], winner.stoppedNanos[index]);
            }
        }
    }

    boolean landed() {
        return running == 0;
    }

    int deliveries() {
        return registries.length - 1;
    }

    int[] awaited() {
        return IntStream.range(0, registries.length)
                .filter(index -> stoppedNanos[index] == RUNNING)
                .map(index -> registries[index])
                .toArray();
    }

    /** The kinds of edit that should change this registry. */
    List<String> kindsFor(int campus) {
        return effects.stream()
                .filter(effect -> effect.reach().includes(campus))
                .map(effect -> effect.kind().label)
                .distinct()
                .toList();
    }

    /** Whether all that it has for this registry is to delete exams of students who had not come there when it was due. */
    boolean mayHaveNothingFor(int campus) {
        return effects.stream()
                .filter(effect -> effect.reach().includes(campus))
                .allMatch(effect -> effect.kind() == Kind.DELETE
                        && effect.newVisits().stream()
                                .anyMatch(visit -> visit.campus == campus && visit.showedAfter(dueNanos)));
    }

    /** Whether some edit's way to this registry leads through a campus that is down. */
    boolean cutOff(int campus, BitSet down) {
        return effects.stream()
                .map(Transaction.Effect::reach)
                .anyMatch(reach -> IntStream.range(0, reach.size())
                        .anyMatch(place -> reach.campus(place) == campus && reach.passes(place, down)));
    }

    /** Times each edit by the last of its own registries. One that is excused at all but its origin is not timed. */
    void record() {
        SlowestEdits.Slow slowest = null;
        for (Transaction.Effect effect : effects) {
            Reach reach = effect.reach();
            long last = EXCUSED;
            int lastCampus = origin;
            for (int place = 0; place < reach.size(); place++) {
                int campus = reach.campus(place);
                long stopped = stoppedNanos[Arrays.binarySearch(registries, campus)];
                if ((campus != origin || reach.size() == 1) && stopped > last) {
                    last = stopped;
                    lastCampus = campus;
                }
            }
            if (last == RUNNING) {
                lane.record(effect, Latencies.NEVER, Latencies.NEVER);
                lane.periods.record(dueNanos, Latencies.NEVER);
            } else if (last != EXCUSED) {
                lane.record(effect, last - answeredNanos, last - dueNanos);
                lane.periods.record(dueNanos, last - dueNanos);
                lane.slowestByOrigin.merge(origin, last - dueNanos, Math::max);
                lane.lastEndNanos = Math.max(lane.lastEndNanos, last);
                if (last - dueNanos > Lane.PROMISED.toNanos()) {
                    lane.longWaits.add(Range.closed(dueNanos, last));
                }
                if (slowest == null || last > slowest.endNanos()) {
                    slowest = new SlowestEdits.Slow(
                            answer.transaction(), effect.kind(), origin, lastCampus, dueNanos, answeredNanos, last);
                }
            }
        }
        if (slowest != null) {
            lane.slowestEdits.note(slowest);
        }
    }
}

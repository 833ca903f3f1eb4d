package org.crosswalk.core.tracing;

import java.util.List;
import java.util.Optional;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * Names the claim that has brought a value, alike at its sender and at its receiver.
 *
 * @param carrier the transaction in which it was sent, which may be later than the value
 * @param birth a hash of the insert that its row goes back to. It is mostly the same at each peer on the way
 * @param claim its source, or if it is counted its depth and the tag of its address. It is good for one hop
 */
record Witness(Tau carrier, long birth, long claim) {
    static Witness of(Plan plan, Row row, Event event) {
        return of(plan, event.txn, event.body, event.counted ? 0 : (int) event.source, row.key);
    }

    static Witness of(Plan plan, Change change) {
        return of(plan, change.txn, change.body, change.source, change.row);
    }

    private static Witness of(Plan plan, Tau carrier, Claim body, int source, List<Value> address) {
        return new Witness(
                carrier,
                (body.member().isSome() ? body.member() : body.birth()).hash(),
                Integer.toUnsignedLong(
                        source != 0 ? source : plan.tagOfAddress(address).hashCode() + body.depth()));
    }

    /** Nothing if no source can have these numbers. */
    static Optional<Witness> read(List<Long> numbers) {
        return numbers.size() != 4 || numbers.get(0) < 0 || numbers.get(1).intValue() < 0
                ? Optional.empty()
                : Optional.of(new Witness(
                        Tau.stamp(numbers.get(0), numbers.get(1).intValue()), numbers.get(2), numbers.get(3)));
    }

    List<Long> numbers() {
        return List.of(carrier.clock(), (long) carrier.origin(), birth, claim);
    }
}

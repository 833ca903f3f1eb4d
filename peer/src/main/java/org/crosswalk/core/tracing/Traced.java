package org.crosswalk.core.tracing;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Holds;
import org.crosswalk.core.admission.waiting.Gate;
import org.crosswalk.core.delivery.Delivery;
import org.crosswalk.core.history.Dates;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Retrospect;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** What tracing reads of a peer. {@code hasJobs} says whether some speakers have yet to be run. */
public record Traced(
        Plan plan,
        Rows rows,
        Retrospect retrospect,
        Delivery delivery,
        Gate gate,
        Visibility visibility,
        Holds holds,
        Dates dates,
        BooleanSupplier hasJobs) {
    /** The origin may be retired, or have come with an edition that this peer has not needed. */
    Tau stampOf(TransactionId id) {
        int origin = plan.peerNamed(id.origin());
        if (origin < 0) {
            throw new TransactionId.UnknownException(id.toString());
        }
        return Tau.stamp(id.clock(), origin);
    }

    /** As the list of holds has it, or null. */
    @Nullable
    Hold holdOf(Tau txn) {
        SortedMap<Tau, Hold> first = new TreeMap<>();
        holds.list(txn.previous(), 1, first);
        gate.list(txn.previous(), 1, first);
        return delivery.refusals.of(txn) instanceof Hold refusal ? refusal : first.get(txn);
    }

    /** The transaction with which an event that does not show is held, or is still arriving. */
    Tau hiderOf(Event event) {
        if (visibility.pendingWave(event.born) instanceof Tau wave) {
            return wave;
        }
        return visibility.strictInsert(event.kind, event.body) instanceof Tau insert && visibility.isHeld(insert)
                ? insert
                : event.txn;
    }

    /** With today's values in the place of its placeholders. */
    List<Value> resolved(List<Value> key) {
        return key.stream().map(visibility.tables().binding::resolve).toList();
    }

    /** The items under each way in which a key may be spelled. */
    List<Row> spellings(Rel rel, List<Value> key) {
        return new Tables(plan, rows.present())
                .spellings(rel, rel.key, key).stream()
                        .map(spelling -> rows.get(rel, spelling))
                        .toList();
    }

    /** The item under whose key a row that has left goes on, if it was renamed. */
    Optional<Row> heirOf(Rel rel, Life ghost) {
        return rows.find(rel.byBirth, List.of(ghost.identity()), null, Integer.MAX_VALUE).stream()
                .filter(other -> other.state().live(rel) instanceof Life next
                        && next.isSameRow(ghost)
                        && next.since().isAtLeast(ghost.left()))
                .findFirst();
    }
}

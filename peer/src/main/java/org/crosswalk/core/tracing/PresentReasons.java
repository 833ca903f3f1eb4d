package org.crosswalk.core.tracing;

import java.util.List;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.holds.Constraints;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** A hold is stored with the fault that it was first held for. This tells it as things stand when somebody asks. */
public record PresentReasons(Traced traced) {
    public Hold of(Tau txn, Hold hold) {
        // A fill is held in the hidden table of bindings.
        String table = hold.table().name();
        if (traced.plan().tables.stream().noneMatch(rel -> table.equals(rel.table.name()))) {
            return hold;
        }
        return switch (hold.reason()) {
            case "check", "type", "not_null" -> withLatestValues(hold);
            case "row_held" -> hold.key().isEmpty() ? hold : withItsLeader(txn, hold);
            case "waiting_for_peer" -> traced.delivery().pages.isStuck(txn) ? hold : withARowThatHasCome(txn, hold);
            default -> hold;
        };
    }

    /** Its origin may have corrected the value to another that does not fit. */
    private Hold withLatestValues(Hold hold) {
        Rel rel = traced.plan().rel(hold.table().name());
        return new Tables(traced.plan(), traced.rows().present()).row(rel, hold.key()) instanceof Image latest
                        && Constraints.flaw(rel.table, latest.values()) instanceof Constraints.Flaw flaw
                        && flaw.reason().equals(hold.reason())
                ? told(hold, flaw.message(), hold.table(), hold.key())
                : hold;
    }

    private Hold withItsLeader(Tau txn, Hold hold) {
        return traced.spellings(traced.plan().rel(hold.table().name()), hold.key()).stream()
                .flatMap(item -> item.events.stream())
                .filter(event -> event.stands()
                        && event.txn.isBefore(txn)
                        && traced.visibility().isHeld(event.txn))
                .map(event -> event.txn)
                .min(Tau::compareTo)
                .map(first -> told(
                        hold,
                        hold.message() + "; the first that is held in this row is "
                                + traced.plan().name(first),
                        hold.table(),
                        hold.key()))
                .orElse(hold);
    }

    /** Nothing of it is known to be stuck, and it lacks only its origin's word that this is all. */
    private Hold withARowThatHasCome(Tau txn, Hold hold) {
        long[] parts = {0};
        return Part.someOf(traced.rows().batch, txn, _ -> parts[0]++ == 0).stream()
                .flatMap(Part::items)
                .map(traced.rows()::get)
                .filter(item -> traced.plan().tables.contains(item.rel))
                .findFirst()
                .map(item -> told(hold, hold.message(), item.rel.table, traced.resolved(item.key)))
                .orElse(hold);
    }

    private static Hold told(Hold hold, String message, Table table, List<Value> key) {
        return new Hold(hold.transaction(), hold.reason(), message, table, key, hold.cursor());
    }
}

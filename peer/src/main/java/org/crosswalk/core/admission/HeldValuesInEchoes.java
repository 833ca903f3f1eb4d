package org.crosswalk.core.admission;

import java.util.Arrays;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Event;
import org.jspecify.annotations.Nullable;

/** What comes back of an own transaction can repeat the values of held ones. It is not held with them, so readers see it without those. */
record HeldValuesInEchoes(Visibility visibility) {
    boolean bringsHeldValue(Event event) {
        return visibility.hasHolds()
                && (event.kind == State.START || event.kind == State.CHANGE)
                && !event.counted
                && visibility.writer(event).equals(Visibility.echoOf(event.txn))
                && event.body.needs(event.txn).any(visibility::isHeld);
    }

    Event asShown(Event event) {
        if (!bringsHeldValue(event)) {
            return event;
        }
        boolean startsHeldRow =
                event.kind == State.START && event.body.exists() && visibility.isHeld(event.body.root());
        return event.saying(
                startsHeldRow
                        ? Claim.NOTHING
                        : event.body.withCells(Arrays.stream(event.body.cells())
                                .map(this::lessHeld)
                                .toArray(Cell[]::new)));
    }

    private @Nullable Cell lessHeld(@Nullable Cell chain) {
        if (chain == null) {
            return null;
        }
        Cell rest = lessHeld(chain.next());
        return chain.needs().any(visibility::isHeld) ? rest : chain.before(rest);
    }
}

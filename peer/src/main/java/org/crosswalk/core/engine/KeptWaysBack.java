package org.crosswalk.core.engine;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.KeptGuard;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.WaysBack;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a correction's way back open while the end of its visit has come only in part. Mappings read that part, so the row may have lost its way
 * back and be no ghost yet. Its correction would then get home later than the rest of its transaction. Readers here have not seen that end, so this
 * peer logs that the guard was there for the correction.
 */
final class KeptWaysBack {
    private final Core core;
    /** For each guard, the first of the corrections that need it. */
    private final Map<Row, Tau> needed = new LinkedHashMap<>(0);

    private KeptWaysBack(Core core) {
        this.core = core;
    }

    /** After these changes have been applied: a start and an end for each guard. */
    static List<Change> toLog(Core core, List<Change> changes) {
        if (core.meta.isRecovering || core.isRestored) {
            return List.of();
        }
        KeptWaysBack ways = new KeptWaysBack(core);
        for (Change change : changes) {
            if (change.count > 0
                    && change.kind != Change.COUNT
                    && !change.tau.isEdition()
                    && WaysBack.mayBeTaken(core.plan, change.rel, change.body, change.txn)) {
                ways.note(change);
            }
        }
        return ways.needed.isEmpty() ? List.of() : ways.keepUntil(core.clock.forEdition());
    }

    private void note(Change correction) {
        WaysBack ways = new WaysBack(core.plan, correction.rel, core.plan.open(correction.row), correction.txn);
        for (Image guard : ways.guardsOfClosedOnes(
                core.rows.present().before(correction.tau.inRound(Tau.ROUNDS)), core.visibility.tables())) {
            Row item = core.rows.get(guard.rel(), guard.parts().getFirst().key());
            if (item.events.stream()
                            .anyMatch(event ->
                                    event.txn.isBefore(correction.txn) && core.visibility.isPending(event.born))
                    && asShown(item, correction.tau) != null) {
                needed.merge(item, correction.tau, Tau::min);
            }
        }
    }

    private List<Change> keepUntil(Tau now) {
        List<Change> changes = new ArrayList<>();
        needed.forEach((item, from) -> {
            Claim kept = requireNonNull(asShown(item, from));
            changes.addAll(Change.between(item, kept, from, kept.ended(false), now));
        });
        return changes;
    }

    /** The claim with which a guard lets through at that time what it does for readers; or null. */
    private @Nullable Claim asShown(Row guard, Tau time) {
        State shown = core.visibility.state(guard);
        State then = guard.stateAt(time.previous());
        if (then.live(guard.rel) != null) {
            return KeptGuard.values(guard.rel, guard.key, shown, then);
        }
        return guard.rel.isGuardOnACycle
                        && shown.live(guard.rel) instanceof Life life
                        && life.statements().getFirst().claim().birth().isSome()
                ? KeptGuard.of(guard.rel, life.statements().getFirst().claim())
                : null;
    }
}

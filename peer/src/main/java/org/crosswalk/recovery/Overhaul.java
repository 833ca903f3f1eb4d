package org.crosswalk.recovery;

import com.google.common.collect.Iterators;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.crosswalk.admission.Admission;
import org.crosswalk.exchange.Backfill;
import org.crosswalk.exchange.Fillings;
import org.crosswalk.exchange.Refit;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Withdrawal;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.recovery.Chores.Chore;
import org.crosswalk.store.Batch;
import org.jspecify.annotations.Nullable;

/** The work that a change of definition leaves in a peer's own rows, and that needs no neighbour. The peer serves meanwhile. */
final class Overhaul {
    private static final int DISPUTES_AT_A_TIME = 100;

    private final Batch batch;
    private final Chores chores;
    private final List<Relation> tables;
    private final Refit refit;
    private final Instalments instalments;
    private final Predicate<Stamp> isShown;
    private final Backfill backfill;
    private final Iterator<List<RowId>> disputed;
    private @Nullable Withdrawal withdrawal;

    Overhaul(Recovery.Parts parts, Instalments instalments) {
        this.instalments = instalments;
        batch = parts.shared().batch();
        chores = new Chores(batch);
        Catalogue catalogue = parts.shared().catalogue();
        tables = catalogue.relationsOf(catalogue.peer(parts.shared().policy().self()));
        refit = parts.exchange().refit();
        isShown = parts.gatekeeper()::hasBeenShown;
        backfill = refit.backfill();
        disputed = batch.counter(Admission.HAS_NEW_TRUST) == 0
                ? Collections.emptyIterator()
                : Iterators.partition(parts.admission().disputed().iterator(), DISPUTES_AT_A_TIME);
    }

    /** Until then, new rules may miss matches. */
    boolean isBackfilled() {
        return !chores.has(Chore.BACKFILL);
    }

    boolean isDue() {
        return !isBackfilled() || isWithdrawalDue() || refit.inventories().hasLitter();
    }

    void next(long wallMs) {
        if (disputed.hasNext()) {
            instalments.next(wallMs, repair -> backfill.nudge(disputed.next(), repair));
        } else if (!isBackfilled()) {
            if (!instalments.next(wallMs, repair -> backfill.next(chores.has(Chore.FOLLOW_PLAN), repair))) {
                chores.remove(Chore.BACKFILL);
                chores.remove(Chore.FOLLOW_PLAN);
                new Fillings(batch).end(tables);
                batch.setCounter(Admission.HAS_NEW_TRUST, 0);
            }
        } else if (isWithdrawalDue()) {
            Withdrawal current =
                    withdrawal == null ? refit.withdrawal(isShown, chores.has(Chore.WITHDRAW)) : withdrawal;
            withdrawal = current;
            if (!instalments.next(wallMs, current::next)) {
                withdrawal = null;
                chores.remove(Chore.WITHDRAW);
            }
        } else {
            refit.inventories().clearSomeLitter();
        }
    }

    private boolean isWithdrawalDue() {
        return withdrawal != null
                || chores.has(Chore.WITHDRAW)
                || refit.inventories().isAnyComplete(isShown);
    }
}

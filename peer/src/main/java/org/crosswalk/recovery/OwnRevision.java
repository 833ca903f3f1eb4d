package org.crosswalk.recovery;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.crosswalk.admission.Admission;
import org.crosswalk.completion.Visibility;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Inventory;
import org.crosswalk.exchange.Opening;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.RowWalk;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.jspecify.annotations.Nullable;

/** The part of a change of definition for which a peer needs no neighbour. A restart begins the current job again. */
final class OwnRevision {
    /** They are done in this order. */
    enum Job {
        /** Lists the rows under the columns that new joins look up. */
        INDEX,
        /** Takes back what a neighbour may no longer give, even if that neighbour is away. */
        DECLINE,
        /** Gives own rows the defaults of the columns that they were inserted without. */
        FILL,
        /** Revises every verdict, and takes every step at this peer again, as an inventory for itself. */
        REVISIT,
        /** Takes back what those steps no longer make. */
        PRUNE,
        /** Decides again what each row shows, and what is held. */
        READMIT
    }

    private final Recovery.Parts parts;
    private final Batch batch;
    private final Inventory inventory;
    private final Instalments instalments;
    private final Sweep decline;
    private final Sweep prune;
    private final Backfill backfill;

    private RowWalk walk;

    /** The first of the jobs that are owed. */
    private @Nullable Job current;

    OwnRevision(Recovery.Parts parts) {
        this.parts = parts;
        batch = parts.shared().batch();
        inventory = parts.exchange().inventory();
        instalments = new Instalments(parts, "revising");
        decline = new Sweep(parts, "declining", parts.completion()::declines);
        prune = new Sweep(parts, "pruning", inventory::isLeftOverHere);
        backfill = new Backfill(parts);
        walk = new RowWalk(parts.shared());
    }

    void owe(Job job) {
        batch.setCounter(counter(job), 1);
        if (job == Job.DECLINE) {
            decline.begin();
        } else if (job == Job.INDEX) {
            // A join may miss a match, and so an end, until then.
            owe(Job.REVISIT);
        }
    }

    /** Has own rows given their late defaults again, in place of any others. */
    static void oweDefaults(Batch batch) {
        batch.setCounter(counter(Job.FILL), 1);
        batch.setCounter(counter(Job.REVISIT), 1);
    }

    /** To be called once all is owed. */
    void open() {
        current = Arrays.stream(Job.values()).filter(this::isOwed).findFirst().orElse(null);
        parts.admission().setStale(isOwed(Job.READMIT));
    }

    boolean isDone() {
        return current == null;
    }

    /** Whether the rules now find all that they should. */
    boolean mayGive() {
        return isDone() || current == Job.READMIT;
    }

    boolean isDue() {
        return switch (current) {
            case null -> false;
            case DECLINE -> decline.isDue();
            case PRUNE -> prune.isDue();
            case FILL, REVISIT -> instalments.hasRoom();
            case INDEX, READMIT -> true;
        };
    }

    void work(long wallMs, Consumer<Admission.Result> shown) {
        Job job = current;
        if (job != null && advance(job, wallMs, shown)) {
            batch.setCounter(counter(job), 0);
            walk = new RowWalk(parts.shared());
            if (job == Job.REVISIT) {
                owe(Job.PRUNE);
                prune.begin();
            }
            open();
        }
    }

    /** Returns whether the job is done. */
    private boolean advance(Job job, long wallMs, Consumer<Admission.Result> shown) {
        return switch (job) {
            case INDEX -> {
                inventory.index(walk.next());
                yield walk.isDone();
            }
            case DECLINE -> {
                shown.accept(showAtOnce(decline.next(wallMs)));
                yield decline.isDone();
            }
            case FILL -> {
                instalments.pay(wallMs, backfill::next);
                yield backfill.isDone();
            }
            case REVISIT -> {
                if (!walk.hasBegun()) {
                    inventory.beginHere();
                }
                instalments.pay(wallMs, repair -> inventory.revisit(walk.next(), repair));
                yield walk.isDone();
            }
            case PRUNE -> {
                prune.next(wallMs);
                yield prune.isDone();
            }
            case READMIT -> {
                shown.accept(parts.admission().readmit(walk.next()));
                yield walk.isDone();
            }
        };
    }

    /** Like an own edit, this waits for no other peer. */
    private Admission.Result showAtOnce(List<RowId> rows) {
        Exchange.Parts shared = parts.shared();
        Visibility visibility = parts.completion().visibility();
        Opening opening = new Opening(shared.rows(), shared.policy(), new Opening.Shown() {
            @Override
            public boolean isComplete(Stamp transaction) {
                return (transaction.isRepair() && shared.policy().isOwn(transaction))
                        || visibility.isComplete(transaction);
            }

            @Override
            public void await(Stamp transaction, RowId row) {
                visibility.await(transaction, row);
            }
        });
        rows.forEach(row -> opening.open(row, Stamp.FIRST));
        return parts.admission().admit(opening.opened());
    }

    private boolean isOwed(Job job) {
        return !batch.hasNone(counter(job));
    }

    private static String counter(Job job) {
        return "owes " + job;
    }
}

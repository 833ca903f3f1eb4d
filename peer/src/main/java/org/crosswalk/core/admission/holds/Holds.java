package org.crosswalk.core.admission.holds;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import org.crosswalk.core.admission.Collisions;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Steps;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Tau;
import org.jspecify.annotations.Nullable;

/** Shows what has had its turn, less what would break a constraint, and refuses own transactions that would. */
public final class Holds {
    private static final int PAGE = 256;

    private final Plan plan;
    private final Batch batch;
    private final Meta meta;
    private final Rows rows;
    private final Visibility visibility;
    private final Constraints constraints;
    private final Blame blame;
    private final StandingHolds standing;
    private final Trial trial;
    private final Settlement settlement;
    private final StepMaker stepMaker;
    private final Collisions collisions;

    public Holds(Plan plan, Batch batch, Meta meta, Rows rows, Visibility visibility, Steps steps) {
        this.plan = plan;
        this.batch = batch;
        this.meta = meta;
        this.rows = rows;
        this.visibility = visibility;
        constraints = new Constraints(plan, rows, visibility);
        RelatedRows related = new RelatedRows(plan, rows, visibility);
        blame = new Blame(plan, batch, rows, visibility, related);
        standing = new StandingHolds(plan, batch, visibility);
        trial = new Trial(plan, batch, rows, visibility, constraints, related, standing);
        StrictOrder strictOrder = new StrictOrder(batch, rows, visibility, standing, trial);
        settlement = new Settlement(rows, visibility, constraints, related, standing, trial, strictOrder, this::finder);
        collisions = new Collisions(batch, visibility);
        stepMaker = new StepMaker(batch, meta, visibility, trial, steps);
    }

    private FaultFinder finder(FaultFinder.Purpose purpose) {
        return new FaultFinder(plan, rows, visibility, constraints, blame, purpose);
    }

    /** After a start. Each hold is tried again, a page at a time, since the constraints or the trust may have changed. */
    public void load() {
        standing.load(writer -> visibility.setHeld(writer, true, Part.allOf(batch, writer.txn())), visibility::trim);
        standing.forEach(standing::disturb, () -> {
            settle(List.of());
            visibility.trim();
            rows.flush();
            meta.save(batch);
            batch.commit();
        });
        settle(List.of());
    }

    public Constraints constraints() {
        return constraints;
    }

    public int count() {
        return standing.count();
    }

    /** Adds the first holds after this one. */
    public void list(Tau after, int limit, SortedMap<Tau, Hold> into) {
        standing.list(after, limit, into);
    }

    /** Shows these writes in one step, less what must be held. */
    public void show(List<PendingWrite> writes) {
        trial.uncover(writes);
        settle(writes);
    }

    /** Refuses an own transaction if it breaks a rule under the present holds. Otherwise {@link #showOwn} must follow. */
    public Outcome.@Nullable Refused tryOwn(PendingWrite write) {
        trial.uncover(List.of(write));
        trial.refresh();
        Outcome.Refused refusal = new OwnTransaction(write.wave(), trial, standing).refusal(this::finder);
        if (refusal != null) {
            trial.end();
        }
        return refusal;
    }

    public void showOwn(PendingWrite write) {
        settle(List.of(write));
    }

    /** After rows were uncovered without a trial, as in a recovery. It also counts the placeholders anew. */
    public void showAndCheckAll(List<PendingWrite> writes) {
        trial.uncover(writes);
        trial.refresh();
        trial.end();
        rows.flush();
        rows.forgetViews();
        meta.placeholders = 0;
        List<Key> faulty = new ArrayList<>();
        for (Rel rel : plan.rels) {
            List<Row> page = rel.hasRows ? rows.page(rel, null, PAGE) : List.of();
            for (; !page.isEmpty(); page = rows.page(rel, page.getLast().id, PAGE)) {
                check(page, faulty);
            }
        }
        faulty.forEach(id -> trial.lookAgain(rows.get(id)).isUntested = true);
        settle(List.of());
    }

    private void check(List<Row> page, List<Key> faulty) {
        page.forEach(row -> trial.lookAgain(row).isUntested = true);
        FaultFinder finder = finder(FaultFinder.Purpose.CHECK);
        List<Fault> faults = new ArrayList<>();
        for (TrialRow item : trial.refresh()) {
            meta.placeholders += StepMaker.placeholders(item.now());
            collisions.review(item.row);
            Arrays.stream(Fault.Kind.values()).forEach(kind -> finder.find(kind, item, faults));
        }
        faults.forEach(fault -> faulty.add(fault.row().id));
        trial.end();
        rows.trim();
    }

    private void settle(List<PendingWrite> writes) {
        stepMaker.publish(writes, settlement.settle(writes));
        trial.rows().forEach(item -> collisions.review(item.row));
        trial.end();
    }
}

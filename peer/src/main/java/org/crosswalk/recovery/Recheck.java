package org.crosswalk.recovery;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.crosswalk.admission.Admission;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowWalk;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.protocol.Step;
import org.crosswalk.store.Batch;

/** Admits all rows again under new constraints. No read may break those, so the peer does this before it answers. */
public final class Recheck {
    /** What it has changed, as one step. */
    public record Outcome(SortedSet<Stamp> transactions, List<Step.Change> changes) {}

    private static final String OWED = "owes a recheck";
    private static final int WITH_STEP = 1;

    /** Readers have to start over, since what has changed is not known. */
    private static final int WITHOUT_STEP = 2;

    private static final int MOST_CHANGES = 100_000;

    private final Recovery.Parts parts;
    private final Batch batch;
    private final SortedSet<Stamp> transactions = new TreeSet<>();
    private final Map<List<Object>, Step.Change> changes = new LinkedHashMap<>();

    private boolean hasStep;
    private long weight;

    public Recheck(Recovery.Parts parts) {
        this.parts = parts;
        batch = parts.shared().batch();
    }

    /** A row that is older than a column shows whatever default that has, so nobody notices that another changes the row. */
    static void owe(Batch batch, boolean hasOtherDefaults) {
        batch.setCounter(OWED, Math.max(batch.counter(OWED), hasOtherDefaults ? WITHOUT_STEP : WITH_STEP));
    }

    public boolean isOwed() {
        return !batch.hasNone(OWED);
    }

    /** Returns nothing if readers have to start over. Either is to be stored with the batch as this leaves it. */
    public Optional<Outcome> run() {
        hasStep = batch.counter(OWED) == WITH_STEP;
        batch.setCounter(OWED, WITHOUT_STEP);
        Admission admission = parts.admission();
        boolean wasStale = admission.isStale();
        admission.setStale(true);
        admission.forgetUniques();
        forAllRows(rows -> {
            parts.exchange().inventory().index(rows);
            note(admission.listUniques(rows));
        });
        forAllRows(rows -> {
            Admission.Result result = admission.readmit(rows);
            transactions.addAll(result.transactions());
            note(result.changes());
        });
        admission.setStale(wasStale);
        batch.setCounter(OWED, 0);
        return hasStep ? Optional.of(new Outcome(transactions, new ArrayList<>(changes.values()))) : Optional.empty();
    }

    private void note(List<Step.Change> more) {
        more.forEach(change -> changes.put(List.of(change.table().name(), change.key()), change));
        weight += more.stream().mapToLong(Step.Change::weight).sum();
        hasStep &= weight <= MOST_CHANGES;
        if (!hasStep) {
            changes.clear();
            transactions.clear();
        }
    }

    private void forAllRows(Consumer<List<Row>> action) {
        for (RowWalk walk = new RowWalk(parts.shared()); !walk.isDone(); ) {
            action.accept(walk.next());
            parts.shared().rows().trim();
            batch.commit();
        }
    }
}

package org.crosswalk.core.admission;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.protocol.Step;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;

/** The latest steps of the visible tables, kept for readers that have fallen behind. */
public final class Steps {
    private List<Step> fresh = new ArrayList<>();
    private final Plan plan;
    private final Batch batch;
    private final Meta meta;

    public Steps(Plan plan, Batch batch, Meta meta) {
        this.plan = plan;
        this.batch = batch;
        this.meta = meta;
    }

    public void add(SortedSet<Tau> transactions, List<Step.Change> changes) {
        if (meta.isRecovering) {
            return;
        }
        Encoder out = new Encoder(32 + 64 * changes.size()).number(transactions.size());
        List<String> names = new ArrayList<>();
        for (Tau txn : transactions) {
            out.tau(txn);
            names.add(plan.name(txn));
        }
        for (Step.Change change : changes) {
            out.number(plan.rel(change.table().name()).index)
                    .flag(change.row() != null)
                    .values(change.row() != null ? change.row() : change.key());
        }
        batch.put(key(++meta.lastStep), out);
        fresh.add(new Step(meta.lastStep, names, changes));
    }

    /** The steps that have been added since the last call. */
    public List<Step> takeFresh() {
        List<Step> taken = fresh;
        fresh = new ArrayList<>();
        return taken;
    }

    public Optional<List<Step>> after(long number, int limit) {
        if (number < meta.forgottenSteps || number > meta.lastStep) {
            return Optional.empty();
        }
        List<Step> steps = new ArrayList<>();
        for (long at = number + 1, rows = 0; at <= meta.lastStep && steps.size() < limit && rows < 20_000; at++) {
            Decoder in = new Decoder(requireNonNull(batch.get(key(at))));
            steps.add(new Step(at, in.list(() -> plan.name(in.tau())), new ArrayList<>()));
            for (; in.hasMore(); rows++) {
                Rel rel = plan.rels.get(in.integer());
                boolean exists = in.flag();
                List<Value> values = in.values();
                steps.getLast()
                        .changes()
                        .add(new Step.Change(
                                rel.table,
                                exists
                                        ? rel.table.key().stream()
                                                .map(values::get)
                                                .toList()
                                        : values,
                                exists ? values : null));
            }
        }
        return Optional.of(steps);
    }

    public void forget(long upTo) {
        while (meta.forgottenSteps < Math.min(upTo, meta.lastStep)) {
            batch.delete(key(++meta.forgottenSteps));
        }
    }

    private static Encoder key(long number) {
        return Space.STEP.key().fixed64(number);
    }
}

package org.crosswalk.core.admission.holds;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Steps;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.protocol.Step;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Turns what a trial has changed into a step for readers, and names the transactions that it shows. */
final class StepMaker {
    /** A row as readers know it. One item may take the place of another under that key. */
    private record Address(Rel rel, List<Value> key) {}

    private final Batch batch;
    private final Meta meta;
    private final Visibility visibility;
    private final Trial trial;
    private final Steps steps;
    /** Transactions that undid each other in what would have been an empty step. The next step names them. */
    private final Set<Tau> cancelled = new HashSet<>();

    StepMaker(Batch batch, Meta meta, Visibility visibility, Trial trial, Steps steps) {
        this.batch = batch;
        this.meta = meta;
        this.visibility = visibility;
        this.trial = trial;
        this.steps = steps;
    }

    void publish(List<PendingWrite> writes, Collection<Tau> lifted) {
        SortedSet<Tau> named = new TreeSet<>();
        writes.forEach(write -> name(write, writes, named));
        for (Tau writer : lifted) {
            if (trial.parts(writer).stream().anyMatch(this::hasChanged)) {
                named.add(writer.txn());
            }
        }
        List<Step.Change> changes = changes();
        if (!changes.isEmpty()) {
            named.addAll(cancelled);
            cancelled.clear();
            steps.add(named, changes);
        } else if (named.size() > 1) {
            cancelled.addAll(named);
        }
    }

    private void name(PendingWrite write, List<PendingWrite> all, Set<Tau> named) {
        for (Part part : write.parts(batch)) {
            Tau txn = write.isRepair() ? part.txn() : write.wave();
            if (!visibility.isHeld(txn) && (write.cameLive() || hasChanged(part))) {
                named.add(txn);
            }
            // A transaction that has waited here may come wholly in the wave that lets it through.
            if (!part.txn().equals(txn)
                    && write.needs().contains(part.txn())
                    && !named.contains(part.txn())
                    && !visibility.isHeld(part.txn())
                    && hasChanged(part)
                    && trial.parts(part.txn()).stream()
                            .allMatch(each -> all.stream().anyMatch(shown -> shown.id() == each.serial()))) {
                named.add(part.txn());
            }
        }
    }

    private boolean hasChanged(Part part) {
        return part.items()
                .anyMatch(id -> trial.find(id) instanceof TrialRow item && (item.isChanged() || item.movesOthers));
    }

    private List<Step.Change> changes() {
        Map<Address, Value @Nullable []> before = new HashMap<>();
        Map<Address, Value @Nullable []> after = new LinkedHashMap<>();
        for (TrialRow item : trial.rows()) {
            if (item.isChanged() && item.before instanceof Value[] values) {
                Address address = address(item.row.rel, values);
                before.put(address, values);
                after.putIfAbsent(address, null);
            }
            if (item.isChanged() && item.now() instanceof Value[] values) {
                after.put(address(item.row.rel, values), values);
            }
        }
        List<Step.Change> changes = new ArrayList<>();
        after.forEach((address, now) -> {
            Value[] was = before.get(address);
            if (!Arrays.equals(was, now)) {
                changes.add(new Step.Change(address.rel.table, address.key, now == null ? null : List.of(now)));
                meta.placeholders += placeholders(now) - placeholders(was);
            }
        });
        return changes;
    }

    private static Address address(Rel rel, Value[] row) {
        Value[] key = new Value[rel.key.length];
        Arrays.setAll(key, place -> row[rel.key[place]]);
        return new Address(rel, List.of(key));
    }

    static int placeholders(Value @Nullable [] row) {
        int count = 0;
        for (int column = 0; row != null && column < row.length; column++) {
            count += row[column] instanceof Value.Placeholder ? 1 : 0;
        }
        return count;
    }
}

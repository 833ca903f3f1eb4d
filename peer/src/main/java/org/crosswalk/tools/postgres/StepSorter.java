package org.crosswalk.tools.postgres;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Sorts the states that PostgreSQL's rows are to go through into transactions, one for each of the peer's steps. */
final class StepSorter {
    record Arrival(List<String> transactions, Changes changes) {}

    private record Entry(int row, RowChange change) {}

    private final List<List<String>> transactions;
    private final NavigableMap<Integer, List<Entry>> steps = new TreeMap<>();
    private final Multiset<RowKey> keys = HashMultiset.create();
    private int rows;

    /** @param transactions those that each step names */
    StepSorter(List<List<String>> transactions) {
        this.transactions = transactions;
    }

    void add(
            SharedTable shared,
            @Nullable String birth,
            @Nullable List<Value> present,
            Map<Integer, @Nullable List<Value>> states) {
        rows++;
        if (present != null) {
            keys.add(shared.keyOf(present));
        }
        List<Value> before = present;
        for (var state : states.entrySet()) {
            RowChange change =
                    new RowChange(shared, before, Placeholders.withStandIns(shared, state.getValue(), before), birth);
            if (!change.isEmpty()) {
                steps.computeIfAbsent(state.getKey(), _ -> new ArrayList<>()).add(new Entry(rows, change));
            }
            before = change.after();
        }
    }

    void addRemoval(SharedTable shared, @Nullable List<Value> present, int step) {
        add(shared, null, present, Collections.singletonMap(Math.clamp(step, 0, transactions.size() - 1), null));
    }

    /** A step is joined with the next while it has a row under a key that a later commit of PostgreSQL's has taken. */
    List<Arrival> arrivals() {
        List<Arrival> arrivals = new ArrayList<>();
        List<String> names = new ArrayList<>();
        Map<Integer, RowChange> open = new LinkedHashMap<>();
        steps.forEach((step, entries) -> {
            names.addAll(transactions.get(step));
            for (Entry entry : entries) {
                open.merge(entry.row, entry.change, (earlier, later) -> earlier.with(earlier.before(), later.after()));
                keys.remove(entry.change.oldKey());
                if (entry.change.newKey() instanceof RowKey key) {
                    keys.add(key);
                }
            }
            if (keys.size() == keys.elementSet().size() || step.equals(steps.lastKey())) {
                arrivals.add(new Arrival(List.copyOf(names), Changes.of(open.values())));
                names.clear();
                open.clear();
            }
        });
        return arrivals;
    }
}

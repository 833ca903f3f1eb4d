package org.crosswalk.tools.postgres;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The peer's steps that PostgreSQL has yet to get. */
final class PendingSteps {
    private final List<PeerChanges.Step> steps = new ArrayList<>();
    private final Map<RowKey, RowChange> latest = new LinkedHashMap<>();
    private final int mostRows;
    private double weight;

    PendingSteps(int mostRows) {
        this.mostRows = mostRows;
    }

    void add(List<PeerChanges.Step> more) throws PeerChanges.GapException {
        for (PeerChanges.Step step : more) {
            steps.add(step);
            for (RowChange row : step.rows()) {
                latest.put(row.key(), row);
                weight += RowChange.weight(row.after());
            }
        }
        if (weight > mostRows) {
            throw new PeerChanges.GapException();
        }
    }

    /** A row that a query has given. */
    void add(RowChange row) throws PeerChanges.GapException {
        add(List.of(new PeerChanges.Step(List.of(), List.of(row))));
    }

    boolean isEmpty() {
        return steps.isEmpty();
    }

    boolean has(RowKey key) {
        return latest.containsKey(key);
    }

    /** The last state of each row. */
    Collection<RowChange> latest() {
        return latest.values();
    }

    void clear() {
        steps.clear();
        latest.clear();
        weight = 0;
    }

    /**
     * The steps that change something, each from the rows as the one before has left them. The known rows have commits that came
     * after some of the steps, so a cell changes only after the last step in which it had its known value.
     *
     * @param isNew whether PostgreSQL has just inserted the known row, so that a removal before the last step was of an earlier one
     */
    List<PeerChanges.Step> changes(Function<RowKey, @Nullable List<Value>> known, Predicate<RowKey> isNew) {
        Map<RowKey, RowChange> neighbours = new HashMap<>();
        List<PeerChanges.Step> changed = new ArrayList<>();
        for (PeerChanges.Step step : steps.reversed()) {
            List<RowChange> rows = new ArrayList<>();
            for (RowChange row : step.rows()) {
                if (row.after() == null
                        && isNew.test(row.key())
                        && latest.getOrDefault(row.key(), row).after() != null) {
                    continue;
                }
                RowChange change =
                        row.with(known.apply(row.key()), Placeholders.withStandIns(row.shared(), row.after()));
                rows.add(neighbours.merge(row.key(), change, PendingSteps::lessKnownCells));
            }
            changed.add(new PeerChanges.Step(step.transactions(), rows));
        }
        neighbours.clear();
        for (PeerChanges.Step step : changed.reversed()) {
            step.rows()
                    .replaceAll(change -> neighbours.put(change.key(), change) instanceof RowChange earlier
                            ? change.with(earlier.after(), change.after())
                            : change);
            step.rows().removeIf(RowChange::isEmpty);
        }
        return changed.reversed().stream()
                .filter(step -> !step.rows().isEmpty())
                .toList();
    }

    /** Both start from the known row. */
    private static RowChange lessKnownCells(RowChange later, RowChange change) {
        if (later.isEmpty() || !later.isUpdate() || !change.isUpdate()) {
            return later.isEmpty() ? later : change;
        }
        List<Value> row = new ArrayList<>(Objects.requireNonNull(change.before()));
        later.changedColumns()
                .forEach(column ->
                        row.set(column, Objects.requireNonNull(change.after()).get(column)));
        return change.with(change.before(), row);
    }
}

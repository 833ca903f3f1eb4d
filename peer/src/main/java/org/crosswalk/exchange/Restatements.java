package org.crosswalk.exchange;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Spill;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link Scope} of own edits. For that it remembers what they have said about each shared parent: an exam that
 * repeats its course's credits is no news to the other exams, and one that contradicts them is.
 */
final class Restatements {
    private static final byte[] CONTRADICTED = {};

    private final Catalogue catalogue;
    private final Batch batch;
    private final Supplier<Map<Relation, Spill>> spills;

    Restatements(String self, Catalogue catalogue, Batch batch) {
        this.catalogue = catalogue;
        this.batch = batch;
        spills = Suppliers.memoize(() -> Spill.of(catalogue, self));
    }

    /** Null if the row has no subject. */
    @Nullable
    Spill spillOf(RowId row) {
        return row.kind() == RowId.Kind.ALIAS ? null : spills.get().get(catalogue.relation(row.owner()));
    }

    /** Takes note of an edit, and returns its scope. */
    Scope note(RowId row, List<Entry> entries) {
        Spill spill = spillOf(row);
        // An undo brings back values that its entries do not name.
        boolean isUndo = entries.stream().anyMatch(entry -> entry.kind() == Entry.Kind.UNDO);
        if (spill == null || isUndo || (!spill.columns().isEmpty() && !repeats(row, entries, spill))) {
            return Scope.WIDE;
        }
        boolean touchesParent = entries.stream()
                .anyMatch(entry ->
                        entry.column() == Relation.EXISTS || spill.columns().contains(entry.column()));
        return touchesParent ? Scope.ROW : Scope.CELLS;
    }

    private boolean repeats(RowId row, List<Entry> entries, Spill spill) {
        List<Value> parent = new ArrayList<>(row.key());
        parent.remove(spill.subject());
        Encoder key = Space.STATEMENT.key().fixed32(row.owner()).tuple(parent);
        List<Entry> said = entries.stream()
                .filter(entry -> !entry.isMarker()
                        && (entry.column() == Relation.EXISTS || spill.columns().contains(entry.column())))
                .toList();
        byte[] before = batch.get(key);
        if (said.isEmpty()) {
            return before == null || before.length > 0;
        }
        Encoder statement = new Encoder().flag(true);
        said.stream()
                .filter(entry -> entry.column() != Relation.EXISTS)
                .forEach(entry -> statement.number(entry.column()).value(entry.value()));
        // The first statement can upset only other origins' rows, and a peer knows whether it has any.
        boolean repeats = Arrays.equals(before, statement.toBytes());
        if (!repeats) {
            batch.put(key, before == null ? statement.toBytes() : CONTRADICTED);
        }
        return repeats || (before == null && said.stream().anyMatch(entry -> entry.column() == Relation.EXISTS));
    }
}

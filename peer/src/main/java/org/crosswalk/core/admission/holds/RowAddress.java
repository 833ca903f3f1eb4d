package org.crosswalk.core.admission.holds;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** A row as readers know it. One item may take the place of another under that key. */
record RowAddress(Rel rel, List<Value> key) {
    static RowAddress of(Rel rel, Value[] row) {
        Value[] key = new Value[rel.key.length];
        Arrays.setAll(key, place -> row[rel.key[place]]);
        return new RowAddress(rel, List.of(key));
    }

    /** Null is no row. */
    Step.Change change(@Nullable ShownRow before, @Nullable ShownRow after) {
        boolean stays = ShownRow.isOneRow(before, after);
        return new Step.Change(
                rel.table,
                key,
                after == null ? null : List.of(after.values()),
                stays ? 0 : ShownRow.identity(before),
                stays ? 0 : ShownRow.identity(after));
    }

    /** The row that shows here, or null. */
    @Nullable
    ShownRow find(Visibility visibility) {
        return visibility.tables().row(rel, key) instanceof Image image && equals(of(rel, image.values()))
                ? ShownRow.of(image)
                : null;
    }
}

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

    /** Null removes the row. */
    Step.Change changeTo(Value @Nullable [] row) {
        return new Step.Change(rel.table, key, row == null ? null : List.of(row));
    }

    /** The row that shows here, or null. */
    Value @Nullable [] find(Visibility visibility) {
        return visibility.tables().row(rel, key) instanceof Image image && equals(of(rel, image.values()))
                ? image.values()
                : null;
    }
}

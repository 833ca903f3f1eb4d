package org.crosswalk.core.edit;

import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.List;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.model.api.Phrase.Quote;
import org.crosswalk.model.value.Value;

/** What other peers know a row by, such as a student's number or a course's code. */
record RowNumber(Rel rel, List<Value> values) {
    /** Whether its rows stay themselves under a new name, and take none of that from a parent. */
    static boolean isIn(Rel rel) {
        return (rel.isParent || rel.naming() != null)
                && Arrays.stream(columns(rel)).noneMatch(column -> rel.isReference[column]);
    }

    static int[] columns(Rel rel) {
        return rel.naming() instanceof int[] naming ? naming : rel.key;
    }

    static RowNumber of(Image row) {
        return new RowNumber(row.rel(), row.at(columns(row.rel())));
    }

    static RowNumber of(Draft row) {
        return new RowNumber(row.rel, EditRunner.pick(row.values, columns(row.rel)));
    }

    Quote in(Value[] row) {
        return Quote.of(rel.table, Ints.asList(columns(rel)), values).in(row);
    }
}

package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;

/** An entry in a row of one peer. */
record Fact(RowId row, Entry entry) {
    List<Value> bindables() {
        List<Value> values = new ArrayList<>(row.key());
        values.add(entry.value());
        values.removeIf(value -> !Names.isBindable(value));
        return values;
    }

    /** What binds {@code placeholder} to a value, on the word of the entry {@code from}. */
    static Optional<Fact> binding(Value placeholder, Value value, Entry from) {
        int conversions = from.conversions();
        Entry entry = new Entry(
                0, Entry.Kind.VALUE, value, from.source(), Stamp.FIRST, conversions, 0, false, Rule.Sharing.NONE);
        return Optional.of(new Fact(RowId.alias(placeholder), entry)).filter(_ -> conversions <= Entry.MAX_CONVERSIONS);
    }
}

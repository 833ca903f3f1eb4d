package org.crosswalk.core.admission.holds;

import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.core.admission.holds.Constraints.Columns;
import org.crosswalk.core.admission.holds.Constraints.Rules;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * What a hold depends on. A <i>slot</i> is the hash of an item, or of some values in the columns of a constraint.
 *
 * @param reads the slots that decided that it is held
 * @param writes those that would change if it were lifted
 */
record Footprint(Set<Long> reads, Set<Long> writes) {
    Footprint() {
        this(new HashSet<>(), new HashSet<>());
    }

    static long slot(Key item) {
        return item.hash();
    }

    /** Read by the holds that have matches in a gathered row. One that is held for that row reads its claim's tally instead. */
    static long matchesSlot(Key item) {
        return ~item.hash();
    }

    static long slot(Columns columns, Value[] values) {
        return Rel.hash(
                new Encoder().fixed64(columns.id()).tuple(Arrays.asList(values)).toBytes());
    }

    /** Adds the parents and the UNIQUE values that a row has needed in the trial. */
    void addNeeds(TrialRow item, Rules rules) {
        for (Value[] state : item.allStates()) {
            rules.parents()
                    .forEach(reference ->
                            add(reads, reference.parent(), reference.child().of(state)));
            rules.uniques().forEach(unique -> add(reads, unique, unique.of(state)));
        }
    }

    /** Adds a row with all the values that it has had in the trial. */
    void add(TrialRow item, Rules rules) {
        addNeeds(item, rules);
        writes.add(slot(item.id()));
        List<Value @Nullable []> states = item.allStates();
        for (Value[] state : states) {

            for (Columns columns : rules.all()) {
                if (states.stream().anyMatch(other -> columns.differ(state, other))) {
                    add(writes, columns, columns.of(state));
                    rules.children().stream()
                            .filter(reference -> reference.parent().id() == columns.id())
                            .forEach(reference -> add(reads, reference.child(), columns.of(state)));
                }
            }
        }
    }

    private static void add(Set<Long> slots, Columns columns, Value @Nullable [] values) {
        if (values != null) {
            slots.add(slot(columns, values));
        }
    }

    boolean writesInto(Footprint other) {
        return !Collections.disjoint(writes, other.reads) || !Collections.disjoint(writes, other.writes);
    }

    void addAll(Footprint other) {
        reads.addAll(other.reads);
        writes.addAll(other.writes);
    }

    void write(Encoder out) {
        out.list(reads, out::fixed64).list(writes, out::fixed64);
    }

    static Footprint read(Decoder in) {
        return new Footprint(new HashSet<>(in.list(in::fixed64)), new HashSet<>(in.list(in::fixed64)));
    }
}

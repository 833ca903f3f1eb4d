package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** A way to find items: by the whole key, by a prefix of it (number -1), or by the index with this number. */
public final class Access {
    /** Whether rules use it, and not only constraints. */
    boolean isWatched;
    /** Whether it is only asked about the present, so that an item can be taken off it again. */
    boolean isOfThePresent;

    /** The texts that rules look for in the second of its two columns, as guards do for their campuses. */
    final Set<Value> constants = new HashSet<>(0);

    private final Rel rel;
    private final int[] columns;
    private final int number;
    /** For each column a function of its value that is listed instead, or null. */
    List<Expression> functions = List.of();
    /** For an index that is not by columns. */
    @Nullable
    Function<State, List<Value>> lister;

    public Access(Rel rel, int[] columns, int number) {
        this.rel = rel;
        this.columns = columns;
        this.number = number;
    }

    public Rel rel() {
        return rel;
    }

    public int[] columns() {
        return columns;
    }

    public int number() {
        return number;
    }

    public boolean isKey() {
        return number < 0 && columns.length == rel.key.length;
    }

    /** Whether an item's key alone says where it is listed. */
    public boolean isByKeyColumns() {
        for (int column : columns) {
            if (rel.keyPlace[column] < 0) {
                return false;
            }
        }
        return lister == null;
    }

    /** The one entry that follows from the key alone, or null. */
    public @Nullable List<Value> entryOf(List<Value> key) {
        if (!isByKeyColumns()) {
            return null;
        }
        Value[] values = new Value[columns.length];
        for (int i = 0; i < values.length; i++) {
            values[i] = listed(i, key.get(rel.keyPlace[columns[i]]));
        }
        return List.of(values);
    }

    /**
     * The values under which an item in this state is to be found. Losers count, since they may win in a merge. An item is under its key's
     * prefix even without a life, so whoever reads a prefix hears of all that happens under it.
     */
    public List<List<Value>> entries(List<Value> key, State state) {
        if (lister != null) {
            return state.entries(lister);
        }
        List<List<Value>> all = new ArrayList<>(1);
        if (isPrefix()) {
            all.add(requireNonNull(entryOf(key)));
        }
        for (Life life : state.lives(rel)) {
            combine(Merge.of(rel, key, life), new Value[columns.length], 0, all);
        }
        return all;
    }

    /** Whether {@link #entries} has these values, for an item that has been listed under them at some time. */
    public boolean lists(List<Value> key, State state, List<Value> values) {
        return isByKeyColumns()
                ? !state.lives(rel).isEmpty()
                : entries(key, state).contains(values);
    }

    private void combine(Image row, Value[] values, int at, List<List<Value>> all) {
        if (at < values.length) {
            for (Cell cell : row.cells().get(columns[at])) {
                values[at] = listed(at, cell.value());
                if (!(values[at] instanceof Value.Null)) {
                    combine(row, values, at + 1, all);
                }
            }
        } else if (!all.contains(Arrays.asList(values))) {
            all.add(List.of(values));
        }
    }

    private Value listed(int at, Value value) {
        if (functions.isEmpty() || functions.get(at) == null) {
            return value;
        }
        Value[] slots = new Value[functions.get(at).slots().getFirst() + 1];
        Arrays.fill(slots, value);
        return Rel.comparable(Match.compute(functions.get(at), slots));
    }

    /** A value to look for, as it would be listed. */
    Value probe(int at, Value value) {
        boolean isPlain = functions.isEmpty() || functions.get(at) == null;
        return isPlain ? rel.table.columns().get(columns[at]).type().fitOrKeep(value) : Rel.comparable(value);
    }

    /** Whether it is by a part of the key, but not by none. */
    public boolean isPrefix() {
        return number < 0 && columns.length > 0 && columns.length < rel.key.length;
    }

    /** Whether it is a prefix, under which a table's remote speakers join only the rows that have certain constants next in their keys. */
    public boolean isNarrowedFor(Rel reader) {
        return isPrefix()
                && rel.interests != null
                && rel.interests[reader.index] instanceof Interest interest
                && interest.isOnlyBy(columns.length);
    }

    /** Whether this is one of those constants. */
    public boolean picksFor(Rel reader, Value next) {
        return requireNonNull(rel.interests)[reader.index].hasConstant(columns.length, next);
    }

    /** Whether rules look under one first value for each of several constants. One look then serves them all. */
    public boolean hasConstants() {
        return !constants.isEmpty();
    }

    public boolean endsWithAConstant(List<Value> values) {
        return hasConstants() && constants.contains(values.getLast());
    }

    public boolean isOfThePresent() {
        return isOfThePresent;
    }

    public boolean isWatched() {
        return isWatched;
    }
}

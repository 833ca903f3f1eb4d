package org.crosswalk.core.meaning;

import static org.crosswalk.core.program.Places.TABLE_SHIFT;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosswalk.core.program.Places;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;

/** The set of places that something has been in. A place is a column, or a table, which stands for its key columns too. */
public final class Route {
    public static final Route EMPTY = new Route(new int[0], false, false);

    /** The place was passed before the value was last read from a parent. */
    private static final int OLD = 1;
    /** The place was only read beside it. */
    private static final int BESIDE = 2;

    /** Its last hop was into a home. */
    public final boolean isReturned;
    /** It has entered some column twice. */
    public final boolean isCopy;

    /** Places with their marks, sorted. */
    private final int[] steps;

    private Route(int[] steps, boolean isReturned, boolean isCopy) {
        this.steps = steps;
        this.isReturned = isReturned;
        this.isCopy = isCopy;
    }

    /** Column -1 is the table itself. */
    public static int place(int table, int column) {
        return Places.of(table, column);
    }

    static int beside(int place) {
        return place | BESIDE;
    }

    public static Route of(int place) {
        return new Route(new int[] {place}, false, false);
    }

    public int size() {
        return steps.length;
    }

    /** The places that it has been in since it was last read from a parent. */
    int recentSize() {
        int size = 0;
        for (int step : steps) {
            size += 1 - (step & OLD);
        }
        return size;
    }

    /** Whether it was in or beside this place: ever, or since it was last read from a parent. */
    public boolean visited(int place, boolean ever) {
        for (int at = firstFrom(place); at < steps.length && steps[at] <= (place | BESIDE | OLD); at++) {
            if (ever || (steps[at] & OLD) == 0) {
                return true;
            }
        }
        return false;
    }

    /** The position of the first step that is not below this one. */
    private int firstFrom(int step) {
        int found = Arrays.binarySearch(steps, step);
        return found < 0 ? ~found : found;
    }

    boolean wasIn(int place) {
        for (int step : steps) {
            if ((step & ~OLD) == place) {
                return true;
            }
        }
        return false;
    }

    /** Whether it was ever in any place of this table. */
    public boolean touches(int table) {
        return touches(table, BESIDE);
    }

    /** Whether anchors alone have carried it from this table. */
    public boolean has(int table) {
        return touches(table, BESIDE | OLD);
    }

    private boolean touches(int table, int without) {
        for (int step : steps) {
            if (step >> TABLE_SHIFT == table && (step & without) == 0) {
                return true;
            }
        }
        return false;
    }

    public IntStream tables() {
        return Arrays.stream(steps)
                .filter(step -> (step & BESIDE) == 0)
                .map(step -> step >> TABLE_SHIFT)
                .distinct();
    }

    /** Of the tables that it has been in, whatever it has read there. */
    int hashOfTables() {
        int hash = 0;
        for (int step : steps) {
            hash = step == place(step >> TABLE_SHIFT, -1) ? hash * 31 + step : hash;
        }
        return hash;
    }

    public boolean anyTable(IntPredicate test) {
        for (int step : steps) {
            if ((step & BESIDE) == 0 && test.test(step >> TABLE_SHIFT)) {
                return true;
            }
        }
        return false;
    }

    /** Whether it has all of the other's places. */
    boolean covers(Route other) {
        for (int step : other.steps) {
            if (!wasIn(step & ~OLD)) {
                return false;
            }
        }
        return true;
    }

    /** Whether both were in one column of such a table. */
    boolean sharesAColumn(Route other, IntPredicate tables) {
        return Arrays.stream(steps)
                .anyMatch(step -> (step & BESIDE) == 0
                        && step != place(step >> TABLE_SHIFT, -1)
                        && other.wasIn(step)
                        && tables.test(step >> TABLE_SHIFT));
    }

    boolean hasReadBeside(Route operand) {
        return Arrays.stream(operand.steps)
                .anyMatch(step -> (step & 3) == 0 && Arrays.binarySearch(steps, step | BESIDE) >= 0);
    }

    /** A place that is passed again is no longer old. */
    public Route plus(int step) {
        int at = firstFrom(step & ~OLD);
        boolean isKnown = at < steps.length && (steps[at] | OLD) == (step | OLD);
        if (isKnown && steps[at] <= step) {
            return flagged(false, isCopy);
        }
        int[] more = Arrays.copyOf(steps, steps.length + (isKnown ? 0 : 1));
        if (!isKnown) {
            System.arraycopy(steps, at, more, at + 1, steps.length - at);
        }
        more[at] = step;
        return new Route(more, false, isCopy);
    }

    /** With the other's columns, but not its tables. */
    Route plusColumnsOf(Route other) {
        Route both = this;
        for (int step : other.steps) {
            both = (step & (1 << TABLE_SHIFT) - 4) == 0 ? both : both.plus(step & ~OLD);
        }
        return both;
    }

    /** With the tables that each of the others {@link #has}, but not their columns. */
    public Route plusTablesOfAll(List<Route> others) {
        Route more = this;
        for (int table : others.stream().flatMapToInt(Route::tables).toArray()) {
            more = others.stream().allMatch(other -> other.has(table)) ? more.plus(place(table, -1)) : more;
        }
        return more;
    }

    /** The route of a parent's value that goes on as this child's. */
    Route under(Route parents) {
        Route both = flagged(false, parents.isCopy);
        for (int step : parents.steps) {
            both = both.plus(step | OLD);
        }
        return both;
    }

    /** With all its places old, or none. */
    Route aged(boolean areOld) {
        int[] marked = new int[steps.length];
        for (int i = 0; i < marked.length; i++) {
            marked[i] = areOld ? steps[i] | OLD : steps[i] & ~OLD;
        }
        return new Route(marked, false, isCopy);
    }

    Route flagged(boolean returned, boolean copy) {
        return returned == isReturned && copy == isCopy ? this : new Route(steps, returned, copy);
    }

    public void write(Encoder out) {
        write(out, EMPTY);
    }

    /** A step in the table that follows in {@code like} takes one byte. */
    void write(Encoder out, Route like) {
        out.number(steps.length << 2 | (isReturned ? 2 : 0) | (isCopy ? 1 : 0));
        int table = -1;
        int next = 0;
        for (int step : steps) {
            next = like.stepAfter(table, next);
            boolean isForeseen = step >> TABLE_SHIFT == like.tableAt(next, table);
            out.number((step & (1 << TABLE_SHIFT) - 1) << 1 | (isForeseen ? 1 : 0));
            if (!isForeseen) {
                out.number((step >> TABLE_SHIFT) - table);
            }
            table = step >> TABLE_SHIFT;
        }
    }

    /** The position of the first step in a later table, looking from a position on. */
    private int stepAfter(int table, int from) {
        int at = from;
        while (at < steps.length && (steps[at] >> TABLE_SHIFT <= table || (steps[at] & BESIDE) != 0)) {
            at++;
        }
        return at;
    }

    private int tableAt(int at, int otherwise) {
        return at < steps.length ? steps[at] >> TABLE_SHIFT : otherwise;
    }

    public static Route read(Decoder in) {
        return read(in, EMPTY);
    }

    static Route read(Decoder in, Route like) {
        int head = in.integer();
        int[] steps = new int[in.within(head >> 2)];
        for (int i = 0, table = -1, next = 0; i < steps.length; i++) {
            int step = in.integer();
            next = like.stepAfter(table, next);
            table = (step & 1) != 0 ? like.tableAt(next, table) : table + in.integer();
            steps[i] = table << TABLE_SHIFT | step >> 1;
        }
        return new Route(steps, (head & 2) != 0, (head & 1) != 0);
    }

    @Override
    public boolean equals(Object other) {
        return this == other
                || (other instanceof Route route
                        && isReturned == route.isReturned
                        && isCopy == route.isCopy
                        && Arrays.equals(steps, route.steps));
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(steps) * 4 + (isReturned ? 2 : 0) + (isCopy ? 1 : 0);
    }

    @Override
    public String toString() {
        return Arrays.stream(steps)
                        .mapToObj(step -> ((step & BESIDE) != 0 ? "~" : "") + (step >> TABLE_SHIFT) + "."
                                + (step >> 2 & 2047) + ((step & OLD) != 0 ? "'" : ""))
                        .toList()
                + (isReturned ? "R" : "")
                + (isCopy ? "C" : "");
    }
}

package org.crosswalk.meaning;

import java.util.Arrays;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** The places that something has come through: tables for a row, columns for a value. Routes are interned, so equal ones are identical. */
public final class Route {
    public static final Route EMPTY = new Route(null, -1);
    /** Marks a column that was only read beside the value. */
    static final int BESIDE = 1;
    /** Marks the column of a parent, from which the value has gone on as each child's. */
    static final int FORK = 2;
    private static final int MARKS = BESIDE | FORK;
    private static final int TABLE_SHIFT = 13;

    private final Route parent;
    private final int place;
    private final int length;
    private final int hash;
    private volatile Route[] children = new Route[2];
    private int childCount;

    private Route(Route parent, int place) {
        this.parent = parent;
        this.place = place;
        length = parent == null ? 0 : parent.length + 1;
        hash = parent == null ? 0 : spread(parent.hash + place);
    }

    static int place(int table, int column) {
        return table << TABLE_SHIFT | column + 1 << 2;
    }

    private static int spread(int number) {
        return Integer.rotateLeft(number * 0x9E3779B9, 12);
    }

    Route thenTable(int table) {
        return then(table << TABLE_SHIFT);
    }

    Route then(int next) {
        Route[] known = children;
        Route child = known[slot(known, next)];
        return child != null && child.place == next ? child : add(next);
    }

    Route beside(int other) {
        return touches(other) ? this : then(other | BESIDE);
    }

    Route beside(Route other) {
        return other.parent == null ? this : beside(other.parent).beside(other.place & ~MARKS);
    }

    private static int slot(Route[] known, int next) {
        int at = next * 0x9E3779B9 >>> Integer.numberOfLeadingZeros(known.length - 1);
        while (known[at] != null && known[at].place != next) {
            at = at + 1 & known.length - 1;
        }
        return at;
    }

    private synchronized Route add(int next) {
        Route child = children[slot(children, next)];
        if (child == null) {
            boolean isFull = ++childCount * 2 > children.length;
            Route[] grown = isFull ? new Route[children.length * 2] : children.clone();
            for (int i = 0; isFull && i < children.length; i++) {
                if (children[i] != null) {
                    grown[slot(grown, children[i].place)] = children[i];
                }
            }
            grown[slot(grown, next)] = child = new Route(this, next);
            children = grown;
        }
        return child;
    }

    int length() {
        return length;
    }

    /** Without so many places at its start. */
    Route after(int count) {
        return count == 0 ? this : length <= count ? EMPTY : parent.after(count).then(place);
    }

    public int lastTable() {
        return place >> TABLE_SHIFT;
    }

    public int firstTable() {
        return length <= 1 ? lastTable() : parent.firstTable();
    }

    public boolean has(int table) {
        return hasAnyOf(table, table + 1);
    }

    boolean hasAnyOf(int firstTable, int endTable) {
        for (Route at = this; at.parent != null; at = at.parent) {
            if (at.lastTable() >= firstTable && at.lastTable() < endTable) {
                return true;
            }
        }
        return false;
    }

    /** How often the value has been in this column. */
    int visits(int column) {
        int visits = 0;
        for (Route at = this; at.parent != null; at = at.parent) {
            visits += (at.place & ~FORK) == column ? 1 : 0;
        }
        return visits;
    }

    /** Whether the value has been in this column, or was made with it. */
    boolean touches(int column) {
        return touches(column, 0);
    }

    boolean hasFork() {
        return parent != null && ((place & FORK) != 0 || parent.hasFork());
    }

    boolean touchesSinceFork(int column) {
        return touches(column, FORK);
    }

    private boolean touches(int column, int stopAt) {
        for (Route at = this; at.parent != null; at = at.parent) {
            if ((at.place & ~MARKS) == column) {
                return true;
            } else if ((at.place & stopAt) != 0) {
                return false;
            }
        }
        return false;
    }

    /** The shorter comes first. */
    int compare(Route other) {
        if (this == other || length != other.length) {
            return length - other.length;
        }
        return place != other.place ? place - other.place : parent.compare(other.parent);
    }

    /** Whether both have come through the same tables. */
    boolean runsAlong(Route other) {
        return length == other.length && (parent == null || lastTable() == other.lastTable() && parent.runsAlong(other.parent));
    }

    public void write(Encoder out) {
        boolean hasColumns = parent != null && place != lastTable() << TABLE_SHIFT;
        writeTables(out.number(length * 2L + (hasColumns ? 1 : 0)));
        if (hasColumns) {
            writeColumns(out);
        }
    }

    private void writeTables(Encoder out) {
        if (parent != null) {
            parent.writeTables(out);
            out.number(lastTable());
        }
    }

    void writeColumns(Encoder out) {
        if (parent != null) {
            parent.writeColumns(out);
            out.number(place - (lastTable() << TABLE_SHIFT));
        }
    }

    public static Route read(Decoder in) {
        int head = in.integer();
        Route tables = EMPTY;
        for (int left = head / 2; left > 0; left--) {
            tables = tables.thenTable(in.integer());
        }
        return head % 2 == 0 ? tables : tables.readColumns(in);
    }

    /** A route that runs along this one. */
    Route readColumns(Decoder in) {
        return parent == null ? this : parent.readColumns(in).then((lastTable() << TABLE_SHIFT) + in.integer());
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public String toString() {
        int column = (place - (lastTable() << TABLE_SHIFT) >> 2) - 1;
        return parent == null ? "" : parent + ((place & BESIDE) != 0 ? "~" : ">") + lastTable() + (column < 0 ? "" : "." + column);
    }
}

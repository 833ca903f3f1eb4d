package org.crosswalk.meaning;

import java.util.Arrays;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** The tables that something has come through. Routes are interned in a trie, so equal ones are identical. */
public final class Route {
    public static final Route EMPTY = new Route(null, -1);

    private final Route parent;
    private final int table;
    private final int length;
    private volatile Route[] children = new Route[2];
    private int childCount;

    private Route(Route parent, int table) {
        this.parent = parent;
        this.table = table;
        length = parent == null ? 0 : parent.length + 1;
    }

    Route then(int next) {
        Route[] known = children;
        Route child = known[slot(known, next)];
        return child != null && child.table == next ? child : add(next);
    }

    private static int slot(Route[] known, int next) {
        int at = next & known.length - 1;
        while (known[at] != null && known[at].table != next) {
            at = at + 1 & known.length - 1;
        }
        return at;
    }

    private synchronized Route add(int next) {
        Route child = children[slot(children, next)];
        if (child == null) {
            Route[] grown = new Route[++childCount * 2 > children.length ? children.length * 2 : children.length];
            Arrays.stream(children).filter(old -> old != null).forEach(old -> grown[slot(grown, old.table)] = old);
            grown[slot(grown, next)] = child = new Route(this, next);
            children = grown;
        }
        return child;
    }

    public boolean has(int other) {
        for (Route at = this; at.parent != null; at = at.parent) {
            if (at.table == other) {
                return true;
            }
        }
        return false;
    }

    Route home() {
        return length <= 1 ? this : parent.home();
    }

    /** The shorter comes first. */
    int compare(Route other) {
        if (this == other || length != other.length) {
            return length - other.length;
        }
        return table != other.table ? table - other.table : parent.compare(other.parent);
    }

    public void write(Encoder out) {
        writeTables(out.number(length));
    }

    private void writeTables(Encoder out) {
        if (parent != null) {
            parent.writeTables(out);
            out.number(table);
        }
    }

    @Override
    public String toString() {
        return parent == null ? "" : parent + ">" + table;
    }

    public static Route read(Decoder in) {
        Route route = EMPTY;
        for (int left = in.count(); left > 0; left--) {
            route = route.then(in.integer());
        }
        return route;
    }
}

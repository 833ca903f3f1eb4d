package org.crosswalk.meaning;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * What one source says of a row, or a row's merged image. The machinery only compares, subtracts and stores claims.
 *
 * @param root the transaction that entered the row
 * @param route of its existence; null for a patch, which gives only cells
 * @param detours the longer routes by which the same root is here too, in order
 * @param cells by column; null where nothing is said
 */
public record Claim(long root, Route route, int flags, Cell[] cells, List<Route> detours) {
    static final int WEAK = 1;
    static final int PLACED = 2;
    public static final Claim NOTHING = about(0);

    public Claim(long root, Route route, int flags, Cell[] cells) {
        this(root, route, flags, cells, List.of());
    }

    /** The best route that has not been through this table, or null. */
    Route avoiding(int table) {
        Route found = route.has(table) ? null : route;
        for (int i = 0; found == null && i < detours.size(); i++) {
            found = detours.get(i).has(table) ? null : detours.get(i);
        }
        return found;
    }

    /** The body of an end that says that this root was deleted. */
    public static Claim about(long root) {
        return new Claim(root, null, 0, new Cell[0]);
    }

    /** The body of this claim's end. It keeps the route, for notices. */
    public Claim ended(boolean isDeleted) {
        return new Claim(isDeleted ? root : 0, route, 0, NOTHING.cells);
    }

    public boolean isOnlyCounted() {
        return flags == WEAK;
    }

    public boolean exists() {
        return route != null;
    }

    /** The cells that differ, or null if more than cells differ. */
    public Claim changeTo(Claim next) {
        if (root != next.root || route != next.route || flags != next.flags || !detours.equals(next.detours)) {
            return null;
        }
        Cell[] changed = new Cell[cells.length];
        for (int c = 0; c < changed.length; c++) {
            if (!Objects.equals(cells[c], next.cells[c])) {
                changed[c] = next.cells[c] == null ? Cell.GONE : next.cells[c];
            }
        }
        return new Claim(0, null, 0, changed);
    }

    Claim with(Claim change) {
        Cell[] next = cells.clone();
        for (int c = 0; c < next.length; c++) {
            if (change.cells[c] != null) {
                next[c] = change.cells[c] == Cell.GONE ? null : change.cells[c];
            }
        }
        return new Claim(root, route, flags, next, detours);
    }

    /** Stamps equal to {@code txn}, and provenance equal to the last written, take no bytes. */
    public Encoder write(Encoder out, long txn) {
        out.octet(flags << 3 | (detours.isEmpty() ? 0 : 4) | (root == txn ? 2 : 0) | (exists() ? 1 : 0));
        if (root != txn) {
            out.number(root >> 10);
        }
        if (exists()) {
            route.write(out);
        }
        if (!detours.isEmpty()) {
            out.list(detours, detour -> detour.write(out));
        }
        out.number(cells.length);
        long author = exists() ? root : txn;
        Route last = route;
        for (Cell cell : cells) {
            if (cell == null || cell == Cell.GONE) {
                out.octet(cell == null ? 0 : 1);
                continue;
            }
            out.octet(2 | (cell.weak() ? 4 : 0) | (cell.author() != author ? 8 : 0) | (cell.route() != last ? 16 : 0));
            if (cell.author() != author) {
                out.number((author = cell.author()) >> 10);
            }
            if (cell.route() != last) {
                (last = cell.route()).write(out);
            }
            out.value(cell.value());
        }
        return out;
    }

    public static Claim read(Decoder in, long txn) {
        int head = in.octet();
        long root = (head & 2) != 0 ? txn : in.number() << 10;
        Route route = (head & 1) != 0 ? Route.read(in) : null;
        List<Route> detours = (head & 4) != 0 ? in.list(() -> Route.read(in)) : List.of();
        Cell[] cells = new Cell[in.count()];
        long author = route != null ? root : txn;
        Route last = route;
        for (int c = 0; c < cells.length; c++) {
            int tag = in.octet();
            if (tag < 2) {
                cells[c] = tag == 0 ? null : Cell.GONE;
                continue;
            }
            author = (tag & 8) != 0 ? in.number() << 10 : author;
            last = (tag & 16) != 0 ? Route.read(in) : last;
            cells[c] = new Cell(in.value(), author, last, (tag & 4) != 0);
        }
        return new Claim(root, route, head >> 3, cells, detours);
    }

    @Override
    public boolean equals(Object other) {
        return this == other
                || other instanceof Claim c && root == c.root && route == c.route && flags == c.flags && Arrays.equals(cells, c.cells) && detours.equals(c.detours);
    }

    @Override
    public String toString() {
        return root + "@" + route + detours + "/" + flags + Arrays.toString(cells);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(cells) * 31 + Long.hashCode(root);
    }
}

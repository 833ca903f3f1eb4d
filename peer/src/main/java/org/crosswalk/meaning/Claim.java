package org.crosswalk.meaning;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * What one source says of an item, or an item's image. With a support it is a statement: the row exists. Without, it is a patch.
 *
 * @param id the entry that it is about
 * @param via the head that gave it
 * @param line of a patch: which row at the sender speaks. A patch replaces the last one of its head and line. 0 if it has only inserts
 * @param since in an image: the transaction that brought it to its key, or in which a ghost left
 * @param cells by column, and then one for deletes; null where nothing is said
 */
public record Claim(long id, int flags, int via, int line, long since, List<Support> supports, Cell[] cells) {
    /** Many matches may give it. In an image: that is true of all its statements. */
    public static final int COUNTED = 1;
    /** Its id is made from its key. */
    static final int GATHERED = 2;
    /** The row has left, or the statement has ended. */
    public static final int GHOST = 4;
    /** The row is deleted at its origin. */
    public static final int DEAD = 8;
    /** The row is deleted here. */
    public static final int DELETED = 16;
    /** An update of the row has been taken back, so even a patch that says nothing is news. */
    static final int TOOK_BACK = 32;
    /** Its id was filled in, and is another row's. */
    public static final int CLASH = 64;
    /** It has changed too often in one transaction, and lacks something that it was told. */
    static final int STOPPED = 128;
    /** Tells a gathered row that an old row, and no new one, has brought it back. */
    static final int RESUMES = 256;
    /** An offer to a name whose entry takes its id from that name. */
    static final int ASKS = 512;
    /** A binding to an id that was there before its entry came. It is no effect of the transaction that brought the entry. */
    public static final int INNATE = 1024;
    /** The ghost that a parent leaves under its old key. */
    static final int TRACE = 2048;
    /** It was deleted here, and has come back. */
    static final int REVIVED = 4096;

    static final Cell[] NO_CELLS = {};
    public static final Claim NOTHING = about(0, 0);

    public Claim(long id, int flags, List<Support> supports, Cell[] cells) {
        this(id, flags, 0, 0, 0, supports, cells);
    }

    public static Claim about(long id, int flags) {
        return new Claim(id, flags, List.of(), NO_CELLS);
    }

    public static boolean isLive(Claim image) {
        return image != null && !image.is(GHOST);
    }

    public boolean is(int flag) {
        return (flags & flag) != 0;
    }

    public boolean exists() {
        return !supports.isEmpty();
    }

    public Support support() {
        return supports.getFirst();
    }

    public long root() {
        return exists() ? support().root() : 0;
    }

    public Route route() {
        return exists() ? support().route() : null;
    }

    /** The deletes of this row that are on their way to its origin, or its own delete. */
    public Cell deletes() {
        return cells[cells.length - 1];
    }

    /** The stamp of its latest correction, or 0. */
    public long lastCorrection(boolean isOnlyOwn) {
        long last = 0;
        for (Cell first : cells) {
            for (Cell cell = first; cell != null; cell = cell.next()) {
                last = cell.isCorrection() && (!isOnlyOwn || cell.isOwn()) ? Math.max(last, cell.stamp()) : last;
            }
        }
        return last;
    }

    /** The edits that its values were computed from, besides those that they belong to. */
    public void forEachNeed(LongConsumer visitor) {
        for (Cell cell : cells) {
            for (int i = 0; cell != null && i < cell.by().needs().size(); i++) {
                visitor.accept(cell.by().needs().get(i));
            }
        }
    }

    public Claim with(Cell[] others) {
        return others == cells ? this : new Claim(id, flags, via, line, since, supports, others);
    }

    Claim flagged(int more, long at) {
        return new Claim(id, flags | more, via, line, at, supports, cells);
    }

    /** The body of this claim's end. It keeps the route for notices, and the root if that was deleted. */
    Claim ended(boolean isDead) {
        List<Support> last = exists() ? List.of(new Support(id, isDead ? root() : 0, 0, 0, route(), List.of(), 0, 0)) : supports;
        return new Claim(id, isDead ? DEAD : 0, via, line, 0, last, NO_CELLS);
    }

    /** The cells that the receiver must be told: {@link #NOTHING} if there are none, and null if more than cells differ. */
    Claim changeTo(Claim next) {
        if (flags != next.flags || line != next.line || since != next.since || !supports.equals(next.supports) || is(GHOST)) {
            return null;
        }
        Cell[] changed = null;
        for (int c = 0; c < cells.length; c++) {
            Cell now = next.cells[c];
            boolean isKept = now != null && now.kind() == Cell.Kind.KEEP && (cells[c] == null || cells[c].stamp() <= now.stamp());
            if (!isKept && !Objects.equals(cells[c], now)) {
                changed = changed != null ? changed : new Cell[cells.length];
                changed[c] = now == null ? Cell.GONE : now;
            }
        }
        return changed == null ? NOTHING : new Claim(id, 0, via, line, 0, List.of(), changed);
    }

    Claim changedBy(Claim change) {
        Cell[] next = cells.clone();
        for (int c = 0; c < next.length; c++) {
            next[c] = change.cells[c] == null ? next[c] : kept(change.cells[c], next[c]);
        }
        return with(next);
    }

    /** With what it keeps of the claim that it replaces, which may be null. */
    Claim replacing(Claim old) {
        Cell[] next = cells;
        for (int c = 0; c < cells.length; c++) {
            if (cells[c] != null && cells[c].kind() == Cell.Kind.KEEP) {
                next = next == cells ? cells.clone() : next;
                next[c] = kept(cells[c], old == null ? null : old.cells[c]);
            }
        }
        return with(next);
    }

    private static Cell kept(Cell given, Cell old) {
        Cell kept = given.kind() == Cell.Kind.KEEP ? old : given;
        while (kept != null && kept.stamp() > given.stamp()) {
            kept = kept.next();
        }
        return kept;
    }

    public Encoder write(Encoder out, long txn) {
        return new ClaimCodec(txn).write(this, out);
    }

    public static Claim read(Decoder in, long txn) {
        return new ClaimCodec(txn).read(in);
    }

    @Override
    public boolean equals(Object other) {
        return this == other || other instanceof Claim c && id == c.id && flags == c.flags && via == c.via && line == c.line
                && since == c.since && Arrays.equals(cells, c.cells) && supports.equals(c.supports);
    }

    /** The same at every peer and in every run, so it orders the inputs of one tau. */
    @Override
    public int hashCode() {
        return (((Arrays.hashCode(cells) * 31 + supports.hashCode()) * 31 + Long.hashCode(id)) * 31 + via + line) * 31 + flags;
    }

    @Override
    public String toString() {
        return Long.toHexString(id) + "/" + flags + supports.stream().map(Support::route).toList() + Arrays.toString(cells);
    }
}

package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/**
 * The transactions that must be complete before an advert or news may be shown. Exchange runs ahead of completion, and
 * gates are how the tables stay behind. Whatever has a gate travels under its carrier, so once the whole gate is sealed,
 * it has arrived.
 *
 * @param needs transactions that were unsealed when it was made, the latest of each origin
 * @param edits some of the carrier's edits that caused it, in order
 * @param returned whether it has been at another peer; if not, this peer's own transactions need no seal
 * @param visible whether it has been opened here
 * @param crowded whether it stands for too many {@link Worlds} to pick. Its carrier is then not shown before the others are
 *     sealed, and does not wait for them any longer than that
 */
public record Gate(
        Stamp carrier, List<Stamp> needs, List<Long> edits, boolean returned, boolean visible, boolean crowded) {
    public static final Gate OPEN = new Gate(Stamp.FIRST, List.of(), List.of(), false, true);
    /** For an edit whose origin could not count its {@link Companions}. */
    public static final int UNCOUNTED = 15;

    private static final int MAX_EDITS = 8;
    private static final int FLAG_BITS = 7;
    private static final int INDEX_BITS = 30;
    private static final long SHARED = 1L << INDEX_BITS - 1;
    private static final int COMPANIONS_SHIFT = INDEX_BITS - 5;

    public Gate(Stamp carrier, List<Stamp> needs, List<Long> edits, boolean returned, boolean visible) {
        this(carrier, needs, edits, returned, visible, false);
    }

    /** The gate of what depends on nothing but this transaction. */
    public static Gate of(Stamp carrier, List<Long> edits) {
        return new Gate(carrier, List.of(carrier), edits, false, false);
    }

    /** Names the edit of one row by its table and its place in the transaction. */
    public static long edit(int table, int index, Scope scope, int companions) {
        return (long) table << 32
                | (long) scope.ordinal() << INDEX_BITS
                | (long) Math.min(companions, UNCOUNTED) << COMPANIONS_SHIFT
                | index;
    }

    public static int companionsOf(long edit) {
        return (int) edit >>> COMPANIONS_SHIFT & UNCOUNTED;
    }

    public static Scope scopeOf(long edit) {
        return Scope.of((int) edit >>> INDEX_BITS);
    }

    /** All of an edit's name but its table, as a small number. */
    public static long placeOf(long edit) {
        return Integer.toUnsignedLong(Integer.rotateLeft((int) edit, FLAG_BITS));
    }

    /** The inverse of {@link #tableOf} and {@link #placeOf}. */
    public static long edit(int table, long place) {
        return (long) table << 32 | Integer.toUnsignedLong(Integer.rotateRight((int) place, FLAG_BITS));
    }

    public static int tableOf(long edit) {
        return (int) (edit >> 32);
    }

    /** The name of an edit's share in a row that many edits give, such as an exam's in its course. */
    public static long shareOf(long edit) {
        return edit | SHARED;
    }

    public static boolean isShare(long edit) {
        return (edit & SHARED) != 0;
    }

    /** The edit itself, of which this may be a share. */
    public static long wholeOf(long edit) {
        return edit & ~SHARED;
    }

    /** For a row that many edits give. That it has got somewhere does not show that their own rows have. */
    Gate shared() {
        return new Gate(
                carrier, needs, edits.stream().map(Gate::shareOf).distinct().toList(), returned, visible, crowded);
    }

    /** This gate, as the one world of a crowd. It names no edits, so that it can stand for its carrier in any row. */
    Gate asCrowd() {
        return new Gate(carrier, needs, List.of(), returned, false, true);
    }

    /** This gate, needing the other's unsealed transactions too. */
    Gate and(Gate other, Seals seals) {
        List<Stamp> all = needs;
        for (int i = 0, next = 0; i < other.needs.size(); i++) {
            Stamp need = other.needs.get(i);
            int found = find(need, all, next);
            next = found < 0 ? next : found + 1;
            if (found < 0 && !seals.has(need)) {
                all = new ArrayList<>(all);
                all.removeIf(earlier -> earlier.origin() == need.origin());
                all.add(need);
                all.sort(null);
            }
        }
        Gate caused = causedBy(other);
        boolean hasReturned = caused.returned || (other.returned && !other.isSealed(seals));
        boolean isCrowded = crowded || (other.crowded && !other.isSealed(seals));
        return all.equals(needs) && hasReturned == caused.returned && isCrowded == crowded
                ? caused
                : new Gate(carrier, all, caused.edits, hasReturned, false, isCrowded);
    }

    /** This gate, with the other's edits too if it has the same carrier. Shares count only where there is nothing else. */
    Gate causedBy(Gate other) {
        if (!carrier.equals(other.carrier) || (edits.containsAll(other.edits) && (returned || !other.returned))) {
            return this;
        }
        List<Long> all = other.edits;
        if (!all.containsAll(edits)) {
            TreeSet<Long> union = new TreeSet<>(edits);
            union.addAll(other.edits);
            if (!union.stream().allMatch(Gate::isShare)) {
                union.removeIf(Gate::isShare);
            }
            all = union.stream()
                    .sorted(Comparator.comparing(Gate::scopeOf))
                    .limit(MAX_EDITS)
                    .toList();
        }
        return new Gate(carrier, needs, all, returned || other.returned, false, crowded);
    }

    /** Whether this gate is sure to be open once the other is. */
    boolean isWithin(Gate other, Seals seals) {
        for (int i = 0, next = 0; i < needs.size(); i++) {
            int found = find(needs.get(i), other.needs, next);
            if (found < 0 && !seals.has(needs.get(i))) {
                return false;
            }
            next = found < 0 ? next : found + 1;
        }
        return true;
    }

    boolean isSealed(Seals seals) {
        return isWithin(OPEN, seals);
    }

    /** As the peer with this id takes it in. */
    Gate receivedBy(int peer) {
        boolean isOwn = carrier.origin() == peer || needs.stream().anyMatch(need -> need.origin() == peer);
        return new Gate(carrier, needs, edits, isOwn, false, crowded);
    }

    Gate opened(Seals seals) {
        return isSealed(seals) ? OPEN : new Gate(carrier, needs, edits, returned, true, crowded);
    }

    /** The position of this transaction or a later one of its origin, or -1. Gates have one order, so it is mostly the next. */
    private static int find(Stamp need, List<Stamp> among, int next) {
        for (int tried = 0, size = among.size(); tried < size; tried++) {
            int i = next + tried < size ? next + tried : next + tried - size;
            Stamp other = among.get(i);
            if (other.origin() == need.origin()) {
                return other.clock() >= need.clock() ? i : -1;
            }
        }
        return -1;
    }

    // The generated methods go through method handles, which only the optimising compiler sees through.
    @Override
    public boolean equals(Object other) {
        return this == other
                || (other instanceof Gate gate
                        && carrier.equals(gate.carrier)
                        && returned == gate.returned
                        && visible == gate.visible
                        && crowded == gate.crowded
                        && edits.equals(gate.edits)
                        && needs.equals(gate.needs));
    }

    @Override
    public int hashCode() {
        return (carrier.hashCode() * 31 + edits.hashCode()) * 31 + needs.hashCode();
    }
}

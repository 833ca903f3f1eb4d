package org.crosswalk.exchange;

import java.util.HexFormat;
import org.crosswalk.network.Network;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Names a transaction, and gives its place in the one order of all transactions.
 *
 * @param clock its origin's hybrid logical clock, in microseconds
 * @param origin the id of the peer that committed it
 */
public record Stamp(long clock, int origin) implements Comparable<Stamp> {
    /** Before every transaction. */
    public static final Stamp FIRST = new Stamp(0, 0);
    /** After every transaction. */
    public static final Stamp LAST = new Stamp(Long.MAX_VALUE, 0);

    private static final int REPAIR_EVERY = 1_000;

    /** The repair of a peer that has always been sealed. */
    public static Stamp sealedRepair(int origin) {
        return new Stamp(0, origin);
    }

    /** The first repair from this stamp on. */
    public Stamp nextRepair() {
        return new Stamp(clock - clock % REPAIR_EVERY + REPAIR_EVERY - 1, origin);
    }

    /** For a repair, the latest one that its origin can have drawn before it. */
    Stamp previousRepair() {
        return new Stamp(clock - REPAIR_EVERY, origin);
    }

    /** A repair travels as a transaction does, but only brings again what others have done. No transaction has such a clock. */
    public boolean isRepair() {
        return clock == 0 || clock % REPAIR_EVERY == REPAIR_EVERY - 1;
    }

    public static Stamp read(Decoder in) {
        return new Stamp(in.fixed64(), in.fixed32());
    }

    /** The bytes sort as the stamps do. */
    public Encoder write(Encoder out) {
        return out.fixed64(clock).fixed32(origin);
    }

    public static Stamp readByOrigin(Decoder in) {
        int origin = in.fixed32();
        return new Stamp(in.fixed64(), origin);
    }

    /** The bytes keep each origin's stamps together, in order. */
    public Encoder writeByOrigin(Encoder out) {
        return out.fixed32(origin).fixed64(clock);
    }

    /** The inverse of {@link #name}, or null for a text that is no transaction's id in this network. */
    public static @Nullable Stamp named(String id, Network network) {
        String[] parts = id.split(":", -1);
        return parts.length == 2 && network.peers().containsKey(parts[0]) && parts[1].matches("[1-9][0-9]{0,17}")
                ? new Stamp(Long.parseLong(parts[1]), Ids.of(parts[0]))
                : null;
    }

    /** The id by which clients know the transaction. */
    public String name(Catalogue catalogue) {
        return catalogue.peer(origin) + ":" + clock;
    }

    public Stamp min(Stamp other) {
        return other.isBefore(this) ? other : this;
    }

    public Stamp max(Stamp other) {
        return isBefore(other) ? other : this;
    }

    public boolean isBefore(Stamp other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(Stamp other) {
        return clock != other.clock ? Long.compare(clock, other.clock) : Integer.compareUnsigned(origin, other.origin);
    }

    /** The texts sort as the stamps do. */
    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(clock) + "-" + HexFormat.of().toHexDigits(origin);
    }

    // The generated methods go through method handles, which only the optimising compiler sees through.
    @Override
    public boolean equals(Object other) {
        return other instanceof Stamp stamp && clock == stamp.clock && origin == stamp.origin;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(clock) * 31 + origin;
    }
}

package org.crosswalk.exchange;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * One way in which a fact comes about: from when on, and the tokens that it rests on, its <em>witness</em>. It is true for
 * ever, and lives until the first {@link End} of its own token or of one in its witness.
 */
public final class Derivation extends Mortal {
    /** Rules read it. Any other is covered by one that they read. */
    static final int PICKED = 1;

    /** This peer's reader has taken it into account. */
    static final int VISIBLE = 2;

    /** It is in a gathered row, and the original is in a holder. */
    static final int COPY = 4;

    /** A copy that no match has needed, since every child has brought its own. */
    static final int IDLE = 8;

    /** It was picked for another transaction than the one that brought it. */
    static final int LATE = 16;

    static final int LOGGED = 32;

    /** A step at this peer made it. */
    static final int LOCAL = 64;

    /** It stands for another since the undo of a cut. */
    static final int REVIVED = 128;

    /** It has come back under an own transaction, and stays hidden until that is complete. */
    static final int RETURNED = 256;

    /** It was picked beside another, and no step has used it yet. */
    static final int SPARE = 512;

    /** A step made it that every definition has, so no change takes it back. */
    static final int BUILT_IN = 1024;

    static final int[] NO_ROUTE = {};

    private static final int SIEVE_BITS = 7;

    final Fact fact;
    final long token;
    final Time born;

    /** The part of the witness that the cells of a firing share, in one array. */
    final long[] shared;

    /** The rest, starting with the token of the entry that it carries. */
    final long[] own;

    // Together, 128 bits of which one is set for each token in the witness. That answers most questions about other
    // tokens.
    private long lowSieve;
    private long highSieve;

    /** The unstable transactions that a reader must show for it to count. */
    Stamp[] needs;

    /** The ids of the mappings that it came through. */
    int[] route = NO_ROUTE;

    /** The {@link Lives} in which it has passed peers that have lost a disk. */
    List<Stamp> lives = List.of();

    /** If it is kept in a holder, the gathered row that it is for. */
    @Nullable
    RowId parent;

    /** If its rule gathers it into an existence, the source of the row that it is made from. Else the first stamp. */
    Stamp insertedIn = Stamp.FIRST;

    /** For a placement, the row in which the fact is spelt. */
    @Nullable
    RowId spelt;

    /** The fact's value, or what a binding has put in its place. */
    Value value;

    /** The sender's row and column that have the same fact, as one hash; 0 if they may not be told. */
    long echo;

    /** Which names it introduces: bit 0 is its value, and the next ones its key. */
    int introduces;

    int sender;

    /** The sender's latest inventory in which it came. */
    int inventory;

    int state;

    /** When it was picked, by this process's count. */
    long pickedAt;

    /** How the current work has last read it, as a carrier and in tests, if that was dear and can be used again. */
    @Nullable
    Premise carried;

    List<Premise> tested = List.of();

    /** The picker has yet to look at it. */
    boolean isNew;

    Derivation(Fact fact, long token, Time born, long[] shared, long[] own, Stamp[] needs) {
        this.fact = fact;
        this.token = token;
        this.born = born;
        this.shared = Tokens.order(shared);
        this.own = Tokens.order(own);
        this.needs = needs;
        value = fact.value();
        sift(shared);
        sift(own);
    }

    private void sift(long[] tokens) {
        for (long each : tokens) {
            int bit = Tokens.scatter(each, SIEVE_BITS);
            lowSieve |= bit < Long.SIZE ? 1L << bit : 0;
            highSieve |= bit < Long.SIZE ? 0 : 1L << bit;
        }
    }

    /** The same fact by the same way, in no state. */
    Derivation copy(long otherToken, Time otherBirth, Stamp[] otherNeeds) {
        Derivation copy = new Derivation(fact, otherToken, otherBirth, shared, own, otherNeeds);
        copy.route = route;
        copy.lives = lives;
        copy.insertedIn = insertedIn;
        copy.echo = echo;
        copy.sender = sender;
        copy.inventory = inventory;
        return copy;
    }

    public Fact fact() {
        return fact;
    }

    public Stamp bornIn() {
        return born.stamp();
    }

    public List<Stamp> needs() {
        return Arrays.asList(needs);
    }

    public List<Integer> route() {
        return Arrays.stream(route).boxed().toList();
    }

    public @Nullable RowId parent() {
        return parent;
    }

    public long token() {
        return token;
    }

    /** Its own token too. */
    @Override
    public long[] witness() {
        long[] all = Arrays.copyOf(own, own.length + shared.length + 1);
        System.arraycopy(shared, 0, all, own.length, shared.length);
        all[all.length - 1] = token;
        return all;
    }

    /** The token of the entry that it carries. */
    public long root() {
        return own.length == 0 ? token : own[0];
    }

    public boolean isVisible() {
        return is(VISIBLE);
    }

    public boolean isLogged() {
        return is(LOGGED);
    }

    /** Whether it was logged or made here. Any other has a sender. */
    public boolean isLocal() {
        return is(LOCAL);
    }

    public int sender() {
        return sender;
    }

    /** The id of the last mapping that it came through, or 0. */
    public int mapping() {
        return route.length == 0 ? 0 : route[route.length - 1];
    }

    public boolean isPlaced() {
        return spelt != null;
    }

    /** Whether it is a binding that a neighbour could send for this alias. Each is lower than what it binds, so no chain is a loop. */
    public boolean mayBind(RowId alias) {
        return (fact.column() == Fact.BINDING || fact.column() == Following.FOLLOWED)
                && Policy.lower(value, alias.key().getFirst()) < 0;
    }

    /** Whether it is of the row that keeps it, and spelt there. */
    public boolean isAtHome() {
        return parent == null && spelt == null;
    }

    boolean is(int any) {
        return (state & any) != 0;
    }

    /** Whether rules read it for this cell of the row that keeps it. */
    boolean isPickedFor(int column) {
        return fact.column() == column && parent == null && is(PICKED);
    }

    /** Whether it could be one of those that rules read before the disk was lost. */
    boolean mayHaveBeenRead() {
        return !is(LOCAL | COPY);
    }

    int witnessLength() {
        return shared.length + own.length;
    }

    @Override
    boolean restsOn(long other) {
        int bit = Tokens.scatter(other, SIEVE_BITS);
        boolean mayHave = ((bit < Long.SIZE ? lowSieve : highSieve) & 1L << bit) != 0;
        return token == other || (mayHave && (Tokens.indexOf(own, other) >= 0 || Tokens.indexOf(shared, other) >= 0));
    }

    /** Whether it can stand in for the other, for as long as it lives. A value's verdict goes by all of its own placements. */
    boolean dominates(Derivation other) {
        return fact.column() == other.fact.column()
                && fact.dominates(other.fact)
                && Objects.equals(parent, other.parent)
                && (parent == null || !insertedIn.isBefore(other.insertedIn))
                && Objects.equals(spelt, other.spelt)
                && (fact.conversions() < other.fact.conversions()
                        ? spelt == null || fact.column() == Relation.EXISTS
                        : value.equals(other.value));
    }
}

package org.crosswalk.meaning;

import java.util.Objects;
import org.crosswalk.value.Value;

/**
 * A value with its provenance, and behind it the values that have lost to it.
 *
 * @param alias what was written in its place before ids were resolved, or null
 * @param of in a row of several entries, the one that it is from; else 0
 */
public record Cell(Value value, Kind kind, Author by, Route route, Value alias, long of, Cell next) {
    /** From the weakest to the strongest. */
    public enum Kind {
        /** In a claim: the receiver keeps what the claim said before, unless that is later than this cell's stamp. */
        KEEP,
        /** A NULL that was typed over a value. */
        CLEARED,
        NULL,
        PLACEHOLDER,
        DEFAULT,
        /** An edit has replaced it, or it is an echo that its receiver may lack. */
        REPLACED,
        ENTERED
    }

    /** In a change: the cell is no longer given. */
    public static final Cell GONE = new Cell(Value.NULL, Kind.KEEP, Author.NOBODY.at(-1), Route.EMPTY);
    /** What is read where nothing is said. */
    static final Cell EMPTY = new Cell(Value.NULL, Kind.NULL, Author.NOBODY, Route.EMPTY);

    public Cell(Value value, Kind kind, Author by, Route route) {
        this(value, kind, by, route, null, 0, null);
    }

    public static Cell keep(long upTo) {
        return new Cell(Value.NULL, Kind.KEEP, Author.of(upTo, Author.Verb.INSERT, 0, 0), Route.EMPTY);
    }

    public static Value valueOf(Cell cell) {
        return cell == null ? Value.NULL : cell.value;
    }

    public long stamp() {
        return by.stamp();
    }

    /** The transaction that a reader must see with it, or 0. */
    public long author() {
        return by.isGathered() || kind == Kind.KEEP ? 0 : by.stamp();
    }

    public boolean isInsert() {
        return by.verb() == Author.Verb.INSERT;
    }

    public boolean isCorrection() {
        return by.verb() == Author.Verb.CORRECTION;
    }

    public boolean isOwn() {
        return route == Route.EMPTY && by.stamp() > 0;
    }

    public Value spelled() {
        return alias != null ? alias : value;
    }

    Cell as(Kind other) {
        return kind == other ? this : new Cell(value, other, by, route, alias, of, next);
    }

    Cell atMost(Kind limit) {
        return kind.compareTo(limit) > 0 ? as(limit) : this;
    }

    Cell before(Cell loser) {
        return next == loser ? this : new Cell(value, kind, by, route, alias, of, loser);
    }

    Cell append(Cell last) {
        return before(next == null ? last : next.append(last));
    }

    @Override
    public boolean equals(Object other) {
        return this == other || other instanceof Cell c && route == c.route && kind == c.kind && of == c.of && by.equals(c.by)
                && value.equals(c.value) && Objects.equals(alias, c.alias) && Objects.equals(next, c.next);
    }

    @Override
    public int hashCode() {
        return (((value.hashCode() * 31 + by.hashCode()) * 31 + route.hashCode()) * 31 + kind.ordinal()) * 31 + Objects.hashCode(next);
    }

    @Override
    public String toString() {
        return org.crosswalk.value.Values.text(value) + " " + kind + " " + by.verb() + "@" + Tau.clock(stamp()) + route + (next == null ? "" : " | " + next);
    }
}

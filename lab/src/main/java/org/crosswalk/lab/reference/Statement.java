package org.crosswalk.lab.reference;

import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Offer;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** A fact in the row in which it is spelt. Facts that differ only in depth count as one, so its depth is always 0. */
final class Statement {
    private static final int KIND =
            Fact.DEFAULT | Fact.INVENTED | Fact.STOPGAP | Fact.PATCH | Fact.ERASURE | Fact.REPLACING;

    private final RowId row;
    private final Fact fact;
    private final int hash;
    private final Placement asSpelt;

    Statement(RowId row, Fact fact) {
        this.row = row;
        this.fact = fact;
        hash = row.hashCode() * 1_000_003 + fact.hashCode();
        asSpelt = new Placement(this, row, fact.value());
    }

    static Statement binding(Value placeholder, Value value, Stamp source) {
        return new Statement(RowId.alias(placeholder), Fact.binding(value, source));
    }

    static int kindOf(Fact fact) {
        return fact.flags() & KIND;
    }

    /** Of a binding: only where it was filled in does it name a row. */
    Statement asFollowed(@Nullable Relation judge) {
        Stamp reference = judge == null || fact.value().isReal() ? fact.source() : new Stamp(0, judge.id());
        return new Statement(
                row,
                new Fact(Fact.BINDING, fact.value(), fact.source(), reference, fact.flags() & Fact.REPLACING, 0, 0));
    }

    RowId row() {
        return row;
    }

    Fact fact() {
        return fact;
    }

    Placement asSpelt() {
        return asSpelt;
    }

    boolean isBid() {
        return !row.isOfTable() && Offer.isBid(fact.column());
    }

    /** Whether it says that its row exists, as an erasure in that cell does not. */
    boolean isExistence() {
        return fact.column() == Relation.EXISTS && !fact.is(Fact.ERASURE);
    }

    /** Whether it is of the other's family or the other is merely mentioned, if they are in one row, and has fewer conversions. */
    boolean isBetterCopyOf(Statement other) {
        return fact.column() == other.fact.column()
                && kindOf(fact) == kindOf(other.fact)
                && (fact.row() == other.fact.row()
                        || (other.fact.row() == OriginRow.MENTIONED && !other.fact.is(Fact.PATCH)))
                && isCloserThan(other);
    }

    /** Whether it has the other's source and reference, and fewer conversions. */
    boolean isCloserThan(Statement other) {
        return fact.conversions() < other.fact.conversions()
                && fact.source().equals(other.fact.source())
                && fact.reference().equals(other.fact.reference());
    }

    /** The NULL that this existence gives a column. */
    Statement nullIn(int column) {
        int flags = Fact.DEFAULT | Fact.STOPGAP | (fact.flags() & (Fact.SHARED | Fact.RESTATED));
        return new Statement(
                row, new Fact(column, Value.NULL, fact.source(), fact.reference(), flags, fact.conversions(), 0));
    }

    @Override
    public boolean equals(Object other) {
        return this == other
                || (other instanceof Statement it && hash == it.hash && fact.equals(it.fact) && row.equals(it.row));
    }

    @Override
    public int hashCode() {
        return hash;
    }

    @Override
    public String toString() {
        return row + " " + fact;
    }
}

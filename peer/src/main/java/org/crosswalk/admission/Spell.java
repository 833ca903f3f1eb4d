package org.crosswalk.admission;

import org.crosswalk.exchange.Contender;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * An unbroken run of transactions during which a fact stands.
 *
 * @param derivation one of those that make it, to say where it came from
 * @param value the fact's, or what that resolves to
 * @param source null if holds go by the start alone
 * @param end null if it lasts
 */
public record Spell(
        History history,
        Derivation derivation,
        Value value,
        @Nullable Unit source,
        Unit start,
        @Nullable Unit end) implements Contender {
    @Override
    public Fact fact() {
        return derivation.fact();
    }

    @Override
    public RowId spelt() {
        return history.row.id();
    }

    public int column() {
        return fact().column();
    }

    /** Whether it was logged in this row here. */
    public boolean isEnteredHere() {
        return derivation.isLogged();
    }

    /** Whether it only stands in for a value that nobody has entered. */
    boolean isStopgap() {
        return (!fact().value().isReal() && !fact().is(Fact.FAILED)) || fact().is(Fact.DEFAULT);
    }

    /** Whether it stands at the end of this transaction. */
    boolean covers(Stamp transaction) {
        return !transaction.isBefore(start.stamp()) && (end == null || transaction.isBefore(end.stamp()));
    }

    boolean names(Stamp transaction) {
        return (source != null && source.stamp().equals(transaction))
                || fact().others().transactions().contains(transaction)
                || start.stamp().equals(transaction)
                || (end != null && end.stamp().equals(transaction));
    }

    Spell resolved(Value other) {
        return other.equals(value) ? this : new Spell(history, derivation, other, source, start, end);
    }
}

package org.crosswalk.exchange;

import java.util.List;
import org.crosswalk.value.Value;

/** What matters of a premise to one read of a rule. */
record Reading(Program.Read read, boolean carries, Contributions contributions) implements Candidates.Likeness {
    /** Whether it sorts premises as this does. */
    boolean suits(Program.Read other, boolean isCarrier) {
        return carries == isCarrier
                && read.isStructural() == other.isStructural()
                && read.spelling() == other.spelling()
                && read.spellsValue() == other.spellsValue()
                && read.namesHolder() == other.namesHolder()
                && (read.input() < 0) == (other.input() < 0)
                && read.part() == other.part();
    }

    @Override
    public boolean areAlike(Premise one, Premise other) {
        return isBrought(one) == isBrought(other) && givesAsMuch(one, other) && givesAsMuch(other, one);
    }

    /** Among equals, the derivation of a parent that the child has brought is better. So a child rests on no other child. */
    @Override
    public boolean isBetter(Premise one, Premise other) {
        return givesAsMuch(one, other)
                && ((isBrought(one) && !one.isEchoInInventory && !isBrought(other)) || !givesAsMuch(other, one));
    }

    @Override
    public boolean leadAlike(Premise one, Premise other) {
        Derivation a = one.derivation;
        Derivation b = other.derivation;
        boolean isAlike = carries
                ? a.fact.saysSame(b.fact) && a.echo == b.echo && (a.echo == 0 || a.sender == b.sender)
                : ((a.fact.flags() ^ b.fact.flags()) & (Fact.FAILED | Fact.ERASURE)) == 0 && areLevel(a.fact, b.fact);
        return isAlike
                && (!read.namesHolder() || a.root() == b.root())
                && hasValueOf(one, other)
                && isSpeltAs(one, other);
    }

    private static boolean isBrought(Premise premise) {
        return premise.derivation.parent != null;
    }

    private boolean givesAsMuch(Premise one, Premise other) {
        Fact a = one.fact();
        Fact b = other.fact();
        boolean isAsGood = carries
                ? a.dominates(b)
                        && (hasValueOf(one, other) || (!read.isStructural() && a.conversions() < b.conversions()))
                : a.depth() <= b.depth()
                        && a.is(Fact.FAILED) == b.is(Fact.FAILED)
                        && (b.is(Fact.ERASURE) || !a.is(Fact.ERASURE))
                        && areLevel(a, b)
                        && hasValueOf(one, other);
        return isAsGood && isSpeltAs(one, other);
    }

    private boolean areLevel(Fact one, Fact other) {
        return (read.input() < 0 || Precedence.areLevel(one, other)) && contributions.areLevel(one, other, read.part());
    }

    private boolean hasValueOf(Premise one, Premise other) {
        return one.derivation.value.equals(other.derivation.value)
                && (!read.spellsValue()
                        || one.fact().value().equals(other.fact().value()));
    }

    private boolean isSpeltAs(Premise one, Premise other) {
        if (one.derivation.spelt == null && other.derivation.spelt == null) {
            return true;
        }
        List<Value> key = one.spelt().key();
        for (int position = 0; position < key.size(); position++) {
            if ((read.spelling() & 1 << position) != 0
                    && !key.get(position).equals(other.spelt().key().get(position))) {
                return false;
            }
        }
        return true;
    }
}

package org.crosswalk.exchange;

import java.util.Comparator;
import java.util.List;
import org.crosswalk.plan.Carriers;
import org.crosswalk.plan.Rule;

/** Which of the inputs of a computed value it belongs to: the latest edit among them. */
final class Precedence {
    private static final Comparator<Fact> LATEST_LAST = Comparator.comparing(
                    (Fact fact) -> !fact.is(Fact.DEFAULT | Fact.STOPGAP))
            .thenComparing(Fact::source)
            .thenComparing(Fact::reference);

    private Precedence() {}

    /** Whether either would give way to the same inputs. */
    static boolean areLevel(Fact one, Fact other) {
        return LATEST_LAST.compare(one, other) == 0
                && one.isUpdate() == other.isUpdate()
                && ((one.flags() ^ other.flags()) & (Fact.INVENTED | Fact.RECALLED | Fact.RESTATED | Fact.LOOKED_UP))
                        == 0
                && (!one.isUpdate() || OriginRow.table(one.row()) == OriginRow.table(other.row()));
    }

    /** The place among the cell's inputs of the one that carries these premises. */
    static int first(Rule.Cell cell, Premise[] chosen, Program.Read[] reads, int count) {
        List<Carriers.Input> inputs = cell.carriers().inputs();
        Fact[] facts = new Fact[inputs.size()];
        for (int i = 0; i < count; i++) {
            if (reads[i].input() >= 0) {
                facts[reads[i].input()] = chosen[i].fact();
            }
        }
        int first = 0;
        boolean haveReturned = true;
        boolean isAskedByName = false;
        for (int place = 0; place < facts.length; place++) {
            Fact fact = facts[place];
            boolean counts = switch (inputs.get(place).role()) {
                case ALWAYS -> {
                    haveReturned &= cell.carriers()
                            .cycle()
                            .returning()
                            .contains(fact.enteredIn().origin());
                    isAskedByName |= fact.is(Fact.INVENTED | Fact.RECALLED);
                    yield true;
                }
                case CHOOSER ->
                    fact.isUpdate() && !cell.carriers().cycle().flat().contains(OriginRow.table(fact.row()));
                case ADDED -> haveReturned;
                case ANSWER -> isAskedByName && isCorrection(fact);
                case NAME -> isAskedByName && isCorrection(fact) && !fact.is(Fact.RESTATED);
            };
            first = counts && LATEST_LAST.compare(fact, facts[first]) > 0 ? place : first;
        }
        return first;
    }

    private static boolean isCorrection(Fact fact) {
        return fact.isUpdate() && !fact.is(Fact.LOOKED_UP);
    }
}

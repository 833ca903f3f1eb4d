package org.crosswalk.exchange;

import java.util.List;
import org.crosswalk.plan.Names;
import org.crosswalk.value.Value;

/** Items that no rule has made. */
public final class Forgery {
    private Forgery() {}

    /** Gives some placeholder a real value, in the name of the mapping with this id. */
    public static Delivery binding(int mapping) {
        Value placeholder = new Names(new byte[32]).name(Names.Sort.NAMED, 1, List.of(new Value.Text("L101")));
        Fact fact = Fact.binding(new Value.Int(666), new Stamp(1_000, 1));
        Derivation binding = new Derivation(fact, 1, Time.ofEntry(fact), Tokens.NONE, Tokens.NONE, Marks.NO_NEEDS);
        binding.route = new int[] {mapping};
        Delivery delivery = new Delivery(RowId.alias(placeholder));
        delivery.derivations.add(binding);
        return delivery;
    }
}

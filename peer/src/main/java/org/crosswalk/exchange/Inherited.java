package org.crosswalk.exchange;

import java.util.List;

/**
 * A neighbour's fact as an earlier release showed it: with its placeholders replaced, and resting on nothing. It stands in for what
 * that neighbour derives, until the neighbour's next {@link Inventory} ends it.
 *
 * @param end the transaction that ended it, or the last stamp
 * @param route the ids of the mappings that it came through
 */
public record Inherited(Fact fact, Stamp born, Stamp end, List<Integer> route) {
    /** Whether nothing can be observed of the other beside this one. */
    public boolean covers(Inherited other) {
        return fact.dominates(other.fact) && !other.born.isBefore(born) && !end.isBefore(other.end);
    }

    /** As if the sender had sent these facts for a row. */
    public static Delivery delivery(int receiver, int sender, RowId row, List<Inherited> facts) {
        Delivery delivery = new Delivery(row);
        long hash = Tokens.mix(Tokens.mix(row.fingerprint(), receiver), sender);
        for (Inherited next : facts) {
            hash = Tokens.mix(hash, next.born);
            long token = Tokens.of(hash, next.fact.column());
            // Its end has to outlast an undo, which gives it another token.
            long root = Tokens.of(~hash, next.fact.column());
            Derivation derivation = new Derivation(
                    next.fact, token, Time.of(next.born), Tokens.NONE, new long[] {root}, Marks.NO_NEEDS);
            derivation.route = next.route.stream().mapToInt(Integer::intValue).toArray();
            if (row.isOfTable() || derivation.mayBind(row)) {
                delivery.derivations.add(derivation);
                if (!next.end.equals(Stamp.LAST)) {
                    End end = new End(root, Time.of(next.end), 0, next.end, root, Marks.NO_NEEDS);
                    delivery.ends = Row.plus(delivery.ends, end);
                }
            }
        }
        return delivery;
    }
}

package org.crosswalk.exchange;

import java.util.List;
import org.crosswalk.store.Batch;

/**
 * A derived fact as an earlier release showed it: with its placeholders replaced, and resting on nothing. It shows until the same
 * fact is derived again. Rules do not read it, since round a cycle nothing would tell it from its echoes. Only bindings and
 * erasures, which are few, act as usual.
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

    static boolean isOnlyShown(Row row, Derivation derivation) {
        return derivation.fact.is(Fact.INHERITED) && row.id.isOfTable() && !derivation.fact.is(Fact.ERASURE);
    }

    /** Withdraws from a row those that it now has derivations for, whether living or ended. A reader sees both or neither. */
    static void supersede(Row row, Batch batch, Work work) {
        for (int i = 0; i < row.derivations.size(); i++) {
            Derivation old = row.derivations.get(i);
            if (isOnlyShown(row, old) && !Inventory.isWithdrawn(row, old)) {
                row.derivations.stream()
                        .filter(next -> next.parent == null && takesThePlaceOf(next.fact, old.fact))
                        .findFirst()
                        .ifPresent(next -> work.add(
                                row, End.issue(old.token, old.born, old.bornIn(), work.with(next.needs), batch)));
            }
        }
    }

    /** A restated or linked fact may have shown under another source. */
    private static boolean takesThePlaceOf(Fact next, Fact old) {
        return next.column() == old.column()
                && !next.is(Fact.INHERITED | Fact.ERASURE)
                && (old.is(Fact.DEFAULT) || !next.is(Fact.DEFAULT))
                && (next.source().equals(old.source())
                        || Policy.isLinked(next.value())
                        || (next.is(Fact.RESTATED)
                                && next.source().origin() == old.source().origin()));
    }
}

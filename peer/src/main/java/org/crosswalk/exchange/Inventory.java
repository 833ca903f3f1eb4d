package org.crosswalk.exchange;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Brings a link into line after a lost disk or a change of definition. The sender gives again all that it derives. Tokens are
 * hashes, so the receiver knows most of that already, and only ticks it off. It then ends whatever the sender has not given.
 */
public final class Inventory {
    private final Exchange exchange;
    private final Exchange.Parts parts;
    private final Following following;
    private final Scouts scouts;

    Inventory(Exchange exchange, Exchange.Parts parts, Following following, Scouts scouts) {
        this.exchange = exchange;
        this.parts = parts;
        this.following = following;
        this.scouts = scouts;
    }

    /** Makes all that these rows give the chosen peers, with their whole history. */
    public Exchange.Result give(List<Row> rows, IntPredicate isChosen, Stamp carrier) {
        Work work = exchange.begin(carrier, true);
        work.isExhaustive = true;
        Firing.Run run = new Firing.Run(work, -1, false);
        Triggers triggers = exchange.triggers(isChosen);
        for (Row row : rows) {
            parts.rows().thaw(row);
            if (row.id.isOfTable()) {
                triggers.fireFirstAtoms(row, run);
                scouts.resend(row, isChosen, work.mail);
            } else {
                following.send(row, run, isChosen);
            }
        }
        exchange.deliverLocal(work);
        return exchange.finish(work);
    }

    /** The scouts that have gone to every peer. */
    public Exchange.Result renamed(int neighbour) {
        return new Exchange.Result(Map.of(neighbour, scouts.renamed()), Set.of(), List.of(), Set.of());
    }

    /** Ends, as if they had never been, the chosen derivations in these rows. */
    public Exchange.Result withdraw(List<Row> rows, Predicate<Derivation> isChosen, Stamp carrier) {
        Work work = exchange.begin(carrier, true);
        for (Row row : rows) {
            if (row.archived.segments() > 0) {
                parts.rows().thaw(row);
            }
            for (Derivation next : List.copyOf(row.derivations)) {
                if (!next.is(Derivation.COPY | Derivation.LOGGED) && isChosen.test(next) && !isWithdrawn(row, next)) {
                    revise(row, next, next.born, parts, work);
                }
            }
        }
        return exchange.finish(work);
    }

    /** Chooses what a neighbour has sent, and has not given since this inventory of its began. */
    public static Predicate<Derivation> leftOver(int sender, int inventory) {
        return next -> !next.is(Derivation.LOCAL) && next.sender == sender && next.inventory < inventory;
    }

    /** A derivation has come again. If it had been withdrawn, that was wrong. */
    static void tick(Row row, Derivation known, int inventory, Exchange.Parts parts, Work work) {
        if (known.inventory < inventory) {
            known.inventory = inventory;
            parts.rows().touch(row);
        }
        if (!known.isLogged() && !row.ends.isEmpty() && isWithdrawn(row, known)) {
            row.endsOf(known.token).forEach(end -> work.rely(end.needs, row.id));
            revise(row, known, Time.NEVER, parts, work);
        }
    }

    private static boolean isWithdrawn(Row row, Derivation derivation) {
        List<End> ends = row.endsOf(derivation.token).stream()
                .filter(end -> end.version != 0)
                .toList();
        return !End.death(ends).equals(Time.NEVER);
    }

    private static void revise(Row row, Derivation derivation, Time time, Exchange.Parts parts, Work work) {
        long version = parts.batch().count(Verdicts.VERSION, 1);
        work.add(row, new End(derivation.token, time, version, derivation.born.stamp(), derivation.token, work.needs));
    }
}

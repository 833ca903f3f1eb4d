package org.crosswalk.exchange;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds out afterwards what the rules made of a transaction, by running them again on the history of its rows. So nothing
 * is stored for the sake of these questions.
 */
public final class Tracer {
    private final Exchange exchange;
    private final Exchange.Parts parts;
    private final List<Program> programs;

    Tracer(Exchange exchange, Exchange.Parts parts, List<Program> programs) {
        this.exchange = exchange;
        this.parts = parts;
        this.programs = programs;
    }

    /** Adds the peers for which a transaction's change of this row has changed what a rule gives. */
    public void addRecipients(Stamp transaction, RowId id, Set<String> peers) {
        if (!id.isOfTable()) {
            return;
        }
        Work work = exchange.begin(Stamp.sealedRepair(parts.policy().self()), true);
        exchange.triggers(target -> !peers.contains(parts.catalogue().peer(target)))
                .fire(parts.rows().get(id), Change.ALL, transaction, new Firing.Run(work, -1, false));
        exchange.abandon(work).forEach((target, deliveries) -> {
            if (deliveries.stream().anyMatch(delivery -> isChangedBy(delivery, transaction))) {
                peers.add(parts.catalogue().peer(target));
            }
        });
    }

    /**
     * The rows from which a mapping made something with this witness, the given one first. There are none unless that row
     * carried it from this transaction.
     */
    public List<RowId> premises(String mapping, Stamp transaction, Set<Long> witness, RowId id) {
        Row row = parts.rows().get(id);
        parts.rows().thaw(row, transaction);
        Set<RowId> premises = new LinkedHashSet<>();
        if (row.derivations.stream()
                .noneMatch(next -> next.fact.source().equals(transaction) && witness.contains(next.token))) {
            return List.of();
        }
        for (Program program : programs) {
            for (int atom = 0; atom < program.body.atoms().size(); atom++) {
                if (program.body.atoms().get(atom).relation().id() == id.owner()
                        && parts.catalogue().mapping(program.mapping).name().equals(mapping)) {
                    new Matcher(program, parts.rows(), parts.index(), (rows, _) -> {
                                if (premises.isEmpty()
                                        && Arrays.stream(rows).allMatch(each -> isUsed(each, rows, witness))) {
                                    premises.add(id);
                                    Arrays.stream(rows).forEach(each -> premises.add(each.id));
                                }
                            })
                            .from(row, atom, transaction);
                }
            }
        }
        return List.copyOf(premises);
    }

    private static boolean isUsed(Row row, Row[] match, Set<Long> witness) {
        return Arrays.stream(match)
                .anyMatch(keeper -> keeper.derivations.stream()
                        .anyMatch(next -> (next.parent == null ? keeper.id : next.parent).equals(row.id)
                                && witness.contains(next.token)));
    }

    private static boolean isChangedBy(Delivery delivery, Stamp transaction) {
        return delivery.derivations.stream().anyMatch(next -> next.born.stamp().equals(transaction))
                || delivery.ends.stream().anyMatch(end -> end.time.stamp().equals(transaction));
    }
}

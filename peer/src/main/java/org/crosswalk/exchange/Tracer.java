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
        if (id.kind() == RowId.Kind.ALIAS) {
            addFollowers(transaction, parts.rows().get(id), peers);
        }
        if (!id.isOfTable()) {
            return;
        }
        Work work = exchange.begin(Stamp.sealedRepair(parts.policy().self()), true);
        exchange.triggers(target -> !peers.contains(parts.catalogue().peer(target)))
                .fire(parts.rows().get(id), Change.ALL, transaction, new Firing.Run(work, -1, false));
        exchange.abandon(work).forEach((target, deliveries) -> {
            if (deliveries.stream()
                    .anyMatch(delivery -> changes(transaction, delivery.derivations, delivery.ends)
                            || isLetThroughLater(transaction, delivery))) {
                peers.add(parts.catalogue().peer(target));
            }
        });
    }

    /** An exam travels with the enrolment that comes after it. */
    private static boolean isLetThroughLater(Stamp transaction, Delivery delivery) {
        return delivery.derivations.stream()
                .anyMatch(next -> next.fact.source().equals(transaction)
                        && delivery.ends.stream().noneMatch(end -> next.restsOn(end.token)));
    }

    /** A binding follows its placeholder to the neighbours that have had that, but does not go back. */
    private void addFollowers(Stamp transaction, Row alias, Set<String> peers) {
        parts.rows().thaw(alias, transaction);
        for (Derivation binding : alias.derivations) {
            if (binding.fact.column() != Fact.BINDING
                    || !binding.value.isReal()
                    || !(binding.bornIn().equals(transaction)
                            || alias.death(binding).stamp().equals(transaction))) {
                continue;
            }
            for (Row.Introduction introduction : alias.introductions) {
                int neighbour = introduction.neighbour();
                if (parts.catalogue().hasPeer(neighbour)
                        && !(binding.echo != 0 && binding.sender == neighbour)
                        && !parts.policy().distrusts(parts.catalogue().peer(neighbour), binding.fact.source())) {
                    peers.add(parts.catalogue().peer(neighbour));
                }
            }
        }
    }

    /**
     * Whether all that a transaction has brought to this row comes to nothing: an earlier transaction had ended it, or a change
     * of definition has taken it back. Whether the former is sent at all depends on how soon it followed that transaction.
     */
    public boolean isVoid(Stamp transaction, RowId id) {
        Row row = parts.rows().get(id);
        parts.rows().thaw(row);
        List<Derivation> brought = row.derivations.stream()
                .filter(next -> next.bornIn().equals(transaction))
                .toList();
        boolean isWithdrawn = !brought.isEmpty()
                && brought.stream()
                        .allMatch(next -> row.ends.stream()
                                .anyMatch(end -> end.isWithdrawal && next.restsOn(end.token) && !row.isLiving(next)));
        boolean hasCome = !brought.isEmpty()
                || row.ends.stream().anyMatch(end -> end.time.stamp().equals(transaction));
        return isWithdrawn || (hasCome && !changes(transaction, row.derivations, row.ends));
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

    /** A birth or an end changes nothing if an earlier transaction has ended that derivation. */
    private static boolean changes(Stamp transaction, List<Derivation> derivations, List<End> ends) {
        List<Derivation> living = derivations.stream()
                .filter(next -> ends.stream()
                        .noneMatch(end -> end.time.stamp().isBefore(transaction) && next.restsOn(end.token)))
                .toList();
        return living.stream().anyMatch(next -> next.born.stamp().equals(transaction))
                || ends.stream()
                        .filter(end -> end.time.stamp().equals(transaction))
                        .anyMatch(end -> living.stream().anyMatch(next -> next.restsOn(end.token))
                                || derivations.stream().noneMatch(next -> next.restsOn(end.token)));
    }
}

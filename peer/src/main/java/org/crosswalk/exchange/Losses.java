package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.crosswalk.network.Mapping;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction would take from this peer's rows although the entry lasts: it only ends something that the entry was joined
 * with. An end stops a derivation whoever sent that, so it can be here while the peer that would derive the fact anew is away.
 * The end may be another transaction's, if this one brings it along, or brings what it ends.
 */
public final class Losses {
    /**
     * One value or row that nothing here replaces.
     *
     * @param needs those of its end
     * @param edit the write that has ended it, or null if a verdict has
     * @param isByDelete whether a row that it rests on has gone, other than one of its own table, which has only lent it a parent
     * @param leavesRow whether a row stays that needs it, and has yet to get the same end: a parent's child, or a row that a binding places
     * @param routes for each of its derivations, the mappings that it came through
     */
    public record Loss(
            Relation table,
            List<Stamp> needs,
            @Nullable Long edit,
            boolean isByDelete,
            boolean leavesRow,
            List<List<Mapping>> routes) {
        public boolean mayBeBy(long other) {
            return edit == null || edit == Tokens.writeOf(other);
        }

        /** Whether it has come only over this link, or from the peer at its end. */
        public boolean cameOnlyThrough(String sender, String addressee) {
            return routes.stream().allMatch(route -> passes(route, sender, addressee));
        }
    }

    private record Held(Fact fact, Value value, RowId spelt) implements Contender {}

    /** An entry in a column, in whichever row. */
    private record Place(int table, int column, long root) {}

    private final Exchange.Parts parts;
    private final Catalogue catalogue;
    private final Policy policy;
    private final Stamp transaction;

    private Losses(Exchange.Parts parts, Stamp transaction) {
        this.parts = parts;
        catalogue = parts.catalogue();
        policy = parts.policy();
        this.transaction = transaction;
    }

    /** Takes the rows in which the transaction has hidden items. */
    public static List<Loss> of(Stamp transaction, Set<RowId> hidden, Exchange.Parts parts) {
        Losses losses = new Losses(parts, transaction);
        List<Loss> found = losses.among(hidden.stream()
                .filter(losses::isOfKnownTable)
                .map(parts.rows()::get)
                .toList());
        hidden.stream()
                .filter(id -> id.kind() == RowId.Kind.ALIAS)
                .forEach(id -> losses.addLostBindings(parts.rows().get(id), found));
        return found;
    }

    /** The values that a carrier has brought to a row in vain: the transaction has ended them, and their way here is by this link. */
    public static List<Derivation> owedOver(
            String sender, String addressee, Stamp transaction, Stamp carrier, RowId id, Exchange.Parts parts) {
        if (!id.isOfTable()) {
            return List.of();
        }
        Losses losses = new Losses(parts, transaction);
        Row row = parts.rows().get(id);
        return row.derivations.stream()
                .filter(next -> {
                    End killer = Marks.contains(next.needs, carrier) ? killer(row, next) : null;
                    return killer != null
                            && takes(transaction, killer, next)
                            && !isByDelete(row, next, Set.of())
                            && passes(losses.route(next), sender, addressee)
                            && !losses.isReplaced(row, next, killer);
                })
                .toList();
    }

    private List<Loss> among(List<Row> rows) {
        List<Loss> losses = new ArrayList<>();
        Set<Place> living = null;
        Set<Place> siblings = Set.of();
        Set<Long> deleted = deleted(rows);
        for (Row row : rows) {
            for (Derivation next : row.ends.isEmpty() ? List.<Derivation>of() : row.derivations) {
                End killer = killer(row, next);
                if (killer != null
                        && (takes(transaction, killer, next)
                                ? row.visibleEnd(next).equals(Stamp.LAST)
                                : comesTooLate(killer, next))
                        && !deleted.contains(next.token)
                        && !isReplaced(row, next, killer)) {
                    if (living == null) {
                        living = places(rows, Row::isLiving);
                        siblings = places(rows, (_, any) -> any.fact.column() == Relation.EXISTS);
                    }
                    // A row that a new value has moved to another key is not lost.
                    if (!living.contains(place(row, next))) {
                        losses.add(loss(row, next, killer, siblings));
                    }
                }
            }
            addLostParents(row, losses);
        }
        return losses;
    }

    /** A child may have borrowed its parent from another on its way, whose end has come by a shorter one. The child's own has yet to follow. */
    private void addLostParents(Row row, List<Loss> losses) {
        addLostParents(row, brought -> Marks.contains(brought.needs, transaction), losses);
        if (row.isGathered && !row.ends.isEmpty() && !stays(row)) {
            int known = losses.size();
            parts.index().findHolders(row.id, 0, child -> {
                addLostParents(parts.rows().get(child), brought -> row.id.equals(brought.parent), losses);
                return losses.size() == known;
            });
        }
    }

    private void addLostParents(Row child, Predicate<Derivation> isMeant, List<Loss> losses) {
        for (Derivation brought : child.id.isOfTable() ? child.derivations : List.<Derivation>of()) {
            RowId id = brought.parent;
            if (id == null
                    || brought.fact.column() != Relation.EXISTS
                    || !isMeant.test(brought)
                    || !child.isLiving(brought)) {
                continue;
            }
            Row parent = parts.rows().get(id);
            for (End end : parent.ends.isEmpty() || stays(parent) ? List.<End>of() : parent.ends) {
                if (brought.restsOn(end.token)) {
                    losses.add(leavingRow(id, end));
                }
            }
        }
    }

    /** A row that has come by a stuck route would show under its own placeholder, beside the one that it was bound to. */
    private void addLostBindings(Row alias, List<Loss> losses) {
        List<End> ends = alias.ends.stream()
                .filter(end -> end.state != End.VISIBLE && end.version == 0 && Marks.contains(end.needs, transaction))
                .filter(end -> alias.derivations.stream()
                        .anyMatch(binding -> binding.fact.column() == Fact.BINDING
                                && binding.isVisible()
                                && binding.restsOn(end.token)
                                && alias.derivations.stream()
                                        .noneMatch(other -> other.dominates(binding) && alias.isLiving(other))))
                .toList();
        for (RowId id : ends.isEmpty()
                ? Set.<RowId>of()
                : parts.index().naming(alias.id.key().getFirst())) {
            Row row = parts.rows().get(id);
            for (End end : isOfKnownTable(id) ? ends : List.<End>of()) {
                if (row.derivations.stream()
                        .anyMatch(next -> next.isAtHome() && next.restsOn(end.token) && row.isLiving(next))) {
                    losses.add(leavingRow(id, end));
                }
            }
        }
    }

    private Loss leavingRow(RowId row, End end) {
        return new Loss(catalogue.relation(row.owner()), end.needs(), editOf(end), false, true, List.of());
    }

    private boolean isOfKnownTable(RowId row) {
        return row.isOfTable() && catalogue.hasRelation(row.owner());
    }

    private boolean stays(Row row) {
        return row.derivations.stream()
                .anyMatch(next -> next.parent == null
                        && next.fact.column() == Relation.EXISTS
                        && (next.isVisible() || Marks.contains(next.needs, transaction))
                        && row.isLiving(next));
    }

    private static @Nullable Long editOf(End end) {
        return end.version == 0 ? Tokens.writeOf(end.edit) : null;
    }

    /** The tokens of what goes with the rows whose own entries are deleted: their cells, and the parents that they have brought. */
    private static Set<Long> deleted(List<Row> rows) {
        Set<Long> tokens = new HashSet<>();
        for (Row row : rows) {
            List<Derivation> existence = row.ends.isEmpty()
                    ? List.of()
                    : row.derivations.stream()
                            .filter(next -> next.parent == null && next.fact.column() == Relation.EXISTS)
                            .toList();
            if (!row.isGathered
                    && !existence.isEmpty()
                    && existence.stream()
                            .allMatch(next -> row.endsOf(next).stream().anyMatch(end -> end.token == next.root()))) {
                row.derivations.forEach(next -> tokens.add(next.token));
            }
        }
        return tokens;
    }

    private static boolean takes(Stamp ending, End killer, Derivation next) {
        return Marks.contains(killer.needs, ending) && (next.isVisible() || !Marks.contains(next.needs, ending));
    }

    /** Whether the transaction brings it to a row in which another has ended it. */
    private boolean comesTooLate(End killer, Derivation next) {
        return !next.isVisible()
                && Marks.contains(next.needs, transaction)
                && !Marks.contains(killer.needs, transaction);
    }

    /** The end that takes a derivation from the reader, unless its entry or this peer's own edit ends it too. */
    private static @Nullable End killer(Row row, Derivation next) {
        Ends ends = row.endsOf(next);
        End killer = ends.killer();
        boolean isTaken = killer != null
                && !killer.time.equals(Time.NEVER)
                && next.parent == null
                && (next.fact.column() == Relation.EXISTS ? !next.fact.is(Fact.ERASURE) : next.fact.statesValue())
                && ends.stream().noneMatch(end -> end.token == next.root() || end.token == next.token);
        return isTaken ? killer : null;
    }

    private boolean isReplaced(Row row, Derivation lost, End killer) {
        Stamp from = lost.bornIn().max(killer.time.stamp());
        return row.derivations.stream()
                .anyMatch(other -> other.parent == null
                        && other.fact.column() == lost.fact.column()
                        && !other.fact.is(Fact.ERASURE)
                        && !from.isBefore(other.bornIn())
                        && from.isBefore(row.death(other).stamp())
                        && (lost.fact.column() == Relation.EXISTS
                                || other.value.equals(lost.value)
                                || policy.compare(row.id, held(row, other), held(row, lost)) <= 0));
    }

    private static Set<Place> places(List<Row> rows, BiPredicate<Row, Derivation> isMeant) {
        Set<Place> places = new HashSet<>();
        for (Row row : rows) {
            row.derivations.stream()
                    .filter(next -> next.parent == null && isMeant.test(row, next))
                    .forEach(next -> places.add(place(row, next)));
        }
        return places;
    }

    private Loss loss(Row row, Derivation lost, End killer, Set<Place> siblings) {
        return new Loss(
                catalogue.relation(row.id.owner()),
                killer.needs(),
                editOf(killer),
                isByDelete(row, lost, siblings),
                false,
                row.derivations.stream()
                        .filter(other -> other.parent == null && other.fact.isOfFamily(lost.fact))
                        .filter(other -> other.isVisible()
                                ? row.visibleEnd(other).equals(Stamp.LAST)
                                : other.equals(lost) && comesTooLate(killer, lost))
                        .map(this::route)
                        .toList());
    }

    private static boolean isByDelete(Row row, Derivation lost, Set<Place> siblings) {
        return row.endsOf(lost).stream()
                .filter(end -> Tokens.isOfExistence(end.token))
                .anyMatch(end -> !siblings.contains(new Place(row.id.owner(), Relation.EXISTS, end.token))
                        || isOwnEntry(row, end));
    }

    /** The other values of a row go with it, whoever has entered them. */
    private static boolean isOwnEntry(Row row, End end) {
        return row.derivations.stream().anyMatch(any -> any.parent == null && any.root() == end.token);
    }

    private static boolean passes(List<Mapping> route, String sender, String addressee) {
        return route.stream()
                .anyMatch(mapping -> mapping.source().equals(addressee)
                        || (mapping.source().equals(sender) && mapping.target().equals(addressee)));
    }

    private List<Mapping> route(Derivation derivation) {
        return derivation.route().stream().map(catalogue::mapping).toList();
    }

    private static Place place(Row row, Derivation derivation) {
        return new Place(row.id.owner(), derivation.fact.column(), derivation.root());
    }

    private static Held held(Row row, Derivation derivation) {
        return new Held(derivation.fact, derivation.value, row.id);
    }
}

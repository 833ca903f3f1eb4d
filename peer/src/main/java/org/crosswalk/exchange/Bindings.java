package org.crosswalk.exchange;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The steps that need no rule: placing a fact by a binding, binding a placeholder by what else is in its cell, and giving a
 * column its NULL. A fact keeps its spelling, so a binding takes nothing back and only adds placements.
 */
final class Bindings {
    /** The first is to be bound to the second. */
    record Pair(Value high, Value low) {}

    private static final long PLACEMENT = 1;
    private static final long EVIDENCE = 2;
    private static final long NULL = 3;

    private final Exchange.Parts parts;
    private final Rows rows;
    private final Cuts cuts;
    private final Map<Integer, Set<Integer>> nullable = new HashMap<>();

    Bindings(Exchange.Parts parts, Plan plan, Cuts cuts) {
        this.cuts = cuts;
        this.parts = parts;
        rows = parts.rows();
        plan.nullable().forEach((table, columns) -> nullable.put(table.id(), new TreeSet<>(columns)));
    }

    static @Nullable Pair unify(@Nullable Value a, @Nullable Value b) {
        if (a == null || b == null || a.equals(b) || !isUsable(a) || !isUsable(b)) {
            return null;
        }
        Pair pair = Policy.lower(a, b) < 0 ? new Pair(b, a) : new Pair(a, b);
        return Names.isBindable(pair.high()) ? pair : null;
    }

    /** Takes the steps that read a changed row. */
    void follow(Change change, Firing.Run run) {
        Row row = change.row;
        if (row.id.kind() == RowId.Kind.HOLDER) {
            return;
        }
        if (!nullable.isEmpty() && nullable.containsKey(row.id.owner())) {
            giveNulls(row, run);
        }
        boolean hasNames = false;
        for (int i = 0; i < row.derivations.size(); i++) {
            Derivation next = row.derivations.get(i);
            hasNames |= next.parent == null && Names.isBindable(next.value);
        }
        if (hasNames) {
            findEvidence(row, run);
        }
        if (!row.id.isOfTable()) {
            followAlias(row, change.since, run);
            return;
        }
        for (int i = 0; i < row.id.key().size(); i++) {
            hasNames |= Names.isBindable(row.id.key().get(i));
        }
        if (hasNames) {
            lead(row, run.work());
            place(row, null, change.since, run);
        }
    }

    private static boolean isUsable(Value value) {
        return value.isReal() || Names.isBindable(value);
    }

    private void giveNulls(Row row, Firing.Run run) {
        for (Derivation existence : row.derivations) {
            Fact of = existence.fact;
            if (existence.isPickedFor(Relation.EXISTS)
                    && existence.spelt == null
                    && !of.is(Fact.FAILED | Fact.ERASURE)) {
                int flags = Fact.DEFAULT | Fact.STOPGAP | (of.flags() & (Fact.SHARED | Fact.RESTATED));
                for (int column : nullable.getOrDefault(row.id.owner(), Set.of())) {
                    Fact fact = new Fact(
                            column, Value.NULL, of.source(), of.reference(), flags, of.conversions(), of.depth());
                    if (parts.catalogue().relation(row.id.owner()).keyPosition(column) < 0) {
                        step(row.id, row.id, fact, NULL, run, Premise.carrying(row, existence, run.since()));
                    }
                }
            }
        }
    }

    private void findEvidence(Row row, Firing.Run run) {
        for (Derivation loser : List.copyOf(row.derivations)) {
            Value name = loser.value;
            int column = loser.fact.column();
            boolean mayBeBound = row.id.isOfTable()
                    ? Policy.isLinked(name) && !row.id.key().contains(name)
                    : column == Fact.BINDING && Names.isBindable(name);
            if (!mayBeBound || !loser.isPickedFor(column) || !isAsSpelt(loser)) {
                continue;
            }
            List<Premise> rivals = new ArrayList<>();
            Premise.collect(row, row, column, true, run.since(), rows, rivals);
            for (Premise rival : rivals) {
                Value value = rival.derivation.value;
                if (isAsSpelt(rival.derivation)
                        && !rival.fact().is(Fact.DEFAULT | Fact.STOPGAP)
                        && isUsable(value)
                        && Policy.lower(value, name) < 0) {
                    Fact binding = Fact.binding(value, rival.fact().source());
                    step(
                            row.id,
                            RowId.alias(name),
                            binding,
                            EVIDENCE,
                            run,
                            rival,
                            Premise.carrying(row, loser, run.since()));
                }
            }
        }
    }

    private static boolean isAsSpelt(Derivation derivation) {
        return derivation.value.equals(derivation.fact.value()) && !derivation.fact.is(Fact.FAILED | Fact.ERASURE);
    }

    private void followAlias(Row alias, Stamp since, Firing.Run run) {
        boolean hasGrown = false;
        for (Derivation binding : alias.derivations) {
            if (binding.isPickedFor(Fact.BINDING) && !alias.places.contains(RowId.alias(binding.value))) {
                alias.places = Row.plus(alias.places, RowId.alias(binding.value));
                rows.touch(alias);
                hasGrown = true;
            }
        }
        if (hasGrown) {
            leadAll(alias.id.key().getFirst(), new HashSet<>(), run.work());
        }
        List<Premise> bindings = new ArrayList<>();
        Premise.collect(alias, alias, Fact.BINDING, true, run.since(), rows, bindings);
        if (bindings.stream().anyMatch(binding -> binding.isFresh || binding.hasFreshEnd)) {
            Value name = alias.id.key().getFirst();
            for (RowId id : parts.index().naming(name)) {
                if (id.isOfTable()) {
                    place(rows.get(id), name, since, run);
                }
            }
        }
    }

    private void leadAll(Value name, Set<Value> seen, Work work) {
        for (RowId id : seen.add(name) ? parts.index().naming(name) : Set.<RowId>of()) {
            if (id.isOfTable()) {
                lead(rows.get(id), work);
            } else if (id.kind() == RowId.Kind.ALIAS) {
                leadAll(id.key().getFirst(), seen, work);
            }
        }
    }

    /** Notes every row that this one could belong to under any choice of holds, whether or not anything is placed there. */
    private void lead(Row row, Work work) {
        if (!hasBoundKey(row.id)) {
            return;
        }
        Relation table = parts.catalogue().relation(row.id.owner());
        List<List<Value>> choices = new ArrayList<>();
        for (int column : table.table().key()) {
            Set<Value> values = new LinkedHashSet<>();
            addReachable(row.id.key().get(choices.size()), values);
            choices.add(values.stream().map(table.type(column)::fitOrKeep).toList());
        }
        for (List<Value> key : Lists.cartesianProduct(choices)) {
            RowId id = RowId.of(table, List.copyOf(key));
            if (!id.equals(row.id) && !row.places.contains(id)) {
                Row place = rows.get(id);
                row.places = Row.plus(row.places, id);
                place.members = Row.plus(place.members, row.id);
                rows.touch(row);
                rows.touch(place);
                rows.thaw(place);
                cuts.extend(place, row, work);
            }
        }
    }

    private boolean hasBoundKey(RowId row) {
        for (Value value : row.key()) {
            if (Names.isBindable(value) && !rows.get(RowId.alias(value)).places.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private void addReachable(Value value, Set<Value> values) {
        if (values.add(value) && Names.isBindable(value)) {
            rows.get(RowId.alias(value))
                    .places
                    .forEach(next -> addReachable(next.key().getFirst(), values));
        }
    }

    /** Places the facts of a row by the bindings of one name, or of all that it has. */
    private void place(Row row, @Nullable Value only, Stamp since, Firing.Run run) {
        rows.thaw(row, since);
        Set<Value> names = new LinkedHashSet<>(only == null ? row.id.key() : List.of(only));
        for (Derivation next : only == null ? row.derivations : List.<Derivation>of()) {
            if (next.parent == null && Names.isBindable(next.value)) {
                names.add(next.value);
            }
        }
        for (Value name : names) {
            Row alias = Names.isBindable(name) ? rows.get(RowId.alias(name)) : null;
            if (alias != null && !alias.places.isEmpty()) {
                rows.thaw(alias, since);
                List<Premise> bindings = new ArrayList<>();
                Premise.collect(alias, alias, Fact.BINDING, true, run.since(), rows, bindings);
                bindings.forEach(binding -> place(row, name, binding, run));
            }
        }
    }

    private void place(Row row, Value name, Premise binding, Firing.Run run) {
        Relation table = parts.catalogue().relation(row.id.owner());
        Value bound = binding.derivation.value;
        List<Value> key = new ArrayList<>(row.id.key());
        for (int i = 0; i < key.size(); i++) {
            key.set(
                    i,
                    key.get(i).equals(name)
                            ? table.type(table.table().key().get(i)).fitOrKeep(bound)
                            : key.get(i));
        }
        RowId place = RowId.of(table, List.copyOf(key));
        for (Derivation next : row.derivations) {
            boolean namesIt = next.value.equals(name);
            if (next.isPickedFor(next.fact.column()) && (namesIt || !place.equals(row.id))) {
                Derivation placed = step(
                        row.id,
                        place,
                        next.fact,
                        Tokens.mix(PLACEMENT, name.hashCode()),
                        run,
                        Premise.carrying(row, next, run.since()),
                        binding);
                if (placed != null) {
                    placed.spelt = next.spelt == null ? row.id : next.spelt;
                    placed.value = namesIt ? table.type(next.fact.column()).fitOrKeep(bound) : next.value;
                }
            }
        }
    }

    /** Sends this peer what is due of a conclusion, and returns its derivation if that is. */
    @Nullable
    Derivation step(RowId from, RowId to, Fact fact, long kind, Firing.Run run, Premise... premises) {
        Combination combination = run.combination();
        Combination.Due due = combination.weigh(premises, premises.length, false, from);
        if (due == Combination.Due.NOTHING) {
            return null;
        }
        Delivery delivery = run.work().mail.to(parts.policy().self(), to);
        combination.sendEnds(due, delivery, null);
        if (due != Combination.Due.EVERYTHING) {
            return null;
        }
        delivery.derivations.add(combination.conclude(fact, kind));
        return delivery.derivations.getLast();
    }
}

package org.crosswalk.core.meaning;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.core.program.Rule;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Expression.Variable;
import org.jspecify.annotations.Nullable;

/** For each table with ids, the columns that hold those: its key, and the references to that. */
public final class IdColumns {
    private final Plan plan;
    /** By kind of item, and by column. */
    private final @Nullable Rel[][] owners;

    private final Set<Rel> referredTo = new HashSet<>();
    /** Those of whose ids some rule can tell more than which are equal. */
    private final Set<@Nullable Rel> seen = new HashSet<>();

    public IdColumns(Plan plan) {
        this.plan = plan;
        owners = plan.rels.stream().map(rel -> new Rel[rel.width]).toArray(Rel[][]::new);
        plan.owners.forEach(owner -> owners[owner.index][owner.key[0]] = owner);
        plan.tables.forEach(rel -> rel.table.foreignKeys().forEach(reference -> note(rel, reference)));
        for (Wiring.Wired each : plan.wiring.all) {
            if (plan.atlas.recurses() || plan.unmetRights.isLimited(each.peer())) {
                seen.addAll(plan.owners);
            } else if (each.peer() != plan.self) {
                note(each.rule());
            }
        }
    }

    private void note(Rel child, Table.ForeignKey reference) {
        Rel parent = plan.rel(reference.parent());
        int column = reference.columns().getFirst();
        if (plan.owners.contains(parent)
                && reference.parentColumns().equals(parent.table.key())
                && owners[child.index][column] == null
                && child.mayBeUnknown[column]
                && child.table
                        .columns()
                        .get(column)
                        .type()
                        .equals(parent.table.columns().get(parent.key[0]).type())) {
            owners[child.index][column] = parent;
            referredTo.add(parent);
        }
    }

    private void note(Rule rule) {
        List<Integer> computed = Stream.concat(
                        rule.mapping.conditions().stream(),
                        Stream.concat(rule.body.stream(), rule.mapping.head().stream())
                                .flatMap(atom -> atom.terms().stream())
                                .map(Term::value)
                                .filter(term -> !(term instanceof Variable)))
                .map(Expression::slots)
                .flatMap(List::stream)
                .toList();
        Map<Integer, @Nullable Rel> bySlot = new HashMap<>();
        for (Atom atom : rule.body) {
            for (Term term : atom.terms()) {
                Rel owner = ownerOf(plan.rel(atom.table().name()), term.column());
                if (!(term.value() instanceof Variable(int slot)) || computed.contains(slot)) {
                    seen.add(owner);
                } else if (!bySlot.containsKey(slot)) {
                    bySlot.put(slot, owner);
                } else if (!Objects.equals(bySlot.get(slot), owner)) {
                    seen.add(owner);
                    seen.add(bySlot.get(slot));
                }
            }
        }
    }

    /** Whether nothing but fills and neighbours' offers says what the placeholder of a binding stands for. */
    public static boolean isOnlyOffered(State binding) {
        return binding.inputs.stream()
                .allMatch(input ->
                        input.claim().cell(Binding.ID) == null && input.claim().cell(Binding.FOUND) == null);
    }

    /** The table whose ids a column holds, or null. */
    public @Nullable Rel ownerOf(Rel rel, int column) {
        return owners[rel.index][column];
    }

    /** Whether rows refer to a table's ids, and the rules towards other peers only join those with each other, or send them as they are spelled. */
    public boolean areOnlyJoined(Rel owner) {
        return referredTo.contains(owner) && !seen.contains(owner);
    }
}

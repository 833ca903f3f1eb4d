package org.crosswalk.plan;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.value.Expression;

/**
 * Renames ids that are invented on a cycle, so that a row which comes back is recognised. Named by the keys of their
 * body rows, each lap would invent one more.
 */
final class Echoes implements Inventor.Renaming {
    private record Crossing(List<Flows.Column> from, Relation to) {}

    private final Flows flows;
    private final ListMultimap<Crossing, Inventor.Key> inventions = ArrayListMultimap.create();
    private final Set<Identifier> identifiers = new LinkedHashSet<>();
    private final Set<Flows.Column> rooted = new LinkedHashSet<>();

    Echoes(Flows flows, List<Inventor.Key> keys) {
        this.flows = flows;
        keys.forEach(key -> inventions.put(crossing(key), key));
    }

    /** Columns that stand for a key, because a cycle treats them as one. */
    Set<Identifier> identifiers() {
        return identifiers;
    }

    /** The id columns that got {@link Term.Rooted} names. */
    Set<Flows.Column> rooted() {
        return rooted;
    }

    /** The other ids that are invented in its table from the same rows. */
    List<Inventor.Key> siblingsOf(Inventor.Key key) {
        return inventions.get(crossing(key)).stream()
                .filter(other -> !other.equals(key))
                .toList();
    }

    /** The name under which an id of this column comes back to it. */
    Term echoOf(Flows.Column id) {
        return new Term.Rooted(
                Names.Sort.LINKED, Ids.wide(id.relation().name(id.column())), flows.family(id), id.column());
    }

    @Override
    public Term rename(Inventor.Key key) {
        List<Integer> slots = key.term().slots();
        // Two inventions from the same rows are two things, such as a home address and a term address.
        if (slots.isEmpty() || inventions.get(crossing(key)).size() > 1) {
            return key.term();
        }
        if (key.copied().keySet().containsAll(slots)) {
            return byColumns(key, slots);
        }
        if (slots.size() > 1 || !flows.returns(key.body(), slots.getFirst(), key.relation(), key.column())) {
            return key.term();
        }
        Body.Atom owner = key.body().atoms().stream()
                .filter(atom -> atom.key().equals(slots))
                .findFirst()
                .orElse(null);
        if (owner == null) {
            return key.term();
        }
        rooted.add(new Flows.Column(key.relation(), key.column()));
        long family = flows.family(new Flows.Column(owner.relation(), owner.columnOf(slots.getFirst())));
        return new Term.Rooted(
                Names.Sort.LINKED, Ids.wide(key.relation().name(key.column())), family, slots.getFirst());
    }

    private Term byColumns(Inventor.Key key, List<Integer> slots) {
        Map<Integer, Term> values = new TreeMap<>();
        for (int slot : slots) {
            int column = key.copied().getOrDefault(slot, -1);
            if (!flows.returns(key.body(), slot, key.relation(), column)) {
                return key.term();
            }
            values.put(
                    column,
                    new Term.Computed(
                            new Expression.Variable(slot), key.relation().type(column), 0));
        }
        Identifier identifier = new Identifier(key.relation(), key.column(), List.copyOf(values.keySet()));
        identifiers.add(identifier);
        return new Term.Invented(Names.Sort.NAMED, identifier.role(), List.copyOf(values.values()));
    }

    private static Crossing crossing(Inventor.Key key) {
        List<Flows.Column> from = new ArrayList<>();
        key.term().slots().forEach(slot -> from.addAll(Flows.sources(key.body(), slot)));
        return new Crossing(from, key.relation());
    }
}

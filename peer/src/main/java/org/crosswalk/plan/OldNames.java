package org.crosswalk.plan;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Value;

/** Names placeholders as the releases up to format 9 did. Their logs and their clients know rows by these names alone. */
public final class OldNames {
    private record Inventions(Body body, Map<Integer, Term> terms) {}

    private final Catalogue catalogue;
    private final Names names;
    private final Map<Mapping, Inventions> terms = new IdentityHashMap<>();
    private final Map<Relation, Set<Long>> roles = new HashMap<>();
    private Echoes echoes;

    public OldNames(Network network, byte[] networkKey) {
        catalogue = new Catalogue(network);
        names = new Names(networkKey);
    }

    /** The id of the row that has these UNIQUE values. */
    public Value.Placeholder ofCode(String peer, Table table, List<Integer> columns, List<Value> values) {
        return names.name(Names.Sort.NAMED, new Identifier(catalogue.relation(peer, table.name()), table.key().getFirst(), columns).role(), values);
    }

    /** A row may have been named by any of its UNIQUE rules, and by any table that shares its ids. */
    public List<Value> ofRow(String peer, Table table, Value[] row) {
        return roles.computeIfAbsent(catalogue.relation(peer, table.name()), this::rolesInFamily).stream().flatMap(role -> table.uniques().stream()
                .<Value>map(unique -> names.name(Names.Sort.NAMED, role, unique.stream().map(column -> row[column]).toList()))).toList();
    }

    private Set<Long> rolesInFamily(Relation table) {
        return catalogue.relations().stream().filter(other -> !other.table().uniques().isEmpty() && family(other) == family(table))
                .flatMap(other -> other.table().uniques().stream().map(unique -> new Identifier(other, other.table().key().getFirst(), unique).role()))
                .collect(Collectors.toSet());
    }

    private long family(Relation table) {
        return catalogue.drafts().flows.family(new Flows.Column(table, table.table().key().getFirst()));
    }

    /** What stands in a NOT NULL column that a mapping leaves out. */
    public Value ofCell(String peer, Table table, int column, List<Value> key) {
        Term.Invented term = (Term.Invented) Inventor.ofCell(catalogue.relation(peer, table.name()), column, List.of(), false);
        return names.name(term.sort(), term.role(), key);
    }

    /** What a mapping invents for a variable, given the cells of a match by atom and column. */
    public Value ofVariable(Mapping mapping, int slot, BiFunction<Integer, Integer, Value> match) {
        Inventions known = terms.computeIfAbsent(mapping, this::inventions);
        Term term = known.terms.get(slot);
        Value[] slots = new Value[known.body.constants().size()];
        for (int needed : term.slots()) {
            for (int atom = 0; slots[needed] == null; atom++) {
                int column = known.body.atoms().get(atom).columnOf(needed);
                slots[needed] = column < 0 ? null : match.apply(atom, column);
            }
        }
        return term.evaluate(slots, names);
    }

    private Inventions inventions(Mapping mapping) {
        echoes = echoes != null ? echoes : new Echoes(catalogue.drafts().flows, catalogue.drafts().inventedKeys);
        Body body = Body.of(mapping, catalogue);
        Inventor inventor = new Inventor(mapping, body, catalogue, echoes);
        Map<Integer, Term> found = new HashMap<>();
        for (Mapping.Atom atom : mapping.head()) {
            for (Mapping.Term term : atom.terms()) {
                Term made = inventor.term(atom, term);
                if (term.value() instanceof Expression.Variable(int slot)) {
                    found.putIfAbsent(slot, made);
                }
            }
        }
        return new Inventions(body, found);
    }
}

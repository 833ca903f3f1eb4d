package org.crosswalk.model.network;

import java.util.List;
import java.util.function.BiFunction;
import org.crosswalk.model.value.Expression;

/**
 * A tuple-generating rule from one peer's tables to one peer's tables.
 *
 * @param variables the name of each slot; one that no body atom binds is invented, and stands alone in a head term
 * @param body its terms are variables, or literals fitted to their columns
 * @param conditions all must be true; they read only variables of the body
 */
public record Mapping(
        String name,
        String source,
        String target,
        List<String> variables,
        List<Atom> body,
        List<Expression> conditions,
        List<Atom> head) {

    public record Atom(Table table, List<Term> terms) {}

    public record Term(int column, Expression value) {}

    /** What it says, without its names. That stays the same when one of its tables gains a column or a constraint. */
    public Object text() {
        return List.of(conditions, text(body), text(head));
    }

    private static Object text(List<Atom> atoms) {
        return atoms.stream()
                .map(atom -> List.of(atom.table.name(), atom.terms))
                .toList();
    }

    /** The same text for later forms of its tables, which are given by peer and name. */
    public Mapping on(BiFunction<String, String, Table> tables) {
        return new Mapping(
                name, source, target, variables, on(tables, source, body), conditions, on(tables, target, head));
    }

    private static List<Atom> on(BiFunction<String, String, Table> tables, String peer, List<Atom> atoms) {
        return atoms.stream()
                .map(atom -> new Atom(tables.apply(peer, atom.table.name()), atom.terms))
                .toList();
    }
}

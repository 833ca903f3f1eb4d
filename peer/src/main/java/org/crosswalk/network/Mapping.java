package org.crosswalk.network;

import java.util.List;
import org.crosswalk.value.Expression;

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
}

package org.crosswalk.host.definition;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Value;

/** Reads the terms of one mapping's head, and checks that they fill every key. */
final class HeadReader {
    private final Variables variables;
    private final ExpressionReader expressions;
    private final Set<AtomReader.Term> alwaysNull = new HashSet<>();

    HeadReader(Variables variables, ExpressionReader expressions) {
        this.variables = variables;
        this.expressions = expressions;
    }

    void term(AtomReader.Term term, List<Mapping.Term> terms) {
        var name = Variables.alone(term.value());
        Table.Column column = term.column();
        if (name != null && !variables.isBound(name)) {
            Expression invented = variables.standIn(name, term.label(), column == null ? null : column.type(), true);
            terms.add(new Mapping.Term(term.position(), invented));
            return;
        }
        Typed value = name != null ? variables.carried(name) : expressions.read(term.value());
        if (column == null) {
            return;
        }
        value.expectToFit(column.type(), term.label());
        Expression expression = value.expression();
        if (value.isConstant()) {
            Value constant = value.constant(column.type());
            expression = new Expression.Literal(constant);
            if (!constant.isReal()) {
                alwaysNull.add(term);
            }
        }
        terms.add(new Mapping.Term(term.position(), expression));
    }

    void checkKey(AtomReader.Found atom, Problems problems) {
        Table table = atom.table();
        // A misspelt column, which has been reported, may be the very one that is missing.
        if (table == null || atom.terms().stream().anyMatch(term -> term.column() == null)) {
            return;
        }
        for (int position : table.key()) {
            Table.Column column = table.columns().get(position);
            var given = atom.terms().stream()
                    .filter(term -> term.position() == position)
                    .findFirst();
            if (given.map(alwaysNull::contains).orElse(!column.defaultValue().isReal())) {
                problems.add(new Mistake(
                        atom.tree(),
                        "the head can never fill the key of " + Lexemes.name(atom.tree().peer) + "." + table.name()
                                + ": column " + column.name() + (given.isPresent() ? " is NULL" : " is left out")
                                + ". Give it a value, or a fresh variable to invent one, as in " + column.name()
                                + ": new_" + column.name()));
            }
        }
    }
}

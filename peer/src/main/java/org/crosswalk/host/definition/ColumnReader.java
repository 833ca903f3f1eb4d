package org.crosswalk.host.definition;

import java.util.List;
import org.crosswalk.host.definition.syntax.DefinitionParser;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Cast;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Type.Kind;
import org.crosswalk.model.value.Value;

/** Reads the parts of a column's definition that concern no other column: name, type, NOT NULL and DEFAULT. */
final class ColumnReader {
    private ColumnReader() {}

    static Table.Column read(DefinitionParser.ColumnDefinitionContext tree, Problems problems) {
        String name = Lexemes.name(tree.name());
        Type type = TypeNames.type(tree.typeName());
        boolean notNull = false;
        Value defaultValue = null;
        for (DefinitionParser.ColumnConstraintContext constraint : tree.columnConstraint()) {
            notNull |= constraint.NOT() != null;
            if (constraint.DEFAULT() != null && defaultValue != null) {
                problems.add(new Mistake(constraint, "column " + name + " has a second DEFAULT"));
            } else if (constraint.DEFAULT() != null && Generators.calledBy(constraint.value()) == null) {
                try {
                    defaultValue = defaultValue(constraint.value(), name, type);
                } catch (Mistake mistake) {
                    problems.add(mistake);
                }
            }
        }
        return new Table.Column(name, type, notNull, defaultValue == null ? Value.NULL : defaultValue);
    }

    private static Value defaultValue(DefinitionParser.ValueContext tree, String column, Type type) {
        if (tree instanceof DefinitionParser.CallContext call
                && call.expression().isEmpty()) {
            throw notConstant(tree, column);
        }
        Typed value = new ExpressionReader(_ -> {
                    throw notConstant(tree, column);
                })
                .value(tree);
        // Dumps write DEFAULT '0' for a number, and DEFAULT 0 for a boolean.
        boolean spelledOtherwise = value.isQuotedConstant()
                || (type.kind() == Kind.BOOLEAN && List.of("0", "1").contains(Lexemes.excerpt(tree)));
        if (spelledOtherwise && (type.kind().isNumeric() || type.kind() == Kind.BOOLEAN)) {
            Kind kind = type.kind().isNumeric() ? Kind.DECIMAL : Kind.BOOLEAN;
            value = new Typed(new Cast(value.expression(), Type.of(kind)), kind, tree);
        }
        value.expectToFit(type, column);
        return value.constant(type);
    }

    private static Mistake notConstant(DefinitionParser.ValueContext tree, String column) {
        return new Mistake(
                tree,
                "the DEFAULT of column " + column + " must be a constant, a generated id, now() or CURRENT_DATE, and "
                        + Lexemes.excerpt(tree) + " is not");
    }
}

package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;
import org.crosswalk.host.definition.syntax.DefinitionParser;
import org.crosswalk.model.value.Cast;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type;
import org.jspecify.annotations.Nullable;

/** The variables of one mapping: first those that its body binds, then those that its head invents. */
final class Variables {
    static final String ANONYMOUS = "_";

    private final List<String> names = new ArrayList<>();
    private final Map<String, Slot> byName = new HashMap<>();

    private static final class Slot {
        final Expression.Variable variable;
        final boolean invented;

        /** The type of the first column that it stands in, and that column's name. */
        @Nullable
        Type type;

        String column = "";
        boolean mixesNumbers;

        Slot(int index, boolean invented) {
            this.variable = new Expression.Variable(index);
            this.invented = invented;
        }
    }

    /** The name, if the expression is nothing but a name. */
    static DefinitionParser.@Nullable NameContext alone(DefinitionParser.ExpressionContext tree) {
        if (!tree.getStart().equals(tree.getStop())) {
            return null;
        }
        return tree.conjunction(0).negation(0).predicate().value() instanceof DefinitionParser.VariableContext variable
                ? variable.name()
                : null;
    }

    /** Notes that a variable stands by itself in a column. The type is null if that column is unknown. */
    Expression.Variable standIn(DefinitionParser.NameContext name, String column, @Nullable Type type, boolean head) {
        Slot slot = find(name);
        if (slot == null) {
            slot = new Slot(names.size(), head);
            names.add(Lexemes.spelling(name).intern());
            if (!Lexemes.name(name).equals(ANONYMOUS)) {
                byName.put(Lexemes.name(name), slot);
            }
        }
        if (slot.type == null) {
            slot.type = type;
            slot.column = column;
        } else if (type != null && !Typed.joinable(slot.type.kind(), type.kind())) {
            throw new Mistake(
                    name,
                    "type mismatch: variable " + Lexemes.spelling(name) + " stands in " + slot.column + ", which is "
                            + slot.type + ", and in " + column + ", which is " + type);
        } else if (type != null) {
            slot.mixesNumbers |= type.kind().isNumeric() && !type.equals(slot.type);
        }
        return slot.variable;
    }

    /** A variable for a body column that is compared with a computed value. */
    Typed unnamed(Type type, ParserRuleContext source) {
        names.add(ANONYMOUS);
        return new Typed(new Expression.Variable(names.size() - 1), type.kind(), source);
    }

    boolean isBound(DefinitionParser.NameContext name) {
        Slot slot = find(name);
        return slot != null && !slot.invented;
    }

    /** A variable of the body, carried to the head as it is. */
    Typed carried(DefinitionParser.NameContext name) {
        Slot slot = bound(name);
        return new Typed(slot.variable, slot.type == null ? null : slot.type.kind(), name);
    }

    /** A variable of the body inside an expression. */
    Typed operand(DefinitionParser.NameContext name) {
        Slot slot = bound(name);
        // A join may bind it from either column, and g / 2 must not depend on which.
        return slot.mixesNumbers && slot.type != null
                ? new Typed(new Cast(slot.variable, slot.type), slot.type.kind(), name)
                : carried(name);
    }

    private Slot bound(DefinitionParser.NameContext name) {
        Slot slot = find(name);
        if (slot == null || slot.invented) {
            List<String> bound = byName.values().stream()
                    .filter(other -> !other.invented)
                    .map(other -> names.get(other.variable.slot()))
                    .toList();
            throw new Mistake(
                    Lexemes.line(name),
                    "unbound variable " + Lexemes.spelling(name)
                            + ": conditions and computed values can use only the variables of the body's atoms",
                    Lexemes.spelling(name).length() > 2 ? Mistake.nearest(Lexemes.spelling(name), bound) : null);
        }
        return slot;
    }

    private @Nullable Slot find(DefinitionParser.NameContext name) {
        if (name.QUOTED() != null && name.getText().startsWith("\"")) {
            // Read as a variable, campus: "south" would quietly match every campus.
            throw new Mistake(name, "a text takes single quotes, and a variable none: " + name.getText());
        }
        Slot slot = byName.get(Lexemes.name(name));
        if (slot != null && !names.get(slot.variable.slot()).equals(Lexemes.spelling(name))) {
            throw new Mistake(
                    name,
                    "variables " + names.get(slot.variable.slot()) + " and " + Lexemes.spelling(name)
                            + " differ only in letter case; spell them alike, or rename one");
        }
        return slot;
    }

    List<String> names() {
        return List.copyOf(names);
    }
}

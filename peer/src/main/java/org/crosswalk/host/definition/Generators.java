package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.antlr.v4.runtime.tree.ParseTree;
import org.crosswalk.host.definition.syntax.DefinitionParser;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.network.Table.Generator;
import org.crosswalk.model.value.Type;
import org.jspecify.annotations.Nullable;

/** The ways in which SQL's dialects ask for a column's ids to be made, or for the time of its row's insert. */
final class Generators {
    private static final Set<String> UUID_FUNCTIONS =
            Set.of("gen_random_uuid", "uuid_generate_v4", "uuidv4", "uuid", "random_uuid", "newid");
    private static final Set<String> CLOCKS = Set.of(
            "now",
            "current_timestamp",
            "localtimestamp",
            "transaction_timestamp",
            "statement_timestamp",
            "clock_timestamp");
    private static final int UUID_CHARS = 36;

    private Generators() {}

    static @Nullable Generator of(DefinitionParser.ColumnDefinitionContext tree, Table.Column column) {
        List<Generator> asked = new ArrayList<>();
        if (TypeNames.isSerial(tree.typeName().getStart().getText())) {
            asked.add(Generator.IDENTITY);
        }
        boolean hasConstant = false;
        for (DefinitionParser.ColumnConstraintContext constraint : tree.columnConstraint()) {
            if (constraint.identity() != null) {
                asked.add(of(constraint.identity()));
            } else if (constraint.DEFAULT() != null) {
                Generator called = calledBy(constraint.value());
                hasConstant |= called == null;
                if (called != null) {
                    asked.add(called);
                }
            }
        }
        if (asked.isEmpty()) {
            return null;
        }
        if (asked.size() > 1 || hasConstant) {
            throw new Mistake(
                    tree, "column " + column.name() + " is generated, so it can have no other DEFAULT or IDENTITY");
        }
        checkType(tree, column, asked.getFirst());
        return asked.getFirst();
    }

    /** The generator that a DEFAULT calls, perhaps in parentheses or under a cast, if it calls one. */
    static @Nullable Generator calledBy(DefinitionParser.ValueContext value) {
        return switch (value) {
            case DefinitionParser.PostfixCastContext cast -> castTo(cast.typeName(), calledBy(cast.value()));
            case DefinitionParser.ParenthesizedContext group -> calledBy(group.expression());
            case DefinitionParser.CastContext cast -> castTo(cast.typeName(), calledBy(cast.expression()));
            case DefinitionParser.VariableContext word -> clock(word.getText().toLowerCase(Locale.ROOT));
            case DefinitionParser.CallContext call -> {
                String name = call.WORD().getText().toLowerCase(Locale.ROOT);
                if (UUID_FUNCTIONS.contains(name) && call.expression().isEmpty()) {
                    yield Generator.UUID;
                }
                yield name.equals("nextval") ? Generator.IDENTITY : clock(name);
            }
            default -> null;
        };
    }

    private static @Nullable Generator clock(String name) {
        if (name.equals("current_date")) {
            return Generator.TODAY;
        }
        return CLOCKS.contains(name) ? Generator.NOW : null;
    }

    private static @Nullable Generator castTo(DefinitionParser.TypeNameContext type, @Nullable Generator generator) {
        boolean isDay = generator == Generator.NOW && type.getStart().getText().equalsIgnoreCase("date");
        return isDay ? Generator.TODAY : generator;
    }

    private static @Nullable Generator calledBy(ParseTree expression) {
        ParseTree inner = expression;
        while (!(inner instanceof DefinitionParser.ValueContext) && inner.getChildCount() == 1) {
            inner = inner.getChild(0);
        }
        return inner instanceof DefinitionParser.ValueContext value ? calledBy(value) : null;
    }

    private static Generator of(DefinitionParser.IdentityContext identity) {
        if (identity.computed != null) {
            throw new Mistake(
                    identity,
                    "a column that is GENERATED from an expression is not supported; compute it in a query or a mapping");
        }
        return identity.ALWAYS() == null ? Generator.IDENTITY : Generator.IDENTITY_ALWAYS;
    }

    private static void checkType(
            DefinitionParser.ColumnDefinitionContext tree, Table.Column column, Generator generator) {
        Type type = column.type();
        if (generator.isClock() && type.kind() != Type.Kind.DATE && type.kind() != Type.Kind.TIMESTAMP) {
            throw new Mistake(
                    tree,
                    "column " + column.name() + " gets the time, so it must be a DATE or a TIMESTAMP, not " + type);
        }
        if (generator.isInteger() && type.kind() != Type.Kind.INTEGER) {
            throw new Mistake(
                    tree,
                    "column " + column.name() + " is numbered by the peer, so it must be an INTEGER, not " + type);
        }
        if (generator == Generator.UUID
                && (type.kind() != Type.Kind.TEXT || (type.size() > 0 && type.size() < UUID_CHARS))) {
            throw new Mistake(
                    tree,
                    "column " + column.name() + " gets a UUID, so it must be a UUID or a text of " + UUID_CHARS
                            + " characters, not " + type);
        }
    }
}

package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.crosswalk.host.definition.syntax.DefinitionParser;
import org.crosswalk.model.value.Case;
import org.crosswalk.model.value.Cast;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Junction;
import org.crosswalk.model.value.Operator;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Type.Kind;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.jspecify.annotations.Nullable;

/** Turns the tree of an expression into an {@link Expression}, and checks its types on the way. */
final class ExpressionReader {
    /** IN and BETWEEN repeat their subject, so nesting them multiplies the work of every evaluation. */
    private static final int MAX_SIZE = 10 * Statements.MAX_TOKENS;

    private final Function<DefinitionParser.NameContext, Typed> scope;
    private int depth;

    /** The scope gives what a name stands for: a column in a CHECK, a variable in a mapping. */
    ExpressionReader(Function<DefinitionParser.NameContext, Typed> scope) {
        this.scope = scope;
    }

    Typed read(DefinitionParser.ExpressionContext tree) {
        return junction(true, tree.conjunction().stream().map(this::conjunction).toList(), tree);
    }

    private Typed conjunction(DefinitionParser.ConjunctionContext tree) {
        return junction(false, tree.negation().stream().map(this::negation).toList(), tree);
    }

    private static Typed junction(boolean decisive, List<Typed> parts, ParserRuleContext tree) {
        if (parts.size() == 1) {
            return parts.getFirst();
        }
        List<Expression> conditions =
                parts.stream().map(part -> part.expect(Kind.BOOLEAN)).toList();
        return new Typed(new Junction(decisive, conditions), Kind.BOOLEAN, tree);
    }

    private Typed negation(DefinitionParser.NegationContext tree) {
        if (tree.NOT() != null) {
            return negated(tree.NOT(), negation(tree.negation()));
        }
        DefinitionParser.PredicateContext predicate = tree.predicate();
        Typed subject = value(predicate.value());
        return predicate.test() == null ? subject : test(subject, predicate.test(), predicate);
    }

    private Typed test(Typed subject, DefinitionParser.TestContext test, ParserRuleContext whole) {
        Typed result = switch (test) {
            case DefinitionParser.ComparisonContext comparison ->
                binary(Functions.sign(comparison.op.getText()), subject, comparison.value(), whole);
            case DefinitionParser.LikeContext like -> binary(Operator.LIKE, subject, like.value(), whole);
            case DefinitionParser.InListContext in ->
                junction(
                        true,
                        in.value().stream()
                                .map(item -> binary(Operator.EQUAL, subject, item, whole))
                                .toList(),
                        whole);
            case DefinitionParser.BetweenContext between ->
                junction(
                        false,
                        List.of(
                                binary(Operator.GREATER_OR_EQUAL, subject, between.value(0), whole),
                                binary(Operator.LESS_OR_EQUAL, subject, between.value(1), whole)),
                        whole);
            default -> Functions.apply(Operator.IS_NULL, List.of(subject), whole);
        };
        return negated(test.getToken(DefinitionParser.NOT, 0), bounded(result));
    }

    private static Typed negated(@Nullable TerminalNode not, Typed condition) {
        return not == null ? condition : Functions.apply(Operator.NOT, List.of(condition), condition.source());
    }

    private Typed binary(Operator operator, Typed left, DefinitionParser.ValueContext right, ParserRuleContext whole) {
        return Functions.apply(operator, List.of(left, value(right)), whole);
    }

    Typed value(DefinitionParser.ValueContext tree) {
        try {
            if (depth++ > StatementParser.MAX_DEPTH) {
                throw StatementParser.tooDeep(tree.getStart());
            }
            return switch (tree) {
                case DefinitionParser.LiteralContext _ -> Typed.literal(Lexemes.literal(tree.getStart()), tree);
                case DefinitionParser.TypedLiteralContext _ -> {
                    Type type = Type.of(TypeNames.kind(tree.getStart()));
                    yield Typed.literal(type.fit(Lexemes.literal(tree.getStop())), tree);
                }
                case DefinitionParser.VariableContext variable -> scope.apply(variable.name());
                case DefinitionParser.ParenthesizedContext group -> read(group.expression());
                case DefinitionParser.CallContext call ->
                    Functions.apply(
                            Functions.function(call),
                            call.expression().stream().map(this::read).toList(),
                            call);
                case DefinitionParser.CaseContext choice -> bounded(choice(choice));
                case DefinitionParser.CastContext cast -> cast(read(cast.expression()), cast.typeName(), cast);
                case DefinitionParser.PostfixCastContext cast -> cast(value(cast.value()), cast.typeName(), cast);
                case DefinitionParser.SignedContext signed ->
                    binary(
                            Functions.sign(signed.op.getText()),
                            Typed.literal(new Value.Int(0), signed),
                            signed.value(),
                            signed);
                case DefinitionParser.BinaryContext pair ->
                    binary(Functions.sign(pair.op.getText()), value(pair.value(0)), pair.value(1), pair);
                default -> throw new IllegalArgumentException("the grammar has no " + tree.getClass());
            };
        } catch (ValueException e) {
            throw new Mistake(tree, String.valueOf(e.getMessage()));
        } finally {
            depth--;
        }
    }

    private Typed choice(DefinitionParser.CaseContext tree) {
        Typed subject = tree.subject == null ? null : read(tree.subject);
        List<Expression> conditions = new ArrayList<>();
        List<Typed> results = new ArrayList<>();
        for (DefinitionParser.BranchContext branch : tree.branch()) {
            Typed when = read(branch.expression(0));
            conditions.add((subject == null ? when : Functions.apply(Operator.EQUAL, List.of(subject, when), branch))
                    .expect(Kind.BOOLEAN));
            results.add(read(branch.expression(1)));
        }
        results.add(tree.otherwise == null ? Typed.literal(Value.NULL, tree) : read(tree.otherwise));
        Kind kind = Functions.commonKind(results);
        List<Case.Branch> branches = new ArrayList<>();
        for (int i = 0; i < conditions.size(); i++) {
            branches.add(new Case.Branch(conditions.get(i), results.get(i).as(kind)));
        }
        return new Typed(new Case(List.copyOf(branches), results.getLast().as(kind)), kind, tree);
    }

    private static Typed cast(Typed operand, DefinitionParser.TypeNameContext name, ParserRuleContext tree) {
        Type type = TypeNames.type(name);
        if (!operand.canCastTo(type.kind())) {
            throw new Mistake(tree, "type mismatch: " + operand.kind() + " cannot be cast to " + type);
        }
        return new Typed(new Cast(operand.expression(), type), type.kind(), tree);
    }

    private static Typed bounded(Typed typed) {
        if (budgetLeft(typed.expression(), MAX_SIZE) < 0) {
            throw new Mistake(typed.source(), "written out, an expression may have " + MAX_SIZE + " parts");
        }
        return typed;
    }

    private static int budgetLeft(Expression expression, int budget) {
        int left = budget - 1;
        for (Expression operand : expression.operands()) {
            left = left < 0 ? left : budgetLeft(operand, left);
        }
        return left;
    }
}

package org.crosswalk.model.network;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.value.Call;
import org.crosswalk.model.value.Case;
import org.crosswalk.model.value.Cast;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Junction;
import org.crosswalk.model.value.Operator;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.crosswalk.model.value.Values;

/** Whether a condition is true wherever some others are. In doubt the answer is no. */
final class Implication {
    private static final Set<Operator> BY_ORDER = EnumSet.of(
            Operator.EQUAL,
            Operator.NOT_EQUAL,
            Operator.LESS,
            Operator.LESS_OR_EQUAL,
            Operator.GREATER,
            Operator.GREATER_OR_EQUAL,
            Operator.IS_NULL);

    private Implication() {}

    static boolean holds(List<Expression> premises, Expression condition) {
        List<Expression> given = premises.stream().flatMap(Implication::parts).toList();
        return parts(condition).allMatch(part -> follows(given, part));
    }

    private static Stream<Expression> parts(Expression condition) {
        return condition instanceof Junction(boolean isOr, List<Expression> operands) && !isOr
                ? operands.stream().flatMap(Implication::parts)
                : Stream.of(condition);
    }

    private static boolean follows(List<Expression> given, Expression condition) {
        if (given.contains(condition)) {
            return true;
        }
        if (condition.slots().isEmpty()) {
            return isTrue(condition, Value.NULL);
        }
        if (condition.slots().size() == 1 && goesByOrder(condition)) {
            return followsByOrder(
                    Junction.and(given.stream()
                            .filter(premise -> premise.slots().equals(condition.slots()) && goesByOrder(premise))
                            .toList()),
                    condition);
        }
        return condition instanceof Junction either
                && either.operands().stream().anyMatch(part -> holds(given, part));
    }

    /** Whether it only compares variables and constants. */
    private static boolean goesByOrder(Expression condition) {
        if (condition instanceof Call call && BY_ORDER.contains(call.operator())) {
            return call.operands().stream()
                    .allMatch(side -> side instanceof Expression.Variable
                            || (side instanceof Expression.Literal(Value value) && value.isReal()));
        }
        boolean isLogic =
                condition instanceof Junction || (condition instanceof Call call && call.operator() == Operator.NOT);
        return isLogic && condition.operands().stream().allMatch(Implication::goesByOrder);
    }

    /** All values between two neighbouring constants fare alike. So the constants become 1, 3, 5 and so on, and each number is tried. */
    private static boolean followsByOrder(Expression premise, Expression condition) {
        Set<Value> distinct = new TreeSet<>(Values::compare);
        Stream.of(premise, condition).flatMap(Implication::constants).forEach(distinct::add);
        List<Value> sorted = new ArrayList<>(distinct);
        UnaryOperator<Expression> ranked = leaf -> leaf instanceof Expression.Literal(Value value)
                ? new Expression.Literal(
                        new Value.Int(2L * Collections.binarySearch(sorted, value, Values::compare) + 1))
                : new Expression.Variable(0);
        Expression before = replaceLeaves(premise, ranked);
        Expression after = replaceLeaves(condition, ranked);
        return Stream.concat(
                        Stream.of(Value.NULL, new Value.Placeholder(0, 0)),
                        IntStream.rangeClosed(0, 2 * sorted.size()).mapToObj(Value.Int::new))
                .allMatch(value -> !isTrue(before, value) || isTrue(after, value));
    }

    private static Stream<Value> constants(Expression expression) {
        return expression instanceof Expression.Literal(Value value)
                ? Stream.of(value)
                : expression.operands().stream().flatMap(Implication::constants);
    }

    private static boolean isTrue(Expression condition, Value only) {
        try {
            return condition.evaluate(new Value[] {only}).equals(new Value.Bool(true));
        } catch (ValueException _) {
            return false;
        }
    }

    /** The same expression over other variables and constants. */
    static Expression replaceLeaves(Expression expression, UnaryOperator<Expression> replacement) {
        List<Expression> inner = expression.operands().stream()
                .map(operand -> replaceLeaves(operand, replacement))
                .toList();
        return switch (expression) {
            case Expression.Literal _, Expression.Variable _ -> replacement.apply(expression);
            case Call call -> new Call(call.operator(), inner);
            case Junction junction -> new Junction(junction.decisive(), inner);
            case Cast cast -> new Cast(inner.getFirst(), cast.type());
            case Case _ ->
                new Case(
                        IntStream.range(0, inner.size() / 2)
                                .mapToObj(i -> new Case.Branch(inner.get(2 * i), inner.get(2 * i + 1)))
                                .toList(),
                        inner.getLast());
        };
    }
}

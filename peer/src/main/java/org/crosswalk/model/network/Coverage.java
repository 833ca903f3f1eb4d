package org.crosswalk.model.network;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.value.Call;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Operator;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Whether other mappings give every row and column that an old one gave. Another fires wherever the old one did if each atom of its
 * body can be laid on one of the old body, so that its conditions follow from the old ones. In doubt the answer is no.
 */
public final class Coverage {
    /** A body that names one table many times can be laid on another in very many ways. */
    private static final int MAX_TRIES = 10_000;

    private final Mapping old;

    /** What the old body has in every column of each atom. One that it leaves out gets a variable of its own. */
    private final List<List<Expression>> cells = new ArrayList<>();

    /** The head atoms of the others, in the old variables. A term that they invent is null. */
    private final List<Head> heads = new ArrayList<>();

    private int tries;

    private record Head(String table, Map<Integer, @Nullable Expression> terms) {}

    private Coverage(Mapping old) {
        this.old = old;
        int slot = old.variables().size();
        for (Mapping.Atom atom : old.body()) {
            List<Expression> row = new ArrayList<>();
            for (int column = 0; column < atom.table().columns().size(); column++) {
                row.add(new Expression.Variable(slot++));
            }
            atom.terms().forEach(term -> row.set(term.column(), term.value()));
            cells.add(row);
        }
    }

    /** The others must have the old one's source and target. */
    public static boolean isCovered(Mapping old, List<Mapping> others) {
        return old.conditions().contains(new Expression.Literal(new Value.Bool(false)))
                || old.head().stream().allMatch(of(old, others)::isGiven);
    }

    /** The columns of an old head in which the others give something in place of its formula, or of the default. */
    public static List<Integer> computedAnew(Mapping old, Mapping.Atom atom, List<Mapping> others) {
        Coverage coverage = of(old, others);
        List<Head> same = coverage.withTheKeyOf(atom);
        Map<Integer, Expression> before = new HashMap<>();
        atom.terms().forEach(term -> before.put(term.column(), term.value()));
        return IntStream.range(0, atom.table().columns().size())
                .filter(column -> before.get(column) instanceof Expression term
                        ? !coverage.isInvented(term)
                        : atom.table().columns().get(column).defaultValue().isReal())
                .filter(column -> !same.isEmpty()
                        && same.stream()
                                .noneMatch(head -> Objects.equals(head.terms().get(column), before.get(column))))
                .boxed()
                .toList();
    }

    private static Coverage of(Mapping old, List<Mapping> others) {
        Coverage coverage = new Coverage(old);
        others.forEach(other -> coverage.lay(other, 0, Map.of(), List.of()));
        return coverage;
    }

    /**
     * Lays the other's body on the old one, from this atom on, and notes its head for each way that fits.
     *
     * @param meanings what its variables stand for so far
     * @param demands what its joins and constants so far ask of the old variables
     */
    private void lay(Mapping other, int index, Map<Integer, Expression> meanings, List<Expression> demands) {
        if (index == other.body().size()) {
            if (Stream.concat(
                            demands.stream(),
                            other.conditions().stream().map(condition -> translated(condition, meanings)))
                    .allMatch(condition -> Implication.holds(old.conditions(), condition))) {
                other.head().forEach(atom -> heads.add(head(atom, meanings)));
            }
            return;
        }
        Mapping.Atom atom = other.body().get(index);
        for (int place = 0; place < cells.size(); place++) {
            if (old.body().get(place).table().name().equals(atom.table().name()) && tries++ < MAX_TRIES) {
                Map<Integer, Expression> known = new HashMap<>(meanings);
                List<Expression> asked = new ArrayList<>(demands);
                for (Mapping.Term term : atom.terms()) {
                    Expression cell = cell(place, term.column());
                    Expression wanted = term.value() instanceof Expression.Variable(int slot)
                            ? known.computeIfAbsent(slot, _ -> cell)
                            : term.value();
                    if (!wanted.equals(cell)) {
                        asked.add(new Call(Operator.EQUAL, cell, wanted));
                    }
                }
                lay(other, index + 1, known, asked);
            }
        }
    }

    /** A column that the table has gained gets a variable below zero, which nothing old can name. */
    private Expression cell(int place, int column) {
        List<Expression> row = cells.get(place);
        return column < row.size() ? row.get(column) : new Expression.Variable(-(column * cells.size() + place));
    }

    private static Head head(Mapping.Atom atom, Map<Integer, Expression> meanings) {
        Map<Integer, @Nullable Expression> terms = new HashMap<>();
        for (Mapping.Term term : atom.terms()) {
            boolean isInvented = !meanings.keySet().containsAll(term.value().slots());
            terms.put(term.column(), isInvented ? null : translated(term.value(), meanings));
        }
        return new Head(atom.table().name(), terms);
    }

    static Expression translated(Expression expression, Map<Integer, Expression> meanings) {
        return Implication.replaceLeaves(
                expression,
                leaf -> leaf instanceof Expression.Variable(int slot)
                        ? Objects.requireNonNull(meanings.get(slot))
                        : leaf);
    }

    /** The row must keep its key. Another column may be computed in a new way. */
    private boolean isGiven(Mapping.Atom atom) {
        List<Head> same = withTheKeyOf(atom);
        return !same.isEmpty()
                && atom.terms().stream()
                        .filter(term -> !isInvented(term.value()))
                        .allMatch(term -> same.stream()
                                .map(head -> head.terms().get(term.column()))
                                .anyMatch(value -> value != null && keeps(value, term.value())));
    }

    private List<Head> withTheKeyOf(Mapping.Atom atom) {
        return heads.stream()
                .filter(head -> head.table().equals(atom.table().name()))
                .filter(head -> atom.terms().stream()
                        .filter(term ->
                                !isInvented(term.value()) && atom.table().key().contains(term.column()))
                        .allMatch(term -> term.value().equals(head.terms().get(term.column()))))
                .toList();
    }

    /** The new formula reads all that the old one did, and has no further way to come out as NULL. A constant was entered by nobody. */
    private boolean keeps(Expression now, Expression before) {
        return before.slots().isEmpty()
                || now.equals(before)
                || (now.slots().containsAll(before.slots())
                        && now.slots().stream().allMatch(slot -> before.slots().contains(slot) || isNeverNull(slot))
                        && !hasNull(now));
    }

    private boolean isNeverNull(int slot) {
        return IntStream.range(0, cells.size()).anyMatch(place -> {
            int column = cells.get(place).indexOf(new Expression.Variable(slot));
            return column >= 0
                    && old.body().get(place).table().columns().get(column).notNull();
        });
    }

    /** A CASE without ELSE has one too. */
    private static boolean hasNull(Expression formula) {
        Expression unknown = new Expression.Literal(Value.NULL);
        return !formula.equals(
                Implication.replaceLeaves(formula, leaf -> leaf.equals(unknown) ? new Expression.Variable(0) : leaf));
    }

    private boolean isInvented(Expression value) {
        return value instanceof Expression.Variable && cells.stream().noneMatch(row -> row.contains(value));
    }
}

package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Expression.Variable;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.jspecify.annotations.Nullable;

/** Rows that satisfy a mapping's body, one for each atom. It is broken if a condition cannot be computed. */
record Match(Join join, Image[] rows, Value[] slots, boolean isBroken) {
    private static final Value NOT_COMPUTED = Unknown.ERROR.like(new Value.Placeholder(0, -1), 0);

    /** All matches with this driver. For a ghost, a parent that {@code tables} lacks may be in {@code spare}, which is otherwise null. */
    static List<Match> all(Join join, Image driver, Tables tables, @Nullable Tables spare) {
        List<Image> drivers = Deduction.asSpelled(join.rule, List.of(driver), tables);
        if (join.sieve != null && drivers.size() == 1 && !join.sieve.mayPass(drivers.getFirst(), tables)) {
            return List.of();
        }
        List<Match> found = new ArrayList<>(1);
        Match empty = new Match(
                join,
                new Image[join.rule.body.size()],
                new Value[join.rule.mapping.variables().size()],
                false);
        for (Image row : drivers) {
            if (empty.with(join.start, row) instanceof Match start) {
                start.complete(0, tables, spare, found);
            }
        }
        return found;
    }

    /** With this row as that atom, or null if it does not fit. */
    private @Nullable Match with(int atom, Image row) {
        Value[] more = slots.clone();
        for (Term term : join.rule.terms[atom]) {
            Value value = row.values()[term.column()];
            if (term.value() instanceof Variable(int slot) && more[slot] == null) {
                more[slot] = value;
            } else if (!joins(value, term.value().evaluate(more))) {
                return null;
            }
        }
        Match next = new Match(join, rows.clone(), more, false);
        next.rows[atom] = row;
        return next;
    }

    /** With other images of the same rows, or null if those do not match. */
    @Nullable
    Match seenAs(Image[] others) {
        Match match = new Match(join, others, new Value[slots.length], false);
        for (int atom = 0; atom < others.length && match != null; atom++) {
            match = match.with(atom, others[atom]);
        }
        return match != null && Boolean.TRUE.equals(passes(match.slots)) ? match : null;
    }

    private static boolean joins(Value one, Value other) {
        return !(one instanceof Value.Null)
                && (one.equals(other)
                        || (!(one instanceof Value.Text) && Rel.comparable(one).equals(Rel.comparable(other))));
    }

    private void complete(int next, Tables tables, @Nullable Tables spare, List<Match> found) {
        if (next == join.steps.size()) {
            Boolean passes = passes(slots);
            if (passes == null || passes) {
                found.add(passes == null ? new Match(join, rows, slots, true) : this);
            }
            return;
        }
        if (Boolean.FALSE.equals(passes(join.decidable.get(next), slots))) {
            return;
        }
        Join.Step step = join.steps.get(next);
        Value[] values = new Value[step.probes().size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = step.access().probe(i, compute(step.probes().get(i), slots));
            if (values[i] instanceof Value.Null) {
                return;
            }
        }
        List<Image> candidates = find(step, List.of(values), tables);
        for (Image row : candidates.isEmpty() && spare != null && spare != tables && join.rule.isImplied[step.atom()]
                ? find(step, List.of(values), spare)
                : candidates) {
            boolean isOthersGuard = next == 0
                    && join.guard != null
                    && !row.values()[join.guard.constantColumn()].equals(join.guardConstant);
            if (!isOthersGuard && with(step.atom(), row) instanceof Match more) {
                more.complete(next + 1, tables, spare, found);
            }
        }
    }

    private List<Image> find(Join.Step step, List<Value> values, Tables tables) {
        List<Image> live = Deduction.asSpelled(join.rule, tables.find(step.access(), values), tables);
        boolean isMissing = join.lingers[step.atom()]
                && (step.access().isKey()
                        ? live.isEmpty()
                        : live.stream()
                                .noneMatch(
                                        row -> row.at(step.access().columns()).equals(values)));
        return !isMissing
                ? live
                : tables.lingering(step.access(), values) instanceof Image parent ? List.of(parent) : List.of();
    }

    /** Null if that cannot be computed. */
    @Nullable
    Boolean passes(Value[] values) {
        return passes(join.rule.mapping.conditions(), values);
    }

    private static @Nullable Boolean passes(List<Expression> conditions, Value[] values) {
        Boolean verdict = true;
        for (int i = 0; i < conditions.size(); i++) {
            Value result = compute(conditions.get(i), values);
            if (NOT_COMPUTED.equals(result)) {
                verdict = null;
            } else if (!(result instanceof Value.Bool(boolean holds) && holds)) {
                return false;
            }
        }
        return verdict;
    }

    static Value compute(Expression term, Value[] slots) {
        try {
            return term.evaluate(slots);
        } catch (ValueException _) {
            return NOT_COMPUTED;
        }
    }
}

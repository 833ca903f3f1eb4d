package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Body;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/** One way to meet the reads of one cell of a rule: the entries that were read, the carrier first, and the slots. */
record Match(Rule.Cell cell, List<Entry> read, List<@Nullable Value> slots) {
    /** Tries every choice of body rows, and in them every choice of passing entries. */
    static List<Match> all(Site site, Rule rule, Runnable onTry) {
        List<Match> found = new ArrayList<>();
        for (Choice choice : choices(site, rule.body(), onTry)) {
            for (Rule.Cell cell : rule.cells()) {
                Stream<Match> matches = Stream.of(new Match(cell, List.of(), choice.slots()));
                for (Rule.Read next : cell.reads()) {
                    matches = matches.flatMap(
                            match -> match.meet(rule, next, choice.rows().get(next.atom()), onTry));
                }
                matches.filter(match -> rule.body().conditions().stream().allMatch(match::isTrue))
                        .forEach(found::add);
            }
        }
        return found;
    }

    Entry carrier() {
        return read.getFirst();
    }

    Value[] values() {
        return slots.toArray(new Value[0]);
    }

    List<Value> valuesOf(List<Integer> wanted) {
        return wanted.stream()
                .map(slot -> Objects.requireNonNull(slots.get(slot)))
                .toList();
    }

    /** A row for each atom so far, whose keys agree. */
    private record Choice(List<Row> rows, List<@Nullable Value> slots) {}

    private static List<Choice> choices(Site site, Body body, Runnable onTry) {
        List<Choice> choices = List.of(new Choice(List.of(), body.constants()));
        for (Body.Atom atom : body.atoms()) {
            List<Choice> longer = new ArrayList<>();
            for (Row row : site.rows(RowId.Kind.TABLE, atom.relation())) {
                for (Choice choice : choices) {
                    onTry.run();
                    List<@Nullable Value> slots = new ArrayList<>(choice.slots());
                    List<Integer> columns = atom.relation().table().key();
                    if (IntStream.range(0, columns.size())
                            .allMatch(i -> bind(
                                    body,
                                    slots,
                                    atom.key().get(i),
                                    atom.relation().type(columns.get(i)),
                                    row.id().key().get(i)))) {
                        longer.add(new Choice(with(choice.rows(), row), slots));
                    }
                }
            }
            choices = longer;
        }
        return choices;
    }

    private Stream<Match> meet(Rule rule, Rule.Read next, Row row, Runnable onTry) {
        boolean isExistence = next.column() == Relation.EXISTS;
        if (!read.isEmpty()
                && carrier().patch()
                && isExistence
                && next.atom() == cell.carrier().atom()) {
            return Stream.of(this);
        }
        List<Entry> passing = new ArrayList<>(read.isEmpty() ? row.carriers() : row.joinable());
        if (!read.isEmpty() && carrier().kind() == Entry.Kind.ERASE && isExistence) {
            row.carriers().stream().filter(Entry::isMarker).forEach(passing::add);
        }
        List<Match> met = new ArrayList<>();
        for (Entry entry : passing) {
            if (entry.column() != next.column()) {
                continue;
            }
            onTry.run();
            boolean failed = entry.kind() == Entry.Kind.FAILED;
            List<@Nullable Value> bound = new ArrayList<>(slots);
            boolean meets;
            if (isExistence) {
                meets = !failed || read.isEmpty();
            } else if (failed) {
                bound.set(next.slot(), entry.value());
                meets = !rule.structural().get(next.slot());
            } else {
                Type type = rule.body().atoms().get(next.atom()).relation().type(next.column());
                meets = bind(rule.body(), bound, next.slot(), type, entry.value());
            }
            if (meets) {
                met.add(new Match(cell, with(read, entry), bound));
            }
        }
        return met.stream();
    }

    /** Puts the value of a column of this type in a slot, and says whether the two agree. */
    private static boolean bind(Body body, List<@Nullable Value> slots, int slot, Type type, Value value) {
        Type wanted = Objects.requireNonNull(body.type(slot));
        Value fitted;
        try {
            fitted = wanted.equals(type) ? value : wanted.fit(value);
        } catch (ValueException _) {
            return false;
        }
        Value earlier = slots.set(slot, fitted);
        return Values.compare(fitted, value) == 0
                && !(value instanceof Value.Null && body.isJoined(slot))
                && (earlier == null || earlier.equals(fitted));
    }

    private boolean isTrue(Expression condition) {
        try {
            return condition.evaluate(values()).equals(Entry.TRUE);
        } catch (ValueException _) {
            return false;
        }
    }

    private static <T> List<T> with(List<T> list, T last) {
        List<T> longer = new ArrayList<>(list);
        longer.add(last);
        return longer;
    }
}

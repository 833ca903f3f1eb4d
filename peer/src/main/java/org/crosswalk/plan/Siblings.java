package org.crosswalk.plan;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosswalk.value.Call;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Operator;
import org.crosswalk.value.Value;

/**
 * Recognises rows that come back round a cycle where several are invented from one, as a written and an oral mark are from an exam.
 * Constants tell them apart, so a row that has those offers its id to the placeholder that it would come back with.
 */
record Siblings(Drafts drafts, Echoes echoes) {
    List<Rule> offers(String peer) {
        return drafts.inventedKeys.stream()
                .filter(key -> key.relation().peer().equals(peer) && isKnownAgain(key))
                .map(this::offer)
                .toList();
    }

    private boolean isKnownAgain(Inventor.Key key) {
        List<Integer> slots = key.term().slots();
        List<Inventor.Key> others = echoes.siblingsOf(key);
        return !others.isEmpty()
                && !slots.isEmpty()
                && key.relation().table().key().size() == 1
                && slots.stream()
                        .allMatch(slot -> key.copied().containsKey(slot)
                                && drafts.flows.returns(
                                        key.body(),
                                        slot,
                                        key.relation(),
                                        key.copied().getOrDefault(slot, -1)))
                && others.stream().allMatch(other -> differ(constants(key), constants(other)));
    }

    private static boolean differ(Map<Integer, Value> one, Map<Integer, Value> other) {
        return one.entrySet().stream()
                .anyMatch(constant ->
                        !constant.getValue().equals(other.getOrDefault(constant.getKey(), constant.getValue())));
    }

    /** By column. */
    private Map<Integer, Value> constants(Inventor.Key key) {
        Map<Integer, Value> constants = new TreeMap<>();
        for (Head head : drafts.byBody.getOrDefault(key.body(), List.of())) {
            if (head.relation().equals(key.relation()) && head.key().equals(List.of(key.term()))) {
                head.terms().forEach((column, term) -> {
                    if (!head.isStopgap(column)
                            && term instanceof Term.Computed(Expression.Literal(Value value), var type, var _)
                            && value.isReal()) {
                        constants.put(column, type.fitOrKeep(value));
                    }
                });
            }
        }
        return constants;
    }

    /** Its slots are the table's columns. */
    private Rule offer(Inventor.Key key) {
        Map<Integer, Value> constants = constants(key);
        Value[] slots = new Value[key.relation().table().columns().size()];
        constants.forEach((column, value) -> slots[column] = value);
        List<Term> arguments = key.term().arguments().stream()
                .map(Term.Computed.class::cast)
                .<Term>map(argument -> new Term.Computed(
                        new Expression.Variable(
                                key.copied().getOrDefault(argument.slots().getFirst(), -1)),
                        argument.type(),
                        0))
                .toList();
        List<Body.Use> cells = Stream.concat(Term.slotsOf(arguments).stream(), constants.keySet().stream())
                .map(column -> new Body.Use(column, column))
                .toList();
        Expression id = new Expression.Variable(key.column());
        // A placeholder is not known to equal itself. One whose row has been edited must not merge with another's.
        Expression isReal = new Call(Operator.EQUAL, List.of(id, id));
        Body body = new Body(
                List.of(new Body.Atom(key.relation(), List.of(key.column()), cells)),
                List.of(isReal),
                Arrays.asList(slots));
        return Rules.offer(
                body,
                key.column(),
                new Term.Invented(key.term().sort(), key.term().role(), arguments),
                Offer.BINDING);
    }
}

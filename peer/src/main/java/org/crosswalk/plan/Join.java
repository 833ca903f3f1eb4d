package org.crosswalk.plan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The order in which to find the rows of a body once some slots are bound, and how to look each of them up. */
public record Join(List<Lookup> lookups) {
    /**
     * Either the rows whose key starts with {@code keyColumns} bound columns, or, if {@code column} is not -1, those that
     * an index lists under the value of {@code slot}.
     */
    public record Lookup(int atom, int keyColumns, int column, int slot) {}

    private record Choice(Lookup lookup, int worth) {}

    /** The join that starts from a row of one atom. */
    public static Join from(Rule rule, int atom) {
        List<Integer> bound = rule.body()
                .atoms()
                .get(atom)
                .slots()
                .filter(rule.structural()::get)
                .toList();
        return plan(rule, bound, atom);
    }

    /** The join that finds all matches with given values in these slots. */
    public static Join within(Rule rule, List<Integer> slots) {
        return plan(rule, slots, -1);
    }

    private static Join plan(Rule rule, Collection<Integer> slots, int start) {
        Body body = rule.body();
        BitSet bound = new BitSet();
        slots.forEach(bound::set);
        IntStream.range(0, body.constants().size())
                .filter(s -> body.constants().get(s) != null)
                .forEach(bound::set);
        List<Integer> left = new ArrayList<>(IntStream.range(0, body.atoms().size())
                .filter(i -> i != start)
                .boxed()
                .toList());
        List<Lookup> lookups = new ArrayList<>();
        while (!left.isEmpty()) {
            Lookup next = left.stream()
                    .map(atom -> best(body, atom, bound))
                    .max(Comparator.comparingInt(Choice::worth))
                    .orElseThrow()
                    .lookup();
            lookups.add(next);
            left.remove(Integer.valueOf(next.atom()));
            body.atoms().get(next.atom()).slots().filter(rule.structural()::get).forEach(bound::set);
        }
        return new Join(List.copyOf(lookups));
    }

    /** With no statistics, a variable is taken to select few rows and a constant many. */
    private static Choice best(Body body, int index, BitSet bound) {
        Body.Atom atom = body.atoms().get(index);
        List<Integer> prefix = atom.key().stream().takeWhile(bound::get).toList();
        // An atom with a constant is often a filter that most rows fail, so it goes before its equals.
        int filters = atom.slots().anyMatch(slot -> body.constants().get(slot) != null) ? 1 : 0;
        int worth = prefix.size() == atom.key().size()
                ? 100
                : prefix.stream().anyMatch(slot -> body.constants().get(slot) == null) ? 50 : prefix.isEmpty() ? 0 : 20;
        Choice best = new Choice(new Lookup(index, prefix.size(), -1, -1), worth + filters);
        for (int slot : atom.slots().filter(bound::get).toList()) {
            int column = atom.columnOf(slot);
            boolean isUnique = atom.relation().table().uniques().contains(List.of(column));
            worth = filters + (isUnique ? 90 : body.constants().get(slot) == null ? 40 : 10);
            if (worth > best.worth()) {
                best = new Choice(new Lookup(index, 0, column, slot), worth);
            }
        }
        return best;
    }
}

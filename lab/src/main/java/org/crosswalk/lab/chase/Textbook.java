package org.crosswalk.lab.chase;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The standard chase of Fagin, Kolaitis, Miller and Popa. It shares nothing with the peer. Negative numbers are variables and nulls. */
final class Textbook {
    /** Its first {@code key} columns decide the others. With {@code isUnique} that is a UNIQUE rule, and the primary key has all columns. */
    record Relation(String peer, String name, int width, int key, boolean isUnique) {}

    record Atom(Relation relation, List<Long> terms) {
        Atom under(Map<Long, Long> values) {
            return new Atom(
                    relation,
                    terms.stream().map(term -> values.getOrDefault(term, term)).toList());
        }

        @Override
        public int hashCode() {
            return Long.hashCode(terms.stream()
                    .reduce((long) relation.name.hashCode(), (hash, term) -> (hash + term) * 0x9E3779B97F4A7C15L));
        }

        @Override
        public String toString() {
            return relation.name + " "
                    + terms.toString().replace('[', '(').replace(']', ')').replace('-', '?');
        }
    }

    record Tgd(List<Atom> body, List<Atom> head) {}

    final Set<Atom> facts = new LinkedHashSet<>();

    private final Map<List<Object>, List<Atom>> index = new HashMap<>();
    /** For each body atom of each tgd, how many facts it has been tried with. */
    private final Map<List<Object>, Integer> tried = new HashMap<>();

    private long lastNull;

    Textbook(Collection<Atom> given) {
        given.forEach(this::add);
    }

    private void add(Atom fact) {
        for (int c = facts.add(fact) ? fact.terms.size() : -1; c >= 0; c--) {
            index.computeIfAbsent(
                            c == 0 ? List.of(fact.relation) : List.of(fact.relation, c - 1, fact.terms.get(c - 1)),
                            _ -> new ArrayList<>())
                    .add(fact);
        }
    }

    /** Returns false if a key makes two constants equal. */
    boolean chase(List<Tgd> tgds) {
        for (boolean hasFired = true; hasFired; ) {
            hasFired = false;
            for (Tgd tgd : tgds) {
                List<Map<Long, Long>> triggers = new ArrayList<>();
                for (Atom atom : tgd.body) {
                    List<Atom> all = index.getOrDefault(List.of(atom.relation), List.of());
                    for (int i = tried.put(List.of(tgd, atom), all.size()) instanceof Integer old ? old : 0;
                            i < all.size();
                            i++) {
                        if (fit(atom, all.get(i), Map.of()) instanceof Map<Long, Long> known) {
                            match(tgd.body, known, values -> !triggers.add(values));
                        }
                    }
                }
                for (Map<Long, Long> values : triggers) {
                    if (!match(tgd.head, values, _ -> true)) {
                        variables(tgd.head).forEach(variable -> values.computeIfAbsent(variable, _ -> --lastNull));
                        tgd.head.forEach(atom -> add(atom.under(values)));
                        hasFired = true;
                    }
                }
                if (tgd.head.stream().anyMatch(atom -> atom.relation.key < atom.relation.width) && !applyKeys()) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean applyKeys() {
        Map<Atom, Atom> byKey = new HashMap<>();
        Map<Long, Long> equal = new HashMap<>();
        for (Atom fact : facts) {
            Atom other = byKey.putIfAbsent(new Atom(fact.relation, fact.terms.subList(0, fact.relation.key)), fact);
            for (int c = 0; other != null && c < fact.terms.size(); c++) {
                if (!fact.terms.get(c).equals(other.terms.get(c))) {
                    equal.put(
                            Math.min(fact.terms.get(c), other.terms.get(c)),
                            Math.max(fact.terms.get(c), other.terms.get(c)));
                }
            }
        }
        if (equal.isEmpty() || equal.keySet().stream().anyMatch(value -> value >= 0)) {
            return equal.isEmpty();
        }
        List<Atom> all = facts.stream().map(fact -> fact.under(equal)).toList();
        facts.clear();
        index.clear();
        tried.clear();
        all.forEach(this::add);
        return applyKeys();
    }

    /** Gives the homomorphisms from these atoms into its facts, until one is taken. */
    private boolean match(List<Atom> atoms, Map<Long, Long> known, Predicate<Map<Long, Long>> taker) {
        if (atoms.isEmpty()) {
            return taker.test(known);
        }
        Atom next = atoms.stream()
                .min(Comparator.comparingInt(atom -> candidates(atom, known).size()))
                .orElseThrow();
        List<Atom> rest = atoms.stream().filter(atom -> atom != next).toList();
        for (Atom fact : candidates(next, known)) {
            if (fit(next, fact, known) instanceof Map<Long, Long> more && match(rest, more, taker)) {
                return true;
            }
        }
        return false;
    }

    /** Null if it does not. */
    private static Map<Long, Long> fit(Atom atom, Atom fact, Map<Long, Long> known) {
        Map<Long, Long> more = new HashMap<>(known);
        return IntStream.range(0, atom.terms.size())
                        .allMatch(c -> fact.terms
                                .get(c)
                                .equals(
                                        atom.terms.get(c) >= 0
                                                ? atom.terms.get(c)
                                                : more.computeIfAbsent(atom.terms.get(c), _ -> fact.terms.get(c))))
                ? more
                : null;
    }

    private List<Atom> candidates(Atom atom, Map<Long, Long> known) {
        List<Long> values = atom.under(known).terms;
        List<Integer> bound = IntStream.range(0, values.size())
                .filter(c -> atom.terms.get(c) >= 0 || known.containsKey(atom.terms.get(c)))
                .boxed()
                .toList();
        if (bound.size() == values.size()) {
            return facts.contains(atom.under(known)) ? List.of(atom.under(known)) : List.of();
        }
        List<Atom> fewest = bound.stream()
                .map(c -> index.getOrDefault(List.of(atom.relation, c, values.get(c)), List.of()))
                .min(Comparator.comparingInt(List::size))
                .orElse(index.getOrDefault(List.of(atom.relation), List.of()));
        return bound.size() < 2
                ? fewest
                : fewest.stream()
                        .filter(fact ->
                                bound.stream().allMatch(c -> fact.terms.get(c).equals(values.get(c))))
                        .toList();
    }

    /** Some of these facts that nulls tie together, and that have no homomorphism into its own; or none. */
    List<Atom> lacks(Collection<Atom> others) {
        Map<Long, List<Atom>> byNull = new HashMap<>();
        others.forEach(fact -> variables(List.of(fact))
                .forEach(value ->
                        byNull.computeIfAbsent(value, _ -> new ArrayList<>()).add(fact)));
        Set<Atom> seen = new HashSet<>();
        for (Atom first : others) {
            List<Atom> block = new ArrayList<>(seen.add(first) ? List.of(first) : List.of());
            for (int i = 0; i < block.size(); i++) {
                variables(List.of(block.get(i)))
                        .forEach(value ->
                                byNull.get(value).stream().filter(seen::add).forEach(block::add));
            }
            if (!maps(block, Map.of())) {
                return block;
            }
        }
        return List.of();
    }

    /** As {@link #match}, but parts that share no open null are solved apart. */
    private boolean maps(List<Atom> atoms, Map<Long, Long> known) {
        for (List<Atom> open = new ArrayList<>(atoms); !open.isEmpty(); ) {
            List<Atom> part = new ArrayList<>(List.of(open.removeLast()));
            for (int i = 0; i < part.size(); i++) {
                Set<Long> ties = variables(List.of(part.get(i)));
                ties.removeAll(known.keySet());
                open.removeIf(atom -> atom.terms.stream().anyMatch(ties::contains) && part.add(atom));
            }
            Atom next = part.stream()
                    .min(Comparator.comparingInt(atom -> candidates(atom, known).size()))
                    .orElseThrow();
            part.remove(next);
            if (!match(List.of(next), known, more -> maps(part, more))) {
                return false;
            }
        }
        return true;
    }

    static Set<Long> variables(List<Atom> atoms) {
        return new LinkedHashSet<>(atoms.stream()
                .flatMap(atom -> atom.terms.stream())
                .filter(term -> term < 0)
                .toList());
    }

    /** No column's rank grows without end. */
    static boolean isWeaklyAcyclic(List<Tgd> tgds) {
        Map<List<Object>, Integer> ranks = new HashMap<>();
        for (Map<List<Object>, Integer> before = null; !ranks.equals(before); ) {
            before = Map.copyOf(ranks);
            for (Tgd tgd : tgds) {
                Set<Long> bound = variables(tgd.body);
                for (long from : variables(tgd.head)) {
                    int rank = columns(tgd.body, from).stream()
                            .mapToInt(column -> ranks.getOrDefault(column, 0))
                            .max()
                            .orElse(-1);
                    variables(tgd.head).stream()
                            .filter(to -> rank >= 0 && (to == from || !bound.contains(to)))
                            .forEach(to -> columns(tgd.head, to)
                                    .forEach(column -> ranks.merge(column, rank + (to == from ? 0 : 1), Math::max)));
                }
            }
            if (ranks.values().stream().anyMatch(rank -> rank > ranks.size())) {
                return false;
            }
        }
        return true;
    }

    private static List<List<Object>> columns(List<Atom> atoms, long variable) {
        return atoms.stream()
                .flatMap(atom -> IntStream.range(0, atom.terms.size())
                        .filter(c -> atom.terms.get(c) == variable)
                        .mapToObj(c -> List.<Object>of(atom.relation, c)))
                .toList();
    }
}

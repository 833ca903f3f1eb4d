package org.crosswalk.meaning;

import java.util.*;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.value.Expression.Literal;
import org.crosswalk.value.Expression.Variable;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;

/** The rules whose bodies join the same tables in the same way. One join serves them all, and the guard's constant picks the rules. */
public final class Shape {
    /** Finds an atom's rows by the join variables {@code by}, and binds those in the columns {@code binds}. */
    public record Step(int atom, Rel.Access access, int[] by, int[] binds, boolean bindsOnlyKeys) {}

    /** The first step is the atom of the row that has changed. */
    public record Trigger(Shape shape, Step[] steps) {}

    public final Stage stage;
    public final Rel[] rels;
    public final boolean[] optional;
    /** For each atom and column its join variable, or -1. */
    public final int[][] joins;
    /** For each join variable its constant, or null. */
    public final List<Value> constants = new ArrayList<>();
    public final BitSet targets = new BitSet();
    private final Map<Value, List<Rule>> rules = new HashMap<>();
    private int guardAtom = -1;
    private int guardColumn;
    private Value guardValue = Value.NULL;
    private final java.util.function.Predicate<Value[]> guardTest = key -> admits(guardAtom, key);

    Shape(Rule rule) {
        stage = rule.stage;
        rels = rule.reads.stream().map(Rule.Read::rel).toArray(Rel[]::new);
        optional = new boolean[rels.length];
        joins = new int[rels.length][];
        Map<Object, Integer> uses = new HashMap<>();
        rule.reads.forEach(read -> read.terms().forEach(term -> uses.merge(term.value(), 1, Integer::sum)));
        Map<Object, Integer> numbers = new HashMap<>();
        for (int a = 0; a < rels.length; a++) {
            optional[a] = rule.reads.get(a).optional();
            joins[a] = new int[rels[a].columns()];
            Arrays.fill(joins[a], -1);
            List<Term> terms = rule.reads.get(a).terms();
            boolean isJoined = terms.stream().anyMatch(term -> term.value() instanceof Variable && uses.get(term.value()) > 1);
            for (Term term : terms) {
                if (term.value() instanceof Variable && uses.get(term.value()) > 1) {
                    joins[a][term.column()] = numbers.computeIfAbsent(term.value(), _ -> variable(null));
                } else if (term.value() instanceof Literal(Value constant) && rels[a].keyPlace(term.column()) >= 0) {
                    if (guardAtom < 0 && (isJoined || rels.length == 1)) {
                        guardAtom = a;
                        guardColumn = term.column();
                        guardValue = constant;
                    } else {
                        joins[a][term.column()] = variable(constant);
                    }
                }
            }
        }
    }

    private int variable(Value constant) {
        constants.add(constant);
        return constants.size() - 1;
    }

    static void add(Rule rule, Map<String, Shape> shapes) {
        Shape own = new Shape(rule);
        String signature = Arrays.stream(own.rels).map(rel -> rel.index).toList() + Arrays.deepToString(own.joins) + own.constants
                + own.guardAtom + " " + own.guardColumn + rule.stage;
        Shape shape = shapes.computeIfAbsent(signature, _ -> own);
        shape.rules.computeIfAbsent(own.guardValue, _ -> new ArrayList<>()).add(rule);
        shape.targets.set(rule.target);
    }

    /** Whether a row in this atom can serve any rule. */
    public boolean admits(int atom, Value[] key) {
        return atom != guardAtom || rules.containsKey(key[rels[atom].keyPlace(guardColumn)]);
    }

    /** The same as a test of keys, or null if it admits all. */
    public java.util.function.Predicate<Value[]> admits(int atom) {
        return atom == guardAtom ? guardTest : null;
    }

    public List<Rule> rules(Value[][] keys) {
        return rules.get(guardAtom < 0 ? Value.NULL : keys[guardAtom][rels[guardAtom].keyPlace(guardColumn)]);
    }

    /** Whether no rule can tell these two images of an atom apart. Then the atom's row need not be joined again. */
    public boolean readsAlike(int atom, Claim one, Claim other) {
        for (List<Rule> some : rules.values()) {
            for (int i = 0; i < some.size(); i++) {
                if (!some.get(i).readsAlike(atom, one, other)) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Whether these rows have the values {@code bound} in their joined columns. */
    public boolean isMatch(Value[][] keys, Claim[] images, Value[] bound) {
        for (int a = 0; a < rels.length; a++) {
            if (images[a] == null && !optional[a]) {
                return false;
            }
        }
        for (int a = 0; a < rels.length; a++) {
            for (int c = 0; c < joins[a].length; c++) {
                Value value = joins[a][c] < 0 ? null : rels[a].value(keys[a], images[a], c);
                if (value != null && !value.equals(bound[joins[a][c]]) && Values.compare(value, bound[joins[a][c]]) != 0) {
                    return false;
                }
            }
        }
        return true;
    }

    void plan() {
        if (guardAtom >= 0 && rules.size() == 1) {
            joins[guardAtom][guardColumn] = variable(guardValue);
        }
        for (int first = 0; first < rels.length; first++) {
            Set<Integer> known = new HashSet<>();
            for (int v = 0; v < constants.size(); v++) {
                if (constants.get(v) != null) {
                    known.add(v);
                }
            }
            Step[] steps = new Step[rels.length];
            BitSet done = new BitSet();
            for (int s = 0; s < steps.length; s++) {
                int atom = s == 0 ? first : best(done, known);
                done.set(atom);
                Rel.Access access = s == 0 ? null : rels[atom].access(bound(atom, known));
                int[] by = s == 0 ? null : Arrays.stream(access.columns()).map(c -> joins[atom][c]).toArray();
                List<Integer> binds = new ArrayList<>();
                for (int c = 0; c < joins[atom].length; c++) {
                    if (joins[atom][c] >= 0 && known.add(joins[atom][c])) {
                        binds.add(c);
                    }
                }
                steps[s] = new Step(atom, access, by, Rel.ints(binds), binds.stream().allMatch(c -> rels[atom].keyPlace(c) >= 0));
            }
            rels[first].triggers(stage).add(new Trigger(this, steps));
        }
    }

    private List<Integer> bound(int atom, Set<Integer> known) {
        return java.util.stream.IntStream.range(0, joins[atom].length).filter(c -> known.contains(joins[atom][c])).boxed().toList();
    }

    /** The guard as soon as it can be found, since it rejects most, and before it the few ghosts; then whole keys; then the most columns. */
    private int best(BitSet done, Set<Integer> known) {
        int best = -1;
        int bestScore = Integer.MIN_VALUE;
        for (int a = done.nextClearBit(0); a < rels.length; a = done.nextClearBit(a + 1)) {
            List<Integer> bound = bound(a, known);
            boolean hasKey = Arrays.stream(rels[a].key).allMatch(bound::contains);
            int atom = a;
            int joined = (int) bound.stream().filter(c -> constants.get(joins[atom][c]) == null).count();
            int score = rels[a].sort == Rel.Sort.LEFT && joined > 0 ? 3000
                    : a == guardAtom && joined > 0 ? 2000 : hasKey ? 1000 : optional[a] ? -1 : joined;
            if (score > bestScore) {
                best = a;
                bestScore = score;
            }
        }
        return best;
    }
}

package org.crosswalk.meaning;

import java.util.*;
import java.util.function.IntFunction;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Expression.Variable;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;

/** Turns a body into the reads of a rule. An equation between two atoms becomes a join, on a computed column if need be. */
public final class Joins {
    private Joins() {}

    static List<Rule.Read> reads(Body body, IntFunction<Rel> rels, int variables) {
        List<List<Term>> terms = body.atoms().stream().<List<Term>>map(atom -> new ArrayList<>(atom.terms())).toList();
        Map<Expression, Expression> same = new HashMap<>();
        int fresh = variables;
        for (List<Expression> sides : body.equations()) {
            int[] atoms = sides.stream().mapToInt(side -> atomWith(body, side.slots())).toArray();
            if (atoms[0] < 0 || atoms[1] < 0 || atoms[0] == atoms[1]) {
                continue;
            }
            Variable joined = new Variable(fresh++);
            for (int i = 0; i < 2; i++) {
                if (sides.get(i) instanceof Variable) {
                    same.put(last(same, sides.get(i)), joined);
                } else {
                    terms.get(atoms[i]).add(new Term(column(rels.apply(atoms[i]), body.atoms().get(atoms[i]), sides.get(i), variables), joined));
                }
            }
            same.remove(joined);
        }
        return body.positions().mapToObj(a -> new Rule.Read(rels.apply(a),
                terms.get(a).stream().map(term -> new Term(term.column(), last(same, term.value()))).toList(), false)).toList();
    }

    private static Expression last(Map<Expression, Expression> same, Expression term) {
        return same.containsKey(term) ? last(same, same.get(term)) : term;
    }

    private static int atomWith(Body body, List<Integer> slots) {
        return body.positions().filter(a -> !slots.isEmpty() && Head.slots(body.atoms().get(a)).containsAll(slots)).findFirst().orElse(-1);
    }

    private static int column(Rel rel, Atom atom, Expression side, int variables) {
        return rel.computedColumn(List.of(atom.terms(), side), image -> {
            Value[] slots = new Value[variables];
            for (Term term : atom.terms()) {
                if (term.value() instanceof Variable(int slot)) {
                    slots[slot] = Cell.valueOf(image.cells()[term.column()]);
                }
            }
            return canonical(Match.compute(side, slots));
        });
    }

    /** As a computed column has it, so that equal numbers are found whatever their type. */
    public static Value canonical(Value value) {
        return value instanceof Value.Real || value instanceof Value.Decimal
                ? Type.of(Type.Kind.INTEGER).fitOrKeep(Type.of(Type.Kind.DECIMAL).fitOrKeep(value)) : value;
    }
}

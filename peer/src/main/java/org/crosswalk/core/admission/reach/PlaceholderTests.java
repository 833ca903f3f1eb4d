package org.crosswalk.core.admission.reach;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.admission.reach.ColumnFlow.Column;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.value.Expression.Variable;

/**
 * The mappings that join, compare or compute with a column that may hold a placeholder. When that is bound they give
 * other rows, also to peers that have never seen it.
 */
final class PlaceholderTests {
    private record Test(Column column, int[] entry) {}

    private final List<Test> tests = new ArrayList<>();
    private final List<ColumnFlow> copies = new ArrayList<>();
    private final Map<Column, Integer> peerOf = new HashMap<>();

    PlaceholderTests(Plan plan, List<Head> heads, GraphMaker maker) {
        for (Head head : heads) {
            if (!GraphMaker.leavesLaptop(plan, head.mapping)) {
                head.mapping.body().forEach(atom -> addTests(plan, atom, head, maker));
                ColumnFlow.of(plan, head).stream()
                        .filter(flow -> mayBeUnknown(plan, flow.from()))
                        .forEach(copies::add);
            }
        }
    }

    private static boolean mayBeUnknown(Plan plan, Column column) {
        return plan.atlas.mayBeUnknown(column.table(), column.column());
    }

    private void addTests(Plan plan, Atom atom, Head head, GraphMaker maker) {
        for (Term term : atom.terms()) {
            Column column = new Column(plan.id(head.mapping.source(), atom.table()), term.column());
            if (mayBeUnknown(plan, column)) {
                peerOf.put(column, plan.peer(head.mapping.source()));
                if (new Passage(atom, head).filters(term) || computesWith(head, term)) {
                    tests.add(new Test(column, maker.entry(head, Effect.ANYTHING)));
                }
            }
        }
    }

    private static boolean computesWith(Head head, Term read) {
        return head.atom.terms().stream()
                .map(Term::value)
                .anyMatch(given -> !(given instanceof Variable)
                        && !Collections.disjoint(given.slots(), read.value().slots()));
    }

    /** By peer: the places here that a binding can affect on arriving there, at once or where the placeholder was copied to. */
    Map<Integer, BitSet> reachedFromPeers(EffectGraph graph) {
        Map<Column, BitSet> reached = new HashMap<>();
        tests.forEach(test -> graph.addAllReached(test.entry, reached.computeIfAbsent(test.column, _ -> new BitSet())));
        for (boolean hasGrown = true; hasGrown; ) {
            hasGrown = false;
            for (ColumnFlow copy : copies) {
                if (reached.get(copy.to()) instanceof BitSet further) {
                    BitSet places = reached.computeIfAbsent(copy.from(), _ -> new BitSet());
                    int before = places.cardinality();
                    places.or(further);
                    hasGrown |= places.cardinality() != before;
                }
            }
        }
        Map<Integer, BitSet> byPeer = new HashMap<>();
        reached.forEach((column, places) ->
                byPeer.computeIfAbsent(peerOf.get(column), _ -> new BitSet()).or(places));
        return byPeer;
    }
}

package org.crosswalk.core.admission.reach;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.core.admission.reach.ColumnFlow.Column;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.value.Expression.Variable;

/**
 * The mappings that join, compare or compute with a column that may hold a placeholder. When that is bound they give
 * other rows, also to peers that have never seen it.
 */
final class PlaceholderTests {
    private final Atlas atlas;
    private final GraphMaker maker;
    /** By peer: the node of a binding that arrives there. It leads to those of its columns. */
    private final int[] ofPeers;
    /** The node of a binding in a column. It leads to what that changes at once, and to the columns that it is copied to. */
    private final Map<Column, Integer> ofColumns = new HashMap<>();

    private PlaceholderTests(Atlas atlas, GraphMaker maker) {
        this.atlas = atlas;
        this.maker = maker;
        ofPeers = IntStream.generate(maker::junction)
                .limit(atlas.numbers.peers().size())
                .toArray();
    }

    /** Returns each peer's node. */
    static ImmutableIntArray addTo(GraphMaker maker, Atlas atlas, List<Head> heads) {
        PlaceholderTests tests = new PlaceholderTests(atlas, maker);
        heads.stream()
                .filter(head -> !GraphMaker.leavesLaptop(atlas, head.mapping))
                .forEach(tests::add);
        return ImmutableIntArray.copyOf(tests.ofPeers);
    }

    private void add(Head head) {
        for (Atom atom : head.mapping.body()) {
            for (Term term : atom.terms()) {
                Column column = new Column(atlas.id(head.mapping.source(), atom.table()), term.column());
                if (mayBeUnknown(column) && (new Passage(atom, head).filters(term) || computesWith(head, term))) {
                    maker.lead(node(column), maker.entry(head, Effect.ANYTHING));
                }
            }
        }
        ColumnFlow.of(atlas, head).stream()
                .filter(flow -> mayBeUnknown(flow.from()))
                .forEach(flow -> lead(node(flow.from()), node(flow.to())));
    }

    private boolean mayBeUnknown(Column column) {
        return atlas.mayBeUnknown(column.table(), column.column());
    }

    private int node(Column column) {
        return ofColumns.computeIfAbsent(column, _ -> {
            int node = maker.junction();
            lead(ofPeers[atlas.numbers.peersOfTables().get(column.table())], node);
            return node;
        });
    }

    private void lead(int from, int to) {
        maker.lead(from, EffectGraph.step(to, Passage.ANYHOW), EffectGraph.NOWHERE);
    }

    private static boolean computesWith(Head head, Term read) {
        return head.atom.terms().stream()
                .map(Term::value)
                .anyMatch(given -> !(given instanceof Variable)
                        && !Collections.disjoint(given.slots(), read.value().slots()));
    }
}

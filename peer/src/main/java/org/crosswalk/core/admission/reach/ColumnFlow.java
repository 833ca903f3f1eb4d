package org.crosswalk.core.admission.reach;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.value.Expression.Variable;

/** A mapping makes one column of the network from another. */
record ColumnFlow(Column from, Column to) {
    record Column(int table, int column) {}

    static List<ColumnFlow> of(Atlas atlas, Head head) {
        List<ColumnFlow> flows = new ArrayList<>();
        for (Atom atom : head.mapping.body()) {
            int table = atlas.id(head.mapping.source(), atom.table());
            for (Term read : atom.terms()) {
                for (Term given : head.atom.terms()) {
                    if (read.value() instanceof Variable(int slot)
                            && given.value().slots().contains(slot)) {
                        flows.add(new ColumnFlow(
                                new Column(table, read.column()), new Column(head.table, given.column())));
                    }
                }
            }
        }
        return flows;
    }

    /**
     * The columns to which a row that has been in their table can bring only echoes, by table.
     * They are sent round a cycle, and no other column of their table can come back in their place.
     */
    static List<BitSet> echoing(Atlas atlas, List<Head> heads) {
        List<BitSet> echoing = atlas.numbers.forEachTable(BitSet::new);
        MutableGraph<Column> onCycles =
                GraphBuilder.undirected().allowsSelfLoops(true).build();
        for (Head head : heads) {
            for (Atom atom : head.mapping.body()) {
                int table = atlas.id(head.mapping.source(), atom.table());
                if (atlas.leads(head.table, table)) {
                    atom.terms().forEach(term -> echoing.get(table).set(term.column()));
                }
            }
            of(atlas, head).stream()
                    .filter(flow -> head.isCell(flow.to.column) && atlas.leads(flow.to.table, flow.from.table))
                    .forEach(flow -> onCycles.putEdge(flow.from, flow.to));
        }
        Set<Column> seen = new HashSet<>();
        for (Column first : onCycles.nodes()) {
            if (!seen.contains(first)) {
                Set<Column> connected = Graphs.reachableNodes(onCycles, first);
                seen.addAll(connected);
                connected.stream().collect(Collectors.groupingBy(Column::table)).values().stream()
                        .filter(ofTable -> ofTable.size() > 1)
                        .flatMap(List::stream)
                        .forEach(mixed -> echoing.get(mixed.table).clear(mixed.column));
            }
        }
        return echoing;
    }
}

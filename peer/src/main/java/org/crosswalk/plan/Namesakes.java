package org.crosswalk.plan;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.plan.Flows.Column;

/** The tables of one peer that can hold the same placeholder. What binds it in one moves rows in the others, with no mapping between them. */
final class Namesakes {
    private final MutableGraph<Column> sameNames =
            GraphBuilder.undirected().allowsSelfLoops(true).build();

    /** The columns whose placeholders are made from others, and so are bound when those are. */
    private final Set<Column> followers = new HashSet<>();

    /** Those in which a value can stand beside a linked placeholder. */
    private final Set<Column> linked = new HashSet<>();

    private final SetMultimap<Relation, Relation> binders = LinkedHashMultimap.create();

    Namesakes(Drafts drafts) {
        Flows flows = drafts.flows;
        Map<Long, Column> firstOfRole = new HashMap<>();
        drafts.byBody.forEach((body, heads) ->
                heads.forEach(head -> head.terms().forEach((position, term) -> {
                    if (flows.mayBeBindable(head.relation(), position) && flows.fires(body, head)) {
                        add(new Column(head.relation(), position), term, body, flows, firstOfRole);
                    }
                })));
        Set<Column> seen = new HashSet<>();
        for (Column column : sameNames.nodes()) {
            if (!seen.contains(column)) {
                Set<Column> kin = Graphs.reachableNodes(sameNames, column);
                seen.addAll(kin);
                connect(kin);
            }
        }
    }

    /** The other tables of its peer in which a change can bind a placeholder of this one. */
    Set<Relation> bindersOf(Relation table) {
        return binders.get(table);
    }

    /** A parent with a UNIQUE rule may replace a placeholder in its children. */
    static boolean mayRekey(Relation parent) {
        return !parent.table().uniques().isEmpty();
    }

    private void add(Column column, Term term, Body body, Flows flows, Map<Long, Column> firstOfRole) {
        sameNames.addNode(column);
        for (int slot : term.slots()) {
            List<Column> sources = Flows.sources(body, slot);
            if (sources.stream().allMatch(source -> flows.mayBeBindable(source.relation(), source.column()))) {
                followers.add(column);
                sources.stream().filter(_ -> !term.converts()).forEach(source -> sameNames.putEdge(column, source));
            }
        }
        if (term.converts()) {
            sameNames.putEdge(column, firstOfRole.computeIfAbsent(term.role(), _ -> column));
        }
        if (term instanceof Term.Invented invented && invented.sort() == Names.Sort.LINKED) {
            linked.add(column);
        }
    }

    private void connect(Set<Column> kin) {
        boolean isLinked = kin.stream().anyMatch(linked::contains);
        SetMultimap<String, Column> byPeer = LinkedHashMultimap.create();
        kin.forEach(column -> byPeer.put(column.relation().peer(), column));
        for (Column binder : kin) {
            boolean isKey = binder.relation().keyPosition(binder.column()) >= 0;
            if (followers.contains(binder) || (isKey ? parentsOf(binder).isEmpty() : isLinked)) {
                byPeer.get(binder.relation().peer()).stream()
                        .filter(holder -> !holder.relation().equals(binder.relation()) && !isRekeyedBy(holder, binder))
                        .forEach(holder -> binders.put(holder.relation(), binder.relation()));
            }
        }
    }

    /** {@link Ways} follows these by their foreign keys, which tell which rows move. */
    private static boolean isRekeyedBy(Column child, Column parent) {
        return mayRekey(parent.relation())
                && parentsOf(child).contains(parent.relation().table().name());
    }

    private static List<String> parentsOf(Column column) {
        return column.relation().table().foreignKeys().stream()
                .filter(key -> key.columns().contains(column.column()))
                .map(key -> key.parent())
                .toList();
    }
}

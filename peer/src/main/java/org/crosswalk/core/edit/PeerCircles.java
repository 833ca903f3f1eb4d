package org.crosswalk.core.edit;

import com.google.common.collect.Sets;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.model.network.Mapping;

/** The links between the peers that get the rows of one of this peer's tables. It reads all mappings, so only rare edits may ask. */
final class PeerCircles {
    private final Plan plan;
    private final Rel rel;
    private final MutableGraph<String> links = GraphBuilder.directed().build();
    /** They give such rows, whether or not they get any. */
    private final Set<String> sources = new HashSet<>();

    PeerCircles(Plan plan, Rel rel) {
        this.plan = plan;
        this.rel = rel;
        links.addNode(plan.peerName(plan.self));
        for (Mapping mapping : plan.network.mappings()) {
            if (getsRows(mapping.target(), mapping.head())) {
                sources.add(mapping.source());
            }
            if (!mapping.source().equals(mapping.target())
                    && getsRows(mapping.source(), mapping.body())
                    && getsRows(mapping.target(), mapping.head())) {
                links.putEdge(mapping.source(), mapping.target());
            }
        }
    }

    /** Whether there is one of three or more peers, whichever way its links go. */
    boolean exist() {
        MutableGraph<String> neighbours = GraphBuilder.undirected().build();
        links.edges().forEach(link -> neighbours.putEdge(link.source(), link.target()));
        return Graphs.hasCycle(neighbours);
    }

    boolean areAPair() {
        return Sets.union(links.nodes(), sources).size() <= 2;
    }

    boolean goBeyondARelay() {
        String self = plan.peerName(plan.self);
        return Graphs.reachableNodes(links, self).size()
                > links.successors(self).size() + 1;
    }

    boolean needARelayTo(int peer) {
        String self = plan.peerName(plan.self);
        String other = plan.peerName(peer);
        return peer != plan.self
                && !links.hasEdgeConnecting(self, other)
                && Graphs.reachableNodes(links, self).contains(other);
    }

    private boolean getsRows(String peer, List<Mapping.Atom> atoms) {
        return atoms.stream().anyMatch(atom -> plan.atlas.supports(rel.id, plan.id(peer, atom.table())));
    }
}

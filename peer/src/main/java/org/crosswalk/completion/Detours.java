package org.crosswalk.completion;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.network.Mapping;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;

/** Whether something has come to this peer round a claimed link. What came over it before it broke excuses nothing that came after. */
final class Detours {
    private record Obstruction(int origin, int sender, int addressee) {}

    private final Catalogue catalogue;
    private final int self;
    private final Map<Obstruction, Boolean> known = new HashMap<>();

    Detours(Catalogue catalogue, int self) {
        this.catalogue = catalogue;
        this.self = self;
    }

    /** Takes the ids of the mappings that a derivation came through. */
    boolean avoids(List<Integer> route, Claim claim) {
        return route.stream()
                .map(catalogue::mapping)
                .noneMatch(mapping ->
                        Ids.of(mapping.source()) == claim.sender && Ids.of(mapping.target()) == claim.addressee);
    }

    /** An end names no route. It may have come round if the mappings lead that way, unless the link has carried a part since. */
    boolean mayHaveAvoided(Claim claim, List<Notice> ofCarrier) {
        return !claim.isTorn(ofCarrier)
                && known.computeIfAbsent(
                        new Obstruction(claim.carrier().origin(), claim.sender, claim.addressee), this::hasWayRound);
    }

    private boolean hasWayRound(Obstruction obstruction) {
        MutableGraph<Integer> links =
                GraphBuilder.directed().allowsSelfLoops(true).build();
        links.addNode(obstruction.origin());
        for (Mapping mapping : catalogue.network().mappings()) {
            links.putEdge(Ids.of(mapping.source()), Ids.of(mapping.target()));
        }
        links.removeEdge(obstruction.sender(), obstruction.addressee());
        return Graphs.reachableNodes(links, obstruction.origin()).contains(self);
    }
}

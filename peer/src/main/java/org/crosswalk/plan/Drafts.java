package org.crosswalk.plan;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.network.Mapping;
import org.jspecify.annotations.Nullable;

/** Every mapping of the network as a body and its heads, before any peer's echoes. All that studies the whole network starts from these. */
final class Drafts {
    record Draft(Mapping mapping, Body body, @Nullable Guard guard, List<Head> heads) {}

    final List<Draft> all = new ArrayList<>();
    final Map<Body, List<Head>> byBody = new LinkedHashMap<>();
    final List<Inventor.Key> inventedKeys = new ArrayList<>();
    final Flows flows;
    final InputFlows inputFlows;
    final Parts parts;
    final Identities identities;

    Drafts(Catalogue catalogue) {
        for (Mapping mapping : catalogue.network().mappings()) {
            Body body = Body.of(mapping, catalogue);
            List<Head> heads = Heads.of(mapping, body, catalogue, key -> {
                inventedKeys.add(key);
                return key.term();
            });
            all.add(new Draft(mapping, body, Guard.of(mapping, body), heads));
            byBody.computeIfAbsent(body, _ -> new ArrayList<>()).addAll(heads);
        }
        flows = new Flows(byBody);
        inputFlows = new InputFlows(byBody);
        parts = new Parts(byBody);
        identities = new Identities(byBody);
    }
}

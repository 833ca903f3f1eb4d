package org.crosswalk.recovery;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.exchange.MappingStarts;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.network.Mapping;
import org.crosswalk.plan.Ids;
import org.crosswalk.recovery.Rulebook.Kind;

/** Gives each new mapping its {@linkplain MappingStarts start}. The target keeps a copy, for a source that loses its disk. */
final class Starts {
    private final Recovery.Parts parts;
    private final String self;
    private final List<Mapping> mappings;
    private final MappingStarts starts;

    Starts(Recovery.Parts parts) {
        this.parts = parts;
        self = parts.shared().catalogue().peer(parts.shared().policy().self());
        mappings = parts.shared().catalogue().network().mappings().stream()
                .filter(mapping ->
                        mapping.source().equals(self) != mapping.target().equals(self))
                .toList();
        starts = new MappingStarts(parts.shared().batch());
    }

    /**
     * A target may hold a delete, and so show a row that has ended. It must be given that again, so a mapping that is put back keeps its
     * start, and those that may stand in for one that goes have the start of that.
     */
    void plan(Rulebook old, Rulebook now) {
        long clock = parts.log().clock();
        long replaced = clock;
        for (int mapping : old.beyond(now, Kind.MAPPING)) {
            if (!now.has(Kind.MAPPING, mapping)) {
                starts.set(mapping, Math.max(starts.of(mapping), MappingStarts.ALWAYS));
                replaced = Math.min(replaced, starts.of(mapping));
            }
        }
        Set<Integer> losers = old.beyond(now, Kind.GIVES);
        for (Mapping mapping : mappings) {
            int id = Ids.of(mapping);
            boolean isNew = !old.has(Kind.MAPPING, id) && starts.of(id) == 0;
            if (mapping.source().equals(self) && (isNew || starts.of(id) != 0)) {
                long start = isNew ? clock : starts.of(id);
                starts.set(id, losers.contains(Ids.of(mapping.target())) ? Math.min(start, replaced) : start);
            }
        }
    }

    /** Sends a neighbour those of the mappings to and from it. */
    void tell(Neighbour neighbour) {
        Map<Integer, Long> shared = new TreeMap<>();
        for (Mapping mapping : mappings) {
            long start = starts.of(Ids.of(mapping));
            if (start != 0 && List.of(mapping.source(), mapping.target()).contains(neighbour.name)) {
                shared.put(Ids.of(mapping), start);
            }
        }
        if (!shared.isEmpty()) {
            Stamp carrier = Stamp.sealedRepair(parts.shared().policy().self());
            parts.completion().post(neighbour.link, carrier, Errands.starts(shared));
        }
    }

    /** A target's word counts only while this peer gathers what it has lost, or it could ask for the whole past at any time. */
    void hear(Neighbour neighbour, Map<Integer, Long> told, boolean isGathering) {
        for (Mapping mapping : mappings) {
            Long start = told.get(Ids.of(mapping));
            if (start != null
                    && (mapping.source().equals(neighbour.name)
                            || (isGathering && mapping.target().equals(neighbour.name)))) {
                starts.set(Ids.of(mapping), start);
            }
        }
    }
}

package org.crosswalk.process;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Peer;
import org.crosswalk.recovery.Change;

/**
 * What a change of definition takes back of the rows and entered values that have come to a peer. It goes by the definitions
 * alone, since a peer that is away cannot be asked what it has.
 */
public final class Removals {
    private static final int MAX_SHOWN = 10;

    private Removals() {}

    /** A clause for each cause. Empty if all that has come stays. */
    public static List<String> of(Change change) {
        List<String> removals = new ArrayList<>();
        change.peers().removed().forEach(peer -> removals.add("peer " + peer + " is retired"));
        Map<List<String>, List<Mapping>> successors =
                change.after().mappings().stream().collect(Collectors.groupingBy(Removals::ends));
        Change.Difference mappings = change.mappings();
        for (Mapping old : change.before().mappings()) {
            boolean isRemoved = mappings.removed().contains(old.name());
            if ((isRemoved || mappings.changed().contains(old.name()))
                    && change.staying().containsAll(ends(old))
                    && !Coverage.isCovered(old, successors.getOrDefault(ends(old), List.of()))) {
                removals.add("mapping %s %s"
                        .formatted(old.name(), isRemoved ? "is removed" : "may give fewer rows or columns"));
            }
        }
        for (String name : change.trust()) {
            Peer before = change.before().peer(name);
            Peer after = change.after().peer(name);
            for (String origin : change.staying()) {
                if (before.tables().keySet().stream()
                        .anyMatch(table -> after.trust().distrusts(table, origin)
                                && !before.trust().distrusts(table, origin))) {
                    removals.add(name + " comes to distrust " + origin);
                }
            }
        }
        return removals;
    }

    /** Fails with a message for the user unless all that has come stays. */
    public static void requireNone(Change change) {
        List<String> removals = of(change);
        if (!removals.isEmpty()) {
            throw new IllegalArgumentException(
                    ("nothing was changed, since rows or entered values would be taken back: %s%s."
                                    + " To go ahead all the same, run 'crosswalk apply --drop-rows'")
                            .formatted(
                                    removals.stream().limit(MAX_SHOWN).collect(Collectors.joining(", ")),
                                    removals.size() > MAX_SHOWN ? ", and more" : ""));
        }
    }

    private static List<String> ends(Mapping mapping) {
        return List.of(mapping.source(), mapping.target());
    }
}

package org.crosswalk.host.process;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.program.Fate;
import org.crosswalk.core.program.Version;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.model.network.Coverage;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Peer;

/**
 * What a change of definition takes back of the rows and entered values that have come to a peer. It goes by the definitions
 * alone, since a peer that is away cannot be asked what it has.
 */
public final class Removals {
    private static final int MAX_SHOWN = 10;

    private Removals() {}

    /** A clause for each cause. Empty if all that has come stays. */
    public static List<String> of(DefinitionChange change) {
        return Stream.concat(departures(change).stream(), narrowings(change).stream())
                .toList();
    }

    /** The peers and mappings that go. Their rows can be kept. */
    public static List<String> departures(DefinitionChange change) {
        return Stream.concat(
                        change.peers().removed().stream().map("peer %s is retired"::formatted),
                        uncovered(change, change.mappings().removed()).map("mapping %s is removed"::formatted))
                .toList();
    }

    /** The names of the mappings whose rows may go: those that give less, and all of a retired peer. */
    public static List<String> mappings(DefinitionChange change) {
        return Stream.of(
                        uncovered(change, change.mappings().removed()),
                        uncovered(change, change.mappings().changed()),
                        change.keptOfRetiredPeers().stream().map(Mapping::name),
                        change.before().mappings().stream()
                                .filter(old -> !change.staying().containsAll(ends(old)))
                                .map(Mapping::name))
                .flatMap(names -> names)
                .toList();
    }

    /** Those of these mappings that have given something which no mapping gives any more. */
    private static Stream<String> uncovered(DefinitionChange change, Set<String> names) {
        Map<List<String>, List<Mapping>> successors =
                change.after().mappings().stream().collect(Collectors.groupingBy(Removals::ends));
        return change.before().mappings().stream()
                .filter(old -> names.contains(old.name()) && change.staying().containsAll(ends(old)))
                .filter(old -> !Coverage.isCovered(old, successors.getOrDefault(ends(old), List.of())))
                .map(Mapping::name);
    }

    private static List<String> narrowings(DefinitionChange change) {
        List<String> removals = new ArrayList<>();
        uncovered(change, change.mappings().changed())
                .forEach(name -> removals.add("mapping " + name + " may give fewer rows or columns"));
        removals.addAll(NewValues.removals(change));
        change.droppedColumns().forEach(name -> removals.add("column " + name + " is dropped"));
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

    public static boolean canBeKept(DefinitionChange change) {
        return narrowings(change).isEmpty();
    }

    /** Fails with a message for the user unless all that has come stays. */
    public static void requireNone(DefinitionChange change) {
        refuse(
                of(change),
                "To go ahead all the same, run 'crosswalk apply --drop-rows'"
                        + (canBeKept(change) ? ", or --keep-rows to leave them where they are" : ""));
    }

    /** Fails with a message for the user unless all that has come can be kept. */
    public static void requireAllCanStay(DefinitionChange change) {
        refuse(
                narrowings(change),
                "--keep-rows keeps only what has come from a peer or by a mapping that is removed."
                        + " Make this change in a step of its own, with --drop-rows");
    }

    /** A mapping that takes the name of one whose rows were kept takes over those rows, so it must give them all. */
    static void requireKeptRowsStay(DefinitionChange change) {
        List<List<Version>> before = Atlas.of(change.before()).numbers.texts();
        Set<String> written =
                Sets.union(change.mappings().added(), change.mappings().changed());
        for (int number = 0; number < before.size(); number++) {
            Version kept = before.get(number).getLast();
            if (kept.fate() != Fate.KEPT || !written.contains(kept.mapping().name())) {
                continue;
            }
            Mapping now = Atlas.of(change.after()
                            .after(
                                    change.before(),
                                    Edition.stampAfter(change.before().since().clock()),
                                    false))
                    .numbers
                    .texts()
                    .get(number)
                    .getLast()
                    .mapping();
            if (!Coverage.isCovered(kept.mapping(), List.of(now))) {
                throw new IllegalArgumentException(
                        ("nothing was changed, since the rows of an earlier mapping %s were kept, and the new one may give fewer."
                                        + " Give it another name. To take those rows back instead, put that mapping back as it was, and then change it with --drop-rows")
                                .formatted(now.name()));
            }
        }
    }

    private static void refuse(List<String> removals, String advice) {
        if (!removals.isEmpty()) {
            throw new IllegalArgumentException(
                    "nothing was changed, since rows or entered values would be taken back: %s%s. %s"
                            .formatted(
                                    removals.stream().limit(MAX_SHOWN).collect(Collectors.joining(", ")),
                                    removals.size() > MAX_SHOWN ? ", and more" : "",
                                    advice));
        }
    }

    private static List<String> ends(Mapping mapping) {
        return List.of(mapping.source(), mapping.target());
    }
}

package org.crosswalk.core.program;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.crosswalk.model.network.Coverage;
import org.crosswalk.model.network.EditionLine;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Overlap;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;

/**
 * Follows the mappings through a network's editions, and says when each text runs.
 *
 * <p>A new mapping runs from its edition on, so it sends nothing that had ended before. A text that goes is replaced if the mappings that
 * stay give all that it gave. Otherwise it is kept or dropped, as the edition says. What comes in place of a dropped text takes over its
 * time as far as both select the same, so those rows keep their history and no other past is sent.
 */
final class Versions {
    /** The two peers of a mapping, in its direction. */
    record Ends(String source, String target) {
        static Ends of(Mapping mapping) {
            return new Ends(mapping.source(), mapping.target());
        }
    }

    /** A mapping keeps its number while this stays. So a new filter sends only the difference. */
    private record Name(String name, Ends ends, List<String> headTables) {
        static Name of(Mapping mapping) {
            return new Name(mapping.name(), Ends.of(mapping), Versions.headTables(mapping));
        }
    }

    /** Oldest first. */
    private final Map<Ends, List<Version>> byEnds = new LinkedHashMap<>();
    /** The order in which the peers first had a mapping. */
    private final Map<Ends, Integer> seniority = new HashMap<>();

    private final Multimap<Ends, Mapping> inForce = MultimapBuilder.hashKeys()
            .treeSetValues(Comparator.comparing(Mapping::name))
            .build();

    private final Map<Name, Integer> numbers = new HashMap<>();
    /** By number: the texts that had run when a mapping was dropped, until it is put back. */
    private final ListMultimap<Integer, Version> lastDropped = ArrayListMultimap.create();

    /** By number: the editions that had dropped it, before it was put back. */
    private final SetMultimap<Integer, Tau> pauses = HashMultimap.create();

    /** By number: the editions that have dropped it, and have given its time to another. */
    private final SetMultimap<Integer, Tau> successions = HashMultimap.create();

    private int count;

    /** Takes the next edition. Returns the peers whose mappings it changes. */
    List<Ends> follow(EditionLine.Change edition) {
        edition.goingMappings().forEach(mapping -> inForce.remove(Ends.of(mapping), mapping));
        for (Mapping mapping : edition.comingMappings()) {
            inForce.put(Ends.of(mapping), mapping);
            byEnds.computeIfAbsent(Ends.of(mapping), _ -> new ArrayList<>());
            seniority.putIfAbsent(Ends.of(mapping), seniority.size());
        }
        edition.comingMappings().forEach(this::number);
        List<Ends> touched = Stream.concat(edition.goingMappings().stream(), edition.comingMappings().stream())
                .map(Ends::of)
                .distinct()
                .sorted(Comparator.comparing(seniority::get))
                .toList();
        List<Ends> changed = new ArrayList<>();
        for (Ends ends : touched) {
            List<Mapping> written = List.copyOf(inForce.get(ends));
            written.forEach(this::bridge);
            if (follow(requireNonNull(byEnds.get(ends)), written, edition.stamp(), edition.keepsRows())) {
                changed.add(ends);
            }
        }
        return changed;
    }

    /**
     * A break in the rows of a mapping that is put back would end each of them, and with it the edits and holds that rest on it. So they count
     * as kept meanwhile. Nothing is sent that came and went in that time.
     */
    private void bridge(Mapping mapping) {
        lastDropped.get(numbers.get(Name.of(mapping))).stream()
                .max(Comparator.comparing(Version::from))
                .filter(last -> !successions.containsEntry(last.number(), last.until()))
                .ifPresent(last -> pauses.put(last.number(), last.until()));
    }

    /** A mapping that has only been renamed keeps its number too. */
    private void number(Mapping mapping) {
        if (numbers.containsKey(Name.of(mapping))) {
            return;
        }
        for (Version old : byEnds.getOrDefault(Ends.of(mapping), List.of())) {
            Name former = Name.of(old.mapping());
            if (old.fate() == Fate.IN_FORCE
                    && inForce.get(former.ends).stream().map(Name::of).noneMatch(former::equals)
                    && hasSameText(old.mapping(), mapping)
                    && numbers.remove(former, old.number())) {
                numbers.put(Name.of(mapping), old.number());
                return;
            }
        }
        numbers.put(Name.of(mapping), count++);
    }

    /** For one pair of peers. Returns whether a text or a name has changed. */
    private boolean follow(List<Version> versions, List<Mapping> written, Tau stamp, boolean keepsRows) {
        Map<Integer, Mapping> fresh = new LinkedHashMap<>();
        written.forEach(mapping -> fresh.put(numbers.get(Name.of(mapping)), mapping));
        boolean isChanged = false;
        for (int i = 0; i < versions.size(); i++) {
            Version old = versions.get(i);
            if (old.fate() != Fate.IN_FORCE) {
                continue;
            }
            if (fresh.get(old.number()) instanceof Mapping now && hasSameText(old.mapping(), now)) {
                isChanged |= !now.name().equals(old.mapping().name());
                versions.set(i, old.with(now));
                fresh.remove(old.number());
            } else {
                isChanged = true;
                Fate uncovered = keepsRows ? Fate.KEPT : Fate.DROPPED;
                versions.set(
                        i, old.ended(stamp, Coverage.isCovered(old.mapping(), written) ? Fate.REPLACED : uncovered));
            }
        }
        List<Version> dropped = drop(versions, written, stamp);
        dropped.forEach(old -> lastDropped.put(old.number(), old));
        fresh.forEach((number, mapping) -> begin(versions, number, mapping, stamp, dropped));
        while (dropKept(versions, stamp)) {
            var _ = dropReplaced(versions, written, stamp);
        }
        return isChanged || !fresh.isEmpty();
    }

    /** Returns whether any has gone. */
    private static boolean dropKept(List<Version> versions, Tau stamp) {
        List<Version> before = List.copyOf(versions);
        versions.replaceAll(old -> isPutBackAndDropped(old, before) ? old.ended(stamp, Fate.DROPPED) : old);
        return !versions.equals(before);
    }

    /** Kept rows belong to their mapping again once it is put back, and go with it, however often it has paused since. */
    private static boolean isPutBackAndDropped(Version kept, List<Version> versions) {
        if (kept.fate() != Fate.KEPT) {
            return false;
        }
        List<Version> later = versions.stream()
                .filter(other -> other.number() == kept.number() && other.from().isAtLeast(kept.until()))
                .toList();
        return later.stream().allMatch(other -> other.fate() == Fate.DROPPED)
                && later.stream().anyMatch(other -> Coverage.isCovered(kept.mapping(), List.of(other.mapping())));
    }

    /** Returns all that this edition drops. */
    private static List<Version> drop(List<Version> versions, List<Mapping> written, Tau stamp) {
        List<Version> dropped = new ArrayList<>(versions);
        dropped.removeIf(old -> old.fate() != Fate.DROPPED || !old.until().equals(stamp));
        if (!dropped.isEmpty()) {
            dropped.addAll(dropReplaced(versions, written, stamp));
        }
        return dropped;
    }

    /** An earlier text goes with the one that had replaced it. Returns those. */
    private static List<Version> dropReplaced(List<Version> versions, List<Mapping> written, Tau stamp) {
        List<Version> dropped = new ArrayList<>();
        List<Mapping> staying = new ArrayList<>(written);
        versions.stream().filter(old -> old.fate() == Fate.KEPT).forEach(old -> staying.add(old.mapping()));
        for (int i = 0; i < versions.size(); i++) {
            Version old = versions.get(i);
            if (old.fate() == Fate.REPLACED && !Coverage.isCovered(old.mapping(), staying)) {
                versions.set(i, old.ended(stamp, Fate.DROPPED));
                dropped.add(old);
            }
        }
        return dropped;
    }

    /** It takes over the time of the dropped texts that wrote one of its tables, and its own if it is put back. */
    private void begin(List<Version> versions, int number, Mapping mapping, Tau stamp, List<Version> dropped) {
        List<Version> former = Stream.concat(
                        lastDropped.removeAll(number).stream(),
                        dropped.stream()
                                .filter(old -> !Collections.disjoint(headTables(old.mapping()), headTables(mapping))))
                .distinct()
                .sorted(Comparator.comparing(Version::from))
                .toList();
        former.stream().filter(dropped::contains).forEach(old -> successions.put(old.number(), old.until()));
        Tau from = former.isEmpty() ? stamp : former.getFirst().from();
        versions.replaceAll(
                old -> old.number() == number && old.until().isAfter(from) ? old.ended(stamp, Fate.DROPPED) : old);
        for (Version old : former) {
            append(versions, number, Overlap.of(mapping, old.mapping()), old.from(), old.until());
        }
        append(versions, number, mapping, stamp, Tau.NEVER);
    }

    /** The same text without a break is one version. */
    private static void append(List<Version> versions, int number, Mapping text, Tau from, Tau until) {
        Fate fate = until.equals(Tau.NEVER) ? Fate.IN_FORCE : Fate.REPLACED;
        Version before = versions.stream()
                .filter(old -> old.number() == number
                        && old.fate() == Fate.REPLACED
                        && old.until().equals(from))
                .findFirst()
                .orElse(null);
        if (before != null && hasSameText(before.mapping(), text)) {
            versions.remove(before);
            versions.add(new Version(number, text, before.added(), before.from(), until, fate));
        } else {
            versions.add(new Version(number, text, before != null ? before.added() : from, from, until, fate));
        }
    }

    /** By number, and then oldest first. Each is laid on its tables as they last were. */
    List<List<Version>> all(BiFunction<String, String, Table> tables) {
        List<List<Version>> all = Stream.<List<Version>>generate(() -> new ArrayList<>(1))
                .limit(count)
                .toList();
        for (Version ran : Iterables.concat(byEnds.values())) {
            Version version = ran.fate() == Fate.REPLACED && pauses.containsEntry(ran.number(), ran.until())
                    ? ran.ended(ran.until(), Fate.KEPT)
                    : ran;
            all.get(version.number())
                    .add(
                            version.fate() == Fate.IN_FORCE
                                    ? version
                                    : version.with(version.mapping().on(tables)));
        }
        return all;
    }

    private static List<String> headTables(Mapping mapping) {
        return mapping.head().stream().map(atom -> atom.table().name()).toList();
    }

    private static boolean hasSameText(Mapping one, Mapping other) {
        return one.text().equals(other.text());
    }
}

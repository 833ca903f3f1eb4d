package org.crosswalk.host.process;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.crosswalk.host.definition.EditionsReader;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;

/**
 * Every definition that a network has had, in one line. All peers number their tables and mappings by it, so it only grows at its
 * end, and in one folder. An earlier definition is kept as its difference from the next.
 *
 * @param last the files that are in force
 * @param steps the changes that led there, oldest first
 */
record Editions(Sources last, List<Step> steps) {
    /**
     * One change of definition.
     *
     * @param replaced the files that it changed or removed, as they were
     * @param added the names of those that it added
     */
    record Step(long clock, boolean keepsRows, Map<String, String> replaced, Set<String> added) {
        static Step between(Sources before, Sources after, long clock, boolean keepsRows) {
            MapDifference<String, String> difference = Maps.difference(before.files(), after.files());
            Map<String, String> replaced = new HashMap<>(difference.entriesOnlyOnLeft());
            difference.entriesDiffering().forEach((file, texts) -> replaced.put(file, texts.leftValue()));
            return new Step(
                    clock,
                    keepsRows,
                    replaced,
                    Set.copyOf(difference.entriesOnlyOnRight().keySet()));
        }

        Sources before(Sources after) {
            SortedMap<String, String> files = new TreeMap<>(after.with(replaced).files());
            files.keySet().removeAll(added);
            return new Sources(files);
        }
    }

    /** The keys are {@code edition CLOCK}, {@code edition CLOCK replaced FILE} and {@code edition CLOCK added FILE}. */
    private static final String PREFIX = "edition ";

    private static final String REPLACED = "replaced";
    private static final String ADDED = "added";
    private static final String KEEPS_ROWS = "keeps rows";

    /** Whether an entry of {@link Applied}'s file belongs to a step. */
    static boolean owns(String key) {
        return key.startsWith(PREFIX);
    }

    static Editions read(Sources last, Map<String, String> entries) {
        Map<Long, List<List<String>>> byClock = entries.keySet().stream()
                .filter(Editions::owns)
                .map(Splitter.on(' ').limit(4)::splitToList)
                .collect(Collectors.groupingBy(words -> Long.valueOf(words.get(1)), TreeMap::new, Collectors.toList()));
        List<Step> steps = new ArrayList<>();
        byClock.forEach((clock, keys) -> steps.add(new Step(
                clock,
                KEEPS_ROWS.equals(entries.get(PREFIX + clock)),
                Maps.toMap(files(keys, REPLACED), file -> entries.getOrDefault(key(clock, REPLACED, file), "")),
                files(keys, ADDED))));
        return new Editions(last, steps);
    }

    private static Set<String> files(List<List<String>> keys, String kind) {
        return keys.stream()
                .filter(words -> words.size() == 4 && words.get(2).equals(kind))
                .map(List::getLast)
                .collect(Collectors.toSet());
    }

    private static String key(long clock, String kind, String file) {
        return PREFIX + clock + " " + kind + " " + file;
    }

    Map<String, String> entries() {
        Map<String, String> entries = new HashMap<>();
        for (Step step : steps) {
            entries.put(PREFIX + step.clock, step.keepsRows ? KEEPS_ROWS : "");
            step.replaced.forEach((file, text) -> entries.put(key(step.clock, REPLACED, file), text));
            step.added.forEach(file -> entries.put(key(step.clock, ADDED, file), ""));
        }
        return entries;
    }

    /** The definition that is in force, with all that it follows. */
    Network network() {
        record Forward(Step step, Map<String, String> written) {}
        Map<String, String> files = new HashMap<>(last.files());
        Deque<Forward> oldestFirst = new ArrayDeque<>();
        for (Step step : steps.reversed()) {
            Set<String> written = Sets.intersection(Sets.union(step.added, step.replaced.keySet()), files.keySet());
            oldestFirst.addFirst(new Forward(step, Maps.toMap(written, file -> requireNonNull(files.get(file)))));
            files.putAll(step.replaced);
            step.added.forEach(files::remove);
        }
        EditionsReader reader = new EditionsReader();
        reader.follow(Tau.NONE, false, files, Set.of());
        for (Forward next : oldestFirst) {
            reader.follow(
                    Tau.stamp(next.step.clock, Tau.EDITIONS),
                    next.step.keepsRows,
                    next.written,
                    Sets.difference(next.step.replaced.keySet(), next.written.keySet()));
        }
        return reader.network();
    }

    /** 0 for a first definition. */
    long clock() {
        return steps.isEmpty() ? 0 : steps.getLast().clock;
    }

    /** With one more edition, whose clock is after this one and after the last edition's. */
    Editions then(Sources next, long clock, boolean keepsRows) {
        Tau stamp = Edition.newStampAfter(Math.max(clock, clock()));
        List<Step> more = new ArrayList<>(steps);
        more.add(Step.between(last, next, stamp.clock(), keepsRows));
        return new Editions(next, more);
    }

    /** With other files for the last edition. They must {@link Network#meansTheSameAs mean the same}. */
    Editions reworded(Sources other) {
        List<Step> same = new ArrayList<>(steps);
        if (!steps.isEmpty()) {
            Step step = same.removeLast();
            same.add(Step.between(step.before(last), other, step.clock, step.keepsRows));
        }
        return new Editions(other, same);
    }

    /** Whether it has all of the other's editions, and more. */
    boolean continues(Editions other) {
        return steps.size() > other.steps.size()
                && clocks().subList(0, other.steps.size()).equals(other.clocks());
    }

    boolean has(long clock) {
        return clock == 0 || clocks().contains(clock);
    }

    private List<Long> clocks() {
        return steps.stream().map(Step::clock).toList();
    }
}

package org.crosswalk.recovery;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.network.FirstDefaults;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Network;
import org.crosswalk.network.Peer;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Namings;
import org.crosswalk.value.Value;

/** What a new definition would change. Tables are named as {@code peer.table}. */
public record Change(Network before, Network after) {
    public record Difference(Set<String> added, Set<String> changed, Set<String> removed) {
        Stream<String> all() {
            return Stream.of(added, changed, removed).flatMap(Set::stream);
        }
    }

    /** A peer counts as changed if its addresses have. */
    public Difference peers() {
        return compare(
                network -> Maps.transformValues(network.peers(), peer -> Arrays.asList(peer.api(), peer.link())));
    }

    public Difference mappings() {
        return compare(network ->
                Maps.transformValues(Maps.uniqueIndex(network.mappings(), Mapping::name), Definition::meaning));
    }

    /** Of the peers that stay. */
    public Difference tables() {
        return compare(network -> {
            Map<String, Object> tables = new TreeMap<>();
            staying()
                    .forEach(peer -> network.peer(peer)
                            .tables()
                            .forEach((name, table) -> tables.put(peer + "." + name, Definition.meaning(table))));
            return tables;
        });
    }

    /** The peers whose trust differs. */
    public Set<String> trust() {
        return compare(network -> Maps.transformValues(network.peers(), Peer::trust))
                .changed();
    }

    public Set<String> staying() {
        return Sets.intersection(before.peers().keySet(), after.peers().keySet());
    }

    /** False if only addresses, indexes or comments differ. */
    public boolean bearsOnRows() {
        return Definition.of(before, before.peers().firstKey()).fingerprint()
                != Definition.of(after, after.peers().firstKey()).fingerprint();
    }

    /** Why logs that were written under the old definition would be misread. */
    public List<String> dangers() {
        return dangers(FirstDefaults.NONE);
    }

    /** The same where some defaults have changed before. */
    public List<String> dangers(FirstDefaults defaults) {
        return staying().stream()
                .flatMap(peer -> Definition.shapesOf(before.peer(peer)).stream()
                        .flatMap(shape -> shape.dangerIn(after.peer(peer), defaults).stream()))
                .toList();
    }

    /** The old default of each column whose default changes, by {@link FirstDefaults#name}. */
    public Map<String, Value> replacedDefaults() {
        Map<String, Value> replaced = new TreeMap<>();
        for (String peer : staying()) {
            for (Table old : before.peer(peer).tables().values()) {
                Table table = after.peer(peer).tables().getOrDefault(old.name(), old);
                for (int column = 0;
                        column < Math.min(old.columns().size(), table.columns().size());
                        column++) {
                    Value was = old.columns().get(column).defaultValue();
                    if (!was.equals(table.columns().get(column).defaultValue())) {
                        replaced.put(FirstDefaults.name(peer, old, column), was);
                    }
                }
            }
        }
        return replaced;
    }

    /** The key columns whose invented ids get other placeholders. Edits and fills stay with the old ones, and so leave their rows. */
    public SortedSet<String> renamedIds() {
        return mappings().all().findAny().isEmpty() && tables().changed().isEmpty()
                ? new TreeSet<>()
                : new Namings(before).replacedIn(new Namings(after));
    }

    /** The peers that go through their rows before they answer again. */
    public SortedSet<String> rechecks() {
        return staying().stream()
                .filter(peer -> before.peer(peer).tables().values().stream().anyMatch(old -> isRechecked(peer, old)))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** A default or a constraint changes, other than the default and NOT NULL of a new column that no mapping writes. */
    private boolean isRechecked(String peer, Table old) {
        Table table = after.peer(peer).tables().get(old.name());
        int width = old.columns().size();
        return table != null
                && (!Definition.constraints(old).equals(Definition.constraints(table.narrowed(width)))
                        || Definition.defaulted(table, width).anyMatch(column -> after.writes(peer, table, column)));
    }

    /** The tables whose rows may change: those that the change names, all that mappings lead to from there, and all of a peer with new constraints. */
    public SortedSet<String> reach() {
        Set<String> mappings = Set.copyOf(mappings().all().toList());
        Set<String> trusting = trust();
        List<String> first = new ArrayList<>(tables().changed());
        Multimap<String, String> feeds = HashMultimap.create();
        for (Mapping mapping : allMappings().toList()) {
            List<String> heads = names(mapping.target(), mapping.head());
            names(mapping.source(), mapping.body()).forEach(table -> feeds.putAll(table, heads));
            if (mappings.contains(mapping.name()) || trusting.contains(mapping.target())) {
                first.addAll(heads);
            }
        }
        SortedSet<String> reached = new TreeSet<>();
        Traverser.<String>forGraph(feeds::get).breadthFirst(first).forEach(reached::add);
        reached.removeIf(table -> !after.peers().containsKey(peerOf(table)));
        rechecks().stream().flatMap(this::tablesOf).forEach(reached::add);
        return reached;
    }

    /** The other tables of the peers that it reaches. A hold takes a whole transaction, and a placeholder brings its parent. */
    public SortedSet<String> reachByHolds() {
        SortedSet<String> reached = reach();
        return reached.stream()
                .map(Change::peerOf)
                .distinct()
                .flatMap(this::tablesOf)
                .filter(table -> !reached.contains(table))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Stream<String> tablesOf(String peer) {
        return after.peer(peer).tables().keySet().stream().map(table -> peer + "." + table);
    }

    private static String peerOf(String table) {
        return table.substring(0, table.indexOf('.'));
    }

    private Stream<Mapping> allMappings() {
        return Stream.concat(before.mappings().stream(), after.mappings().stream());
    }

    private static List<String> names(String peer, List<Mapping.Atom> atoms) {
        return atoms.stream().map(atom -> peer + "." + atom.table().name()).toList();
    }

    private Difference compare(Function<Network, Map<String, ?>> things) {
        MapDifference<String, Object> difference = Maps.difference(things.apply(before), things.apply(after));
        return new Difference(
                new TreeSet<>(difference.entriesOnlyOnRight().keySet()),
                new TreeSet<>(difference.entriesDiffering().keySet()),
                new TreeSet<>(difference.entriesOnlyOnLeft().keySet()));
    }
}

package org.crosswalk.host.definition;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.program.Fate;
import org.crosswalk.core.program.Version;
import org.crosswalk.model.network.FirstDefaults;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** What a new definition would change. It compares stored tables, which are named as {@code peer.table}. */
public record DefinitionChange(Network before, Network after) {
    public DefinitionChange {
        before = before.stored();
        after = after.stored();
    }

    public record Difference(Set<String> added, Set<String> changed, Set<String> removed) {
        Stream<String> all() {
            return Stream.of(added, changed, removed).flatMap(Set::stream);
        }
    }

    /** Whatever editions the two follow. */
    public boolean isNone() {
        return before.peers().equals(after.peers()) && before.mappings().equals(after.mappings());
    }

    /** A peer counts as changed if its addresses have. */
    public Difference peers() {
        return compare(
                network -> Maps.transformValues(network.peers(), peer -> Arrays.asList(peer.api(), peer.link())));
    }

    public Difference mappings() {
        return compare(network -> Maps.transformValues(
                Maps.uniqueIndex(network.mappings(), Mapping::name),
                mapping -> List.of(mapping.source(), mapping.target(), mapping.variables(), mapping.text())));
    }

    /** Of the peers that stay. */
    public Difference tables() {
        return compare(network -> {
            Map<String, Object> tables = new TreeMap<>();
            staying()
                    .forEach(peer -> network.peer(peer)
                            .tables()
                            .forEach((name, table) -> tables.put(
                                    peer + "." + name, List.of(table.title(), table.columns(), constraints(table)))));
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

    /** Names all that changes but for addresses, new tables, and new peers with their mappings and their places in the others' trust. */
    public List<String> besidesNewPeers() {
        Set<String> added = peers().added();
        Set<String> ofNewPeers = after.mappings().stream()
                .filter(mapping -> added.contains(mapping.source()) || added.contains(mapping.target()))
                .map(Mapping::name)
                .filter(mappings().added()::contains)
                .collect(Collectors.toSet());
        return Stream.of(
                        peers().removed().stream().map(peer -> "peer " + peer),
                        mappings()
                                .all()
                                .filter(name -> !ofNewPeers.contains(name))
                                .map(name -> "mapping " + name),
                        tables().changed().stream().map(table -> "table " + title(table)),
                        trust().stream()
                                .filter(peer -> !after.peer(peer)
                                        .trust()
                                        .without(added)
                                        .equals(before.peer(peer).trust().without(added)))
                                .map(peer -> "the trust of " + peer))
                .flatMap(names -> names)
                .toList();
    }

    /** Why logs that were written under the old definition would be misread. */
    public List<String> dangers() {
        return dangers(FirstDefaults.NONE);
    }

    /** The same where some defaults have changed before. */
    public List<String> dangers(FirstDefaults defaults) {
        return staying().stream()
                .flatMap(peer -> before.peer(peer).tables().values().stream()
                        .flatMap(old -> danger(old, after.peer(peer), defaults).stream()
                                .map(danger -> "in table %s.%s, %s".formatted(peer, old.title(), danger))))
                .toList();
    }

    public void requireSafeRights() {
        for (String peer : staying()) {
            if (LaptopLimits.danger(before.peer(peer), after.peer(peer)).orElse(null) instanceof String danger) {
                throw new IllegalArgumentException("nothing was changed, because " + danger);
            }
        }
    }

    private static Optional<String> danger(Table old, Peer peer, FirstDefaults defaults) {
        Table table = peer.tables().get(old.name());
        if (table == null) {
            return Optional.of("rows may have been entered, so it cannot be removed, nor renamed but by ALTER TABLE");
        }
        for (int i = 0; i < old.columns().size(); i++) {
            if (danger(old, table, i) instanceof String danger) {
                return Optional.of(danger);
            }
        }
        for (int i = old.columns().size(); i < table.columns().size(); i++) {
            Table.Column added = table.columns().get(i);
            if (added.notNull()
                    && !added.defaultValue().isReal()
                    && !defaults.of(peer.name(), table, i).isReal()) {
                return Optional.of("the new column " + added.name()
                        + " is NOT NULL, so the rows that are there need a DEFAULT for it");
            }
        }
        return table.key().equals(old.key()) ? Optional.empty() : Optional.of("the primary key has changed");
    }

    private static @Nullable String danger(Table old, Table table, int position) {
        Table.Column was = old.columns().get(position);
        Table.Column now = position < table.columns().size() ? table.columns().get(position) : null;
        if (was.isDropped()) {
            return now != null && now.isDropped()
                    ? null
                    : "a dropped column must stay in the CREATE TABLE, and its DROP COLUMN after it";
        } else if (now == null
                || !(now.name().equals(was.name())
                        || now.firstName().equals(was.firstName())
                        || now.firstName().equals(was.name()))) {
            return "column %d is no longer %s %s, and a column cannot be moved, nor removed or renamed but by ALTER TABLE"
                    .formatted(position + 1, was.name(), was.type());
        } else if (!now.type().isAtLeast(was.type())) {
            return "column %d is no longer %s %s, and a type can only be widened"
                    .formatted(position + 1, was.name(), was.type());
        }
        boolean isInAKey = Stream.of(
                        List.of(table.key()),
                        table.uniques(),
                        Lists.transform(table.foreignKeys(), Table.ForeignKey::columns))
                .flatMap(List::stream)
                .anyMatch(key -> key.contains(position));
        return isInAKey && !now.type().storesLike(was.type())
                ? "column " + was.name()
                        + " is part of a key, so it must keep its kind of number and its digits after the point"
                : null;
    }

    /** As {@code peer.table.column}. */
    public List<String> droppedColumns() {
        List<String> dropped = new ArrayList<>();
        for (String peer : staying()) {
            for (Table old : before.peer(peer).tables().values()) {
                Streams.forEachPair(
                        old.columns().stream(),
                        after.peer(peer).tables().getOrDefault(old.name(), old).columns().stream(),
                        (was, now) -> {
                            if (now.isDropped() && !was.isDropped()) {
                                dropped.add(peer + "." + old.title() + "." + was.name());
                            }
                        });
            }
        }
        return dropped;
    }

    /** A table under its new name. Any other text stays. */
    public String title(String table) {
        List<String> parts = Splitter.on('.').limit(2).splitToList(table);
        return parts.size() == 2
                        && after.peers().get(parts.getFirst()) instanceof Peer peer
                        && peer.tables().get(parts.getLast()) instanceof Table stored
                ? peer.name() + "." + stored.title()
                : table;
    }

    /** A column that may be NULL and has no default is no part of them. */
    private static List<Object> constraints(Table table) {
        return List.of(
                table.columns().stream()
                        .filter(column ->
                                column.notNull() || column.defaultValue().isReal())
                        .toList(),
                table.key(),
                table.uniques(),
                table.foreignKeys(),
                table.checks().stream().map(Table.Check::condition).toList());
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

    /** Whether a column that is there gets a type which stores its values otherwise. */
    public boolean widensAType() {
        return staying().stream()
                .anyMatch(peer -> before.peer(peer).tables().values().stream()
                        .anyMatch(old -> Streams.zip(
                                        old.columns().stream(),
                                        after.peer(peer).tables().getOrDefault(old.name(), old).columns().stream(),
                                        (was, now) -> now.type().storesLike(was.type()))
                                .anyMatch(isAlike -> !isAlike)));
    }

    /** The peers that go through their rows before they answer again. */
    public SortedSet<String> rechecks() {
        return staying().stream()
                .filter(peer -> before.peer(peer).tables().values().stream().anyMatch(old -> isRechecked(peer, old)))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** A default or a constraint changes, other than the default and NOT NULL of a new column. */
    private boolean isRechecked(String peer, Table old) {
        Table table = after.peer(peer).tables().get(old.name());
        return table != null
                && !constraints(old)
                        .equals(constraints(table.narrowed(old.columns().size())));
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
        keptOfRetiredPeers().forEach(mapping -> first.addAll(names(mapping.target(), mapping.head())));
        TreeSet<String> reached = new TreeSet<>();
        Traverser.<String>forGraph(feeds::get).breadthFirst(first).forEach(reached::add);
        reached.removeIf(table -> !after.peers().containsKey(peerOf(table)));
        rechecks().stream().flatMap(this::tablesOf).forEach(reached::add);
        return reached;
    }

    /** The mappings of earlier editions whose rows were kept, and go if their source is retired without its rows. */
    public List<Mapping> keptOfRetiredPeers() {
        Set<String> retired = peers().removed();
        return retired.isEmpty()
                ? List.of()
                : Atlas.of(before).numbers.texts().stream()
                        .map(List::getLast)
                        .filter(text -> text.fate() == Fate.KEPT)
                        .map(Version::mapping)
                        .filter(mapping -> retired.contains(mapping.source()))
                        .toList();
    }

    /** The other tables of the peers that it reaches. A hold takes a whole transaction, and a placeholder brings its parent. */
    public SortedSet<String> reachByHolds() {
        SortedSet<String> reached = reach();
        return reached.stream()
                .map(DefinitionChange::peerOf)
                .distinct()
                .flatMap(this::tablesOf)
                .filter(table -> !reached.contains(table))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Stream<String> tablesOf(String peer) {
        return after.peer(peer).tables().keySet().stream().map(table -> peer + "." + table);
    }

    public static String peerOf(String table) {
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

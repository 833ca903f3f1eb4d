package org.crosswalk.plan;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Table;

/** Where a peer's rows are parents, and which mappings give a child together with its parent. Foreign keys are sets of bits. */
public final class Kinship {
    private record Arrival(int mapping, int table) {}

    /** An advert has room for so many. */
    public static final int MAX_KEYS = 5;

    private final Catalogue catalogue;
    private final Map<Integer, Set<Integer>> identifying = new HashMap<>();
    private final Map<Arrival, Integer> given = new HashMap<>();

    public Kinship(Catalogue catalogue, String peer) {
        this.catalogue = catalogue;
        for (Relation child : catalogue.relationsOf(peer)) {
            for (Table.ForeignKey key : child.table().foreignKeys()) {
                Relation parent = catalogue.relation(peer, key.parent());
                if (identifies(child.table(), key, parent.table())) {
                    Set<Integer> columns = new HashSet<>(Set.of(Relation.EXISTS));
                    parent.table().uniques().forEach(columns::addAll);
                    identifying.put(parent.id(), columns);
                }
            }
        }
    }

    /** The existence and the UNIQUE columns of a table whose key is part of a child's; nothing for any other. */
    public Set<Integer> identifying(int table) {
        return identifying.getOrDefault(table, Set.of());
    }

    /** The foreign keys whose parent comes with every row that a mapping gives for this table. */
    public int givenBy(int mapping, int table) {
        return given.computeIfAbsent(new Arrival(mapping, table), _ -> {
            Table child = catalogue.relation(table).table();
            List<Mapping.Atom> head = catalogue.mapping(mapping).head();
            List<Mapping.Atom> children = head.stream()
                    .filter(atom -> atom.table().name().equals(child.name()))
                    .toList();
            return keys(
                    child,
                    i -> !children.isEmpty()
                            && children.stream()
                                    .allMatch(atom -> head.stream()
                                            .anyMatch(parent -> gives(
                                                    atom, child.foreignKeys().get(i), parent))));
        });
    }

    /** The foreign keys by which one atom of a body refers to another. */
    public static int between(Body.Atom child, Body.Atom parent) {
        Table table = child.relation().table();
        return keys(table, i -> {
            Table.ForeignKey key = table.foreignKeys().get(i);
            return identifies(table, key, parent.relation().table())
                    && everyPair(key, (own, its) -> child.slotOf(own) == parent.slotOf(its));
        });
    }

    /** Whether one atom refers to another, which this column identifies. */
    static boolean implies(Body.Atom child, Body.Atom parent, int column) {
        Table table = parent.relation().table();
        return (column == Relation.EXISTS || table.uniques().stream().anyMatch(unique -> unique.contains(column)))
                && child.relation().table().foreignKeys().stream()
                        .anyMatch(key -> key.parent().equals(table.name())
                                && everyPair(
                                        key,
                                        (own, its) ->
                                                child.slotOf(own) >= 0 && child.slotOf(own) == parent.slotOf(its)));
    }

    private static boolean gives(Mapping.Atom child, Table.ForeignKey key, Mapping.Atom parent) {
        return identifies(child.table(), key, parent.table())
                && everyPair(
                        key,
                        (own, its) -> child.terms().stream()
                                .filter(term -> term.column() == own)
                                .anyMatch(term -> parent.terms().contains(new Mapping.Term(its, term.value()))));
    }

    private static boolean identifies(Table child, Table.ForeignKey key, Table parent) {
        return key.parent().equals(parent.name())
                && child.key().containsAll(key.columns())
                && key.parentColumns().containsAll(parent.key());
    }

    private static boolean everyPair(Table.ForeignKey key, BiPredicate<Integer, Integer> test) {
        return IntStream.range(0, key.columns().size())
                .allMatch(
                        i -> test.test(key.columns().get(i), key.parentColumns().get(i)));
    }

    private static int keys(Table table, IntPredicate test) {
        return IntStream.range(0, Math.min(table.foreignKeys().size(), MAX_KEYS))
                .filter(test)
                .map(i -> 1 << i)
                .sum();
    }
}

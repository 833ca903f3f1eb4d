package org.crosswalk.tools.postgres;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;

/**
 * What tells the rows of a table apart where no log does.
 *
 * @param isDrawn its key comes from a sequence, so a reload or a restore can give that to somebody else
 * @param isNumber its key is one integer, which is no reference
 * @param travels some mapping takes its key to another campus, or brings it from there
 * @param names the UNIQUE rules that say who a row is
 * @param references its foreign keys to primary keys
 */
record Naming(
        boolean isDrawn,
        boolean isNumber,
        boolean travels,
        List<List<Integer>> names,
        List<Table.ForeignKey> references) {
    static Naming of(Table table, boolean isDrawn, Peer peer, List<Mapping> mappings) {
        boolean travels = mappings.stream()
                .anyMatch(mapping -> (mapping.source().equals(peer.name())
                                && carries(table, mapping.body(), mapping.head()))
                        || (mapping.target().equals(peer.name()) && carries(table, mapping.head(), mapping.body())));
        List<List<Integer>> rules = table.uniques().stream()
                .filter(rule -> !rule.containsAll(table.key()))
                .toList();
        List<List<Integer>> required = rules.stream()
                .filter(rule -> rule.stream()
                        .allMatch(column -> table.columns().get(column).notNull()))
                .toList();
        return new Naming(
                isDrawn,
                table.key().size() == 1
                        && table.columns().get(table.key().getFirst()).type().kind() == Type.Kind.INTEGER
                        && table.foreignKeys().stream()
                                .noneMatch(key -> key.columns().equals(table.key())),
                travels,
                required.isEmpty() && !travels ? rules : required,
                table.foreignKeys().stream()
                        .filter(key -> key.parentColumns()
                                .equals(Objects.requireNonNull(peer.tables().get(key.parent()))
                                        .key()))
                        .toList());
    }

    private static boolean carries(Table table, List<Mapping.Atom> here, List<Mapping.Atom> there) {
        Set<Integer> slots = there.stream()
                .flatMap(atom -> atom.terms().stream())
                .flatMap(term -> term.value().slots().stream())
                .collect(Collectors.toSet());
        return here.stream()
                .filter(atom -> atom.table().name().equals(table.name()))
                .flatMap(atom -> atom.terms().stream())
                .anyMatch(term -> table.key().contains(term.column())
                        && !Collections.disjoint(term.value().slots(), slots));
    }

    /** Whether the key says who a row is. */
    boolean isNamedByKey() {
        return !isDrawn && ((travels && !isNumber) || names.isEmpty());
    }

    /** Whether nothing says that two rows with one key are different people. */
    boolean mayBeOne(List<Value> row, List<Value> other) {
        return isNamedByKey() || names.isEmpty() || names.stream().anyMatch(name -> fit(row, other, name));
    }

    /** Whether they have no different values in these columns, where both have one. */
    static boolean fit(List<Value> row, List<Value> other, List<Integer> columns) {
        return columns.stream()
                .allMatch(i -> !row.get(i).isReal()
                        || !other.get(i).isReal()
                        || row.get(i).equals(other.get(i)));
    }
}

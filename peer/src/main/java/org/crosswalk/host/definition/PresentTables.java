package org.crosswalk.host.definition;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import org.crosswalk.model.network.Table;
import org.jspecify.annotations.Nullable;

/** Makes the tables that users see from the stored ones: under their present names, and without the dropped columns. */
final class PresentTables {
    private PresentTables() {}

    static SequencedMap<String, Table> of(Collection<TableDraft> drafts) {
        Map<String, Table> byFirstName = new HashMap<>();
        drafts.stream().map(TableDraft::build).forEach(stored -> byFirstName.put(stored.name(), stored));
        SequencedMap<String, Table> tables = new LinkedHashMap<>();
        for (TableDraft draft : drafts) {
            Table stored = draft.build();
            tables.put(
                    draft.name(),
                    present(stored, byFirstName, null).equals(stored) ? stored : present(stored, byFirstName, stored));
        }
        return tables;
    }

    private static Table present(Table stored, Map<String, Table> all, @Nullable Table storedAs) {
        return new Table(
                stored.title(),
                stored.columns().stream().filter(column -> !column.isDropped()).toList(),
                positions(stored, stored.key()),
                stored.uniques().stream()
                        .map(unique -> positions(stored, unique))
                        .toList(),
                stored.foreignKeys().stream()
                        .map(key -> reference(stored, key, all.getOrDefault(key.parent(), stored)))
                        .toList(),
                stored.checks().stream()
                        .map(check -> new Table.Check(
                                check.condition().moved(column -> position(stored, column)), check.text()))
                        .toList(),
                stored.indexes().stream().map(index -> positions(stored, index)).toList(),
                stored.generators().entrySet().stream()
                        .collect(Collectors.toUnmodifiableMap(
                                each -> position(stored, each.getKey()), Map.Entry::getValue)),
                stored.title(),
                storedAs);
    }

    private static Table.ForeignKey reference(Table child, Table.ForeignKey key, Table parent) {
        return new Table.ForeignKey(
                positions(child, key.columns()),
                parent.title(),
                positions(parent, key.parentColumns()),
                key.onDelete(),
                key.onUpdate());
    }

    private static List<Integer> positions(Table stored, List<Integer> columns) {
        return columns.stream().map(column -> position(stored, column)).toList();
    }

    private static int position(Table stored, int column) {
        return (int) stored.columns().stream()
                .limit(column)
                .filter(earlier -> !earlier.isDropped())
                .count();
    }
}

package org.crosswalk.tools.sheet;

import com.google.common.collect.Streams;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.host.csv.HeaderLookalikes;
import org.crosswalk.model.network.Table;

/**
 * How a sheet speaks of a table whose ids its author does not know.
 *
 * @param keyed the table, whose key is the columns by which the sheet's rows are found
 * @param written the same, with each parent's name in the place of the foreign key
 * @param options they also lead to those names
 */
record SheetLayout(Table keyed, Table written, List<ParentName> parents, SheetOptions options) {
    static SheetLayout of(Path file, Table table, Map<String, Table> tables, SheetOptions given) throws IOException {
        List<ParentName> possible = ParentName.allOf(table, tables);
        Table wide = table.withColumns(
                Stream.concat(table.columns().stream(), possible.stream().map(ParentName::asColumn))
                        .toList());
        List<Integer> named;
        try (BufferedReader in = new BufferedReader(new SheetText(file, given.encoding()))) {
            named = possible.isEmpty() && table.uniques().isEmpty()
                    ? List.of()
                    : HeaderLine.fullest(in, wide, withHeadings(given, table, possible, possible))
                            .columns();
        }
        Set<Integer> covered = new HashSet<>(named);
        List<ParentName> parents = new ArrayList<>();
        for (int i = 0; i < possible.size(); i++) {
            if (named.contains(table.columns().size() + i)
                    && covered.add(possible.get(i).column())) {
                parents.add(possible.get(i));
            }
        }
        List<Integer> key = given.mode() == SheetOptions.Mode.INSERT || covered.containsAll(table.key())
                ? table.key()
                : table.uniques().stream()
                        .filter(unique -> covered.containsAll(unique)
                                && unique.stream().noneMatch(table.generators()::containsKey))
                        .findFirst()
                        .orElse(table.key());
        return new SheetLayout(
                with(table, key, List.of()),
                with(table, key, parents),
                parents,
                withHeadings(given, table, possible, parents));
    }

    private static Table with(Table table, List<Integer> key, List<ParentName> parents) {
        List<Table.Column> columns = new ArrayList<>(table.columns());
        parents.forEach(parent -> columns.set(parent.column(), parent.asColumn()));
        for (int position : key) {
            Table.Column column = columns.get(position);
            columns.set(position, new Table.Column(column.name(), column.type(), true, column.defaultValue()));
        }
        List<Integer> replaced = parents.stream().map(ParentName::column).toList();
        return new Table(
                table.name(),
                columns,
                key,
                table.uniques(),
                table.foreignKeys().stream()
                        .filter(one -> Collections.disjoint(one.columns(), replaced))
                        .toList(),
                table.checks().stream()
                        .filter(one -> Collections.disjoint(one.condition().slots(), replaced))
                        .toList(),
                table.indexes(),
                table.generators());
    }

    /** A parent's column may stand alone as a heading, unless the table or another parent has one of that name. */
    private static SheetOptions withHeadings(
            SheetOptions given, Table table, List<ParentName> possible, List<ParentName> used) {
        List<String> taken = Streams.concat(
                        table.columns().stream().map(Table.Column::name),
                        given.columns().keySet().stream(),
                        possible.stream().map(ParentName::nameInParent))
                .map(HeaderLookalikes::plain)
                .toList();
        Map<String, String> headings = new HashMap<>(given.columns());
        used.stream()
                .filter(parent -> Collections.frequency(taken, HeaderLookalikes.plain(parent.nameInParent())) == 1)
                .forEach(parent ->
                        headings.put(parent.nameInParent(), parent.asColumn().name()));
        return new SheetOptions(
                given.encoding(),
                headings,
                given.decimal(),
                given.dates(),
                given.yearsFrom(),
                given.nullText(),
                given.mode());
    }
}

package org.crosswalk.tools.sheet;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.csv.HeaderLookalikes;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** A parent's UNIQUE column that a sheet may have in the place of a foreign key, as {@code student_number} for {@code student_id}. */
record ParentName(Table child, Table.ForeignKey reference, Table parent, int unique) {
    private static final int NAMES_OF_A_QUERY = 1000;

    /** Without those that a heading could not tell from one of the table's own columns. */
    static List<ParentName> allOf(Table table, Map<String, Table> tables) {
        List<ParentName> all = new ArrayList<>();
        for (Table.ForeignKey key : table.foreignKeys()) {
            if (key.columns().size() == 1 && tables.get(key.parent()) instanceof Table parent) {
                parent.uniques().stream()
                        .filter(unique -> unique.size() == 1 && !unique.equals(key.parentColumns()))
                        .forEach(unique -> all.add(new ParentName(table, key, parent, unique.getFirst())));
            }
        }
        all.removeIf(one -> table.columns().stream()
                .anyMatch(own -> HeaderLookalikes.plain(own.name())
                        .equals(HeaderLookalikes.plain(one.asColumn().name()))));
        return all;
    }

    int column() {
        return reference.columns().getFirst();
    }

    String nameInParent() {
        return parent.columns().get(unique).name();
    }

    Table.Column asColumn() {
        Table.Column own = child.columns().get(column());
        return new Table.Column(
                own.name().replaceFirst("_id$", "") + "_"
                        + nameInParent().replaceFirst("^" + Pattern.quote(parent.name()) + "_", ""),
                parent.columns().get(unique).type(),
                own.notNull(),
                Value.NULL);
    }

    /** By name, what the foreign key is to hold. A name that no parent has is left out. */
    Map<Value, Value> find(Set<Value> names, RemoteTables remote) throws IOException {
        int id = reference.parentColumns().getFirst();
        Map<Value, Value> ids = new HashMap<>();
        for (List<Value> some : Iterables.partition(names, NAMES_OF_A_QUERY)) {
            String query = "SELECT %s FROM %s WHERE %s IN (%s)"
                    .formatted(
                            SqlText.columns(parent, List.of(unique, id)),
                            SqlText.name(parent.name()),
                            SqlText.columns(parent, List.of(unique)),
                            some.stream()
                                    .map(name -> SqlText.row(List.of(name)))
                                    .collect(joining(", ")));
            for (List<Value> row : remote.query(query).rows()) {
                ids.put(
                        parent.columns().get(unique).type().fit(row.getFirst()),
                        child.columns().get(column()).type().fit(row.getLast()));
            }
        }
        return ids;
    }
}

package org.crosswalk.model.rights;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.crosswalk.model.network.Table;
import org.jspecify.annotations.Nullable;

/** One person's rights under one definition of a peer. Where a value of this type may be null, null stands for the peer's own tokens. */
public record Rights(String user, Map<String, TableRights> tables) {
    public Rights(String user, List<TableRights> tables) {
        this(user, Maps.uniqueIndex(tables, rights -> rights.table().name()));
    }

    /** The right to read the cells that both may read. It names the tables of the first. */
    public static @Nullable Rights readByBoth(@Nullable Rights first, @Nullable Rights second) {
        if (first == null || second == null) {
            return first == null ? second : first;
        }
        return new Rights(
                first.user,
                first.tables.values().stream()
                        .map(rights -> rights.alsoReadBy(second.of(rights.table())))
                        .toList());
    }

    /** They allow nothing if no right names the table. */
    public TableRights of(Table table) {
        return tables.get(table.name()) instanceof TableRights found ? found : new TableRights(table, List.of());
    }

    public boolean names(Table table) {
        return tables.containsKey(table.name());
    }

    /** Throws unless she may read the table, and each of these columns in at least some rows. */
    public void requireReadable(Table table, Collection<Integer> columns) {
        if (!names(table)) {
            throw new ForbiddenException("read " + table.name());
        }
        for (int column : columns) {
            if (!of(table).readable().contains(column)) {
                throw new ForbiddenException("read " + table.name() + "."
                        + table.columns().get(column).name());
            }
        }
    }

    /** The same for the tables as they are stored. */
    public Rights stored() {
        return new Rights(
                user, tables.values().stream().map(TableRights::stored).toList());
    }
}

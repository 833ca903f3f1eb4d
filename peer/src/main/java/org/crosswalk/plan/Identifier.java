package org.crosswalk.plan;

import java.util.List;

/** Rows of a table that agree on {@code columns} are the same thing, so a placeholder in key column {@code id} can be replaced. */
public record Identifier(Relation relation, int id, List<Integer> columns) {
    public long role() {
        return Ids.wide(relation.name(id) + columns.stream().map(relation::name).toList());
    }
}

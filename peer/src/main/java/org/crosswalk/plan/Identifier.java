package org.crosswalk.plan;

import java.util.List;

/** Rows of a table that agree on {@code columns} are the same thing, so a placeholder in key column {@code id} can be replaced. */
public record Identifier(Relation relation, int id, List<Integer> columns) {
    /** Not a part of a key that refers to another row: two exams that clash in a UNIQUE rule do not make their courses one. */
    public static boolean mayIdentify(Relation relation, int id) {
        return relation.table().key().size() == 1
                || relation.table().foreignKeys().stream()
                        .noneMatch(key -> key.columns().contains(id));
    }

    public long role() {
        return Ids.wide(relation.name(id) + columns.stream().map(relation::name).toList());
    }
}

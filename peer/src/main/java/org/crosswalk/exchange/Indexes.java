package org.crosswalk.exchange;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.crosswalk.plan.Body;
import org.crosswalk.plan.Join;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;

/** The indexes that joins need. They list every value that a row has ever passed, since late transactions join the past. */
final class Indexes {
    private final Batch batch;
    /** For each table and indexed column, whether real values are listed too, and not only placeholders. */
    private final Map<Relation, Map<Integer, Boolean>> columns = new HashMap<>();

    Indexes(Batch batch) {
        this.batch = batch;
    }

    /** {@code group} are the slots that are bound when the join starts, if it is that of an export. */
    void require(Rule rule, Join join, List<Integer> group) {
        boolean isParentOfOne = rule.ifPlaceholder().size() == 1
                && rule.ifPlaceholder().getFirst().slots().equals(group)
                && !rule.ifPlaceholder().getFirst().converts();
        for (Join.Lookup lookup : join.lookups()) {
            if (lookup.column() >= 0) {
                Body.Atom atom = rule.body().atoms().get(lookup.atom());
                boolean onlyPlaceholders = isParentOfOne && group.contains(lookup.slot());
                columns.computeIfAbsent(atom.relation(), _ -> new HashMap<>())
                        .merge(lookup.column(), !onlyPlaceholders, Boolean::logicalOr);
            }
        }
    }

    /** Lists a table's row under the values of its new passes. */
    void add(Relation relation, Row row) {
        columns.getOrDefault(relation, Map.of()).forEach((column, listsReal) -> {
            int position = relation.keyPosition(column);
            if (position >= 0 && row.passes.getFirst().isNew) {
                add(relation, column, row.id.key().get(position), row, listsReal);
            }
            for (Pass pass : row.passes) {
                if (pass.isNew && pass.entry().column() == column) {
                    add(relation, column, pass.entry().value(), row, listsReal);
                }
            }
        });
    }

    void find(Relation relation, int column, Value value, Consumer<List<Value>> keys) {
        Encoder prefix = prefix(relation, column, value);
        batch.forEach(prefix, (key, _) -> keys.accept(new Decoder(key, prefix.size()).tuple()));
    }

    private void add(Relation relation, int column, Value value, Row row, boolean listsReal) {
        if (listsReal || value instanceof Value.Placeholder) {
            batch.put(prefix(relation, column, value).tuple(row.id.key()), Batch.NOTHING);
        }
    }

    private static Encoder prefix(Relation relation, int column, Value value) {
        return Space.JOIN_INDEX.key().fixed32(relation.id()).number(column).value(value);
    }
}

package org.crosswalk.upgrade.picture;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.BiConsumer;
import org.crosswalk.core.admission.holds.Constraints;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.picture.PictureSheet.Refusal;
import org.jspecify.annotations.Nullable;

/** The schema's constraints, on the picture as a transaction leaves it. */
record PictureRules(Peer peer, PictureRows rows) {
    /** Visits the foreign keys that refer to a table, each with the table that has it. */
    static void forEachReference(Peer peer, Table parent, BiConsumer<Table, Table.ForeignKey> visitor) {
        for (Table child : peer.tables().values()) {
            child.foreignKeys().stream()
                    .filter(reference -> reference.parent().equals(parent.name()))
                    .forEach(reference -> visitor.accept(child, reference));
        }
    }

    static Refusal stillRefers(Table child, Table.ForeignKey reference, List<Value> values) {
        return new Refusal(
                "foreign_key", child.describe(reference.columns(), values) + " still refers to " + reference.parent());
    }

    /** Throws if a change under one key has broken any. */
    void check(Table table, @Nullable PictureRow was, @Nullable PictureRow now) {
        if (now != null) {
            checkRow(table, now);
        }
        if (was != null) {
            forEachReference(peer, table, (child, reference) -> {
                List<Value> values = was.at(reference.parentColumns());
                if (!has(table, reference.parentColumns(), values) && has(child, reference.columns(), values)) {
                    throw stillRefers(child, reference, values);
                }
            });
        }
    }

    boolean areAllKept() {
        try {
            peer.tables().values().forEach(table -> rows.forEach(table, row -> checkRow(table, row)));
            return true;
        } catch (Refusal _) {
            return false;
        }
    }

    private void checkRow(Table table, PictureRow row) {
        if (Constraints.flaw(table, row.values().toArray(Value[]::new)) instanceof Constraints.Flaw flaw) {
            throw new Refusal(flaw.reason(), flaw.message());
        }
        for (List<Integer> unique : table.uniques()) {
            if (rows.having(table, unique, row.at(unique), 2).size() > 1) {
                throw new Refusal("unique", "another row has " + table.describe(unique, row.at(unique)));
            }
        }
        for (Table.ForeignKey reference : table.foreignKeys()) {
            Table parent = requireNonNull(peer.tables().get(reference.parent()));
            List<Value> values = row.at(reference.columns());
            if (!values.contains(Value.NULL) && !has(parent, reference.parentColumns(), values)) {
                throw new Refusal(
                        "foreign_key",
                        table.name() + " refers to " + parent.describe(reference.parentColumns(), values)
                                + ", which is not there");
            }
        }
    }

    private boolean has(Table table, List<Integer> columns, List<Value> values) {
        return !rows.having(table, columns, values, 1).isEmpty();
    }
}

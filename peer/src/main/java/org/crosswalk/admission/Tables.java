package org.crosswalk.admission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Rows;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.protocol.Step;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** The visible tables, with the indexes that their constraints need. */
public final class Tables {
    private static final String PLACEHOLDERS = "placeholders";

    private final Catalogue catalogue;
    private final Batch batch;
    private final Rows rows;
    private final Map<Relation, List<Reference>> toParents = new HashMap<>();
    private final Map<Relation, List<Reference>> toChildren = new HashMap<>();

    public Tables(Catalogue catalogue, String peer, Batch batch, Rows rows) {
        this.catalogue = catalogue;
        this.batch = batch;
        this.rows = rows;
        for (Relation child : catalogue.relationsOf(peer)) {
            for (Table.ForeignKey key : child.table().foreignKeys()) {
                Reference reference = new Reference(child, key, catalogue.relation(peer, key.parent()));
                toParents.computeIfAbsent(child, _ -> new ArrayList<>()).add(reference);
                toChildren
                        .computeIfAbsent(reference.parent(), _ -> new ArrayList<>())
                        .add(reference);
            }
        }
    }

    public Relation relation(RowId row) {
        return catalogue.relation(row.owner());
    }

    public @Nullable List<Value> get(RowId row) {
        List<Value> shown = rows.get(row).shown();
        return shown == null ? null : relation(row).table().widen(shown);
    }

    public List<Reference> toParents(Relation child) {
        return toParents.getOrDefault(child, List.of());
    }

    public List<Reference> toChildren(Relation parent) {
        return toChildren.getOrDefault(parent, List.of());
    }

    /** Whether a visible row is there only because a mapping within this peer derives it from the other. */
    public boolean followsFrom(RowId row, RowId other) {
        String peer = relation(row).peer();
        return get(row) != null
                && rows.get(row)
                        .restsOn(
                                rows.get(other),
                                mapping -> catalogue.mapping(mapping).source().equals(peer));
    }

    public long placeholders() {
        return batch.counter(PLACEHOLDERS);
    }

    /** The rows in a slot of the primary key, of a UNIQUE rule or of a foreign key; some may not be visible. */
    List<RowId> find(Slot slot) {
        Relation relation = slot.relation();
        List<RowId> found = new ArrayList<>(1);
        if (slot.isKey()) {
            found.add(RowId.of(relation, slot.values()));
        } else if (relation.table().uniques().contains(slot.columns())) {
            byte[] key = batch.get(slot.write(Space.UNIQUE.key()));
            if (key != null) {
                found.add(RowId.of(relation, new Decoder(key).tuple()));
            }
        } else if (startsKey(relation, slot.columns())) {
            rows.scan(relation, slot.values(), slot.values(), row -> row.shown() == null || found.add(row.id()));
        } else {
            listed(slot.write(Space.CHILD.key()), relation, found);
        }
        return found;
    }

    /** The rows that have ever had the first value of this slot, which a foreign key refers to. */
    List<RowId> findFormer(Slot slot) {
        List<RowId> found = new ArrayList<>(1);
        if (slot.isKey()) {
            found.add(RowId.of(slot.relation(), slot.values()));
        } else {
            listed(slot.first().write(Space.FORMER.key()), slot.relation(), found);
        }
        return found;
    }

    void noteFormer(History history) {
        for (Slot slot : formerSlots(history)) {
            batch.put(slot.write(Space.FORMER.key()).tuple(history.id().key()), Batch.NOTHING);
        }
    }

    /** The values that a row has ever had in the first column of each UNIQUE rule that a foreign key refers to. */
    List<Slot> formerSlots(History history) {
        Relation relation = history.relation();
        List<Slot> slots = new ArrayList<>(0);
        for (Reference reference : toChildren(relation)) {
            List<Integer> columns = reference.key().parentColumns();
            if (!columns.equals(relation.table().key())) {
                history.valuesEver(columns.getFirst())
                        .forEach(value -> slots.add(new Slot(relation, columns.subList(0, 1), List.of(value))));
            }
        }
        return slots;
    }

    /** For when all rows have been taken away. */
    void startOver() {
        List.of(Space.UNIQUE, Space.CHILD, Space.FORMER).forEach(space -> Chunks.clear(batch, space.key()));
        batch.setCounter(PLACEHOLDERS, 0);
    }

    /** Makes these rows show as given, and returns what that changes. */
    Map<RowId, Step.Change> show(Map<RowId, View> views) {
        Map<RowId, Step.Change> changes = new LinkedHashMap<>();
        // Rows may swap their UNIQUE values, so all leave their slots before any enters.
        views.forEach((row, view) -> {
            if (!Objects.equals(get(row), view.values())) {
                changes.put(row, new Step.Change(relation(row).table(), row.key(), view.values()));
                index(row, get(row), view.values(), false);
            }
        });
        changes.forEach((row, change) -> {
            index(row, change.row(), get(row), true);
            batch.count(PLACEHOLDERS, placeholders(change.row()) - placeholders(get(row)));
            rows.show(row, change.row());
        });
        return changes;
    }

    /** Enters or leaves the slots that {@code values} is in and {@code other} is not. */
    private void index(RowId row, @Nullable List<Value> values, @Nullable List<Value> other, boolean enters) {
        Relation relation = relation(row);
        for (List<Integer> unique : relation.table().uniques()) {
            Slot slot = Slot.of(relation, unique, values);
            if (slot != null && !slot.holds(other)) {
                write(
                        slot.write(Space.UNIQUE.key()),
                        enters ? new Encoder().tuple(row.key()).toBytes() : null);
            }
        }
        for (Reference reference : toParents(relation)) {
            List<Integer> columns = reference.key().columns();
            Slot slot =
                    startsKey(relation, columns) || relation.table().uniques().contains(columns)
                            ? null
                            : Slot.of(relation, columns, values);
            if (slot != null && !slot.holds(other)) {
                write(slot.write(Space.CHILD.key()).tuple(row.key()), enters ? Batch.NOTHING : null);
            }
        }
    }

    private void write(Encoder key, byte @Nullable [] value) {
        if (value == null) {
            batch.delete(key);
        } else {
            batch.put(key, value);
        }
    }

    private void listed(Encoder prefix, Relation relation, List<RowId> found) {
        batch.forEach(prefix, (key, _) -> found.add(RowId.of(relation, new Decoder(key, prefix.size()).tuple())));
    }

    private static boolean startsKey(Relation relation, List<Integer> columns) {
        List<Integer> key = relation.table().key();
        return columns.size() <= key.size() && key.subList(0, columns.size()).equals(columns);
    }

    private static int placeholders(@Nullable List<Value> row) {
        int count = 0;
        for (int i = 0; row != null && i < row.size(); i++) {
            count += row.get(i) instanceof Value.Placeholder ? 1 : 0;
        }
        return count;
    }
}

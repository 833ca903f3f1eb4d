package org.crosswalk.admission;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Index;
import org.crosswalk.exchange.Row;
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
    private static final String STALE = "stale rows";

    private final Catalogue catalogue;
    private final Batch batch;
    private final Rows rows;
    private final Index index;
    private final Map<Relation, List<Reference>> toParents = new HashMap<>();
    private final Map<Relation, List<Reference>> toChildren = new HashMap<>();

    public Tables(Exchange.Parts parts, String peer) {
        catalogue = parts.catalogue();
        batch = parts.batch();
        rows = parts.rows();
        index = parts.index();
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
        Set<Long> tokens =
                rows.get(other).derivations().stream().map(Derivation::token).collect(Collectors.toSet());
        Row follower = rows.get(row);
        List<Derivation> existences = follower.derivations().stream()
                .filter(next -> next.isAtHome() && next.fact().column() == Relation.EXISTS && follower.isLiving(next))
                .toList();
        // A row that is spelt under another key alone has none here.
        return get(row) != null
                && !existences.isEmpty()
                && existences.stream()
                        .allMatch(next -> !next.route().isEmpty()
                                && catalogue
                                        .mapping(next.route().getLast())
                                        .source()
                                        .equals(peer)
                                && Arrays.stream(next.witness()).anyMatch(tokens::contains));
    }

    public long placeholders() {
        return batch.counter(PLACEHOLDERS);
    }

    void pace() {
        batch.pace();
    }

    /** The rows in a slot of the primary key, of a UNIQUE rule or of a foreign key; some may not be visible. */
    List<RowId> find(Slot slot) {
        List<RowId> found = new ArrayList<>(1);
        visit(slot, found::add);
        return found;
    }

    /** Visits the rows that {@link #find} gives while the visitor returns true. */
    void visit(Slot slot, Predicate<RowId> visitor) {
        Relation relation = slot.relation();
        if (slot.isKey()) {
            var _ = visitor.test(RowId.of(relation, slot.values()));
        } else if (relation.table().uniques().contains(slot.columns())) {
            byte[] key = batch.get(slot.write(Space.UNIQUE.key()));
            if (key != null) {
                var _ = visitor.test(RowId.of(relation, new Decoder(key).tuple()));
            }
        } else if (startsKey(relation, slot.columns())) {
            rows.scan(relation, slot.values(), slot.values(), row -> row.shown() == null || visitor.test(row.id()));
        } else {
            index.find(
                    relation,
                    slot.columns().getFirst(),
                    slot.values().getFirst(),
                    row -> !slot.holds(get(row)) || visitor.test(row));
        }
    }

    /** The rows that may ever have had the first value of this slot, which a foreign key refers to. */
    Set<RowId> findFormer(Slot slot) {
        if (slot.isKey()) {
            return Set.of(RowId.of(slot.relation(), slot.values()));
        }
        Set<RowId> found = new LinkedHashSet<>();
        index.find(slot.relation(), slot.columns().getFirst(), slot.values().getFirst(), row -> {
            found.add(row);
            found.addAll(rows.get(row).places());
            return true;
        });
        return found;
    }

    /** The values that a row has ever had in the first column of each UNIQUE rule that a foreign key refers to. */
    List<Slot> formerSlots(View view) {
        List<Slot> slots = new ArrayList<>(0);
        for (Reference reference : toChildren(view.relation)) {
            List<Integer> columns = reference.key().parentColumns();
            if (!columns.equals(view.relation.table().key())) {
                int position = view.relation.keyPosition(columns.getFirst());
                Stream<Value> values = position >= 0
                        ? Stream.of(view.id.key().get(position))
                        : view.spells.stream()
                                .filter(spell -> spell.column() == columns.getFirst())
                                .map(Spell::value);
                values.forEach(value -> slots.add(new Slot(view.relation, columns.subList(0, 1), List.of(value))));
            }
        }
        return slots;
    }

    /** Whether any row may show what an earlier definition made of it, and so break a constraint. */
    boolean areStale() {
        return !batch.hasNone(STALE);
    }

    void setStale(boolean stale) {
        batch.setCounter(STALE, stale ? 1 : 0);
    }

    void forgetUniques() {
        Chunks.clear(batch, Space.UNIQUE.key());
    }

    /** Enters a row in its UNIQUE slots again. If another has taken one, it hides the row instead, and returns false. */
    boolean listUniques(RowId row) {
        List<Value> values = get(row);
        for (List<Integer> unique : relation(row).table().uniques()) {
            Slot slot = Slot.of(relation(row), unique, values);
            if (slot != null && batch.get(slot.write(Space.UNIQUE.key())) != null) {
                batch.count(PLACEHOLDERS, -placeholders(values));
                rows.show(rows.get(row), null);
                return false;
            }
        }
        index(row, values, null, true);
        return true;
    }

    /** Makes these rows show as given, and returns what that changes. */
    Map<RowId, Step.Change> show(Map<RowId, View> views, Admission.Listener listener) {
        Map<RowId, Step.Change> changes = new LinkedHashMap<>();
        // Rows may swap their UNIQUE values, so all leave their slots before any enters.
        views.forEach((row, view) -> {
            if (!Objects.equals(get(row), view.values())) {
                changes.put(row, new Step.Change(relation(row).table(), row.key(), view.values()));
                index(row, get(row), view.values(), false);
            }
        });
        changes.forEach((row, change) -> {
            listener.changing(change, get(row));
            index(row, change.row(), get(row), true);
            batch.count(PLACEHOLDERS, placeholders(change.row()) - placeholders(get(row)));
            rows.show(rows.get(row), change.row());
            List<Value> values = change.row();
            if (values != null && requireNonNull(views.get(row)).isResolved()) {
                // Under holds a row may show with values that exchange has never placed in it.
                index.columnsOf(relation(row)).stream().forEach(column -> index.add(row, column, values.get(column)));
            }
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
    }

    private void write(Encoder key, byte @Nullable [] value) {
        if (value == null) {
            batch.delete(key);
        } else {
            batch.put(key, value);
        }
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

package org.crosswalk.tools.postgres;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Turns the changes of one transaction into the peer's edits, each with what its author saw. It takes the peer to have the rows that PostgreSQL had, until it is told otherwise. */
final class Edits {
    /** Where Unicode's area for private use begins. */
    private static final int PRIVATE_LETTERS = 0xE000;

    private final List<RowChange> changes;

    /** The keys under which the peer has the row that PostgreSQL had. */
    private final Set<RowKey> known = new HashSet<>();

    /** The keys under which it has another. */
    private final Set<RowKey> taken = new HashSet<>();

    private final Set<RowKey> joined = new HashSet<>();

    /** Rows as the peer has them now, where it would not know them by the values that PostgreSQL had. */
    private final Map<RowKey, List<Value>> presentRows = new HashMap<>();

    private final ListMultimap<RowKey, Integer> references = ArrayListMultimap.create();

    /** They only name the keys that the changes newly refer to. */
    private final List<Edit> parents;

    /** The peer's own spelling of the rows before, where that differs. */
    private final Map<RowKey, List<Value>> spellings;

    Edits(Changes all, Installation installation, Map<RowKey, List<Value>> spellings) {
        this.spellings = spellings;

        parents = all.list().stream()
                .flatMap(change -> change.newParents().stream())
                .filter(key -> key.isReal() && !all.keys().contains(key))
                .distinct()
                .limit(Math.max(0, RemoteTables.MAX_EDITS - all.list().size()))
                .<Edit>map(key ->
                        new Edit.Expect(installation.table(key.table()).table(), key.values(), Map.of(), true, null))
                .toList();
        Cascades cascades = new Cascades(all, installation);
        changes = cascades.leftOutOf(all).list();
        for (RowChange change : changes) {
            if (all.from(change.oldKey()) instanceof RowChange logged) {
                references.putAll(change.key(), cascades.stated(logged, change));
            }
        }
        // Children change before their parents, while they have the keys that they had.
        changes.sort(installation.parentsFirst().reversed().thenComparing(change -> change.after() == null));
        changes.stream().filter(change -> change.before() != null).forEach(change -> known.add(change.key()));
    }

    /** Their edits are to reach only what this peer has entered, and not the namesakes that have joined that. */
    void noteJoined(Set<RowKey> keys) {
        joined.addAll(keys);
    }

    /** The row that this expects has been deleted. */
    void noteGone(Edit.Expect expect) {
        known.remove(new RowKey(expect.table().name(), expect.key()));
    }

    /** Takes {@link #noteGone} back, once for each row. A new name makes the peer take a row's past for that of an earlier one. */
    void noteStillThere(RowKey key, List<Value> row) {
        if (presentRows.putIfAbsent(key, row) == null) {
            known.add(key);
        }
    }

    /** Asks the peer which inserts meet a row, and which placeholders still lack their ids. */
    void lookUp(PeerRows rows) throws IOException {
        notePresent(rows.find(Lists.transform(inDoubt(), RowChange::key)), rows);
    }

    private List<RowChange> inDoubt() {
        return changes.stream()
                .filter(change -> change.before() == null || change.isFill())
                .toList();
    }

    /** The same if the peer's rows have been read. */
    void notePresent(Map<RowKey, List<Value>> present, PeerRows rows) throws IOException {
        taken.clear();
        for (RowChange change : inDoubt()) {
            List<Value> row = present.get(change.key());
            if (change.isFill()
                    && (row == null
                            || row.get(change.changedColumns().getFirst()).isReal())) {
                known.remove(change.key());
            } else if (row != null && !known.contains(change.key())) {
                requireOneRow(change, row, rows);
                taken.add(change.key());
            }
        }
    }

    /** A sequence that has been set back gives ids again. */
    private static void requireOneRow(RowChange insert, List<Value> present, PeerRows rows) throws IOException {
        SharedTable shared = insert.shared();
        Naming naming = shared.naming();
        List<Value> row = Objects.requireNonNull(insert.after());
        if (!naming.mayBeOne(row, present)
                || (naming.isDrawn()
                        && naming.names().isEmpty()
                        && !Naming.fit(row, present, shared.all())
                        && (!naming.travels() || rows.wasEnteredHere(shared, insert.key())))) {
            throw Changes.ClashException.ofKey(shared, insert.key());
        }
    }

    /** The changes whose rows are gone. */
    List<RowChange> orphans() {
        return changes.stream()
                .filter(change -> change.before() != null && !hasRow(change))
                .toList();
    }

    private boolean hasRow(RowChange change) {
        return (change.before() == null ? taken : known).contains(change.key());
    }

    /**
     * None if nothing is left to change. A row gets another key by an update, so that other campuses' edits follow it.
     *
     * @param hasSureKeys the peer will check that no key has passed to another row. Otherwise it has to know the rows by their values
     */
    List<Edit> list(boolean hasSureKeys) {
        List<Edit> edits = new ArrayList<>();
        Map<RowKey, RowChange> moves = new LinkedHashMap<>();
        for (RowChange change : changes) {
            if (!moves.isEmpty()
                    && !moves.keySet()
                            .iterator()
                            .next()
                            .table()
                            .equals(change.key().table())) {
                addInOrder(moves, edits);
            }
            if (change.before() != null && hasRow(change)) {
                edits.add(expect(change, change.before(), hasSureKeys));
                if (change.isMove()) {
                    moves.put(change.key(), change);
                } else if (!change.isEmpty()) {
                    edits.add(edit(change));
                }
            }
        }
        addInOrder(moves, edits);
        changes.stream().filter(change -> change.before() == null).forEach(insert -> addInsert(insert, edits));
        if (hasSureKeys) {
            edits.addAll(parents);
        }
        return edits.stream().allMatch(Edit.Expect.class::isInstance) ? List.of() : edits;
    }

    /** Each after the one that frees its key. In a ring, one row steps aside. It leaves no moves. */
    private static void addInOrder(Map<RowKey, RowChange> moves, List<Edit> edits) {
        while (!moves.isEmpty()) {
            List<RowChange> chain = new ArrayList<>();
            for (RowChange move = moves.remove(moves.keySet().iterator().next());
                    move != null;
                    move = moves.remove(move.newKey())) {
                chain.add(move);
            }
            RowChange first = chain.getFirst();
            if (first.key().equals(chain.getLast().newKey())) {
                List<Value> aside = underASpareKey(first.shared(), Objects.requireNonNull(first.before()));
                edits.add(edit(first.with(first.before(), aside)));
                chain.set(0, first.with(aside, first.after()));
            }
            chain.reversed().forEach(move -> edits.add(edit(move)));
        }
    }

    /** Drawn by lot. If the peer has it, the next try draws another. */
    private static List<Value> underASpareKey(SharedTable shared, List<Value> row) {
        List<Value> key = new ArrayList<>();
        for (int column : shared.key()) {
            Type type = shared.table().columns().get(column).type();
            int lot = ThreadLocalRandom.current().nextInt(1, 6_000);
            key.add(type.fitOrKeep(
                    switch (type.kind()) {
                        case INTEGER, REAL -> new Value.Int(Integer.MIN_VALUE + (long) lot);
                        case DECIMAL -> new Value.Decimal(BigDecimal.valueOf(-1L - lot % 9, type.scale()));
                        case TEXT -> new Value.Text(Character.toString(PRIVATE_LETTERS + lot));
                        case DATE -> new Value.Date(LocalDate.of(9000, 1, 1).plusDays(lot));
                        case TIMESTAMP ->
                            new Value.Timestamp(
                                    LocalDate.of(9000, 1, 1).plusDays(lot).atStartOfDay());
                        case BOOLEAN -> row.get(column);
                    }));
        }
        return shared.withKey(row, key);
    }

    private void addInsert(RowChange insert, List<Edit> edits) {
        Table table = insert.shared().table();
        List<Value> row = Objects.requireNonNull(insert.after());
        // A row that gives up this key has an expect already.
        if (hasRow(insert) || (mayMeetANamesake(table) && !known.contains(insert.key()))) {
            edits.add(new Edit.Expect(table, insert.key().values(), null, true, null));
        }
        if (hasRow(insert)) {
            edits.add(new Edit.Upsert(
                    table, SharedTable.cells(row, i -> row.get(i).isReal())));
        } else {
            edits.add(new Edit.Insert(table, SharedTable.cells(row, _ -> true)));
        }
    }

    /** Under another key: by its own name, or by a parent's. */
    private static boolean mayMeetANamesake(Table table) {
        return !table.uniques().isEmpty()
                || table.foreignKeys().stream().anyMatch(key -> !Collections.disjoint(key.columns(), table.key()));
    }

    private static Edit edit(RowChange change) {
        Table table = change.shared().table();
        return change.after() == null
                ? new Edit.Delete(table, change.key().values(), true)
                : new Edit.Update(
                        table,
                        change.key().values(),
                        SharedTable.cells(change.after(), change.changedColumns()::contains));
    }

    private Edit expect(RowChange change, List<Value> before, boolean hasSureKeys) {
        SharedTable shared = change.shared();
        Table table = shared.table();
        boolean isFill = change.isFill();
        List<Value> sign = presentRows.getOrDefault(change.key(), before);
        List<Integer> stated = change.changedColumns();
        stated.addAll(references.get(change.key()));
        Map<Integer, Value> seen = SharedTable.cells(spellings.getOrDefault(change.key(), before), stated::contains);
        seen.replaceAll((column, value) -> isUnfit(table, column, before) ? Value.NULL : value);
        return new Edit.Expect(
                table,
                change.key().values(),
                seen,
                !isFill,
                joined.contains(change.key())
                        ? null
                        : SharedTable.cells(
                                sign,
                                i -> !isFill
                                        && !hasSureKeys
                                        && !(sign.get(i) instanceof Value.Placeholder)
                                        && shared.tellsRowsApart(i, sign.get(i))
                                        && !isUnfit(table, i, sign)));
    }

    /** Such as NaN, which no edit can have. */
    Optional<String> unfitValue() {
        return changes.stream().flatMap(change -> unfitValue(change).stream()).findFirst();
    }

    static Optional<String> unfitValue(RowChange change) {
        List<Value> row = Objects.requireNonNullElse(change.after(), List.of());
        Table table = change.shared().table();
        for (int i = 0; i < row.size(); i++) {
            if (isUnfit(table, i, row)
                    && (!change.isUpdate() || change.changedColumns().contains(i))) {
                return Optional.of(
                        table.name() + "." + table.columns().get(i).name() + " cannot be " + Values.text(row.get(i)));
            }
        }
        return Optional.empty();
    }

    private static boolean isUnfit(Table table, int column, List<Value> row) {
        return row.get(column) instanceof Value.Text
                && table.columns().get(column).type().kind() != Type.Kind.TEXT;
    }
}

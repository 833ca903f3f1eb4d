package org.crosswalk.lab.properties;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Spells the moves of one transaction as edits, and keeps up with the ids and names that they give. */
final class Speller {
    private static final Value SPARE = new Value.Text("SPARE");

    private final Network network;
    private final List<Edit> edits = new ArrayList<>();
    /** The first column of each row. */
    private Map<RowName, Value> ids;

    Speller(Network network, Reading reading) {
        this.network = network;
        ids = new HashMap<>(Maps.transformValues(reading.actual(), List::getFirst));
    }

    List<Edit> spell(List<Move> moves) {
        moves.forEach(this::add);
        return edits;
    }

    private void add(Move move) {
        RowName row = move.row();
        switch (move.kind()) {
            case INSERT -> {
                edits.add(new Edit.Insert(row.table(), cells(move)));
                ids.put(row, cells(move).getOrDefault(0, Value.NULL));
            }
            case UPDATE -> {
                edits.add(new Edit.Update(row.table(), key(row), cells(move)));
                ids.computeIfPresent(row, (_, id) -> cells(move).getOrDefault(0, id));
            }
            case RENAME -> rename(move);
            default -> {
                edits.add(new Edit.Delete(row.table(), key(row)));
                ids.keySet().removeIf(other -> other.equals(row) || isUnder(other, row));
            }
        }
    }

    private boolean isUnder(RowName child, RowName top) {
        List<Integer> naming = RowName.naming(child.table());
        return child.table().foreignKeys().stream()
                .filter(key -> naming.containsAll(key.columns()))
                .anyMatch(key -> top.equals(parent(
                        child, key, child.key().get(naming.indexOf(key.columns().getFirst())))));
    }

    private void rename(Move move) {
        Renaming renaming = Renaming.of(move);
        RowName row = move.row();
        if (ids.containsKey(renaming.to())) {
            int column = RowName.naming(row.table()).getFirst();
            Move aside = new Move(Move.Kind.RENAME, renaming.to(), Map.of(column, SPARE));
            rename(aside);
            rename(move);
            rename(new Move(
                    Move.Kind.RENAME,
                    Renaming.of(aside).to(),
                    Map.of(column, row.key().getFirst())));
        } else {
            edits.add(new Edit.Update(row.table(), key(row), cells(move)));
            ids = ids.entrySet().stream()
                    .collect(Collectors.toMap(id -> renaming.of(id.getKey()), Map.Entry::getValue));
        }
    }

    private Map<Integer, Value> cells(Move move) {
        int width = move.row().table().columns().size();
        Map<Integer, Value> cells = new TreeMap<>();
        new TreeMap<>(move.cells())
                .forEach((column, value) -> cells.put(column % width, spelled(move.row(), column, value)));
        return cells;
    }

    private List<Value> key(RowName row) {
        return RowName.hasSurrogate(row.table())
                ? List.of(requireNonNull(ids.get(row)))
                : Streams.zip(
                                row.table().key().stream(),
                                row.key().stream(),
                                (column, value) -> spelled(row, column, value))
                        .toList();
    }

    /** A reference to a parent's key goes by that. */
    private Value spelled(RowName row, int column, Value value) {
        for (Table.ForeignKey key : row.table().foreignKeys()) {
            RowName parent = parent(row, key, value);
            if (key.columns().contains(column)
                    && key.parentColumns().equals(parent.table().key())) {
                return key(parent).getFirst();
            }
        }
        return value;
    }

    private RowName parent(RowName child, Table.ForeignKey key, Value code) {
        return new RowName(
                child.peer(), requireNonNull(network.peer(child.peer()).tables().get(key.parent())), List.of(code));
    }
}

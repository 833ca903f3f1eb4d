package org.crosswalk.lab.properties;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/**
 * A row and its namesakes at all peers get another name, and their children follow. A row that has that name gets theirs. In a
 * network with tracers all peers name a row alike, and every reference is part of a name.
 */
record Renaming(RowName from, RowName to) {
    static Renaming of(Move move) {
        RowName row = move.row();
        List<Value> key = new ArrayList<>(row.key());
        move.cells()
                .forEach((column, value) -> key.set(RowName.naming(row.table()).indexOf(column), value));
        return new Renaming(row, new RowName(row.peer(), row.table(), key));
    }

    /** Only then must all peers follow: both names are the renamer's alone, and nobody has hidden a row that they concern. */
    boolean isTheOrigins(Reading reading, Ledger ledger) {
        return !reading.hasHolds()
                && (!reading.has(to) || from.table().foreignKeys().isEmpty())
                && reading.rows().keySet().stream()
                        .filter(row -> row.isNamesakeOf(from) || row.isNamesakeOf(to))
                        .allMatch(row -> ledger.own.contains(row.isNamesakeOf(from) ? from : to)
                                && ledger.own.contains(row) == row.peer().equals(from.peer()))
                && ledger.hidden.stream().allMatch(row -> of(row).equals(row) && !isParentOfTheNewName(row));
    }

    private boolean isParentOfTheNewName(RowName row) {
        return places(to.table(), row.table())
                .anyMatch(place -> row.key().contains(to.key().get(place)));
    }

    /** Where in a child's name it refers to a parent. */
    private static IntStream places(Table child, Table parent) {
        return child.foreignKeys().stream()
                .filter(reference -> reference.parent().equals(parent.name()))
                .mapToInt(reference ->
                        RowName.naming(child).indexOf(reference.columns().getFirst()));
    }

    RowName of(RowName row) {
        List<Value> key =
                new ArrayList<>(row.table().name().equals(from.table().name()) ? swapped(row.key()) : row.key());
        places(row.table(), from.table())
                .forEach(
                        place -> key.set(place, swapped(List.of(key.get(place))).getFirst()));
        return new RowName(row.peer(), row.table(), key);
    }

    private List<Value> swapped(List<Value> key) {
        return key.equals(from.key()) ? to.key() : key.equals(to.key()) ? from.key() : key;
    }

    /** What all peers are to show afterwards. */
    Map<RowName, List<Value>> of(Reading before) {
        Map<RowName, List<Value>> rows = new LinkedHashMap<>();
        before.rows().forEach((old, values) -> {
            RowName row = of(old);
            List<Value> cells = new ArrayList<>(values);
            Streams.forEachPair(RowName.naming(row.table()).stream(), row.key().stream(), cells::set);
            if (RowName.hasSurrogate(row.table())) {
                cells.set(0, row.key().getFirst());
            }
            rows.put(row, cells);
        });
        return rows;
    }
}

package org.crosswalk.upgrade.picture;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Chunks;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The picture's tables, with an index for each UNIQUE rule and foreign key, and one of placeholders. */
final class PictureRows {
    record Place(String table, List<Value> key) {}

    private final Batch batch;
    private final PictureState state;

    PictureRows(Batch batch, PictureState state) {
        this.batch = batch;
        this.state = state;
    }

    /** Indexes the rows of a table by the rules that a new definition has given it. It commits the batch. */
    void index(Table table) {
        Encoder key = PictureSpace.INDEXED.key().text(table.name());
        byte[] wanted = new Encoder().text(indexed(table).toString()).toBytes();
        if (!Arrays.equals(batch.get(key), wanted)) {
            Chunks.forEach(
                    batch,
                    prefix(table),
                    (_, record) -> entries(table, PictureRow.read(table, record))
                            .forEach(entry -> batch.put(entry, Batch.NOTHING)));
            batch.put(key, wanted);
        }
    }

    @Nullable
    PictureRow get(Table table, List<Value> key) {
        return batch.get(prefix(table).values(key)) instanceof byte[] record ? PictureRow.read(table, record) : null;
    }

    void forEach(Table table, Consumer<PictureRow> visitor) {
        batch.forEach(prefix(table), (_, record) -> visitor.accept(PictureRow.read(table, record)));
    }

    /** Its key must be free. */
    void add(Table table, PictureRow row) {
        batch.put(prefix(table).values(row.at(table.key())), row.encode());
        entries(table, row).forEach(entry -> batch.put(entry, Batch.NOTHING));
        countPlaceholders(row, 1);
    }

    void remove(Table table, PictureRow row) {
        batch.delete(prefix(table).values(row.at(table.key())));
        entries(table, row).forEach(batch::delete);
        countPlaceholders(row, -1);
    }

    private void countPlaceholders(PictureRow row, int sign) {
        long more = sign
                * row.values().stream()
                        .filter(Value.Placeholder.class::isInstance)
                        .count();
        state.placeholders += more;
        batch.onUndo(() -> state.placeholders -= more);
    }

    /** The keys of at most so many rows with these values in a key, a UNIQUE rule or a foreign key. A NULL equals nothing. */
    List<List<Value>> having(Table table, List<Integer> columns, List<Value> values, int limit) {
        List<Value> fitted = IntStream.range(0, columns.size())
                .mapToObj(i -> table.columns().get(columns.get(i)).type().fitOrKeep(values.get(i)))
                .toList();
        if (columns.equals(table.key())) {
            return get(table, fitted) == null ? List.of() : List.of(fitted);
        }
        List<List<Value>> keys = new ArrayList<>();
        Encoder prefix = entry(table, columns, fitted);
        batch.scan(prefix, prefix, (entry, _) -> {
            List<Value> key = new Decoder(entry, prefix.size()).values();
            // An index that an edition had dropped for a while has missed some changes.
            if (get(table, key) instanceof PictureRow row && row.at(columns).equals(fitted)) {
                keys.add(key);
            }
            return keys.size() < limit;
        });
        return keys;
    }

    List<Place> mentioning(Value placeholder) {
        List<Place> places = new ArrayList<>();
        Encoder prefix = PictureSpace.MENTION.key().value(placeholder);
        batch.forEach(prefix, (entry, _) -> {
            Decoder in = new Decoder(entry, prefix.size());
            places.add(new Place(in.text(), in.values()));
        });
        return places;
    }

    /** In the store's order. It has fewer if they are large. */
    List<Step.Change> page(Table table, @Nullable List<Value> afterKey, int limit) {
        List<Step.Change> page = new ArrayList<>();
        int[] weight = {0};
        batch.scan(
                prefix(table),
                afterKey == null
                        ? prefix(table)
                        : prefix(table).values(afterKey).octet(0),
                (_, record) -> {
                    PictureRow row = PictureRow.read(table, record);
                    page.add(new Step.Change(table, row.at(table.key()), row.values()));
                    weight[0] += page.getLast().weight();
                    return weight[0] < limit;
                });
        return page;
    }

    private static Encoder prefix(Table table) {
        return PictureSpace.ROW.key().text(table.name());
    }

    private static List<List<Integer>> indexed(Table table) {
        return Stream.concat(
                        table.uniques().stream(), table.foreignKeys().stream().map(Table.ForeignKey::columns))
                .toList();
    }

    private static Encoder entry(Table table, List<Integer> columns, List<Value> values) {
        Encoder out = PictureSpace.INDEX.key().text(table.name());
        return out.list(columns, column -> out.number(column)).values(values);
    }

    private static List<Encoder> entries(Table table, PictureRow row) {
        return Stream.concat(
                        indexed(table).stream()
                                .filter(columns -> !row.at(columns).contains(Value.NULL))
                                .map(columns -> entry(table, columns, row.at(columns))),
                        row.values().stream()
                                .filter(Unknown::canBeBound)
                                .map(value ->
                                        PictureSpace.MENTION.key().value(value).text(table.name())))
                .map(entry -> entry.values(row.at(table.key())))
                .toList();
    }
}

package org.crosswalk.core.picture;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.crosswalk.network.Table;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/**
 * One row as it shows.
 *
 * @param isOwn whether it was inserted at this peer
 * @param clock no transaction that has had a part in it is later
 */
public record PictureRow(List<Value> values, boolean isOwn, long clock) {
    static PictureRow read(Table table, byte[] record) {
        Decoder in = new Decoder(record);
        return new PictureRow(requireNonNull(table.widen(in.values())), in.flag(), in.number());
    }

    Encoder encode() {
        return new Encoder().values(values).flag(isOwn).number(clock);
    }

    List<Value> at(List<Integer> columns) {
        return columns.stream().map(values::get).toList();
    }

    PictureRow with(Map<Integer, Value> cells) {
        List<Value> changed = new ArrayList<>(values);
        cells.forEach(changed::set);
        return new PictureRow(List.copyOf(changed), isOwn, clock);
    }
}

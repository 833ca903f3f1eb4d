package org.crosswalk.upgrade.picture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/**
 * One row as it shows.
 *
 * @param isOwn whether it was inserted at this peer
 * @param clock no transaction that has had a part in it is later
 * @param entered the columns whose values somebody has entered, unlike a default
 */
public record PictureRow(List<Value> values, boolean isOwn, long clock, Set<Integer> entered) {
    /** It may have been stored before columns were added or their types widened. */
    static PictureRow read(Table table, byte[] record) {
        Decoder in = new Decoder(record);
        List<Value> values = Streams.zip(
                        table.columns().stream(),
                        requireNonNull(table.widen(in.values())).stream(),
                        (column, value) -> column.type().fitOrKeep(value))
                .toList();
        return new PictureRow(values, in.flag(), in.number(), Set.copyOf(in.list(in::integer)));
    }

    Encoder encode() {
        Encoder out = new Encoder().values(values).flag(isOwn).number(clock);
        return out.list(new TreeSet<>(entered), column -> out.number(column));
    }

    List<Value> at(List<Integer> columns) {
        return columns.stream().map(values::get).toList();
    }

    PictureRow with(Map<Integer, Value> cells) {
        List<Value> changed = new ArrayList<>(values);
        cells.forEach(changed::set);
        return new PictureRow(List.copyOf(changed), isOwn, clock, Set.copyOf(Sets.union(entered, cells.keySet())));
    }
}

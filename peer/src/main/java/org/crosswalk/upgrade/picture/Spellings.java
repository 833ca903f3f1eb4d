package org.crosswalk.upgrade.picture;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.crosswalk.core.meaning.KeyedEdit;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/** The placeholders that ids came with, where the picture shows another name or a filled value. The core knows rows only by these. */
record Spellings(Batch batch) {
    /** Takes the keys that the supports of a row were given under. */
    void note(Plan plan, Table table, List<Value> row, List<List<Value>> keys) {
        Value id = row.get(table.key().getFirst());
        if (id.isReal() && plan.owners.contains(plan.rel(table.name()))) {
            KeyedEdit.nameOf(plan, table, row).ifPresent(name -> noteReplaced(name, id));
        }
        for (int place = 0; place < table.key().size(); place++) {
            int column = table.key().get(place);
            List<Value> spelled = column(keys, place);
            if (!Rule.isReference(table, column)
                    && !spelled.contains(row.get(column))
                    && spelled.stream().anyMatch(Unknown::canBeBound)) {

                // Any other name of a row with a code may be that of one child, which can move to another parent.
                spelled.stream()
                        .filter(Unknown.NAMED::is)
                        .min(Values::compare)
                        .or(() -> KeyedEdit.nameOf(plan, table, row))
                        .or(() -> spelled.stream().filter(Unknown::canBeBound).min(Values::compare))
                        .ifPresent(name -> batch.put(
                                key(table, column, row.get(column)),
                                new Encoder().value(name).flag(spelled.contains(name))));
            }
        }
    }

    /** A name that has been filled in, or whose row is away, may show again. */
    void noteHidden(Table table, List<Value> key, List<List<Value>> keys) {
        if (key.size() == 1
                && Unknown.NAMED.is(key.getFirst())
                && !Rule.isReference(table, table.key().getFirst())
                && batch.get(key(key.getFirst())) == null) {
            column(keys, 0).stream()
                    .filter(Unknown.NAMED::is)
                    .min(Values::compare)
                    .ifPresent(name -> batch.put(
                            key(key.getFirst()), new Encoder().value(name).flag(true)));
        }
    }

    /** The core's row for this id has been found, so its spelling need not give it an alias. */
    void noteMatched(Value id) {
        if (!id.isReal() && !respell(id).equals(id)) {
            batch.put(key(id), new Encoder().value(respell(id)).flag(false));
        }
    }

    /** Some unmatched placeholders that come after this one, the lowest first, each with what it came as. */
    SequencedMap<Value.Placeholder, Value.Placeholder> page(@Nullable Value after, int limit) {
        SequencedMap<Value.Placeholder, Value.Placeholder> page = new LinkedHashMap<>();
        Encoder prefix = PictureSpace.SPELLING.key().octet(Encoder.PLACEHOLDER);
        batch.scan(prefix, after == null ? prefix : key(after).octet(0), (key, record) -> {
            Decoder in = new Decoder(record);
            if (in.value() instanceof Value.Placeholder name && in.flag()) {
                page.put(
                        (Value.Placeholder)
                                new Decoder(key, PictureSpace.SPELLING.key().size()).value(),
                        name);
            }
            return page.size() < limit;
        });
        return page;
    }

    private static List<Value> column(List<List<Value>> keys, int place) {
        return keys.stream().map(key -> key.get(place)).toList();
    }

    void noteReplaced(Value placeholder, Value by) {
        batch.put(PictureSpace.REPLACED.key().value(placeholder), new Encoder().value(by));
    }

    /** A client may still know a row by the placeholder that it had. */
    Value resolve(Value value) {
        return Unknown.canBeBound(value) ? get(PictureSpace.REPLACED.key().value(value), value) : value;
    }

    void noteFill(Table table, int column, Value id, Value placeholder) {
        batch.put(key(table, column, id), new Encoder().value(placeholder));
    }

    /** The placeholder that an id is, or that it was filled in for. Any other id is itself. */
    Value unfilled(Table table, int column, Value id) {
        return id.isReal() ? get(key(table, column, id), id) : id;
    }

    /** Those that an id was filled in for, in any table. */
    List<Value> placeholdersOf(Value id) {
        List<Value> found = new ArrayList<>();
        batch.forEach(key(id), (_, record) -> found.add(new Decoder(record).value()));
        return found;
    }

    RowEdit respell(RowEdit edit) {
        return new RowEdit(
                edit.kind(),
                edit.table(),
                edit.key().stream().map(this::respell).toList(),
                Map.copyOf(Maps.transformValues(edit.cells(), this::respell)),
                edit.defaults(),
                edit.seenClock());
    }

    private Value respell(Value value) {
        return Unknown.canBeBound(value) ? get(key(value), value) : value;
    }

    private Value get(Encoder key, Value otherwise) {
        return batch.get(key) instanceof byte[] record ? new Decoder(record).value() : otherwise;
    }

    private static Encoder key(Table table, int column, Value id) {
        return id.isReal() ? key(id).text(table.name()).number(column) : key(id);
    }

    private static Encoder key(Value shown) {
        return PictureSpace.SPELLING.key().value(shown);
    }
}

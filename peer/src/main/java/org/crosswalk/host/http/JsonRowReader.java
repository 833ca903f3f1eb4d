package org.crosswalk.host.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.crosswalk.host.json.MalformedException;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.crosswalk.model.value.Values;

/** Reads the JSON objects that give a row's cells by column name. Names ignore letter case. */
final class JsonRowReader {
    private JsonRowReader() {}

    static Table table(Peer peer, String name) {
        Table table = peer.tables().get(name.toLowerCase(Locale.ROOT));
        if (table == null) {
            throw new MalformedException(peer.name() + " has no table '" + name + "'; it has "
                    + String.join(", ", peer.tables().keySet()));
        }
        return table;
    }

    /** The parser stands on the start of the object, and ends on its end. */
    static Map<Integer, Value> cells(JsonParser in, Table table) throws IOException {
        return cells(in, table, Type::fit);
    }

    /** For values that are looked for: 7.96 does not name the 8.0 that it would be stored as. */
    static Value unrounded(Type type, Value value) {
        Value fitted = type.fit(value);
        return type.kind() == Type.Kind.DECIMAL && Values.compare(fitted, value) != 0 ? value : fitted;
    }

    static Map<Integer, Value> cells(JsonParser in, Table table, BiFunction<Type, Value, Value> fit)
            throws IOException {
        if (!in.hasToken(JsonToken.START_OBJECT)) {
            throw new MalformedException("expected an object with columns of " + table.name());
        }
        Map<Integer, Value> cells = new TreeMap<>();
        for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
            int position = table.position(name);
            if (position < 0) {
                throw new MalformedException(table.name() + " has no column '" + name + "'; it has "
                        + String.join(
                                ", ",
                                table.columns().stream().map(Table.Column::name).toList()));
            }
            in.nextToken();
            if (cells.put(position, value(in, table, position, fit)) != null) {
                throw new MalformedException(name(table, position) + " is given twice");
            }
        }
        return cells;
    }

    /** The key that these cells are: all of its columns, and no other. */
    static List<Value> key(Table table, Map<Integer, Value> cells) {
        List<Value> key = new ArrayList<>();
        for (int position : table.key()) {
            Value value = cells.getOrDefault(position, Value.NULL);
            if (value instanceof Value.Null) {
                throw new MalformedException("the key needs a value for " + name(table, position));
            }
            key.add(value);
        }
        for (int position : cells.keySet()) {
            if (!table.key().contains(position)) {
                throw new MalformedException(name(table, position) + " is not part of the key");
            }
        }
        return List.copyOf(key);
    }

    static String name(Table table, int position) {
        return table.name() + "." + table.columns().get(position).name();
    }

    private static Value value(JsonParser in, Table table, int position, BiFunction<Type, Value, Value> fit)
            throws IOException {
        try {
            return ValueJson.read(in, table.columns().get(position).type(), fit);
        } catch (MalformedException e) {
            throw new MalformedException(name(table, position) + ": " + e.getMessage());
        } catch (ValueException e) {
            throw new ValueException(name(table, position) + ": " + e.getMessage());
        }
    }
}

package org.crosswalk.model.network;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;
import org.crosswalk.model.value.Value;

/**
 * The default that each column came with, where that has changed since. Own rows that are older than the column keep it, as they
 * would in SQL. It is no part of the definition, since only the peer that reads their log needs it.
 *
 * @param changed by {@link #name}
 */
public record FirstDefaults(Map<String, Value> changed) {
    public static final FirstDefaults NONE = new FirstDefaults(Map.of());

    public static String name(String peer, Table table, int column) {
        return peer + " " + table.name() + " " + column;
    }

    public FirstDefaults ofPeer(String peer) {
        return new FirstDefaults(Map.copyOf(Maps.filterKeys(changed, name -> name.startsWith(peer + " "))));
    }

    /** Where both have a column, the other's default counts. */
    public FirstDefaults with(FirstDefaults other) {
        Map<String, Value> both = new HashMap<>(changed);
        both.putAll(other.changed);
        return new FirstDefaults(both);
    }

    public Value of(String peer, Table table, int column) {
        return changed.getOrDefault(
                name(peer, table, column), table.columns().get(column).defaultValue());
    }
}

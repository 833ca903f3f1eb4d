package org.crosswalk.tools.sheet;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.model.value.Value;

/** Puts the ids of a sheet's parents in the place of their names. It is shown every row, and then asks the peer once. */
final class ParentIds {
    private final ParentName naming;
    private final Map<Value, Long> firstLines = new LinkedHashMap<>();
    private Map<Value, Value> ids = Map.of();

    ParentIds(ParentName naming) {
        this.naming = naming;
    }

    void observe(long line, Map<Integer, Value> cells) {
        if (cells.get(naming.column()) instanceof Value name && !name.equals(Value.NULL)) {
            firstLines.putIfAbsent(name, line);
        }
    }

    /** Returns a problem for each name that no parent has. */
    Stream<String> find(RemoteTables remote) throws IOException {
        ids = naming.find(firstLines.keySet(), remote);
        String advice = naming.parent().name().equals(naming.child().name())
                ? "; if this file adds it, import the file with --ignore for that column, and then again with --upsert"
                : "";
        return firstLines.entrySet().stream()
                .filter(name -> !ids.containsKey(name.getKey()))
                .map(name -> "line " + name.getValue() + ": there is no "
                        + naming.parent().describe(List.of(naming.unique()), List.of(name.getKey())) + advice);
    }

    void replaceIn(Map<Integer, Value> cells) {
        cells.computeIfPresent(naming.column(), (_, name) -> ids.getOrDefault(name, Value.NULL));
    }
}

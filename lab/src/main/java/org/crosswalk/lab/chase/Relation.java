package org.crosswalk.lab.chase;

import java.util.List;
import java.util.stream.IntStream;

/** Its first {@code key} columns decide the others. With {@code isUnique} that is a UNIQUE rule, and the primary key has all columns. */
record Relation(String peer, String name, int width, int key, boolean isUnique) {
    /** The peer at which facts are entered. */
    static final String SOURCE = "source";

    String schema() {
        List<String> columns = IntStream.range(0, width).mapToObj(c -> "c" + c).toList();
        String deciding = String.join(", ", columns.subList(0, key));
        String keys = isUnique
                ? "PRIMARY KEY (%s), UNIQUE (%s)".formatted(String.join(", ", columns), deciding)
                : "PRIMARY KEY (%s)".formatted(deciding);
        return "CREATE TABLE %s (%s INTEGER, %s);".formatted(name, String.join(" INTEGER, ", columns), keys);
    }
}

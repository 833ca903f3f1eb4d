package org.crosswalk.lab.shapes;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An edit in no site's shape. A row is a number that never changes, and each value is entered once. */
sealed interface Move {
    /** The site's id for the row is its number, and its values are made from that. */
    record Insert(int row, String entity, String code, Map<String, Integer> parents) implements Move {}

    /** The column may be an optional reference, whose value is a row. */
    record Set(int row, String column, @Nullable Integer value) implements Move {}

    record Rename(int row, String code) implements Move {}

    record Reparent(int row, String role, int parent) implements Move {}

    record Delete(int row) implements Move {}

    record Undo(int commit) implements Move {}

    /** One transaction. */
    record Commit(int number, String site, List<Move> moves) {}

    /** One commit, or two that have not seen each other since the first one's peer was offline. Then the network comes to rest. */
    record Turn(List<Commit> commits) {}
}

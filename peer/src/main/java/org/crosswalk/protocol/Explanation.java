package org.crosswalk.protocol;

import java.util.List;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Why a row is as it is.
 *
 * @param row as it shows, or null if it does not
 * @param existence what supports the row itself
 */
public record Explanation(@Nullable List<Value> row, List<Source> existence, List<Cell> cells) {
    public record Cell(String column, List<Source> sources) {}

    /**
     * One value that reached a cell.
     *
     * @param route the mappings that it came through, from the origin on; empty if it was entered here
     * @param state {@code shown}, {@code agrees}, {@code lost}, {@code overridden}, {@code held} or {@code arriving}
     */
    public record Source(
            Value value, String origin, String transaction, String stamp, List<String> route, String state) {}
}

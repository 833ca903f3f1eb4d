package org.crosswalk.engine;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.exchange.Row;

/** Some rows of a table: up to a limit, and fewer if they are large. */
final class Page {
    private static final int MOST_WEIGHT = 10_000;

    final List<Row> rows = new ArrayList<>();
    private final int limit;
    private long weight;

    Page(int limit) {
        this.limit = limit;
    }

    void add(Row row) {
        rows.add(row);
        weight += row.weight();
    }

    boolean hasRoom() {
        return rows.size() < limit && weight < MOST_WEIGHT;
    }
}

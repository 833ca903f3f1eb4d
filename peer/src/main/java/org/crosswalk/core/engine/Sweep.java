package org.crosswalk.core.engine;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Replay;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.jspecify.annotations.Nullable;

/** Walks through all rows, and finds what came from a neighbour's earlier lives; or from any of them, if it has been retired. */
final class Sweep {
    private static final int LEAST_PAGE = 17;

    private final Plan plan;
    private final Rows rows;
    private final Link link;
    private int table;
    private @Nullable Key lastDone;

    Sweep(Plan plan, Rows rows, Link link) {
        this.plan = plan;
        this.rows = rows;
        this.link = link;
    }

    Link link() {
        return link;
    }

    boolean isDone() {
        return table == plan.rels.size();
    }

    /** The changes that take it back, for the next so many rows. */
    List<Change> next(Replay replay, int count) {
        int limit = Math.max(LEAST_PAGE, count);
        List<Change> changes = new ArrayList<>();
        List<Row> page = rows.page(plan.rels.get(table), lastDone, limit);
        page.forEach(row -> replay.retract(row, this::isStale, link.feed, changes));
        lastDone = page.size() < limit ? null : page.getLast().id;
        table += lastDone == null ? 1 : 0;
        return changes;
    }

    private boolean isStale(int feed) {
        return feed >= 2 && (feed < link.feed || link.isClosed) && (link.feed - feed) % Link.MOST == 0;
    }
}

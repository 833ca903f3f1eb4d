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

/** Walks through all rows, and finds what has come from one neighbour. */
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

    boolean hasBegun() {
        return table > 0 || lastDone != null;
    }

    boolean isDone() {
        return table == plan.rels.size();
    }

    /** The changes that take it back, for the next so many rows. */
    List<Change> next(Replay replay, int count) {
        int limit = Math.max(LEAST_PAGE, count);
        List<Change> changes = new ArrayList<>();
        List<Row> page = rows.page(plan.rels.get(table), lastDone, limit);
        page.forEach(row -> replay.retract(row, feed -> feed == link.eventFeed(), changes));
        page.forEach(row -> replay.screen.retractRefused(row, link.eventFeed(), changes));
        lastDone = page.isEmpty() ? null : page.getLast().id;
        table += lastDone == null ? 1 : 0;
        return changes;
    }
}

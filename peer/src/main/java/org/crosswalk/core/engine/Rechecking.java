package org.crosswalk.core.engine;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Tests the rows that show against an edition's constraints, a page a turn, and then holds what breaks them in one step. Whatever changes a
 * row meanwhile is tested as usual. A restart begins it anew.
 */
public final class Rechecking {
    private static final String UNDER_WAY = "rechecking";
    private static final int ROWS_OF_A_PAGE = 256;

    /** A small peer is done before it answers. */
    private static final int ROWS_AT_FIRST = ROWS_OF_A_PAGE;

    /** For the requests that have queued up while the peer reopened. */
    private static final long HEAD_START_MS = 100;

    private final Core core;
    private final List<Key> faulty = new ArrayList<>();
    private boolean isUnderWay;
    private int table;
    private @Nullable Key lastDone;

    Rechecking(Core core) {
        this.core = core;
        isUnderWay = !core.batch.hasNone(UNDER_WAY);
    }

    /** Whether an old row may still break a new constraint. */
    public static boolean isUnderWay(Store store) {
        return !new Batch(store).hasNone(UNDER_WAY);
    }

    boolean isUnderWay() {
        return isUnderWay;
    }

    void begin() {
        mark(true);
        for (int done = 0; isUnderWay && done < ROWS_AT_FIRST; ) {
            done += checkPage();
        }
    }

    /** Returns whether it has checked a page. */
    boolean work(long nowMs) {
        boolean isDue = wakeAtMs() <= nowMs;
        if (isDue) {
            var _ = checkPage();
        }
        return isDue;
    }

    long wakeAtMs() {
        return isUnderWay ? HEAD_START_MS : Long.MAX_VALUE;
    }

    private int checkPage() {
        if (table == core.plan.tables.size()) {
            core.holds.holdWhatBreaks(faulty);
            faulty.clear();
            mark(false);
            return 0;
        }
        List<Row> page = core.rows.page(core.plan.tables.get(table), lastDone, ROWS_OF_A_PAGE);
        lastDone = page.isEmpty() ? null : page.getLast().id;
        table += page.isEmpty() ? 1 : 0;
        var _ = core.holds.check(page, faulty);
        return page.size();
    }

    private void mark(boolean goesOn) {
        isUnderWay = goesOn;
        core.batch.setCounter(UNDER_WAY, goesOn ? 1 : 0);
    }
}

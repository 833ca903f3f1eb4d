package org.crosswalk.completion;

import java.util.List;

/** Advances the stable marks. They go to every peer, so each origin's advances only now and then. */
final class Marking {
    private static final long MARK_MS_PER_PEER = 10;
    private static final long SOONEST_MARK_MS = 500;

    /** An origin marks its own transactions. Others do so for one that stays silent this many times as long. */
    private static final int MARKS_OF_OTHERS = 4;

    private final Board board;
    private final int self;
    private final long markEveryMs;

    /** The stable marks as they were when others' were last looked at. */
    private final long[] marksBefore;

    private long markAtMs;
    private long markRounds;

    Marking(Board board, int self) {
        this.board = board;
        this.self = self;
        markEveryMs = Math.max(SOONEST_MARK_MS, MARK_MS_PER_PEER * board.marks.size());
        marksBefore = new long[board.marks.size()];
    }

    long dueAtMs() {
        return markAtMs;
    }

    /** Something has been sealed. */
    void plan(long nowMs) {
        markAtMs = Math.min(markAtMs, nowMs + markEveryMs);
    }

    void work(long nowMs) {
        if (nowMs < markAtMs) {
            return;
        }
        boolean marksOthers = ++markRounds % MARKS_OF_OTHERS == 0;
        List<Board.Page> behind = board.pages().stream().filter(this::isBehind).toList();
        List<Board.Page> due = behind.stream()
                .filter(page ->
                        page.origin == self || (marksOthers && marksBefore[page.index] == board.stable(page) + 1))
                .toList();
        if (!due.isEmpty()) {
            board.stabilise(due);
        }
        if (marksOthers) {
            behind.forEach(page -> marksBefore[page.index] = board.stable(page) + 1);
        }
        markAtMs = behind.stream().anyMatch(this::isBehind) ? nowMs + markEveryMs : Long.MAX_VALUE;
    }

    private boolean isBehind(Board.Page page) {
        return page.sealed > board.stable(page);
    }
}

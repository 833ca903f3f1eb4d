package org.crosswalk.completion;

/**
 * What one connection has been told of the {@link Authors}. Each end first says how far it has the lists, and is then sent the rest.
 * Every frame says at least that there is more, so a peer that hears of an origin's transaction knows if it lacks its subjects.
 */
final class Feed {
    private static final int MOST_TAGS_IN_A_FRAME = 32_768;

    /** What is only passed on can wait this long for a frame that goes anyway. */
    private static final long LEISURE_MS = 250;

    private final Authors authors;
    private final int own;
    private final long[] lastThere;
    private final long[] dueThere;
    private long told;
    private boolean hasSpoken;
    private boolean hasHeard;
    private boolean hasMore;

    Feed(Authors authors, int self, int neighbour) {
        this.authors = authors;
        own = authors.indexOf(self);
        lastThere = new long[authors.indexOf(neighbour) < 0 ? 0 : authors.size()];
        dueThere = new long[lastThere.length];
        hasSpoken = lastThere.length == 0;
    }

    /** Whether the neighbour has said how far the lists go. One outside the circle never does. */
    boolean hasHeard() {
        return hasHeard;
    }

    /** When the next frame is due for its sake, if the last left at this time. */
    long dueAtMs(long toldAtMs) {
        if (!hasSpoken || (hasHeard && (hasMore || authors.changedAt(own) > told))) {
            return 0;
        }
        for (int index = 0; hasHeard && told < authors.changes() && index < lastThere.length; index++) {
            if (authors.changedAt(index) > told && lacks(index)) {
                return toldAtMs + LEISURE_MS;
            }
        }
        told = hasHeard ? authors.changes() : told;
        return Long.MAX_VALUE;
    }

    void addNews(Frame frame) {
        long since = hasMore || !hasSpoken ? 0 : told;
        int room = hasHeard && hasSpoken ? MOST_TAGS_IN_A_FRAME : 0;
        hasMore = false;
        for (int index = 0; since < authors.changes() && index < lastThere.length; index++) {
            if (authors.changedAt(index) > since && (!hasSpoken || lacks(index))) {
                Authors.Extent here = authors.extent(index);
                if (room > 0 && here.last() > lastThere[index]) {
                    for (Authors.Instalment next : authors.after(index, lastThere[index], room)) {
                        frame.instalments.add(next);
                        note(index, next.number(), next.number());
                        room -= next.tags().size() + 1;
                    }
                }
                if (!hasSpoken || here.due() > dueThere[index]) {
                    frame.extents.add(here);
                    note(index, 0, here.due());
                }
                hasMore |= here.last() > lastThere[index];
            }
        }
        told = authors.changes();
        hasSpoken = true;
    }

    /** Returns whether the frame had any news. */
    boolean hear(Frame frame) {
        if (lastThere.length == 0) {
            return false;
        }
        boolean hasNews = false;
        hasHeard = true;
        for (Authors.Instalment next : frame.instalments) {
            note(authors.indexOf(next.origin()), next.number(), next.number());
            hasNews |= authors.indexOf(next.origin()) == own
                    ? authors.expect(next.origin(), next.number())
                    : authors.add(next);
        }
        for (Authors.Extent there : frame.extents) {
            note(authors.indexOf(there.origin()), there.last(), there.due());
            hasNews |= authors.expect(there.origin(), there.due());
        }
        return hasNews;
    }

    private boolean lacks(int index) {
        Authors.Extent here = authors.extent(index);
        return here.last() > lastThere[index] || here.due() > dueThere[index];
    }

    private void note(int index, long last, long due) {
        if (index >= 0) {
            lastThere[index] = Math.max(lastThere[index], last);
            dueThere[index] = Math.max(dueThere[index], due);
        }
    }
}

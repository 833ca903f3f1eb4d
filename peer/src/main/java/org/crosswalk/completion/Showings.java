package org.crosswalk.completion;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.crosswalk.exchange.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that this peer shows in spite of what the board says of them. It has gone by excuses and scouts as they were
 * then, so after a lost disk it could not tell from the board that it had shown them.
 */
public final class Showings {
    private static final Comparator<Stamp> BY_ORIGIN =
            Comparator.comparingInt(Stamp::origin).thenComparingLong(Stamp::clock);

    private final Board board;
    private final Visibility visibility;
    private final NavigableSet<Stamp> all = new TreeSet<>(BY_ORIGIN);
    private final NavigableSet<Stamp> untold = new TreeSet<>(BY_ORIGIN);

    Showings(Board board, Visibility visibility) {
        this.board = board;
        this.visibility = visibility;
        for (Board.Page page : board.pages()) {
            page.notices
                    .between(0, Long.MAX_VALUE)
                    .forEachOrdered(notices -> consider(notices.getFirst().carrier(), notices));
        }
        board.listen(new News());
    }

    /** These have just had their turn. */
    public void add(Collection<Stamp> shown) {
        shown.forEach(this::consider);
    }

    public boolean hasUntold() {
        return !untold.isEmpty();
    }

    public List<Stamp> takeUntold() {
        List<Stamp> taken = List.copyOf(untold);
        untold.clear();
        return taken;
    }

    /** What was taken may not have arrived, or may have been lost since. */
    public void tellAgain() {
        untold.addAll(all);
    }

    private void consider(Stamp transaction) {
        consider(transaction, board.of(transaction));
    }

    private void consider(Stamp transaction, List<Notice> notices) {
        if (!notices.isEmpty()
                && visibility.hasShown(transaction)
                && !all.contains(transaction)
                && notices.stream().anyMatch(this::mayKeepBack)) {
            all.add(transaction);
            untold.add(transaction);
        }
    }

    /** A claim does so even if it is closed, since its sender may not have heard that, and send the message again. */
    private boolean mayKeepBack(Notice notice) {
        return !(notice instanceof Notice.After after) || !visibility.hasShown(after.on());
    }

    private final class News implements Board.Listener {
        @Override
        public void noticed(Notice notice, @Nullable Link from) {
            consider(notice.carrier());
        }

        @Override
        public void sealed(Board.Page page, @Nullable Link from) {}

        @Override
        public void marked(Board.Page page) {
            if (!all.isEmpty()) {
                Stamp first = new Stamp(0, page.origin);
                Stamp last = new Stamp(board.stable(page), page.origin);
                all.subSet(first, true, last, true).clear();
                untold.subSet(first, true, last, true).clear();
            }
        }
    }
}

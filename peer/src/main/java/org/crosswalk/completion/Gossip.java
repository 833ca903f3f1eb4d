package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.Stamp;

/**
 * What one connection has been told of the board. It gets the pages of the origins that it <em>follows</em>: those whose
 * transactions have used it, and those that it has asked for. So an outage costs nothing where it is of no concern. Marks go everywhere.
 */
final class Gossip {
    private final Board board;
    private final BitSet followed = new BitSet();
    /** Those among them that it follows only while there are few claims. */
    private final BitSet overheard = new BitSet();

    private final BitSet asked = new BitSet();
    private final BitSet untoldSeals = new BitSet();
    private final long[] told;

    /** For each origin, the latest transaction whose seal the neighbour waits for. */
    private final long[] awaited;

    private final Set<Notice> untold = new LinkedHashSet<>();
    private final List<Integer> interests = new ArrayList<>();
    private long marksTold;
    private boolean isUrgent;

    Gossip(Board board) {
        this.board = board;
        told = new long[board.marks.size()];
        awaited = new long[told.length];
    }

    /** Whether the neighbour waits for something that it has not been told. */
    boolean isUrgent() {
        return isUrgent;
    }

    boolean hasNews() {
        return marksTold < board.markCount() || !untoldSeals.isEmpty();
    }

    void follow(int origin) {
        Board.Page page = board.page(origin);
        if (page != null) {
            overheard.clear(page.index);
            begin(page);
        }
    }

    /** Follows an origin that is of no known concern to the neighbour, until {@link #dropOverheard}. */
    void overhear(int origin) {
        Board.Page page = board.page(origin);
        if (page != null && !followed.get(page.index)) {
            overheard.set(page.index);
            begin(page);
        }
    }

    /** The neighbour gets no further seal of those origins, so it draws no conclusion from what it lacks. */
    void dropOverheard() {
        followed.andNot(overheard);
        untoldSeals.andNot(overheard);
        overheard.clear();
    }

    /** The neighbour has something that needs this transaction. */
    void await(Stamp transaction) {
        int index = board.marks.indexOf(transaction.origin());
        if (index >= 0) {
            follow(transaction.origin());
            expect(index, transaction);
        }
    }

    /** The neighbour waits for whatever there is of an origin. */
    void answer(int origin) {
        await(new Stamp(Long.MAX_VALUE, origin));
        isUrgent = true;
    }

    void ask(Board.Page page) {
        if (!asked.get(page.index)) {
            asked.set(page.index);
            interests.add(page.origin);
            isUrgent = true;
        }
    }

    void noticed(Notice notice, boolean isFromHere) {
        int index = board.marks.indexOf(notice.carrier().origin());
        if (isFromHere) {
            overhear(notice.carrier().origin());
        } else if (followed.get(index)) {
            tell(notice);
        }
    }

    void sealed(Board.Page page, boolean isFromHere) {
        if (isFromHere) {
            told[page.index] = page.sealed;
        } else if (followed.get(page.index)) {
            untoldSeals.set(page.index);
            isUrgent |= told[page.index] < awaited[page.index];
        }
    }

    /** What this peer asks for does not depend on the messages that it has yet to send. */
    void addInterests(Frame frame) {
        frame.interests.addAll(interests);
        interests.clear();
    }

    boolean hasInterests() {
        return !interests.isEmpty();
    }

    void addNews(Frame frame) {
        for (Board.Page page : marksTold < board.markCount() ? board.pages() : List.<Board.Page>of()) {
            if (page.markedAt > marksTold) {
                frame.marks.add(new Stamp(board.stable(page), page.origin));
                told[page.index] = Math.max(told[page.index], board.stable(page));
            }
        }
        marksTold = board.markCount();
        frame.notices.addAll(untold);
        untold.clear();
        for (int index = untoldSeals.nextSetBit(0); index >= 0; index = untoldSeals.nextSetBit(index + 1)) {
            Board.Page page = board.pages().get(index);
            if (page.sealed > told[index]) {
                frame.seals.add(new Stamp(page.sealed, page.origin));
                told[index] = page.sealed;
            }
        }
        untoldSeals.clear();
        isUrgent = false;
    }

    private void begin(Board.Page page) {
        if (!followed.get(page.index)) {
            followed.set(page.index);
            untoldSeals.set(page.index, page.sealed > board.stable(page));
            page.notices.values().forEach(notices -> notices.forEach(this::tell));
        }
    }

    private void expect(int index, Stamp transaction) {
        awaited[index] = Math.max(awaited[index], transaction.clock());
        isUrgent |= told[index] < transaction.clock() && board.isSealed(transaction);
    }

    private void tell(Notice notice) {
        untold.add(notice);
        isUrgent = true;
        expect(board.marks.indexOf(notice.carrier().origin()), notice.carrier());
        if (notice instanceof Notice.After after) {
            await(after.on());
        }
    }
}

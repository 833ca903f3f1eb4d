package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.exchange.Stamp;

/**
 * What one connection has been told of the board. It <em>follows</em> each origin's page up to some clock: it gets all notices
 * up to there, and no later seal, so it draws no conclusion from what it lacks. It follows the whole page of an origin whose
 * transactions have used it, and otherwise only as far as there is a reason. Marks go everywhere.
 */
final class Gossip {
    private final Board board;
    private final long[] followed;

    /** How far it follows for a reason. The rest it only overhears, while the board is small. */
    private final long[] justified;

    private final long[] asked;
    private final long[] told;

    /** For each origin, the latest transaction whose seal the neighbour waits for. */
    private final long[] awaited;

    private final BitSet unasked = new BitSet();
    private final BitSet untoldSeals = new BitSet();

    private final List<Notice> untold = new ArrayList<>();

    /** A claim changes, and is told once as it is then. With each, whether the neighbour lacks only its stage. */
    private final Map<Claim, Boolean> untoldClaims = new LinkedHashMap<>();

    private long marksTold;
    private boolean isUrgent;

    Gossip(Board board) {
        this.board = board;
        followed = new long[board.marks.size()];
        justified = new long[followed.length];
        asked = new long[followed.length];
        told = new long[followed.length];
        awaited = new long[followed.length];
    }

    /** Whether the neighbour waits for something that it has not been told. */
    boolean isUrgent() {
        return isUrgent;
    }

    boolean hasNews() {
        return marksTold < board.markCount() || !untoldSeals.isEmpty() || !untold.isEmpty() || !untoldClaims.isEmpty();
    }

    boolean isJustified(Stamp transaction) {
        int index = board.marks.indexOf(transaction.origin());
        return index >= 0 && transaction.clock() <= justified[index];
    }

    /** A transaction of this origin has used the link. */
    void follow(int origin) {
        follow(new Stamp(Long.MAX_VALUE, origin));
    }

    void follow(Stamp upTo) {
        int index = board.marks.indexOf(upTo.origin());
        if (index >= 0) {
            justified[index] = Math.max(justified[index], upTo.clock());
            overhear(upTo);
        }
    }

    /** Follows what is of no known concern to the neighbour, until {@link #dropOverheard}. */
    void overhear(Stamp upTo) {
        Board.Page page = board.page(upTo.origin());
        if (page == null || upTo.clock() <= followed[page.index]) {
            return;
        }
        long before = followed[page.index];
        followed[page.index] = upTo.clock();
        if (page.sealed > Math.max(told[page.index], board.stable(page))) {
            untoldSeals.set(page.index);
        }
        if (!page.notices.isEmpty()) {
            page.notices
                    .between(before, upTo.clock())
                    .forEachOrdered(ofCarrier -> ofCarrier.forEach(notice -> tell(notice, false)));
        }
    }

    /** What is untold of it goes too. A claim in there could yet close, and be told without those that take its place. */
    void dropOverheard() {
        System.arraycopy(justified, 0, followed, 0, followed.length);
        untold.removeIf(notice -> !follows(notice));
        untoldClaims.keySet().removeIf(claim -> !follows(claim));
    }

    /** The neighbour has something that needs this transaction, or has asked for it. */
    void await(Stamp transaction) {
        int index = board.marks.indexOf(transaction.origin());
        if (index >= 0) {
            expect(index, transaction);
            follow(transaction);
        }
    }

    void answer(Stamp interest) {
        await(interest);
        isUrgent = true;
    }

    void ask(Board.Page page, long upTo) {
        if (upTo > asked[page.index]) {
            asked[page.index] = upTo;
            unasked.set(page.index);
        }
    }

    void noticed(Notice notice, boolean isOnlyStage) {
        if (follows(notice)) {
            tell(notice, isOnlyStage);
        }
    }

    void sealed(Board.Page page, boolean isFromHere) {
        if (isFromHere) {
            told[page.index] = page.sealed;
        } else if (told[page.index] < followed[page.index]) {
            untoldSeals.set(page.index);
            isUrgent |= told[page.index] < awaited[page.index];
        }
    }

    /** What this peer asks for does not depend on the messages that it has yet to send. */
    void addInterests(Frame frame) {
        for (int index = unasked.nextSetBit(0); index >= 0; index = unasked.nextSetBit(index + 1)) {
            frame.interests.add(new Stamp(asked[index], board.marks.origin(index)));
        }
        unasked.clear();
    }

    boolean hasInterests() {
        return !unasked.isEmpty();
    }

    void addNews(Frame frame) {
        for (Board.Page page : marksTold < board.markCount() ? board.pages() : List.<Board.Page>of()) {
            if (page.markedAt > marksTold) {
                frame.marks.add(new Stamp(board.stable(page), page.origin));
                told[page.index] = Math.max(told[page.index], board.stable(page));
            }
        }
        marksTold = board.markCount();
        untoldClaims.forEach((claim, isOnlyStage) -> frame.notices.add(isOnlyStage ? claim.bare() : claim));
        frame.notices.addAll(untold);
        frame.notices.removeIf(notice -> board.marks.isStable(notice.carrier()));
        untoldClaims.clear();
        untold.clear();
        for (int index = untoldSeals.nextSetBit(0); index >= 0; index = untoldSeals.nextSetBit(index + 1)) {
            Board.Page page = board.pages().get(index);
            long sealed = Math.min(page.sealed, followed[index]);
            if (sealed > told[index]) {
                frame.seals.add(new Stamp(sealed, page.origin));
                told[index] = sealed;
            }
        }
        untoldSeals.clear();
        isUrgent = false;
    }

    private boolean follows(Notice notice) {
        return notice.carrier().clock()
                <= followed[board.marks.indexOf(notice.carrier().origin())];
    }

    private void expect(int index, Stamp transaction) {
        awaited[index] = Math.max(awaited[index], transaction.clock());
        isUrgent |= told[index] < transaction.clock() && board.isSealed(transaction);
    }

    /** In a large outage, what the neighbour is not known to wait for goes with the next frame. */
    private void tell(Notice notice, boolean isOnlyStage) {
        if (notice instanceof Claim claim) {
            untoldClaims.merge(claim, isOnlyStage, Boolean::logicalAnd);
        } else {
            untold.add(notice);
        }
        int index = board.marks.indexOf(notice.carrier().origin());
        boolean isHurried = board.isSmall() || notice.carrier().clock() <= awaited[index];
        if (isHurried) {
            isUrgent = true;
            expect(index, notice.carrier());
        }
        if (notice instanceof Notice.After after) {
            if (isJustified(notice.carrier())) {
                follow(after.on());
            } else {
                overhear(after.on());
            }
            int other = board.marks.indexOf(after.on().origin());
            if (isHurried && other >= 0) {
                expect(other, after.on());
            }
        }
    }
}

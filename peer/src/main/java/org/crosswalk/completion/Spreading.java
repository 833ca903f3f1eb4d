package org.crosswalk.completion;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.crosswalk.exchange.Stamp;
import org.jspecify.annotations.Nullable;

/** Passes what happens on the board to each connection's {@link Gossip}. */
final class Spreading implements Board.Listener {
    private final Board board;
    private final Map<Integer, Link> links;
    private final Marking marking;
    private final Turn turn;

    /** The origins that some link is known to have brought. */
    private final BitSet brought = new BitSet();

    /** For each origin, how far all the present connections have been asked. */
    private final long[] asked;

    private boolean isOverheard;

    Spreading(Board board, Map<Integer, Link> links, Marking marking, Turn turn) {
        this.board = board;
        asked = new long[board.marks.size()];
        this.links = links;
        this.marking = marking;
        this.turn = turn;
    }

    /** The gossip of a new connection. It follows the origins that have used the link before, and asks for what this peer awaits. */
    Gossip begin(Link link, boolean wantsAll, ToLongFunction<Board.Page> awaited) {
        Gossip gossip = new Gossip(board);
        Arrays.fill(asked, 0);
        for (Board.Page page : board.pages()) {
            boolean isUsed = link.hasBrought(page.origin);
            if (isUsed) {
                gossip.follow(page.origin);
            }
            long upTo = isUsed || wantsAll ? Long.MAX_VALUE : awaited.applyAsLong(page);
            if (upTo == Long.MAX_VALUE || (upTo > 0 && asksAround(page))) {
                gossip.ask(page, upTo);
            }
        }
        if (board.isSmall()) {
            board.openClaims(_ -> true).forEach(claim -> gossip.overhear(claim.carrier()));
            isOverheard = true;
        }
        return gossip;
    }

    /** This peer waits to hear more of a transaction. */
    void ask(Stamp transaction) {
        Board.Page page = board.page(transaction.origin());
        if (page != null && transaction.clock() > asked[page.index] && asksAround(page)) {
            asked[page.index] = transaction.clock();
            for (Link link : links.values()) {
                if (link.connection != null) {
                    link.connection.gossip.ask(page, transaction.clock());
                }
            }
        }
    }

    /** In a large outage, a peer makes do with the links that have brought it the origin's transactions, if there are any. */
    private boolean asksAround(Board.Page page) {
        if (!brought.get(page.index) && links.values().stream().anyMatch(link -> link.hasBrought(page.origin))) {
            brought.set(page.index);
        }
        return board.isSmall() || !brought.get(page.index);
    }

    @Override
    public void noticed(Notice notice, @Nullable Link from) {
        spread(notice, from, false);
    }

    @Override
    public void restaged(Claim claim, @Nullable Link from) {
        spread(claim, from, true);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void sealed(Board.Page page, @Nullable Link from) {
        turn.activity += page.sealed > board.stable(page) ? 1 : 0;
        marking.plan(turn.nowMs);
        for (Link link : links.values()) {
            if (link.connection != null) {
                link.connection.gossip.sealed(page, link == from);
            }
            if (link.id == page.origin && !link.wills.isEmpty()) {
                link.wills.dropUpTo(page.sealed);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void spread(Notice notice, @Nullable Link from, boolean isOnlyStage) {
        turn.activity++;
        turn.mustSync |= from == null;
        boolean isForAll = notice instanceof Claim claim && claim.isOpen() && board.isSmall();
        boolean endsOverhearing = isOverheard && !board.isSmall();
        isOverheard = isForAll || (isOverheard && !endsOverhearing);
        for (Link link : links.values()) {
            Link.Connection connection = link.connection;
            if (connection != null && endsOverhearing) {
                connection.gossip.dropOverheard();
            }
            if (connection != null && link != from) {
                connection.gossip.noticed(notice, isOnlyStage);
                if (isForAll) {
                    connection.gossip.overhear(notice.carrier());
                }
            }
        }
    }
}

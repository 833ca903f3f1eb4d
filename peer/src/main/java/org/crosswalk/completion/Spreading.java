package org.crosswalk.completion;

import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Passes what happens on the board to each connection's {@link Gossip}. */
final class Spreading implements Board.Listener {
    private final Board board;
    private final Map<Integer, Link> links;
    private final Limits limits;
    private final Marking marking;
    private final Turn turn;

    Spreading(Board board, Map<Integer, Link> links, Limits limits, Marking marking, Turn turn) {
        this.board = board;
        this.links = links;
        this.limits = limits;
        this.marking = marking;
        this.turn = turn;
    }

    /** The gossip of a new connection, which asks for these pages. */
    Gossip begin(Predicate<Board.Page> isWanted) {
        Gossip gossip = new Gossip(board);
        board.pages().stream().filter(isWanted).forEach(gossip::ask);
        if (board.openClaims() <= limits.fewClaims()) {
            board.allOpenClaims()
                    .forEach(claim -> gossip.overhear(claim.carrier().origin()));
        }
        return gossip;
    }

    /** Asks every neighbour for a page. */
    void ask(Board.Page page) {
        for (Link link : links.values()) {
            if (link.connection != null) {
                link.connection.gossip.ask(page);
            }
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void noticed(Notice notice, @Nullable Link from) {
        turn.activity++;
        turn.mustSync |= from == null;
        boolean isForAll = notice instanceof Claim claim && claim.isOpen() && board.openClaims() <= limits.fewClaims();
        for (Link link : links.values()) {
            Link.Connection connection = link.connection;
            if (connection != null) {
                if (isForAll) {
                    connection.gossip.overhear(notice.carrier().origin());
                } else if (board.openClaims() > limits.fewClaims()) {
                    connection.gossip.dropOverheard();
                }
                connection.gossip.noticed(notice, link == from);
            }
        }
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
                link.wills.headMap(page.sealed, true).clear();
            }
        }
    }
}

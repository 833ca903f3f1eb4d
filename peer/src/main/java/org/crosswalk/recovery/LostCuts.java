package org.crosswalk.recovery;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * Finds out whether this peer has had a delete or an update of a transaction that has since been lost with all its keepers. A
 * recovery takes back what such a transaction has brought, but a cut is final, and would go on ending what the origin has again. So
 * each recovery tells every peer its {@link LogEnd}, and one that has a lost cut starts over.
 *
 * <p>The news goes ahead of all messages, so a neighbour has started over too before it can hand the cut back.
 */
final class LostCuts {
    static final int KIND = 7;

    /** The clock at which a backup's log ended. */
    static final String BACKED_UP = Reset.KEPT + "backed up at";

    private static final String IS_ALL_IN_DOUBT = "whole log in doubt";

    /** While every neighbour has kept its deposits, it lists so many of the last transactions, or all since a backup. */
    private static final int FEWEST_LISTED = 2_000;

    private static final int MOST_LISTED = 200_000;

    private final Batch batch;
    private final Catalogue catalogue;
    private final int self;
    private final Map<Integer, LogEnd> ends = new HashMap<>();
    private final List<LogEnd> news = new ArrayList<>();
    private final Deque<Long> ownClocks = new ArrayDeque<>();
    private long ownAfter;
    private Stamp lastNoted = Stamp.FIRST;
    private boolean isFound;

    LostCuts(Batch batch, Catalogue catalogue, int self) {
        this.self = self;
        this.batch = batch;
        this.catalogue = catalogue;
        batch.forEach(Space.LOG_END.key(), (_, bytes) -> {
            LogEnd end = LogEnd.read(new Decoder(bytes));
            if (catalogue.hasPeer(end.origin())) {
                ends.put(end.origin(), end);
            }
        });
    }

    /** Whether this peer has to start over. */
    boolean isFound() {
        return isFound;
    }

    /** To be called as it does. Cuts that came before they were noted may be handed back, and must not make it do so for ever. */
    void settle() {
        ends.values().forEach(end -> batch.setCounter(settled(end.origin()), end.upTo()));
    }

    /** Equal at two peers that know the same. */
    long digest() {
        return ends.values().stream()
                .mapToLong(end -> end.life() * (end.origin() | 1L))
                .sum();
    }

    /** A neighbour has sent a cut of this transaction. */
    void note(Stamp cut) {
        if (!cut.equals(lastNoted) && !cut.isRepair()) {
            lastNoted = cut;
            batch.put(cut.writeByOrigin(Space.CUT.key()), Batch.NOTHING);
            check(cut);
        }
    }

    /** A neighbour has lost its deposits too, so any transaction may be missing. */
    void doubtAll() {
        batch.setCounter(IS_ALL_IN_DOUBT, 1);
    }

    /** To be called for each transaction of the gathered log, in order. */
    void gathered(long clock) {
        ownClocks.add(clock);
        // This list replaces the last, of which a peer that was away may not have heard.
        LogEnd last = ends.get(self);
        if (batch.counter(IS_ALL_IN_DOUBT) != 0
                || (last != null && last.after() == 0 && last.clocks().length > FEWEST_LISTED)) {
            return;
        }
        long backedUp = batch.counter(BACKED_UP);
        if (ownClocks.size() > (backedUp != 0 && ownClocks.element() > backedUp ? MOST_LISTED : FEWEST_LISTED)) {
            ownAfter = ownClocks.remove();
        }
    }

    /** The log is whole, and all later transactions come after this stamp. */
    void publish(Stamp now, long life) {
        take(new LogEnd(
                now.origin(),
                life,
                ownAfter,
                now.clock(),
                ownClocks.stream().mapToLong(Long::longValue).toArray()));
        ownClocks.clear();
        batch.setCounter(BACKED_UP, 0);
    }

    /** Returns whether it is news. */
    boolean take(LogEnd end) {
        LogEnd known = ends.get(end.origin());
        if (!catalogue.hasPeer(end.origin()) || (known != null && known.life() >= end.life())) {
            return false;
        }
        ends.put(end.origin(), end);
        news.add(end);
        batch.put(Space.LOG_END.key().fixed32(end.origin()), end.write(new Encoder()));
        search(end);
        return true;
    }

    /** The frames for a neighbour: with this turn's news, or with all that is known. */
    void tell(boolean all, Consumer<byte[]> send) {
        (all ? ends.values() : news)
                .forEach(end -> send.accept(end.write(new Encoder().octet(KIND)).toBytes()));
    }

    void endTurn() {
        news.clear();
    }

    private void search(LogEnd end) {
        Stamp first = new Stamp(Math.max(end.after(), batch.counter(settled(end.origin()))), end.origin());
        batch.scan(Space.CUT.key().fixed32(end.origin()), first.writeByOrigin(Space.CUT.key()), (key, _) -> {
            Stamp cut = Stamp.readByOrigin(Decoder.ofKey(key));
            check(cut);
            return !isFound && cut.clock() < end.upTo();
        });
    }

    private void check(Stamp cut) {
        LogEnd end = ends.get(cut.origin());
        isFound |= end != null && end.hasLost(cut.clock()) && cut.clock() > batch.counter(settled(cut.origin()));
    }

    private static String settled(int origin) {
        return Reset.KEPT + "lost cuts of " + origin + " settled up to";
    }
}

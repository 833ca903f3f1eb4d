package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.exchange.Stamp;
import org.jspecify.annotations.Nullable;

/** What this peer's own recovery means for the work that it finishes: it is withheld, or is after the recovery's repairs. */
final class Finishing {
    private final Board board;
    private final int self;

    /** The acknowledgements that wait until this peer has gathered its rows; null if it is not doing so. */
    private @Nullable Map<Stamp, List<Runnable>> withheld;

    /** The repairs of this peer's latest recovery: what it has sent again, and what it has taken back. */
    private Stamp resent = Stamp.FIRST;

    private Stamp swept = Stamp.FIRST;

    Finishing(Board board, int self) {
        this.board = board;
        this.self = self;
    }

    void order(Stamp later, Stamp earlier) {
        if (!later.equals(earlier) && !board.marks.isStable(earlier)) {
            board.add(new Notice.After(later, earlier, self, List.of()), null);
        }
    }

    /**
     * Orders a recovery's two repairs. Those of one that a lost disk had begun are sealed with them, whatever they had yet to do, so
     * each is after its successor.
     */
    void orderRepairs(Stamp sentAgain, Stamp takenBack) {
        List<Notice> own = requireNonNull(board.page(self)).notices.all().toList();
        for (Notice notice : own) {
            if (notice instanceof Notice.After former
                    && isOrder(former)
                    && former.peer() == self
                    && former.on().origin() == self
                    && former.carrier().isRepair()
                    && former.on().isBefore(former.carrier())) {
                order(former.on(), sentAgain);
                order(former.carrier(), takenBack);
            }
        }
        order(takenBack, sentAgain);
    }

    void beginGathering() {
        withheld = new LinkedHashMap<>();
    }

    boolean isGathering() {
        return withheld != null;
    }

    /** Returns whether it had been gathering. */
    boolean recovered(Stamp sentAgain, Stamp takenBack) {
        resent = sentAgain;
        swept = takenBack;
        Map<Stamp, List<Runnable>> owed = withheld;
        withheld = null;
        if (owed != null) {
            owed.forEach((carrier, acknowledgements) -> acknowledgements.forEach(each -> finish(carrier, each)));
        }
        return owed != null;
    }

    /** A repair, and the repairs that it is after as a whole. An own later one is sent only once this has landed, and is left out. */
    Set<Stamp> withEarlierRepairs(Stamp repair) {
        return board.withAllAfter(
                repair,
                after -> isOrder(after)
                        && (after.on().origin() != self || after.on().isBefore(repair)));
    }

    void finish(Stamp carrier, Runnable acknowledge) {
        if (mayFinish(carrier)) {
            acknowledge.run();
        } else {
            requireNonNull(withheld)
                    .computeIfAbsent(carrier, _ -> new ArrayList<>())
                    .add(acknowledge);
        }
    }

    /** A recovery may have done some of an earlier transaction's work, and may yet take back what that could not find. */
    boolean mayFinish(Stamp carrier) {
        if (withheld == null && swept.clock() != 0 && (carrier.isRepair() || carrier.clock() < resent.clock())) {
            order(carrier, carrier.isRepair() ? resent : swept);
        }
        return withheld == null;
    }

    private static boolean isOrder(Notice.After after) {
        return after.parts().isEmpty() && after.on().isRepair();
    }
}

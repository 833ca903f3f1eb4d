package org.crosswalk.completion;

import java.util.List;
import java.util.NavigableMap;
import java.util.function.Supplier;
import org.crosswalk.exchange.Stamp;
import org.jspecify.annotations.Nullable;

/** Chooses the large transaction that is admitted in slices, while smaller ones go on. This peer's claim on itself marks those that may be. */
final class LargeTurns {
    private final Board board;
    private final int self;

    /** The one that would have shown by the last decision. */
    @Nullable
    Stamp nextLarge;

    LargeTurns(Board board, int self) {
        this.board = board;
        this.self = self;
    }

    /** Keeps back the large transactions that would show, if one of them can be admitted without the others. */
    Decision setAside(NavigableMap<Stamp, Pending> members, Supplier<Decision> decide) {
        Decision plain = decide.get();
        Stamp last = nextLarge;
        nextLarge = null;
        List<Pending> large = board.openClaims() == 0
                ? List.of()
                : members.values().stream()
                        .filter(next -> !next.isAdmitted
                                && plain.of(next.stamp) == Decision.Outcome.SHOWS
                                && ownClaim(next.stamp) != null)
                        .toList();
        boolean isReturn =
                large.stream().anyMatch(next -> next.state == Pending.State.WAITING && !next.stamp.equals(last))
                        && members.values().stream()
                                        .filter(next -> next.state != Pending.State.IN_FLIGHT)
                                        .filter(next -> plain.of(next.stamp) == Decision.Outcome.SHOWS)
                                        .count()
                                > 1;
        // All that has waited for a peer shows in one step.
        if (large.isEmpty() || isReturn) {
            return plain;
        }
        large.forEach(next -> next.isSetAside = true);
        Decision without = decide.get();
        for (Pending next : large) {
            next.isSetAside = false;
            if (without.standsAlone(next) && (nextLarge == null || next.stamp.equals(last))) {
                nextLarge = next.stamp;
            }
        }
        return nextLarge == null ? plain : without;
    }

    private @Nullable Claim ownClaim(Stamp transaction) {
        Claim claim = board.claim(transaction, self, self, 0);
        return claim != null && claim.isOpen() ? claim : null;
    }

    void closeOwnClaim(Stamp transaction) {
        Claim claim = board.openClaims() == 0 ? null : ownClaim(transaction);
        if (claim != null) {
            board.add(claim.at(Claim.CLOSED), null);
        }
    }
}

package org.crosswalk.completion;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.crosswalk.exchange.Sightings;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.jspecify.annotations.Nullable;

/** Claims this peer's stuck messages, acts for neighbours that have vanished, and closes the claims on its own links. */
final class Claims implements Board.Listener {
    private final int self;
    private final Board board;
    private final Debts debts;
    private final Map<Integer, Link> links;
    private final Sightings tags;

    /** What a closing must be preceded by. It returns false while none may be published. */
    private final Predicate<Stamp> mayClose;

    /** Whether a transaction has yet to have its turn here, which is the cause of this peer's claim on itself. */
    private final Predicate<Stamp> isAhead;

    private final Set<Claim> watched = new HashSet<>();

    Claims(
            int self,
            Board board,
            Debts debts,
            Map<Integer, Link> links,
            Sightings tags,
            Predicate<Stamp> mayClose,
            Predicate<Stamp> isAhead) {
        this.isAhead = isAhead;
        this.self = self;
        this.board = board;
        this.debts = debts;
        this.links = links;
        this.tags = tags;
        this.mayClose = mayClose;
    }

    /** Returns whether it claimed anything. */
    boolean claim(Link link, long nowMs, long strainMs) {
        boolean isStuck = nowMs >= link.stuckAtMs(strainMs);
        boolean[] hasClaimed = {false};
        link.outbox.claim(isStuck, message -> {
            hasClaimed[0] = true;
            if (link.isLaptop) {
                link.earlierMarks.count(message);
            } else if (!board.marks.isStable(message.carrier())) {
                List<Part> parts = Part.of(message.carrier(), message.deliveries(), tags);
                // A message of scouts alone is stuck too, but concerns nobody. An errand may do anything.
                parts = parts.isEmpty() && !message.isErrand()
                        ? List.of(new Part(0, List.of(), true, List.of()))
                        : parts;
                board.add(
                        new Claim(message.carrier(), self, link.id, message.number(), message.depth(), 0, parts), null);
            }
        });
        link.earlierMarks.noteIfDue(board, self);
        if (isStuck) {
            link.giveUp();
            List<Claim> taken = List.copyOf(link.taken);
            link.taken.clear();
            taken.stream().filter(Claim::isTaken).forEach(claim -> board.add(claim.at(claim.stage + 1), null));
        }
        if (!link.wills.isEmpty() && nowMs >= link.absentAtMs()) {
            List<Frame.Will> wills = link.wills.all();
            link.wills.dropUpTo(Long.MAX_VALUE);
            wills.forEach(will -> board.add(
                    new Claim(will.carrier(), link.id, will.addressee(), will.number(), 1, 0, List.of()), null));
            board.seal(wills.getLast().carrier(), null);
            return true;
        }
        return hasClaimed[0];
    }

    @Override
    public void noticed(Notice notice, @Nullable Link from) {
        if (notice instanceof Claim claim) {
            follow(claim);
        }
    }

    /** Looks at a claim that is new or has changed, or whose message has just been taken or acknowledged. */
    void follow(@Nullable Claim claim) {
        if (claim == null
                || (claim.sender != self && claim.addressee != self)
                || (claim.sender == claim.addressee && isAhead.test(claim.carrier()))) {
            return;
        }
        Link link = links.get(claim.sender == self ? claim.addressee : claim.sender);
        int origin = claim.carrier().origin();
        if (link != null && claim.sender == self && claim.isTaken()) {
            link.taken.add(claim);
        } else if (link != null) {
            link.taken.remove(claim);
        }
        if (!claim.isOpen()) {
            return;
        }
        if (link != null && claim.sender == self && claim.number == Claim.UNMADE) {
            closeWhenPaid(claim, new Wave(claim.carrier(), claim.depth));
        } else if (link == null || (claim.sender == self && !link.outbox.has(origin, claim.number))) {
            close(claim);
        } else if (claim.sender != self && link.hasTaken(origin, claim.number)) {
            Wave caused = new Wave(claim.carrier(), claim.depth + 1);
            boolean isNew = closeWhenPaid(claim, caused);
            if (isNew && debts.isOpen(caused) && !claim.isTaken()) {
                board.add(claim.at(claim.stage + 1), null);
            }
        }
    }

    /** Returns false if that was planned already. */
    private boolean closeWhenPaid(Claim claim, Wave wave) {
        boolean isNew = watched.add(claim);
        if (isNew) {
            debts.whenPaid(wave, () -> {
                watched.remove(claim);
                close(claim);
            });
        }
        return isNew;
    }

    /** After a restart, and when closings may be published again. */
    void followAll() {
        board.openClaims(claim -> claim.sender == self || claim.addressee == self)
                .forEach(this::follow);
    }

    /** Closes the claims on links that the definition no longer has or reaches, since no end of those may ever do so. */
    void closeFormer(Catalogue catalogue) {
        board.openClaims(claim -> board.page(claim.sender) == null
                        || (claim.sender != claim.addressee
                                && !catalogue
                                        .network()
                                        .neighbours(catalogue.peer(claim.sender))
                                        .contains(catalogue.peer(claim.addressee))))
                .forEach(this::close);
    }

    private void close(Claim claim) {
        if (claim.isOpen() && mayClose.test(claim.carrier())) {
            board.add(claim.at(Claim.CLOSED), null);
        }
    }
}

package org.crosswalk.completion;

import com.google.common.collect.Streams;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.exchange.Stamp;

/**
 * Says when a peer that has its rows back shows all that its lost disk had shown: its {@link Showings}, whatever the board says of
 * them now, and all else that was sealed and does not wait for a peer.
 */
public final class FirstRead {
    private final Board board;
    private final Visibility visibility;
    private final int self;
    private final Set<Stamp> showings;
    /** Of this recovery, and of those that run together with it. */
    private final Supplier<Set<Stamp>> repairs;

    private final long[] sealed;

    /** Lets the reader begin. */
    FirstRead(Board board, Visibility visibility, int self, Set<Stamp> showings, Supplier<Set<Stamp>> repairs) {
        this.repairs = repairs;
        this.board = board;
        this.visibility = visibility;
        this.self = self;
        this.showings = showings;
        sealed = board.pages().stream().mapToLong(page -> page.sealed).toArray();
        visibility.setRecalled(showings);
        visibility.setPaused(false);
    }

    /** The peers whose work or word it waits for, some more than once. The peer may serve when there is none. */
    public Stream<Integer> awaited() {
        return Streams.concat(
                awaitedForRepairs(),
                showings.stream().filter(shown -> !visibility.isComplete(shown)).flatMap(this::awaitedFor),
                board.pages().stream()
                        .filter(page -> page.origin != self && page.decided < sealed[page.index])
                        .map(page -> page.origin));
    }

    /** From now on, what comes late for those transactions is judged as usual. */
    public void end() {
        visibility.setRecalled(Set.of());
    }

    /** Peers that recover together claim what they send each other at first, and no old copy stands in for those rows. */
    private Stream<Integer> awaitedForRepairs() {
        Set<Stamp> joint = repairs.get();
        Set<Integer> recovering = joint.stream().map(Stamp::origin).collect(Collectors.toSet());
        return joint.stream()
                .flatMap(repair -> board.of(repair).stream())
                .flatMap(notice ->
                        notice instanceof Claim claim && claim.isOpen() && recovering.contains(claim.addressee)
                                ? Stream.of(claim.sender, claim.addressee)
                                : Stream.empty());
    }

    private Stream<Integer> awaitedFor(Stamp shown) {
        Stream<Integer> atWork = board.of(shown).stream()
                .flatMap(notice ->
                        notice instanceof Claim claim && claim.isTaken() ? Stream.of(claim.addressee) : Stream.empty());
        return Stream.concat(Stream.of(shown.origin()), atWork);
    }
}

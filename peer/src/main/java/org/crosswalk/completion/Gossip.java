package org.crosswalk.completion;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.crosswalk.exchange.Seals;
import org.crosswalk.exchange.Stamp;

/**
 * Spreads seals and the board: at once on the links that have named the transaction, and with other traffic or at leisure
 * elsewhere. In a large outage, an origin's page and seal go only along the links that {@linkplain Link#follow follow} it,
 * so the outage costs nothing where it is of no concern.
 */
final class Gossip {
    private record Change(Stamp seal, long number) {}

    private static final long LEISURE_MS_PER_LINK = 200;
    private static final long LONGEST_LEISURE_MS = 2_000;

    private final Seals seals;
    private final Board board;
    private final Meetings meetings;
    private final long leisureMs;
    private final int fewClaims;

    /** The latest seal of each origin, in the order in which they became known. */
    private final SequencedMap<Integer, Change> changes = new LinkedHashMap<>();

    private final Map<Integer, NavigableMap<Long, Set<Link>>> awaited = new HashMap<>();
    private long last;

    Gossip(Seals seals, Board board, Meetings meetings, int links, int fewClaims) {
        this.meetings = meetings;
        this.fewClaims = fewClaims;
        this.seals = seals;
        this.board = board;
        leisureMs = Math.min(LEISURE_MS_PER_LINK * links, LONGEST_LEISURE_MS);
        seals.all().forEach(this::note);
    }

    /** Returns whether it was not known. */
    boolean advance(Stamp seal) {
        if (!seals.advance(seal)) {
            return false;
        }
        note(seal);
        NavigableMap<Long, Set<Link>> ofOrigin = awaited.get(seal.origin());
        while (ofOrigin != null && !ofOrigin.isEmpty() && ofOrigin.firstKey() <= seal.clock()) {
            ofOrigin.pollFirstEntry().getValue().forEach(link -> link.awaitsNews = true);
        }
        return true;
    }

    void await(Link link, Stamp transaction) {
        link.follow(transaction.origin());
        hurry(link, transaction);
    }

    private void hurry(Link link, Stamp transaction) {
        if (!seals.has(transaction) && transaction.origin() != link.id) {
            awaited.computeIfAbsent(transaction.origin(), _ -> new TreeMap<>())
                    .computeIfAbsent(transaction.clock(), _ -> new HashSet<>())
                    .add(link);
        }
    }

    /** When the link is to get a frame just for what it has not been told; never if that is nothing. */
    long dueAtMs(Link link, boolean mayHearSeals) {
        boolean hasNews = link.boardTold < board.last()
                || meetings.hasNewsFor(link)
                || !link.newlyFollowed.isEmpty()
                || (mayHearSeals && (sealsTold(link) < last || !(link.closings.isEmpty() || link.isKeptInTheDark())));
        return !link.isConnected || !hasNews ? Long.MAX_VALUE : link.awaitsNews ? 0 : link.toldAtMs + leisureMs;
    }

    void tellBoard(Link link, Consumer<Claim> claims) {
        Consumer<Integer> tellPage = origin -> {
            if (link.follows(origin) || !board.hasOpenClaims(origin) || board.openClaims() <= fewClaims) {
                Long from = link.skipped.remove(origin);
                board.read(origin, from == null ? link.boardTold : from, claims, link.closings::add);
                Change seal = changes.get(origin);
                if (from != null && seal != null) {
                    note(seal.seal());
                }
            } else {
                link.skipped.putIfAbsent(origin, link.boardTold);
            }
        };
        board.forEachOrigin(link.boardTold, tellPage);
        link.newlyFollowed.stream().filter(link.skipped::containsKey).forEach(tellPage);
        link.newlyFollowed.clear();
        link.boardTold = board.last();
    }

    /** Whoever may have a part of a newcomer waits for the seals of its crowd, and so is told those at once. */
    void tellMeetings(Link link, Frame frame) {
        meetings.tell(link, meeting -> {
            frame.meetings().add(meeting);
            if (link.follows(meeting.newcomer().origin())) {
                meeting.crowd().forEach(member -> hurry(link, member));
            }
        });
    }

    /** A seal means nothing without its origin's page, so this must follow {@link #tellBoard}. */
    void tellSeals(Link link, Frame frame) {
        boolean isInTheDark = link.isKeptInTheDark();
        for (Change change : changes.sequencedValues().reversed()) {
            if (change.number() <= sealsTold(link)) {
                break;
            }
            int origin = change.seal().origin();
            if (!link.skipped.containsKey(origin) && !(isInTheDark && link.outbox.isBehind(origin))) {
                frame.seals().add(change.seal());
            }
        }
        link.someSealsTold = last;
        link.awaitsNews &= isInTheDark;
        if (!isInTheDark) {
            frame.closings().addAll(link.closings);
            link.closings.clear();
            link.sealsTold = last;
        }
    }

    private static long sealsTold(Link link) {
        return link.isKeptInTheDark() ? link.someSealsTold : link.sealsTold;
    }

    private void note(Stamp seal) {
        changes.putLast(seal.origin(), new Change(seal, ++last));
    }
}

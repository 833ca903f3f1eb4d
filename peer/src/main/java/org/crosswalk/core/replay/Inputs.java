package org.crosswalk.core.replay;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.CorrectedKey;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.value.Tau;

/** Turns changes into a row's events, and back. A gathered claim is counted in a {@link Tally}, and becomes events only where the row must hear of it. */
final class Inputs {
    private final Rows rows;
    private final Batch batch;

    Inputs(Rows rows, Batch batch) {
        this.rows = rows;
        this.batch = batch;
    }

    void put(Row row, Change change, Replay.Filing filing) {
        if (change.body.is(Claim.MOVED) || change.body.gatheredFor().isSome()) {
            rows.occurrences.noteMove(row.rel);
        }
        rows.noteIfOfAnEdition(row, change.tau);
        if (change.kind == Change.COUNT) {
            count(row, change, filing);
            return;
        }
        rows.reach(row, change.tau);
        long serial = filing.serialOf(row, change, 0);
        Event event = new Event(
                change.tau,
                change.txn,
                Event.source(change.feed, change.source),
                change.kind,
                asStored(row, change),
                false);
        if (isOwnDelete(event) && change.count > 0) {
            hearLaterMembers(row, change.tau.txn(), serial);
        }
        row.put(event, change.count > 0, serial);
        rows.changed(row);
        rows.noteNeeds(row, change.body.needs(change.txn));
    }

    /** Earlier formats stored a claim as it was sent. Its retraction must find it so. */
    private static Claim asStored(Row row, Change change) {
        Claim landed = CorrectedKey.asLanded(row.rel, row.key, change.body);
        long source = Event.source(change.feed, change.source);
        boolean isStoredAsSent = change.count < 0
                && !landed.equals(change.body)
                && row.events.stream()
                        .anyMatch(event -> event.stands()
                                && event.source == source
                                && event.tau.equals(change.tau)
                                && event.kind == change.kind
                                && event.body.equals(change.body));
        return isStoredAsSent ? change.body : landed;
    }

    private void count(Row row, Change change, Replay.Filing filing) {
        Counted counted = new Counted(row, change.feed, change.body);
        long serial = filing.serialOf(row, change, counted.id);
        int few = change.body.member().isNone() ? 1 : State.MOST_MEMBERS;
        Tau deleted = firstDelete(row);
        boolean isLatest = counted.tally.isLatest(change.tau, change.body.member());
        Set<Tally.Crossing> was = isLatest ? Set.of() : counted.tally.crossings(change.tau, few, deleted);
        counted.tally.add(change.tau, change.body.member(), change.count);
        if (change.start.isSome()) {
            new MatchEnds(batch, counted.id).add(change);
        }
        Set<Tally.Crossing> now =
                isLatest ? counted.tally.lastCrossing(deleted) : counted.tally.crossings(change.tau, few, deleted);
        counted.tell(was, now, false, serial);
        counted.tell(now, was, true, serial);
        if (counted.tally.total() == change.count || change.body.needs(Tau.NONE).has(change.txn)) {
            rows.noteNeeds(row, change.body.needs(change.txn));
        }
    }

    private static boolean isOwnDelete(Event event) {
        return event.kind == State.ERASE && event.source == State.OWN;
    }

    private static Tau firstDelete(Row row) {
        Tau first = row.base.firstDelete();
        for (Event event : row.events) {
            first = isOwnDelete(event) && event.stands() ? Tau.min(first, event.tau.txn()) : first;
        }
        return first;
    }

    /** In a recovery, an own delete can come after the members that followed it. */
    private void hearLaterMembers(Row row, Tau deleted, long serial) {
        Tau known = firstDelete(row);
        for (Statement input : row.state().inputs()) {
            if (deleted.isBefore(known) && input.members().size() > 0) {
                Counted counted = new Counted(row, (int) (input.source() >> 32), input.said());
                counted.tell(
                        counted.tally.crossings(deleted, State.MOST_MEMBERS, deleted),
                        counted.tally.crossings(deleted, State.MOST_MEMBERS, known),
                        true,
                        serial);
            }
        }
    }

    /** Adds the changes that take back all that came to a row by these feeds. */
    void retract(Row row, IntPredicate isStale, List<Change> changes) {
        rows.reach(row, Tau.NONE);
        Set<Long> tallies = new HashSet<>();
        for (Event event : row.events) {
            if (event.died != 0 || !isStale.test(event.feed())) {
                continue;
            }
            if (!event.counted) {
                changes.add(new Change(
                                0,
                                List.of(),
                                row.key,
                                event.tau,
                                (int) event.source,
                                event.kind,
                                event.body,
                                event.anti ? 1 : -1)
                        .heldWith(event.txn)
                        .at(row.rel, event.feed(), 0));
            } else if (event.kind == State.START && tallies.add(event.source)) {
                new Counted(row, event.feed(), event.body).retract(changes);
            }
        }
    }

    /** One gathered claim of a row, as it comes by one feed. */
    private final class Counted {
        final long id;
        final Tally tally;
        private final Row row;
        private final int feed;
        private final Claim claim;

        Counted(Row row, int feed, Claim claim) {
            this.row = row;
            this.feed = feed;
            this.claim = claim;
            id = Tally.id(row, feed, claim);
            tally = new Tally(batch, id);
        }

        /** Gives the row the events of some crossings, or takes them back. */
        void tell(Set<Tally.Crossing> crossings, Set<Tally.Crossing> but, boolean adds, long serial) {
            for (Tally.Crossing at : crossings) {
                if (!but.contains(at)) {
                    boolean starts = at.kind() == State.START;
                    Claim ofMember = claim.withMember(at.member());
                    Claim body = starts ? ofMember : Claim.NOTHING.withMember(at.member());
                    rows.reach(row, at.tau());
                    row.put(
                            new Event(
                                    at.tau(),
                                    ofMember.heldWith(at.tau(), !starts),
                                    Tally.source(feed, id),
                                    at.kind(),
                                    body,
                                    true),
                            adds,
                            serial);
                    rows.changed(row);
                }
            }
        }

        void retract(List<Change> changes) {
            Map<List<Tau>, Long> ended = new HashMap<>();
            for (MatchEnds.End end : new MatchEnds(batch, id).from(Tau.NONE)) {
                if (end.matches() != 0) {
                    ended.merge(List.of(end.tau(), end.member()), end.matches(), Long::sum);
                    changes.add(retraction(end.tau(), end.member(), -end.matches()));
                    changes.getLast().start = end.start();
                }
            }
            tally.ever().forEach(entry -> {
                long others = entry.sum() + ended.getOrDefault(List.of(entry.tau(), entry.member()), 0L);
                if (others != 0) {
                    changes.add(retraction(entry.tau(), entry.member(), others));
                }
            });
        }

        private Change retraction(Tau tau, Tau member, long more) {
            Claim body = claim.withMember(member);
            return new Change(0, List.of(), row.key, tau, 0, Change.COUNT, body, (int) -more)
                    .heldWith(body.heldWith(tau, more < 0))
                    .at(row.rel, feed, 0);
        }
    }
}

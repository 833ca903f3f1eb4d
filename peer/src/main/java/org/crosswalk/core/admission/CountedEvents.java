package org.crosswalk.core.admission;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.core.admission.HiddenMatches.Hidden;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.MatchEnds;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.replay.Tally;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Works out whether a match of a counted claim shows, and which of its events must therefore be shown or hidden in spite of their transactions. */
record CountedEvents(Batch batch, Rows rows, Visibility visibility) {
    void addExceptions(Row row, Hidden hidden, Set<Event> exceptions) {
        Tally tally = new Tally(batch, hidden.tally());
        long shown = tally.total() - hidden.matches();
        boolean hasMatch = shown > 0
                || (!isOfOneTransaction(tally) && shown + endsOfHiddenMatches(hidden) > 0)
                || hasShownMember(row, hidden);
        if (row.segments > 0 && (!hasMatch || !isKnownToShow(row, hidden))) {
            rows.reach(row, Tau.NONE);
        }
        addExceptions(row, hidden, hasMatch, exceptions);
    }

    /** So is nearly every claim that is new. Only a small one is looked through. */
    private static boolean isOfOneTransaction(Tally tally) {
        List<Tally.Entry> first = tally.ever().limit(State.MOST_MEMBERS).toList();
        return first.size() < State.MOST_MEMBERS
                && (first.isEmpty()
                        || first.getFirst().tau().isOfSameTxn(first.getLast().tau()));
    }

    /** The sum is too low by the ends that show although their starts do not. */
    private long endsOfHiddenMatches(Hidden hidden) {
        Set<Tau> starts = new HashSet<>();
        Set<Tau> transactions = new HashSet<>();
        for (MatchEnds.End end : new MatchEnds(batch, hidden.tally()).from(hidden.first())) {
            starts.add(end.start());
            transactions.addAll(List.of(end.start(), end.txn()));
        }
        Map<List<Tau>, Long> shown = new HashMap<>();
        for (Tau txn : transactions) {
            if (!visibility.isHeld(visibility.writer(txn, hidden.feed()))) {
                uncoveredCounts(txn, hidden.tally()).forEach(count -> {
                    Tau start = count.start().isSome() ? count.start() : txn;
                    if (starts.contains(start)) {
                        shown.merge(List.of(start, count.member()), (long) count.more(), Long::sum);
                    }
                });
            }
        }
        return shown.values().stream()
                .mapToLong(matches -> Math.max(0, -matches))
                .sum();
    }

    private Stream<Part.Count> uncoveredCounts(Tau txn, long tally) {
        return Part.someOf(batch, txn, serial -> !visibility.isPending(serial)).stream()
                .flatMap(part -> part.counts().stream())
                .filter(count -> count.tally() == tally);
    }

    /** Ends of format 10 do not name their starts. So each member is counted by itself, and never below zero. */
    private boolean hasShownMember(Row row, Hidden hidden) {
        if (!visibility.hasHolds() || batch.get(HiddenMatches.endedKey(hidden.tally())) == null) {
            return false;
        }
        List<Tally.Entry> entries = new Tally(batch, hidden.tally()).ever().toList();
        if (entries.stream()
                .noneMatch(
                        entry -> visibility.isHeld(visibility.writer(heldWith(row, hidden, entry), hidden.feed())))) {
            return false;
        }
        Map<Tau, Long> shown = new HashMap<>();
        boolean hasHeld = false;
        for (Tally.Entry entry : entries) {
            Tau txn = heldWith(row, hidden, entry);
            long arrived = entry.sum() - pendingMatches(txn, entry, hidden.tally());
            if (visibility.isHeld(visibility.writer(txn, hidden.feed()))) {
                hasHeld |= arrived != 0;
            } else {
                shown.put(entry.member(), Math.max(0, shown.getOrDefault(entry.member(), 0L) + arrived));
            }
        }
        return hasHeld && shown.values().stream().anyMatch(matches -> matches > 0);
    }

    /** What an edition gives or ends is held with those who wrote it. */
    private Tau heldWith(Row row, Hidden hidden, Tally.Entry entry) {
        if (!entry.tau().isEdition()) {
            return entry.tau().txn();
        }
        rows.reach(row, Tau.NONE);
        return row.events.stream()
                .filter(event -> event.source == hidden.source() && event.kind == State.START)
                .findFirst()
                .map(start -> start.body.withMember(entry.member()).heldWith(entry.tau(), entry.sum() < 0))
                .orElse(entry.tau().txn());
    }

    /** The tally has these already, but they must change nothing for readers. */
    private long pendingMatches(Tau txn, Tally.Entry entry, long tally) {
        return Part.allOf(batch, txn).stream()
                .filter(part -> visibility.isPending(part.serial()))
                .flatMap(part -> part.counts().stream())
                .filter(count -> count.tally() == tally
                        && count.tau().equals(entry.tau())
                        && count.member().equals(entry.member()))
                .mapToLong(Part.Count::more)
                .sum();
    }

    /** Whether the row's checkpoint is enough to show a claim that has a match. */
    private boolean isKnownToShow(Row row, Hidden hidden) {
        return row.state().statementOf(hidden.source()) instanceof Statement known
                && row.shownBase == row.base
                && !(visibility.hasHolds() && known.said().needs(Tau.NONE).any(visibility::isHeld));
    }

    private void addExceptions(Row row, Hidden hidden, boolean hasMatch, Set<Event> exceptions) {
        long source = hidden.source();
        List<Event> starts = new ArrayList<>(2);
        Event lastStart = null;
        boolean hasEnded = false;
        for (Event event : row.events) {
            if (event.source == source && event.kind == State.START && visibility.mayShow(event)) {
                starts.add(event);
                lastStart = event;
            } else if (event.source == source && event.kind == State.END && visibility.shows(event)) {
                hasEnded = true;
                if (!starts.isEmpty()
                        && starts.stream().noneMatch(visibility::shows)
                        && wasDeletedAsShown(row, hidden, starts.getFirst(), event)) {
                    exceptions.add(starts.getFirst());
                }
                starts.clear();
            }
        }
        boolean isOn =
                starts.stream().anyMatch(visibility::shows) || (!hasEnded && row.shownBase.statementOf(source) != null);
        boolean isToShow = hasMatch && !(lastStart != null && visibility.repeatsWhatIsHeld(lastStart));
        if (isOn && !isToShow) {
            starts.stream().filter(visibility::shows).forEach(exceptions::add);
        } else if (!isOn && isToShow && !starts.isEmpty()) {
            exceptions.add(asOfFirstShownMatch(row, hidden, starts.getFirst()));
        } else if (!isOn && isToShow) {
            reopen(row, source, lastStart, exceptions);
        }
    }

    /** Whether a match showed between a hidden start and its end when the row was deleted here. That delete goes on hiding the claim's birth. */
    private boolean wasDeletedAsShown(Row row, Hidden hidden, Event start, Event end) {
        return row.events.stream()
                        .filter(event -> event.kind == State.ERASE
                                && event.tau.isAfter(start.tau)
                                && event.tau.isBefore(end.tau))
                        .anyMatch(delete -> firstShownMatch(hidden, start).isBefore(delete.tau))
                && !visibility.repeatsWhatIsHeld(start);
    }

    /** A delete here does not hide a claim that only held matches gave at that time. */
    private Event asOfFirstShownMatch(Row row, Hidden hidden, Event start) {
        boolean isDeletedSince = visibility.isHeld(start)
                && row.events.stream().anyMatch(event -> event.kind == State.ERASE && event.tau.isAfter(start.tau));
        Tau shown = isDeletedSince ? firstShownMatch(hidden, start) : Tau.NEVER;
        return shown.equals(Tau.NEVER) ? start : start.at(shown);
    }

    /** After a hidden start, or never. */
    private Tau firstShownMatch(Hidden hidden, Event start) {
        return new Tally(batch, hidden.tally())
                .ever()
                .filter(entry -> entry.tau().isAfter(start.tau)
                        && !visibility.isHeld(visibility.writer(entry.tau().txn(), hidden.feed()))
                        && entry.sum() > pendingMatches(entry.tau().txn(), entry, hidden.tally()))
                .map(Tally.Entry::tau)
                .findFirst()
                .orElse(Tau.NEVER);
    }

    /** A row's events, with the exceptions that are none of them. */
    static List<Event> eventsWith(Row row, Set<Event> exceptions) {
        return exceptions.isEmpty()
                ? row.events
                : Stream.concat(row.events.stream(), exceptions.stream())
                        .distinct()
                        .sorted(Comparator.comparing(event -> event.tau))
                        .toList();
    }

    /** Shows a claim's last start, and hides the ends after it. */
    private void reopen(Row row, long source, @Nullable Event lastStart, Set<Event> exceptions) {
        if (lastStart != null && !visibility.shows(lastStart)) {
            exceptions.add(lastStart);
        }
        for (Event event : row.events) {
            if (event.source == source
                    && event.kind == State.END
                    && (lastStart == null || event.tau.isAfter(lastStart.tau))
                    && visibility.shows(event)) {
                exceptions.add(event);
            }
        }
    }
}

package org.crosswalk.core.admission;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.MatchEnds;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.replay.Tally;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * How many matches of each counted claim are pending or held. Such a claim shows if one match of it does. Its row has
 * events only for the first and last few, and those may be the hidden ones, so some events are shown or hidden in spite of
 * their transactions.
 */
public final class HiddenMatches {
    /** Of one claim: the sum of the hidden counts, the matches that they take away, how many counts they are, and a tau before which their transactions do not lie. */
    private record Hidden(long tally, int feed, long matches, long ended, int counts, Tau first) {
        long source() {
            return Tally.source(feed, tally);
        }

        Hidden plus(Hidden more) {
            return new Hidden(
                    tally,
                    feed,
                    matches + more.matches,
                    ended + more.ended,
                    counts + more.counts,
                    Tau.min(first, more.first));
        }
    }

    private final Batch batch;
    private final Rows rows;
    private final Visibility visibility;
    private final SpillMap<Key, Map<Long, Hidden>> byRow;

    /** For a branch: those that it has branched from, and the rows that it has only read, and for which they made no exception. */
    private final @Nullable HiddenMatches trunk;

    private final Set<Key> plain = new HashSet<>();

    HiddenMatches(Batch batch, Rows rows, Visibility visibility) {
        this.batch = batch;
        this.rows = rows;
        this.visibility = visibility;
        trunk = null;
        byRow = new SpillMap<>(
                batch,
                SpillMap.Name.MATCHES,
                SpillMap.USUAL_SIZE,
                new SpillMap.Codec<>((row, out) -> out.raw(row.bytes()), HiddenMatches::write, HiddenMatches::read));
    }

    /** On a branch of another's. */
    HiddenMatches(HiddenMatches trunk, Rows rows, Visibility visibility) {
        this.batch = rows.batch;
        this.rows = rows;
        this.visibility = visibility;
        this.trunk = trunk;
        byRow = trunk.byRow.branch();
    }

    /** Whether the trunk now makes an exception for one. Further matches of a popular parent come all the time, and make none. */
    boolean hasNewExceptions() {
        return plain.stream().anyMatch(row -> trunk != null && trunk.hasExceptions(row));
    }

    private boolean hasExceptions(Key row) {
        return byRow.get(row) != null && !exceptions(rows.get(row)).isEmpty();
    }

    SpillMap<?, ?> map() {
        return byRow;
    }

    private static void write(Map<Long, Hidden> ofRow, Encoder out) {
        ofRow.values()
                .forEach(one -> out.fixed64(one.tally)
                        .number(one.feed)
                        .signed(one.matches)
                        .signed(one.ended)
                        .signed(one.counts)
                        .tau(one.first));
    }

    private static Map<Long, Hidden> read(Decoder in) {
        Map<Long, Hidden> ofRow = new HashMap<>(4);
        while (in.hasMore()) {
            Hidden one = new Hidden(in.fixed64(), in.integer(), in.signed(), in.signed(), (int) in.signed(), in.tau());
            ofRow.put(one.tally, one);
        }
        return ofRow;
    }

    void trim() {
        byRow.trim();
    }

    /** Hides a count that is new. */
    void arrive(Part.Count count) {
        if (count.more() < 0 && count.start().isNone()) {
            batch.put(endedKey(count.tally()), Batch.NOTHING);
        }
        hide(count);
    }

    private static Encoder endedKey(long tally) {
        return Space.ENDED_MATCH.key().fixed64(tally);
    }

    public void hide(Part.Count count) {
        add(count, 1);
    }

    public void uncover(Part.Count count) {
        add(count, -1);
    }

    private void add(Part.Count count, int sign) {
        Map<Long, Hidden> ofRow = byRow.get(count.row());
        if (ofRow == null) {
            ofRow = new HashMap<>(4);
            byRow.put(count.row(), ofRow);
        }
        long more = count.more();
        Tau first = count.tau().isEdition() ? Tau.NONE : count.tau().txn();
        Hidden sum = ofRow.merge(
                count.tally(),
                new Hidden(count.tally(), count.feed(), sign * more, sign * Math.max(0, -more), sign, first),
                Hidden::plus);
        if (sum.counts == 0 && ofRow.remove(count.tally()) != null && ofRow.isEmpty()) {
            byRow.remove(count.row());
        }
    }

    /** Whether some choice of holds may leave the claim without a match, before or after this count is hidden or uncovered. */
    public boolean mayTip(Part.Count count, boolean isToBeHidden) {
        long most = isToBeHidden ? Math.max(0, count.more()) : 0;
        if (byRow.get(count.row()) instanceof Map<Long, Hidden> ofRow
                && ofRow.get(count.tally()) instanceof Hidden hidden) {
            most += hidden.matches + hidden.ended;
        }
        return new Tally(batch, count.tally()).total() <= most;
    }

    /** The tallies of a row's claims that have hidden matches, and none that shows. */
    public List<Long> missingClaims(Row row) {
        return byRow.get(row.id) instanceof Map<Long, Hidden> ofRow
                ? ofRow.values().stream()
                        .filter(hidden -> visibility.state(row).statementOf(hidden.source()) == null)
                        .map(Hidden::tally)
                        .toList()
                : List.of();
    }

    /** Whether no match of a claim has ever ended, and just so many show. */
    public boolean showsOnly(Row row, long tally, long matches) {
        long hidden = byRow.get(row.id) instanceof Map<Long, Hidden> ofRow && ofRow.get(tally) instanceof Hidden some
                ? some.matches
                : 0;
        return new Tally(batch, tally).total() - hidden == matches
                && batch.get(endedKey(tally)) == null
                && new MatchEnds(batch, tally).from(Tau.NONE).isEmpty();
    }

    /** The row's events that show although their transactions do not, or the other way round. */
    Set<Event> exceptions(Row row) {
        if (trunk != null && !byRow.hasCopied(row.id) && !trunk.hasExceptions(row.id)) {
            plain.add(row.id);
            return Set.of();
        }
        Map<Long, Hidden> ofRow = byRow.get(row.id);
        if (ofRow == null) {
            return Set.of();
        }
        Set<Event> exceptions = new HashSet<>(0);
        for (Hidden hidden : lessPreviewed(ofRow.values())) {
            Tally tally = new Tally(batch, hidden.tally);
            long shown = tally.total() - hidden.matches;
            boolean hasMatch = shown > 0
                    || (!isOfOneTransaction(tally) && shown + endsOfHiddenMatches(hidden) > 0)
                    || hasShownMember(row, hidden);
            if (row.segments > 0 && (!hasMatch || !isKnownToShow(row, hidden))) {
                rows.reach(row, Tau.NONE);
            }
            addExceptions(row, hidden, hasMatch, exceptions);
        }
        return exceptions;
    }

    private Collection<Hidden> lessPreviewed(Collection<Hidden> all) {
        if (!(visibility.previewed() instanceof Preview preview)) {
            return all;
        }
        List<Hidden> left = new ArrayList<>();
        for (Hidden hidden : all) {
            Preview.Matches less =
                    preview.uncovered(hidden.tally, txn -> visibility.isHeld(visibility.writer(txn, hidden.feed)));
            if (less.counts() != hidden.counts) {
                left.add(hidden.plus(
                        new Hidden(hidden.tally, hidden.feed, -less.more(), 0, -less.counts(), hidden.first)));
            }
        }
        return left;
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
        for (MatchEnds.End end : new MatchEnds(batch, hidden.tally).from(hidden.first)) {
            starts.add(end.start());
            transactions.addAll(List.of(end.start(), end.txn()));
        }
        Map<List<Tau>, Long> shown = new HashMap<>();
        for (Tau txn : transactions) {
            if (!visibility.isHeld(visibility.writer(txn, hidden.feed))) {
                uncoveredCounts(txn, hidden.tally).forEach(count -> {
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
        return Part.allOf(batch, txn).stream()
                .filter(part -> !visibility.isPending(part.serial()))
                .flatMap(part -> part.counts().stream())
                .filter(count -> count.tally() == tally);
    }

    /** Ends of format 10 do not name their starts. So each member is counted by itself, and never below zero. */
    private boolean hasShownMember(Row row, Hidden hidden) {
        if (!visibility.hasHolds() || batch.get(endedKey(hidden.tally)) == null) {
            return false;
        }
        List<Tally.Entry> entries = new Tally(batch, hidden.tally).ever().toList();
        if (entries.stream()
                .noneMatch(entry -> visibility.isHeld(visibility.writer(heldWith(row, hidden, entry), hidden.feed)))) {
            return false;
        }
        Map<Tau, Long> shown = new HashMap<>();
        boolean hasHeld = false;
        for (Tally.Entry entry : entries) {
            Tau txn = heldWith(row, hidden, entry);
            long arrived = entry.sum() - pendingMatches(txn, entry, hidden.tally);
            if (visibility.isHeld(visibility.writer(txn, hidden.feed))) {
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
        boolean isToShow = hasMatch && !(lastStart != null && repeatsWhatIsHeld(lastStart, hidden.tally));
        if (isOn && !isToShow) {
            starts.stream().filter(visibility::shows).forEach(exceptions::add);
        } else if (!isOn && isToShow && !starts.isEmpty()) {
            exceptions.add(starts.getFirst());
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
                        .anyMatch(delete -> new Tally(batch, hidden.tally)
                                .ever()
                                .anyMatch(entry -> entry.tau().isAfter(start.tau)
                                        && entry.tau().isBefore(delete.tau)
                                        && !visibility.isHeld(
                                                visibility.writer(entry.tau().txn(), hidden.feed))
                                        && entry.sum()
                                                > pendingMatches(entry.tau().txn(), entry, hidden.tally)))
                && !repeatsWhatIsHeld(start, hidden.tally);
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

    /** Another match that repeats what a held transaction has entered and brought here does not show it. */
    private boolean repeatsWhatIsHeld(Event start, long tally) {
        return visibility.hasHolds()
                && start.body.needs(Tau.NONE).any(txn -> visibility.isHeld(txn) && hasBroughtMatch(txn, tally));
    }

    /** Also one that it has ended again in a later round. */
    private boolean hasBroughtMatch(Tau txn, long tally) {
        return uncoveredCounts(txn, tally)
                .collect(Collectors.groupingBy(
                        count -> List.of(count.tau(), count.member()), Collectors.summingInt(Part.Count::more)))
                .values()
                .stream()
                .anyMatch(more -> more > 0);
    }
}

package org.crosswalk.core.admission;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
    record Hidden(long tally, int feed, long matches, long ended, int counts, Tau first) {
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

    static Encoder endedKey(long tally) {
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
            new CountedEvents(batch, rows, visibility).addExceptions(row, hidden, exceptions);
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
}

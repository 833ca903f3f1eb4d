package org.crosswalk.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A changed row with too many matches for one turn. The rest are fired in slices, under the same carrier, with the same items
 * counted as fresh. How far it has come is not stored: items may be sent twice, so after a restart it begins again.
 */
public final class FanOut {
    final RowId row;
    final Stamp since;

    /** The searches that were cut off; null if all are to be made. */
    @Nullable
    Deque<Matcher.Rest> rests;

    private final Set<Long> fresh;

    /** The count when it was cut off, or 0 after a restart. */
    private long cutAt;

    private FanOut(RowId row, Stamp since, List<Long> fresh) {
        this.row = row;
        this.since = since;
        this.fresh = Set.copyOf(fresh);
    }

    static FanOut of(Change change, long startedAt, List<Matcher.Rest> rests) {
        Row row = change.row;
        List<Long> fresh = new ArrayList<>();
        row.derivations.stream().filter(next -> next.pickedAt > startedAt).forEach(next -> fresh.add(name(next)));
        row.passes.stream().filter(pass -> pass.addedAt > startedAt).forEach(pass -> fresh.add(pass.token));
        row.ends.stream().filter(end -> end.addedAt > startedAt).forEach(end -> fresh.add(name(end)));
        FanOut fanOut = new FanOut(row.id, change.since, fresh);
        fanOut.rests = new ArrayDeque<>(rests);
        fanOut.cutAt = startedAt;
        return fanOut;
    }

    /** Whether the row's own items say all that is fresh in its matches, and will still do so after other work. */
    static boolean canWait(Change change, long startedAt) {
        Row row = change.row;
        for (int i = 0; i < row.ends.size(); i++) {
            End end = row.ends.get(i);
            if (end.addedAt > startedAt && row.ends.stream().anyMatch(end::revises)) {
                return false;
            }
        }
        return !change.findsForOthers && row.members.isEmpty();
    }

    public static FanOut read(Decoder in) {
        return new FanOut(RowId.read(in), Stamp.read(in), in.list(in::fixed64));
    }

    public Encoder write(Encoder out) {
        return since.write(row.write(out)).list(fresh.stream().sorted().toList(), out::fixed64);
    }

    /** Lets another exchange than the one that has cut it off make it. */
    public void rewind() {
        rests = null;
    }

    public boolean isDone() {
        return rests != null && rests.isEmpty();
    }

    /** Makes the items that were fresh when it was cut off fresh for this work. */
    void refresh(Row changed, Work work) {
        long now = work.next();
        work.fanOut = changed.ends.stream().anyMatch(end -> fresh.contains(name(end))) ? this : null;
        changed.derivations.stream().filter(next -> fresh.contains(name(next))).forEach(next -> next.pickedAt = now);
        changed.passes.stream().filter(pass -> fresh.contains(pass.token)).forEach(pass -> pass.addedAt = now);
        changed.ends.stream().filter(end -> fresh.contains(name(end))).forEach(end -> end.addedAt = now);
    }

    /** An end that may have come to a matched row meanwhile has taken this row's for sent, so it cannot stand in for that. */
    void refreshLater(Row matched, Work work) {
        for (End end : matched.ends) {
            boolean isLater = end.addedAt == 0
                    ? !end.time.stamp().isBefore(since) || !work.marks.areStable(end.needs)
                    : end.addedAt > cutAt;
            end.addedAt = isLater ? Math.max(end.addedAt, work.startedAt + 1) : end.addedAt;
        }
    }

    private static long name(Derivation derivation) {
        return Tokens.mix(derivation.token, derivation.parent == null ? 0 : derivation.parent.fingerprint());
    }

    private static long name(End end) {
        return Tokens.mix(Tokens.mix(end.token, end.version), end.time.stamp());
    }
}

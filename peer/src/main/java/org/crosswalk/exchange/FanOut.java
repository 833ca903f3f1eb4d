package org.crosswalk.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * A piece of work with too many matches for one turn. The rest are fired in slices, under the same carrier, with the same items
 * counted as fresh, so each match is still found by one of its rows alone. How far it has come is not stored: items may be sent
 * twice, so after a restart it begins again.
 */
public final class FanOut {
    /**
     * What the work has done to one row, as in its {@link Change}.
     *
     * @param fresh the names of the picks, passes and ends that it has added
     * @param old those of the ends that were there before
     */
    record Changed(
            RowId row, long columns, Stamp since, boolean mayWait, boolean isCutOff, Set<Long> fresh, Set<Long> old) {
        static Changed of(Change change, long startedAt) {
            Row row = change.row;
            Set<Long> fresh = new HashSet<>();
            Set<Long> old = new HashSet<>();
            row.derivations.stream().filter(next -> next.pickedAt > startedAt).forEach(next -> fresh.add(name(next)));
            row.passes.stream().filter(pass -> pass.addedAt > startedAt).forEach(pass -> fresh.add(pass.token));
            row.ends.forEach(end -> (end.addedAt > startedAt ? fresh : old).add(name(end)));
            return new Changed(row.id, change.forRemote, change.since, change.mayWait, change.isCutOff, fresh, old);
        }

        static Changed read(Decoder in) {
            return new Changed(
                    RowId.read(in),
                    in.fixed64(),
                    Stamp.read(in),
                    in.flag(),
                    in.flag(),
                    Set.copyOf(in.list(in::fixed64)),
                    Set.copyOf(in.list(in::fixed64)));
        }

        void write(Encoder out) {
            since.write(row.write(out).fixed64(columns)).flag(mayWait).flag(isCutOff);
            out.list(fresh.stream().sorted().toList(), out::fixed64);
            out.list(old.stream().sorted().toList(), out::fixed64);
        }
    }

    /** The searches that were cut off. */
    final Deque<Matcher.Rest> rests = new ArrayDeque<>();

    /** The rows whose searches are all to be made. */
    final Deque<Changed> unbegun = new ArrayDeque<>();

    private final Map<RowId, Changed> rows = new LinkedHashMap<>();
    private final boolean hasEnds;

    /** The count when its work began, or 0 if that was another exchange's. */
    private long startedAt;

    private FanOut(List<Changed> changed, boolean hasEnds) {
        changed.forEach(each -> rows.put(each.row(), each));
        this.hasEnds = hasEnds;
    }

    /** What is left of a piece of work. */
    static FanOut of(Work work) {
        List<Changed> changed = new ArrayList<>();
        boolean hasEnds = false;
        for (Change change : work.changes) {
            if (change.forRemote != 0 && change.row.id.isOfTable()) {
                changed.add(Changed.of(change, work.startedAt));
                hasEnds |= !change.row.endsSince(work.startedAt).isEmpty();
            }
        }
        FanOut fanOut = new FanOut(changed, hasEnds);
        fanOut.rests.addAll(work.quota.rests);
        fanOut.startedAt = work.startedAt;
        return fanOut;
    }

    /** Whether the row's own items say all that is fresh in it, and will still do so after other work. */
    static boolean canWait(Row row, long startedAt) {
        for (int i = 0; i < row.ends.size(); i++) {
            End end = row.ends.get(i);
            if (end.addedAt > startedAt && row.ends.stream().anyMatch(end::revises)) {
                return false;
            }
        }
        return row.members.isEmpty();
    }

    public static FanOut read(Decoder in) {
        FanOut fanOut = new FanOut(in.list(() -> Changed.read(in)), in.flag());
        fanOut.rewind();
        return fanOut;
    }

    public Encoder write(Encoder out) {
        return out.list(List.copyOf(rows.values()), each -> each.write(out)).flag(hasEnds);
    }

    /** Lets another exchange than the one that has cut it off make it. */
    public void rewind() {
        rests.clear();
        unbegun.clear();
        rows.values().stream().filter(Changed::isCutOff).forEach(unbegun::add);
        startedAt = 0;
    }

    public boolean isDone() {
        return rests.isEmpty() && unbegun.isEmpty();
    }

    /** Makes what was fresh in a matched row fresh for this slice too. */
    void refresh(Row row, Rows store, Work work) {
        Changed changed = rows.get(row.id);
        Change change = changed == null ? null : work.change(row);
        if (changed != null && change != null && change.inRound == 0) {
            store.thaw(row, changed.since());
            change.inRound = changed.columns();
            change.since = changed.since();
            change.mayWait = changed.mayWait();
            long now = work.next();
            Set<Long> fresh = changed.fresh();
            row.derivations.stream().filter(next -> fresh.contains(name(next))).forEach(next -> next.pickedAt = now);
            row.passes.stream().filter(pass -> fresh.contains(pass.token)).forEach(pass -> pass.addedAt = now);
            row.ends.stream().filter(end -> fresh.contains(name(end))).forEach(end -> end.addedAt = now);
        }
    }

    /** An end that may have come to a matched row meanwhile has taken the fresh ones for sent, so it cannot stand in for them. */
    void refreshLater(Row matched, Stamp since, Work work) {
        Changed changed = rows.get(matched.id);
        for (int i = 0; hasEnds && i < matched.ends.size(); i++) {
            End end = matched.ends.get(i);
            boolean isLater = (changed == null || !changed.old().contains(name(end)))
                    && (end.addedAt == 0
                            ? !end.time.stamp().isBefore(since) || !work.marks.areStable(end.needs)
                            : end.addedAt > startedAt);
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

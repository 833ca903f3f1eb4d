package org.crosswalk.core.replay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Speakers that are to be run again: some by name, and the readers of some slots. Each compares what it says now with what it has said,
 * so a firing can stop anywhere and go on in a later turn, whatever has come since.
 */
public final class Firing {
    /** From which tau on, and by which edit of the wave's transaction. */
    private record Cause(Tau from, int edit) {
        Cause and(Cause other) {
            return other.from.isBefore(from) ? new Cause(other.from, edit) : this;
        }
    }

    /** The serial at which it began. */
    public long after;
    /** The changes that are ready, by peer. */
    public final Map<Integer, List<Change>> output = new TreeMap<>();
    /** By peer: the changes that are not sent, since a resend will have them. */
    public final Map<Integer, List<Change>> spared = new TreeMap<>();
    /** By peer: the transactions that brought the rows which those changes looked up. Provenance does not name them. */
    public final Map<Integer, Set<Tau>> rests = new HashMap<>();
    /** Whether the last slice has changed what a speaker had said before. */
    public boolean hasRetracted;
    /** What the last slice has left undone, because it is beyond the horizon: by the tau at which it goes on. */
    public final Map<Tau, Firing> later = new TreeMap<>();
    /** Whether the last slice has ended a support round a recursion. */
    public boolean hasLost;
    /** What the last slice has left until such ends have stopped coming, or null. */
    public @Nullable Firing putOff;
    /** If not -1, it only repeats all that was ever said to this peer. */
    public final int resendTo;

    /** It is what another has left. */
    public boolean isPutOff;

    private static final int WORK_OF_A_STEP = 3;

    private final Replay replay;
    private final boolean isLocal;
    private final LinkedHashMap<Key, Cause> speakers = new LinkedHashMap<>();
    private final LinkedHashMap<Long, Cause> slots = new LinkedHashMap<>();
    /** By slot: the tables whose readers are to be run. After a restart it is all of them. */
    private final Map<Long, Long> concerned = new HashMap<>();
    /** In this slice: the tau from which each speaker has been run. */
    private final Map<Key, Tau> done = new HashMap<>();
    // The cursor: the last reader of the first slot, or in a resend the table and its last row.
    private int relAt;
    private @Nullable Key lastDone;
    private int budget;
    private Tau horizon = Tau.NONE;

    public Firing(Replay replay, boolean isLocal, int resendTo) {
        this.replay = replay;
        this.isLocal = isLocal;
        this.resendTo = resendTo;
        after = replay.serial;
        if (resendTo >= 0) {
            replay.resends.put(resendTo, this);
        }
    }

    void wake(Key speaker, Tau from, int edit) {
        speakers.merge(speaker, new Cause(from, edit), Cause::and);
    }

    void wakeReaders(long slot, Tau from, int edit, long tables) {
        concerned.merge(slot, tables, (some, more) -> some | more);
        slots.merge(slot, new Cause(from, edit), Cause::and);
    }

    /** The earliest tau at which what is left of it can say something to another peer. */
    public Tau earliest() {
        return Stream.concat(speakers.values().stream(), slots.values().stream())
                .map(Cause::from)
                .min(Tau::compareTo)
                .orElse(Row.NEVER)
                .endOfHop();
    }

    /** Drops the speakers that another will run from the same tau. */
    public void leaveTo(Firing other) {
        speakers.entrySet()
                .removeIf(mine -> other.speakers.get(mine.getKey()) instanceof Cause theirs
                        && theirs.from.equals(mine.getValue().from));
    }

    /** Takes on another's work. Its stored record is then out of date. */
    public void absorb(Firing other) {
        lastDone =
                !slots.isEmpty() && other.slots.containsKey(slots.firstEntry().getKey()) ? null : lastDone;
        other.speakers.forEach((speaker, cause) -> speakers.merge(speaker, cause, Cause::and));
        other.slots.forEach(
                (slot, cause) -> wakeReaders(slot, cause.from, cause.edit, other.concerned.getOrDefault(slot, -1L)));
    }

    public boolean isEmpty() {
        return speakers.isEmpty() && slots.isEmpty();
    }

    /** Looks at about so many rows, and says whether it has finished. It sends nothing that is said after the horizon. */
    public boolean run(int work, Tau horizon) {
        this.horizon = horizon;
        later.clear();
        budget = work;
        hasRetracted = false;
        hasLost = false;
        putOff = null;
        output.clear();
        spared.clear();
        rests.clear();
        boolean isDone = resendTo >= 0 ? resend() : rerun();
        done.clear();
        output.values().forEach(Firing::sumCounts);
        return isDone;
    }

    private static void sumCounts(List<Change> changes) {
        Map<Change, Change> counts = new HashMap<>();
        for (int i = 0; changes.size() > 2 && i < changes.size(); i++) {
            Change change = changes.get(i);
            if (change.kind == Change.COUNT && counts.putIfAbsent(change, change) instanceof Change same) {
                same.count += change.count;
                change.count = 0;
            }
        }
        changes.removeIf(change -> change.count == 0);
    }

    private boolean rerun() {
        while (budget > 0 && !speakers.isEmpty()) {
            Map.Entry<Key, Cause> next = speakers.pollFirstEntry();
            rerun(next.getKey(), next.getValue()).forEach(sibling -> rerun(sibling.id, next.getValue()));
        }
        while (budget > 0 && !slots.isEmpty()) {
            int limit = Math.max(budget / WORK_OF_A_STEP, 17);
            List<Key> page = replay.readers.page(slots.firstEntry().getKey(), lastDone, limit);
            long tables = concerned.getOrDefault(slots.firstEntry().getKey(), -1L);
            for (Key speaker : page) {
                if ((tables >>> Decoder.ofKey(speaker.bytes()).integer() & 1) != 0) {
                    rerun(speaker, slots.firstEntry().getValue());
                } else {
                    budget--;
                }
            }
            lastDone = page.size() < limit ? null : page.getLast();
            if (lastDone == null) {
                slots.pollFirstEntry();
            }
        }
        return isEmpty();
    }

    /** Returns the other spellings of its key. */
    private Set<Row> rerun(Key speaker, Cause cause) {
        if (done.getOrDefault(speaker, Row.NEVER).isAtMost(cause.from)) {
            return Set.of();
        }
        Row row = replay.rows.get(speaker);
        Rerun rerun = new Rerun(
                replay,
                row,
                isLocal,
                (peer, change) -> {
                    if (!(replay.resends.get(peer) instanceof Firing resend && resend.willRepeat(row))) {
                        send(peer, change, cause.edit);
                    } else {
                        spared.computeIfAbsent(peer, _ -> new ArrayList<>()).add(change.causedBy(cause.edit));
                    }
                },
                this::restOn);
        rerun.isWary = row.rel.isEager && !isLocal && isWary(speaker);
        // A recursion sends its losses first, whatever their tau. So it waits for a lull, and not for the horizon.
        budget -= WORK_OF_A_STEP * rerun.from(cause.from, row.rel.isEager ? Row.NEVER : horizon);
        notePutOff(speaker, rerun, cause);
        if (!rerun.stoppedAt.equals(Row.NEVER)) {
            later.computeIfAbsent(rerun.stoppedAt, _ -> new Firing(replay, isLocal, -1))
                    .wake(speaker, rerun.stoppedAt, cause.edit);
        }
        hasRetracted |= rerun.hasRetracted && !row.rel.isEager;
        if (rerun.siblings.isEmpty()) {
            done.put(speaker, cause.from);
        }
        return rerun.siblings;
    }

    private boolean isWary(Key speaker) {
        if (isPutOff) {
            replay.wary.remove(speaker);
        }
        return replay.wary.contains(speaker);
    }

    private void notePutOff(Key speaker, Rerun rerun, Cause cause) {
        hasLost |= rerun.hasLost;
        if (!rerun.putOffFrom.equals(Row.NEVER)) {
            putOff = putOff != null ? putOff : new Firing(replay, false, -1);
            putOff.isPutOff = true;
            putOff.wake(speaker, rerun.putOffFrom, cause.edit);
            replay.wary.add(speaker);
        }
    }

    private void send(int peer, Change change, int edit) {
        output.computeIfAbsent(peer, _ -> new ArrayList<>())
                .add(isLocal ? change.at(change.landing(replay.plan), 1, edit) : change.causedBy(edit));
    }

    private void restOn(int peer, Stamps transactions) {
        for (int i = 0; i < transactions.size(); i++) {
            if (replay.rows.isUnsettled.test(transactions.get(i))) {
                rests.computeIfAbsent(peer, _ -> new TreeSet<>()).add(transactions.get(i));
            }
        }
    }

    private boolean resend() {
        for (; relAt < replay.plan.rels.size(); relAt++, lastDone = null) {
            Rel rel = replay.plan.rels.get(relAt);
            while (rel.speaksAbroad) {
                List<Row> page = replay.rows.page(rel, lastDone, 64);
                if (page.isEmpty()) {
                    break;
                }
                page.forEach(this::resend);
                lastDone = page.getLast().id;
                if ((budget -= WORK_OF_A_STEP * page.size()) <= 0) {
                    return false;
                }
            }
        }
        return true;
    }

    private void resend(Row row) {
        List<Sayings.Saying> all = replay.sayings.since(row, false, Tau.NONE);
        for (int i = 1; i < all.size(); i++) {
            all.get(i).emit(all.get(i - 1), 1, (peer, change) -> {
                if (peer == resendTo) {
                    send(peer, change, 0);
                }
            });
        }
    }

    /** Whether this resend has yet to come to a speaker. What that says meanwhile is not sent. */
    boolean willRepeat(Row row) {
        return row.rel.index > relAt
                || (row.rel.index == relAt
                        && (lastDone == null || Arrays.compareUnsigned(row.id.bytes(), lastDone.bytes()) > 0));
    }

    /** What is left to do. That only shrinks from its front, so the cursor need only count. */
    public Encoder write(Encoder out) {
        out.number(after).signed(resendTo);
        out.list(
                speakers.entrySet(),
                each -> out.bytes(each.getKey().bytes())
                        .tau(each.getValue().from)
                        .number(each.getValue().edit));
        return out.list(
                slots.entrySet(),
                each -> out.fixed64(each.getKey()).tau(each.getValue().from).number(each.getValue().edit));
    }

    public Encoder writeCursor(Encoder out) {
        return out.number(speakers.size())
                .number(slots.size())
                .number(relAt)
                .bytes(lastDone == null ? Batch.NOTHING : lastDone.bytes());
    }

    public static Firing read(Replay replay, Decoder in, Decoder cursor) {
        long after = in.number();
        Firing firing = new Firing(replay, false, (int) in.signed());
        firing.after = after;
        for (int left = in.count(); left > 0; left--) {
            firing.wake(new Key(in.bytes()), in.tau(), in.integer());
        }
        for (int left = in.count(); left > 0; left--) {
            firing.wakeReaders(in.fixed64(), in.tau(), in.integer(), -1);
        }
        for (LinkedHashMap<?, Cause> work : List.of(firing.speakers, firing.slots)) {
            for (int left = cursor.integer(); work.size() > left; ) {
                work.pollFirstEntry();
            }
        }
        firing.relAt = cursor.integer();
        byte[] last = cursor.bytes();
        firing.lastDone = last.length == 0 ? null : new Key(last);
        return firing;
    }
}

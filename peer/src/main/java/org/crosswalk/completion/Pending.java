package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Losses;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** A transaction that has not had its turn at this peer, or has parts here that came after it. */
final class Pending {
    /**
     * A transaction begins in flight. It leaves this list when it is shown: handed to admission, which may still hold it.
     *
     * <pre>
     * IN_FLIGHT -> shown     it is sealed, nothing of it that may come is stuck unexcused, and all that it is after shows
     * IN_FLIGHT -> WAITING   something is stuck; or it is after one that waits, or that has been in flight too long
     * WAITING   -> shown     none of that holds any more
     * shown     -> LATE      more of it has come, from a peer that was away or round a cycle
     * LATE      -> shown     the waves that bring that have ended
     * </pre>
     */
    enum State {
        IN_FLIGHT,
        WAITING,
        LATE
    }

    final Stamp stamp;
    State state;

    /** The repairs, and the earlier transactions of its origin, that its items here need. */
    final Set<Stamp> earlier = new LinkedHashSet<>(1);

    /** The waiting transactions that are after it. */
    final Set<Pending> dependents = new LinkedHashSet<>(1);

    /** Whether {@link #obstacle} and {@link #after} are up to date. */
    boolean isJudged;

    Relevance.@Nullable Obstacle obstacle;

    /** The notices that have been found not to concern this peer, or to be excused, as its rows and its state are now. */
    final Set<Notice> harmless = Collections.newSetFromMap(new IdentityHashMap<>(2));

    /** Whether a wave is bringing more of it now. */
    boolean isArriving;

    /** Whether its late parts have overtaken the word that a peer is back. That peer has yet to close its claim. */
    boolean isUnannounced;

    /** Whether it is kept back only so that it can be admitted in slices. */
    boolean isSetAside;

    /** Whether that is done, so that the next decision has no rows of it to show. */
    boolean isAdmitted;

    List<Stamp> after = List.of();

    /** Why it waits, as its hold says. */
    String cause = "";

    long sealedAtMs = Long.MAX_VALUE;

    /** See {@link Polling}. */
    long restsUntilMs;

    /** Its rows, or null if they are on disk alone. */
    private @Nullable Set<RowId> rows = new LinkedHashSet<>();

    /** One that came again while they were on disk counts twice. */
    private int rowCount;

    private final List<RowId> unsaved = new ArrayList<>();

    private @Nullable List<Losses.Loss> losses;
    private int records;
    private boolean isDirty;

    Pending(Stamp stamp, State state) {
        this.stamp = stamp;
        this.state = state;
    }

    /** The rows in one stored record. */
    static List<RowId> rowsIn(byte[] record) {
        Decoder in = new Decoder(record);
        in.list(() -> Stamp.read(in));
        return in.list(() -> RowId.read(in));
    }

    /** Takes note of a record that was found on opening. */
    void load(byte[] record) {
        Decoder in = new Decoder(record);
        earlier.addAll(in.list(() -> Stamp.read(in)));
        rowCount += in.count();
        records++;
        isUnannounced = false;
        rows = null;
    }

    /** Returns whether it had nothing to save before. */
    boolean add(Collection<RowId> more, Collection<Stamp> needed) {
        for (RowId row : more) {
            if (rows == null || rows.add(row)) {
                unsaved.add(row);
                rowCount++;
            }
        }
        if (earlier.addAll(needed) && unsaved.isEmpty()) {
            unsaved.add(more.iterator().next());
        }
        isJudged = false;
        losses = null;
        harmless.clear();
        boolean wasClean = !isDirty;
        isDirty = true;
        return wasClean;
    }

    /** It has shown before, so it waits only for a wave that is bringing more of it. */
    void recall(boolean isMoreArriving) {
        isJudged = false;
        obstacle = null;
        after = List.of();
        isArriving = isMoreArriving;
    }

    /** Whether its obstacle is a claim of its own. Only a notice of its own can then let it show. */
    boolean hasStuckPart() {
        return obstacle != null && obstacle.claim().carrier().equals(stamp);
    }

    /** A claimed link has carried something of it after all. */
    void hear(Claim moved) {
        isUnannounced = false;
        harmless.removeIf(notice -> notice instanceof Claim claim && claim.isOpen() && claim.isBeside(moved));
    }

    Set<RowId> rows(Batch batch) {
        if (rows != null) {
            return rows;
        }
        Set<RowId> all = new LinkedHashSet<>();
        for (int record = 0; record < records; record++) {
            all.addAll(rowsIn(requireNonNull(batch.get(key(record)))));
        }
        all.addAll(unsaved);
        return all;
    }

    int rowCount() {
        return rowCount;
    }

    List<Losses.Loss> losses(Exchange.Parts parts) {
        losses = losses == null ? Losses.of(stamp, rows(parts.batch()), parts) : losses;
        return losses;
    }

    void save(Batch batch) {
        if (isDirty && !unsaved.isEmpty()) {
            Encoder out = new Encoder();
            out.list(earlier, stamp -> stamp.write(out)).list(unsaved, row -> row.write(out));
            batch.put(key(records++), out);
            unsaved.clear();
        }
        isDirty = false;
        rows = state == State.WAITING ? null : rows;
    }

    void delete(Batch batch) {
        for (int record = 0; record < records; record++) {
            batch.delete(key(record));
        }
        isDirty = false;
    }

    private Encoder key(int record) {
        return stamp.writeByOrigin(Space.PENDING.key()).fixed32(record);
    }
}

package org.crosswalk.core.admission.waiting;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** A wave that has yet to have its turn here. */
final class OpenWave {
    final Tau stamp;
    final long sinceMs;
    /** It is only a late part of a transaction that shows already. */
    final boolean hasShown;

    final List<PendingWrite> writes = new ArrayList<>(1);
    /** The stuck waves that insert a row which it edits, where the edit may come here, or end a row whose key it takes. */
    final Set<Tau> stuckNeeds = new TreeSet<>();
    /** The waves that are parked behind it. */
    final Set<Tau> waiters = new LinkedHashSet<>(0);

    /** Whether clients find it among the holds. */
    boolean isListed;

    /** This peer had shown it before it lost its disk. */
    boolean hadShown;

    /** Its page has said that it is stuck. It is not stored, and only spares a read. */
    boolean hasNotices;

    private WaveState state = WaveState.UNDECIDED;
    private @Nullable Absence absence;

    OpenWave(Tau stamp, long sinceMs, boolean hasShown) {
        this.stamp = stamp;
        this.sinceMs = sinceMs;
        this.hasShown = hasShown;
    }

    WaveState state() {
        return state;
    }

    void become(WaveState next) {
        checkState(state.mayBecome(next), "wave %s cannot go from %s to %s", stamp, state, next);
        state = next;
    }

    /** For an active one that may lack something after all. */
    void doubt() {
        if (state == WaveState.COMPLETE) {
            become(WaveState.UNDECIDED);
        }
    }

    /** What it was last found to wait for, or null if it has never waited for a peer. */
    @Nullable
    Absence absence() {
        return absence;
    }

    void setAbsence(Absence absence) {
        this.absence = absence;
    }

    /** Only a parked wave is written. */
    void write(Encoder out) {
        out.tau(stamp).signed(sinceMs).flag(hasShown).flag(isListed).text(state.name());
        requireNonNull(absence)
                .write(out)
                .list(writes, write -> out.number(write.id()))
                .list(stuckNeeds, out::tau)
                .list(waiters, out::tau);
    }

    static OpenWave read(Decoder in, Batch batch) {
        OpenWave wave = new OpenWave(in.tau(), in.signed(), in.flag());
        wave.isListed = in.flag();
        wave.state = WaveState.valueOf(in.text());
        wave.absence = Absence.read(in);
        wave.writes.addAll(in.list(() -> PendingWrite.load(batch, in.number())));
        wave.stuckNeeds.addAll(in.list(in::tau));
        wave.waiters.addAll(in.list(in::tau));
        return wave;
    }
}

package org.crosswalk.core.admission.waiting;

import java.util.Collection;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.crosswalk.core.admission.LargeScan;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.SpillMap;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** The open waves: the active ones, which each decision looks at, and the parked ones, which are listed and may lie on disk. */
final class WaveTable {
    private final Plan plan;
    private final Batch batch;
    private final TreeMap<Tau, OpenWave> active = new TreeMap<>();
    private final SpillMap<Tau, OpenWave> parked;
    /** The parked ones that no client knows as a transaction of another peer. */
    private final TreeSet<Tau> unlisted = new TreeSet<>();

    private int listed;
    /** No listed wave is before this one. */
    private Tau firstListed = Tau.NEVER;

    WaveTable(Plan plan, Batch batch) {
        this.plan = plan;
        this.batch = batch;
        parked = new SpillMap<>(
                batch,
                SpillMap.Name.PARKED,
                SpillMap.USUAL_SIZE,
                new SpillMap.Codec<>((stamp, out) -> out.tau(stamp), OpenWave::write, in -> OpenWave.read(in, batch)));
    }

    @Nullable
    OpenWave get(Tau stamp) {
        return active.get(stamp) instanceof OpenWave wave ? wave : parked.get(stamp);
    }

    /** In the order of their stamps. */
    Collection<OpenWave> active() {
        return active.values();
    }

    boolean hasActiveBefore(Tau stamp) {
        return !active.isEmpty() && active.firstKey().isBefore(stamp);
    }

    boolean hasParked() {
        return !parked.isEmpty();
    }

    /** Takes in a new wave, or brings back a parked one. */
    void activate(OpenWave wave) {
        if (wave.state().isParked()) {
            wave.become(wave.state() == WaveState.BEHIND ? WaveState.COMPLETE : WaveState.UNDECIDED);
            parked.remove(wave.stamp);
            unlisted.remove(wave.stamp);
        }
        active.put(wave.stamp, wave);
    }

    void park(OpenWave wave, WaveState state, Absence absence) {
        wave.become(state);
        wave.writes.forEach(PendingWrite::dropParts);
        active.remove(wave.stamp);
        parked.put(wave.stamp, wave);
        list(wave, absence);
        if (!wave.isListed) {
            unlisted.add(wave.stamp);
        }
    }

    void admit(OpenWave wave) {
        wave.become(WaveState.ADMITTED);
        active.remove(wave.stamp);
        if (wave.isListed) {
            batch.delete(key(wave.stamp));
            firstListed = --listed == 0 ? Tau.NEVER : firstListed;
        }
    }

    /** The list is stored, since later waves may pass those on it. */
    void list(OpenWave wave, Absence absence) {
        if ((wave.isListed || isListable(wave)) && !absence.equals(wave.absence())) {
            batch.put(key(wave.stamp), absence.write(new Encoder()));
            listed += wave.isListed ? 0 : 1;
            wave.isListed = true;
            firstListed = Tau.min(firstListed, wave.stamp);
        }
        wave.setAbsence(absence);
    }

    /** A transaction that shows is not held, although what an absent peer adds to it may wait. */
    private boolean isListable(OpenWave wave) {
        return wave.stamp.origin() != plan.self && !wave.stamp.isRepair() && !wave.hasShown;
    }

    private static Encoder key(Tau stamp) {
        return Space.LISTED.key().tau(stamp);
    }

    int listed() {
        return listed;
    }

    /** Visits the listed waves after this one, for as long as the visitor returns true. */
    void forEachListed(Tau after, BiPredicate<Tau, Absence> visitor) {
        if (listed > 0) {
            batch.scan(
                    Space.LISTED.key(),
                    key(Tau.max(after.next(), firstListed)),
                    (key, value) -> visitor.test(Decoder.ofKey(key).tau(), Absence.read(new Decoder(value))));
        }
    }

    /** After a start: lists again what was listed. */
    void relist(Function<Tau, OpenWave> open) {
        LargeScan.forEach(
                batch,
                Space.LISTED.key(),
                (key, value) -> {
                    OpenWave wave = open.apply(Decoder.ofKey(key).tau());
                    wave.setAbsence(Absence.read(new Decoder(value)));
                    wave.isListed = true;
                    listed++;
                    firstListed = Tau.min(firstListed, wave.stamp);
                },
                () -> {});
    }

    /** The first open wave, or the greatest tau. */
    Tau first() {
        if (listed > 0 && get(firstListed) == null) {
            forEachListed(firstListed, (stamp, _) -> {
                firstListed = stamp;
                return false;
            });
        }
        Tau first = active.isEmpty() ? firstListed : Tau.min(firstListed, active.firstKey());
        return unlisted.isEmpty() ? first : Tau.min(first, unlisted.first());
    }

    /** All open waves. That may read many from the store. */
    SortedSet<Tau> stamps() {
        SortedSet<Tau> all = new TreeSet<>(active.keySet());
        all.addAll(unlisted);
        forEachListed(Tau.NONE, (stamp, _) -> {
            all.add(stamp);
            return true;
        });
        return all;
    }

    void trim() {
        parked.trim();
    }
}

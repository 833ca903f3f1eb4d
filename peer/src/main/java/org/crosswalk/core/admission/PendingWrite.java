package org.crosswalk.core.admission;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.core.storage.Space;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Tau;

/** What one arrival has added to one wave. It is stored until the wave shows. */
public final class PendingWrite {
    public final Tau wave;
    public final boolean isRepair;
    /** The first one names it. */
    public final List<Long> serials = new ArrayList<>(2);

    public final Set<Tau> needs = new HashSet<>();
    /** Those of the needs that insert a row which it updates. */
    public final Set<Tau> inserts = new HashSet<>(0);
    /** See {@link Doubts}. */
    public final Set<Long> doubted = new HashSet<>(0);

    public final Set<Excuse> excuses = new HashSet<>();
    /** By transaction. A part is null while it is only on disk. */
    public final Map<Tau, Part> parts = new HashMap<>(2);

    public PendingWrite(Tau wave, boolean isRepair) {
        this.wave = wave;
        this.isRepair = isRepair;
    }

    public boolean cameLive() {
        return !excuses.isEmpty() && excuses.iterator().next().isLive();
    }

    public Collection<Part> parts(Batch batch) {
        for (Map.Entry<Tau, Part> entry : parts.entrySet()) {
            if (entry.getValue() == null) {
                entry.setValue(Part.of(batch, entry.getKey(), serials.getFirst()));
            }
        }
        return parts.values();
    }

    /** Showing writes no row. */
    public void uncover(Visibility visibility, Batch batch) {
        if (visibility.pending.containsKey(serials.getFirst())) {
            for (Long serial : serials) {
                visibility.pending.remove(serial);
            }
            for (Part part : parts(batch)) {
                for (int i = 0; i < part.counts().size() && !visibility.isHeld(part.txn()); i++) {
                    visibility.hide(part.counts().get(i), -1);
                }
            }
        }
    }

    public Encoder key() {
        return Space.SLIP.key().fixed64(serials.getFirst());
    }

    public void save(Batch batch) {
        Encoder out = new Encoder().tau(wave).flag(isRepair);
        out.list(serials, out::number)
                .list(doubted, out::number)
                .list(needs, out::tau)
                .list(inserts, out::tau)
                .list(parts.keySet(), out::tau);
        batch.put(key(), out.list(excuses, excuse -> excuse.write(out)));
    }

    public static PendingWrite read(Decoder in) {
        PendingWrite slip = new PendingWrite(in.tau(), in.flag());
        List.of(slip.serials, slip.doubted).forEach(numbers -> numbers.addAll(in.list(in::number)));
        List.of(slip.needs, slip.inserts).forEach(stamps -> stamps.addAll(in.list(in::tau)));
        in.list(in::tau).forEach(txn -> slip.parts.put(txn, null));
        slip.excuses.addAll(in.list(() -> Excuse.read(in)));
        return slip;
    }
}

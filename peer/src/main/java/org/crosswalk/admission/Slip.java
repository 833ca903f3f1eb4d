package org.crosswalk.admission;

import java.util.*;
import org.crosswalk.store.*;

/** What one arrival has added to one wave. It is stored until the wave shows. */
public final class Slip {
    final long wave;
    final boolean isRepair;
    /** The first one names it. */
    final List<Long> serials = new ArrayList<>(2);
    final Set<Long> needs = new HashSet<>();
    /** The tables that each edit has reached by a live route. */
    final Set<Long> excuses = new HashSet<>();
    /** By transaction. A part is null while it is only on disk. */
    final Map<Long, Part> parts = new HashMap<>(2);

    Slip(long wave, boolean isRepair) {
        this.wave = wave;
        this.isRepair = isRepair;
    }

    static long excuse(int table, int edit, int via) {
        return (long) via << 40 | (long) edit << 10 | table;
    }

    boolean cameLive() {
        return !excuses.isEmpty() && excuses.iterator().next() >> 40 == 0;
    }

    Collection<Part> parts(Batch batch) {
        for (Map.Entry<Long, Part> entry : parts.entrySet()) {
            if (entry.getValue() == null) {
                entry.setValue(Part.of(batch, entry.getKey(), serials.getFirst()));
            }
        }
        return parts.values();
    }

    /** Showing writes no row. */
    public void uncover(Curtain curtain, Batch batch) {
        if (curtain.pending.containsKey(serials.getFirst())) {
            for (Long serial : serials) {
                curtain.pending.remove(serial);
            }
            for (Part part : parts(batch)) {
                for (int i = 0; i < part.counts().size() && !curtain.isHeld(part.txn()); i++) {
                    curtain.hide(part.counts().get(i), -1);
                }
            }
        }
    }

    Encoder key() {
        return Space.SLIP.key().fixed64(serials.getFirst());
    }

    void save(Batch batch) {
        Encoder out = new Encoder().fixed64(wave).flag(isRepair);
        for (Collection<Long> numbers : List.of(serials, needs, excuses, parts.keySet())) {
            out.number(numbers.size());
            for (long number : numbers) {
                out.number(number);
            }
        }
        batch.put(key(), out);
    }

    static Slip read(Decoder in) {
        Slip slip = new Slip(in.fixed64(), in.flag());
        List.of(slip.serials, slip.needs, slip.excuses).forEach(numbers -> numbers.addAll(in.list(in::number)));
        in.list(in::number).forEach(txn -> slip.parts.put(txn, null));
        return slip;
    }
}

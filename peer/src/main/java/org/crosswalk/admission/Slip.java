package org.crosswalk.admission;

import java.util.*;
import org.crosswalk.store.*;

/** What one arrival has added to one wave. It is stored until the wave shows. */
public final class Slip {
    /** An edit, or in a repair the row of this birth, has reached a table by this head, and has written these cells. It was stuck on the link {@code via}, or on none. */
    record Excuse(long edit, int table, int head, int kind, long cells, int via) {
        void write(Encoder out) {
            out.number(edit).number(table).number(head).number(kind).signed(cells).number(via);
        }

        static Excuse read(Decoder in) {
            return new Excuse(in.number(), in.integer(), in.integer(), in.integer(), in.signed(), in.integer());
        }
    }

    final long wave;
    final boolean isRepair;
    /** The first one names it. */
    final List<Long> serials = new ArrayList<>(2);
    final Set<Long> needs = new HashSet<>();
    /** Those of the needs that insert a row which it updates. */
    final Set<Long> inserts = new HashSet<>(0);
    /** See {@link Doubts}. */
    final Set<Long> doubted = new HashSet<>(0);

    final Set<Excuse> excuses = new HashSet<>();
    /** By transaction. A part is null while it is only on disk. */
    final Map<Long, Part> parts = new HashMap<>(2);

    Slip(long wave, boolean isRepair) {
        this.wave = wave;
        this.isRepair = isRepair;
    }

    boolean cameLive() {
        return !excuses.isEmpty() && excuses.iterator().next() instanceof Excuse any && any.via == 0 && any.edit <= Integer.MAX_VALUE;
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
        for (Collection<Long> numbers : List.of(serials, needs, inserts, doubted, parts.keySet())) {
            out.number(numbers.size());
            for (long number : numbers) {
                out.number(number);
            }
        }
        batch.put(key(), out.list(excuses, excuse -> excuse.write(out)));
    }

    static Slip read(Decoder in) {
        Slip slip = new Slip(in.fixed64(), in.flag());
        List.of(slip.serials, slip.needs, slip.inserts, slip.doubted).forEach(numbers -> numbers.addAll(in.list(in::number)));
        in.list(in::number).forEach(txn -> slip.parts.put(txn, null));
        slip.excuses.addAll(in.list(() -> Excuse.read(in)));
        return slip;
    }
}

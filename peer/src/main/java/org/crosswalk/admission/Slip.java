package org.crosswalk.admission;

import java.util.*;
import org.crosswalk.store.*;
import org.crosswalk.value.Tau;

/** What one arrival has added to one wave. It is stored until the wave shows. */
public final class Slip {
    /** An edit, or in a repair the row of this birth, has reached a table by this head, and has written these cells. It was stuck on the link {@code via}, or on none. */
    record Excuse(Tau edit, int table, int head, int kind, long cells, int via) {
        /** An edit's number, as a birth in no transaction. */
        static Tau ofEdit(int number) {
            return Tau.NONE.inRound(number);
        }

        void write(Encoder out) {
            out.tau(edit).number(table).number(head).number(kind).signed(cells).number(via);
        }

        static Excuse read(Decoder in) {
            return new Excuse(in.tau(), in.integer(), in.integer(), in.integer(), in.signed(), in.integer());
        }
    }

    final Tau wave;
    final boolean isRepair;
    /** The first one names it. */
    final List<Long> serials = new ArrayList<>(2);
    final Set<Tau> needs = new HashSet<>();
    /** Those of the needs that insert a row which it updates. */
    final Set<Tau> inserts = new HashSet<>(0);
    /** See {@link Doubts}. */
    final Set<Long> doubted = new HashSet<>(0);

    final Set<Excuse> excuses = new HashSet<>();
    /** By transaction. A part is null while it is only on disk. */
    final Map<Tau, Part> parts = new HashMap<>(2);

    Slip(Tau wave, boolean isRepair) {
        this.wave = wave;
        this.isRepair = isRepair;
    }

    boolean cameLive() {
        return !excuses.isEmpty() && excuses.iterator().next() instanceof Excuse any && any.via == 0 && any.edit.clock() <= 1;
    }

    Collection<Part> parts(Batch batch) {
        for (Map.Entry<Tau, Part> entry : parts.entrySet()) {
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
        Encoder out = new Encoder().tau(wave).flag(isRepair);
        out.list(serials, out::number).list(doubted, out::number).list(needs, out::tau).list(inserts, out::tau).list(parts.keySet(), out::tau);
        batch.put(key(), out.list(excuses, excuse -> excuse.write(out)));
    }

    static Slip read(Decoder in) {
        Slip slip = new Slip(in.tau(), in.flag());
        List.of(slip.serials, slip.doubted).forEach(numbers -> numbers.addAll(in.list(in::number)));
        List.of(slip.needs, slip.inserts).forEach(stamps -> stamps.addAll(in.list(in::tau)));
        in.list(in::tau).forEach(txn -> slip.parts.put(txn, null));
        slip.excuses.addAll(in.list(() -> Excuse.read(in)));
        return slip;
    }
}

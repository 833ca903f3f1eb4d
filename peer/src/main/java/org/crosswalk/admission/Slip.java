package org.crosswalk.admission;

import java.util.*;
import org.crosswalk.store.*;

/** What one arrival has added to one wave. It is stored until the wave shows. */
public final class Slip {
    /** An edit has come by this head, and has written these columns. It excuses nothing that is stuck on the link {@code via}. */
    record Excuse(int edit, int head, long cells, int via) {
        void write(Encoder out) {
            out.number(edit).number(head).signed(cells).number(via);
        }

        static Excuse read(Decoder in) {
            return new Excuse(in.integer(), in.integer(), in.signed(), in.integer());
        }
    }

    public final long wave;
    /** The message whose sender is to be told when it shows, or 0. */
    public int era;
    public long seq;
    boolean isLive;
    byte[] riders = Batch.NOTHING;
    final boolean isRepair;
    /** The first one names it. */
    final List<Long> serials = new ArrayList<>(2);
    final Set<Long> needs = new HashSet<>();
    /** Those of its needs that insert a row which it edits. */
    final Set<Long> inserts = new HashSet<>(0);
    final List<Excuse> excuses = new ArrayList<>(0);
    /** By transaction. A part is null while it is only on disk. */
    final Map<Long, Part> parts = new HashMap<>(2);

    Slip(long wave, boolean isRepair) {
        this.wave = wave;
        this.isRepair = isRepair;
    }

    boolean cameLive() {
        return isLive;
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
        Encoder out = new Encoder().fixed64(wave).flag(isRepair).number(era).number(seq).flag(isLive).bytes(riders);
        out.list(excuses, excuse -> excuse.write(out));
        for (Collection<Long> numbers : List.of(serials, needs, inserts, parts.keySet())) {
            out.number(numbers.size());
            for (long number : numbers) {
                out.number(number);
            }
        }
        batch.put(key(), out);
    }

    static Slip read(Decoder in) {
        Slip slip = new Slip(in.fixed64(), in.flag());
        slip.era = in.integer();
        slip.seq = in.number();
        slip.isLive = in.flag();
        slip.riders = in.bytes();
        slip.excuses.addAll(in.list(() -> Excuse.read(in)));
        List.of(slip.serials, slip.needs, slip.inserts).forEach(numbers -> numbers.addAll(in.list(in::number)));
        in.list(in::number).forEach(txn -> slip.parts.put(txn, null));
        return slip;
    }
}

package org.crosswalk.core.admission.holds;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.crosswalk.core.admission.KeyFilter;
import org.crosswalk.core.admission.LargeScan;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The holds in the store, each with its reason and its footprint, and by slot those that read or write it. */
final class StandingHolds {
    private static final int HOLDS = 0;
    private static final int READERS = 1;
    private static final int WRITERS = 2;

    private final Plan plan;
    private final Batch batch;
    private final Visibility visibility;
    private KeyFilter slots = new KeyFilter();
    /** By origin under {@code strict_order}: its first held transaction, on which all its later ones depend. */
    private final Map<Integer, Tau> firstOfOrigin = new HashMap<>();

    private Set<Tau> disturbed = new LinkedHashSet<>();

    /** Disturbed, but left for a later step. A start tries all holds again anyway. */
    private final TreeSet<Tau> putOff = new TreeSet<>();

    private int count;
    private final Multiset<Integer> origins = HashMultiset.create();
    private Consumer<Tau> onAdd = _ -> {};

    StandingHolds(Plan plan, Batch batch, Visibility visibility) {
        this.plan = plan;
        this.batch = batch;
        this.visibility = visibility;
    }

    /** One that only collects whom a trial disturbs. It may miss the holds that are added from now on. */
    StandingHolds forReading() {
        StandingHolds reader = new StandingHolds(plan, batch, visibility);
        reader.slots = slots;
        reader.count = count;
        return reader;
    }

    /** One that may also remove holds, on a branch of the store that takes that back. */
    StandingHolds forRehearsal(Batch branch, Visibility ofBranch) {
        StandingHolds copy = new StandingHolds(plan, branch, ofBranch);
        copy.slots = slots.copy();
        copy.count = count;
        copy.firstOfOrigin.putAll(firstOfOrigin);
        return copy;
    }

    private static Encoder prefix(int kind) {
        return Space.HOLD.key().octet(kind);
    }

    private static Encoder key(Tau writer) {
        return prefix(HOLDS).tau(writer);
    }

    private static Tau writerOf(byte[] key) {
        return new Decoder(key, prefix(HOLDS).size()).tau();
    }

    /** After a start. */
    void load(Consumer<Tau> visitor, Runnable betweenPages) {
        LargeScan.forEach(
                batch,
                prefix(HOLDS),
                (key, record) -> {
                    note(writerOf(key), Footprint.read(new Decoder(record)));
                    visitor.accept(writerOf(key));
                },
                betweenPages);
    }

    /** The visitor may add and remove holds. */
    void forEach(Consumer<Tau> visitor, Runnable betweenPages) {
        LargeScan.forEach(batch, prefix(HOLDS), (key, _) -> visitor.accept(writerOf(key)), betweenPages);
    }

    int count() {
        return count;
    }

    int countOf(int origin) {
        return count == 0 ? 0 : origins.count(origin);
    }

    boolean isEmpty() {
        return count == 0;
    }

    /** The first held transaction of an origin under {@code strict_order}, or the greatest tau. */
    Tau firstOf(int origin) {
        return firstOfOrigin.getOrDefault(origin, Tau.NEVER);
    }

    void add(Tau writer, Fault fault, Rel rel, List<Value> shownKey, Footprint footprint) {
        Encoder out = new Encoder();
        footprint.write(out);
        batch.put(
                key(writer),
                out.text(fault.reason()).text(fault.message()).number(rel.index).values(shownKey));
        forEachEntry(writer, footprint, entry -> batch.put(entry, Batch.NOTHING));
        note(writer, footprint);
        onAdd.accept(writer);
    }

    void onAdd(Consumer<Tau> listener) {
        onAdd = listener;
    }

    private void note(Tau writer, Footprint footprint) {
        count++;
        origins.add(writer.origin());
        footprint.reads().forEach(slot -> slots.add(slot + READERS));
        footprint.writes().forEach(slot -> slots.add(slot + WRITERS));
        if (visibility.isStrict(writer)) {
            firstOfOrigin.merge(writer.origin(), writer, Tau::min);
        }
    }

    private static void forEachEntry(Tau writer, Footprint footprint, Consumer<Encoder> visitor) {
        footprint
                .reads()
                .forEach(slot -> visitor.accept(prefix(READERS).fixed64(slot).tau(writer)));
        footprint
                .writes()
                .forEach(slot -> visitor.accept(prefix(WRITERS).fixed64(slot).tau(writer)));
    }

    /** Has a hold tried again, if there is one. */
    void disturb(Tau writer) {
        if (visibility.isHeld(writer) && batch.get(key(writer)) != null) {
            disturbed.add(writer);
        }
    }

    boolean mayBeRead(long slot) {
        return count > 0 && slots.mayHave(slot + READERS);
    }

    void disturbReaders(long slot) {
        disturb(READERS, slot);
    }

    void disturbWriters(long slot) {
        disturb(WRITERS, slot);
    }

    private void disturb(int kind, long slot) {
        if (count > 0 && slots.mayHave(slot + kind)) {
            Encoder prefix = prefix(kind).fixed64(slot);
            batch.forEach(prefix, (key, _) -> disturbed.add(new Decoder(key, prefix.size()).tau()));
        }
    }

    boolean isDisturbed() {
        return !disturbed.isEmpty();
    }

    Set<Tau> takeDisturbed() {
        Set<Tau> taken = disturbed;
        disturbed = new LinkedHashSet<>();
        return taken;
    }

    void putOff(Tau writer) {
        disturbed.remove(writer);
        putOff.add(writer);
    }

    boolean hasPutOff() {
        return !putOff.isEmpty();
    }

    /** Only the oldest stay disturbed. */
    void putOffBeyond(StepRoom room) {
        if (isDisturbed()) {
            List<Tau> all = disturbed.stream().sorted().toList();
            all.subList(room.admit(all).size(), all.size()).forEach(this::putOff);
        }
    }

    /** Disturbs the oldest of those that were put off, and returns whether there were any. */
    boolean takeUp(StepRoom room) {
        for (Tau writer : room.admit(putOff)) {
            putOff.remove(writer);
            disturbed.add(writer);
        }
        return isDisturbed();
    }

    /** Removes the disturbed holds, and all that they disturb in turn, and returns them. They still hide their events. */
    List<Tau> removeDisturbed() {
        List<Tau> removed = new ArrayList<>();
        while (isDisturbed()) {
            Set<Long> read = new LinkedHashSet<>();
            for (Tau writer : takeDisturbed()) {
                if (batch.get(key(writer)) instanceof byte[] record) {
                    Footprint footprint = Footprint.read(new Decoder(record));
                    remove(writer, footprint);
                    removed.add(writer);
                    read.addAll(footprint.reads());
                }
            }
            // They may have been held for a fault that another hold has since hidden.
            read.forEach(this::disturbWriters);
        }
        return removed;
    }

    private void remove(Tau writer, Footprint footprint) {
        boolean wasPutOff = putOff.remove(writer);
        batch.onUndo(() -> {
            note(writer, footprint);
            if (wasPutOff) {
                putOff.add(writer);
            }
        });
        batch.delete(key(writer));
        forEachEntry(writer, footprint, batch::delete);
        if (firstOfOrigin.remove(writer.origin(), writer)) {
            batch.scan(prefix(HOLDS), key(writer), (key, _) -> {
                if (writerOf(key).origin() == writer.origin()) {
                    disturbed.add(writerOf(key));
                }
                return true;
            });
        }
        origins.remove(writer.origin());
        if (--count == 0) {
            slots.clear();
        }
    }

    @Nullable
    Hold get(Tau writer) {
        return batch.get(key(writer)) instanceof byte[] record ? read(writer, record) : null;
    }

    private Hold read(Tau writer, byte[] record) {
        Decoder in = new Decoder(record);
        Footprint.read(in);
        return new Hold(
                plan.name(writer),
                in.text(),
                in.text(),
                plan.rels.get(in.integer()).table,
                in.values(),
                writer.sortable());
    }

    /** Adds the first holds after this one. */
    void list(Tau after, int limit, SortedMap<Tau, Hold> into) {
        int[] left = {limit};
        if (count > 0 && limit > 0) {
            batch.scan(prefix(HOLDS), key(after.next()), (key, record) -> {
                into.put(writerOf(key).txn(), read(writerOf(key), record));
                return --left[0] > 0;
            });
        }
    }
}

package org.crosswalk.core.admission;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** What one arrival has added to one wave, and what that needs before it may show. It is stored until the wave shows. */
public final class PendingWrite {
    private final Tau wave;
    private final boolean isRepair;
    /** The first one names it. */
    private final List<Long> serials = new ArrayList<>(2);

    private final Set<Tau> needs = new HashSet<>();
    private final Set<Tau> inserts = new HashSet<>(0);
    private final Set<Long> staleRows = new HashSet<>(0);
    private final Set<Setback> setbacks = new HashSet<>(0);
    private final Set<Excuse> excuses = new HashSet<>();
    /** By transaction. A part is null while it is only on disk. */
    private final Map<Tau, @Nullable Part> parts = new HashMap<>(2);

    private int weight;

    public PendingWrite(Tau wave, boolean isRepair) {
        this.wave = wave;
        this.isRepair = isRepair;
    }

    public Tau wave() {
        return wave;
    }

    public boolean isRepair() {
        return isRepair;
    }

    public long id() {
        return serials.getFirst();
    }

    /** 0 if it has none yet. */
    public long lastSerial() {
        return serials.isEmpty() ? 0 : serials.getLast();
    }

    /** What is filed under this serial is hidden until it is {@linkplain #uncover uncovered}. */
    public void addSerial(long serial, Visibility visibility) {
        serials.add(serial);
        visibility.addPending(serial, wave);
    }

    /** The waves that must show no later. */
    public Set<Tau> needs() {
        return needs;
    }

    /** Those of its needs that insert a row which it updates. */
    public Set<Tau> inserts() {
        return inserts;
    }

    /** The rows of other peers that it came through while they had yet to hear of an earlier change. */
    public Set<Long> staleRows() {
        return staleRows;
    }

    /** What it takes from earlier transactions that may still be stuck. */
    public Set<Setback> setbacks() {
        return setbacks;
    }

    public Set<Excuse> excuses() {
        return excuses;
    }

    /** A copy has come of what it removes from this table. Returns whether that is news. */
    public boolean denyExcuses(int table) {
        boolean hadSome = excuses.removeIf(excuse -> excuse.table() == table && !excuse.isDenial());
        return excuses.add(Excuse.denial(Excuse.ofEdit(0), table, 0)) || hadSome;
    }

    /** Whether it came in its own wave, without having been stuck. */
    public boolean cameLive() {
        return excuses.stream().anyMatch(Excuse::isLive);
    }

    /** About how many rows it writes, of which wide ones count as several. */
    public int weight() {
        return weight;
    }

    public static long weightOf(Collection<PendingWrite> writes) {
        long sum = 0;
        for (PendingWrite write : writes) {
            sum += write.weight;
        }
        return sum;
    }

    public void addWeight(int more) {
        weight += more;
    }

    public List<Long> serials() {
        return serials;
    }

    public void addRow(Tau txn, Key row) {
        part(txn).rows().add(row);
    }

    public void addCount(Tau txn, Part.Count count, Visibility visibility) {
        part(txn).counts().add(count);
        visibility.matches().arrive(count);
    }

    private Part part(Tau txn) {
        return requireNonNull(parts.computeIfAbsent(txn, _ -> new Part(txn, id())));
    }

    public Set<Tau> transactions() {
        return parts.keySet();
    }

    public List<Part> parts(Batch batch) {
        parts.replaceAll((txn, part) -> part != null ? part : Part.of(batch, txn, id()));
        return new ArrayList<>(parts.values());
    }

    public void saveParts(Batch batch) {
        parts(batch).forEach(part -> part.save(batch));
    }

    /** Frees the heap of what is on disk, for a long wait. */
    public void dropParts() {
        parts.replaceAll((_, _) -> null);
    }

    /** After a start. */
    public void cover(Visibility visibility, Batch batch) {
        serials.forEach(serial -> visibility.addPending(serial, wave));
        parts(batch).forEach(part -> part.counts().forEach(visibility.matches()::hide));
        dropParts();
    }

    /** Shows it, as far as its transactions are not held. */
    public void uncover(Visibility visibility, Batch batch) {
        if (visibility.isPending(id())) {
            serials.forEach(visibility::removePending);
            for (Part part : parts(batch)) {
                for (Part.Count count : part.counts()) {
                    if (!visibility.isHeld(visibility.writer(part.txn(), count.feed()))) {
                        visibility.matches().uncover(count);
                    }
                }
            }
        }
    }

    private static Encoder key(long id) {
        return Space.SLIP.key().fixed64(id);
    }

    public void save(Batch batch) {
        Encoder out = new Encoder().tau(wave).flag(isRepair).number(weight);
        out.list(serials, out::number)
                .list(staleRows, out::number)
                .list(needs, out::tau)
                .list(inserts, out::tau)
                .list(parts.keySet(), out::tau)
                .list(excuses, excuse -> excuse.write(out));
        setbacks.forEach(setback -> setback.write(out));
        batch.put(key(id()), out);
    }

    public void delete(Batch batch) {
        batch.delete(key(id()));
    }

    public static PendingWrite load(Batch batch, long id) {
        return read(requireNonNull(batch.get(key(id))));
    }

    public static void forEachStored(Batch batch, Consumer<PendingWrite> visitor, Runnable betweenPages) {
        LargeScan.forEach(batch, Space.SLIP.key(), (_, record) -> visitor.accept(read(record)), betweenPages);
    }

    private static PendingWrite read(byte[] record) {
        Decoder in = new Decoder(record);
        PendingWrite write = new PendingWrite(in.tau(), in.flag());
        write.weight = in.integer();
        write.serials.addAll(in.list(in::number));
        write.staleRows.addAll(in.list(in::number));
        write.needs.addAll(in.list(in::tau));
        write.inserts.addAll(in.list(in::tau));
        in.list(in::tau).forEach(txn -> write.parts.put(txn, null));
        write.excuses.addAll(in.list(() -> Excuse.read(in)));
        while (in.hasMore()) {
            write.setbacks.add(Setback.read(in));
        }
        return write;
    }
}

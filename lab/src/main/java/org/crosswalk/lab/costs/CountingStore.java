package org.crosswalk.lab.costs;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Store;
import org.crosswalk.lab.costs.Costs.Count;
import org.jspecify.annotations.Nullable;

/** A store in memory that counts its use, and never fails. */
final class CountingStore implements Store {
    private final NavigableMap<byte[], byte[]> all = new TreeMap<>(Arrays::compareUnsigned);
    private final Supplier<Costs> costs;
    private boolean hasWrittenRows;

    CountingStore(Supplier<Costs> costs) {
        this.costs = costs;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        byte[] value = all.get(key);
        costs.get().add(Count.GETS, 1);
        costs.get().add(Count.READ_BYTES, value == null ? 0 : value.length);
        return value;
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {
        costs.get().add(Count.SCANS, 1);
        for (Map.Entry<byte[], byte[]> entry : all.subMap(from, to).entrySet()) {
            costs.get().add(Count.SCANNED_KEYS, 1);
            costs.get().add(Count.READ_BYTES, entry.getValue().length);
            if (!visitor.visit(entry.getKey(), entry.getValue())) {
                return;
            }
        }
    }

    @Override
    public void write(List<Write> writes) {
        for (Write write : writes) {
            byte[] value = write.value();
            costs.get().add(Count.WRITTEN_BYTES, write.key().length + (value == null ? 0L : value.length));
            if (value == null) {
                costs.get().add(Count.DELETES, 1);
                all.remove(write.key());
            } else {
                costs.get().addPut(write.key(), value);
                hasWrittenRows |= write.key()[0] == Space.ROW.code;
                all.put(write.key(), value);
            }
        }
    }

    @Override
    public void sync() {}

    /** Since it was last asked. */
    boolean hasWrittenRows() {
        boolean has = hasWrittenRows;
        hasWrittenRows = false;
        return has;
    }

    void addBytesBySpace(long[] bytes) {
        all.forEach((key, value) -> bytes[key[0]] += key.length + value.length);
    }
}

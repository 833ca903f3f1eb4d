package org.crosswalk.core.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A store that tells its {@link Branch}, if it has one, of what is written. */
public final class Trunk implements Store {
    private final Store store;
    private @Nullable Branch branch;

    public Trunk(Store store) {
        this.store = store;
    }

    /** It takes the place of any other. */
    public Branch branch() {
        branch = new Branch(store);
        return branch;
    }

    public void dropBranch() {
        branch = null;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return store.get(key);
    }

    @Override
    public void scan(byte[] from, byte[] to, Visitor visitor) {
        store.scan(from, to, visitor);
    }

    @Override
    public void write(List<Write> writes) {
        if (branch != null) {
            writes.forEach(branch::notice);
        }
        store.write(writes);
    }

    @Override
    public void sync() {
        store.sync();
    }
}

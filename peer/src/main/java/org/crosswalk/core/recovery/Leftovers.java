package org.crosswalk.core.recovery;

import java.util.LinkedHashMap;
import java.util.Map;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;

/** A stored multiset of the hashes of changes: what one end of a link has from an earlier life of the other. A count may be negative. */
final class Leftovers {
    static final int PAGE = 2_000;

    private final Batch batch;
    private final byte[] prefix;
    /** Spares look-ups, since it is mostly empty. */
    private boolean isKnownEmpty;

    /** @param areOwn whether they are of this peer's earlier life, or of the neighbour's */
    Leftovers(Batch batch, int peer, boolean areOwn) {
        this.batch = batch;
        prefix = Space.LEFTOVER.key().number(peer).flag(areOwn).toBytes();
    }

    private Encoder prefix() {
        return new Encoder().raw(prefix);
    }

    private int count(long hash) {
        return !isKnownEmpty && batch.get(prefix().fixed64(hash)) instanceof byte[] count
                ? (int) new Decoder(count).signed()
                : 0;
    }

    private void set(long hash, int count) {
        if (count == 0) {
            batch.delete(prefix().fixed64(hash));
        } else {
            batch.put(prefix().fixed64(hash), new Encoder().signed(count));
            isKnownEmpty = false;
        }
    }

    void add(Map<Long, Integer> counts) {
        counts.forEach((hash, more) -> set(hash, count(hash) + more));
    }

    /** Takes out as many of so many as it has, and returns how many that were, with their sign. */
    int take(long hash, int wanted) {
        int count = count(hash);
        int taken = Math.clamp(wanted, Math.min(count, 0), Math.max(count, 0));
        if (taken != 0) {
            set(hash, count - taken);
        }
        return taken;
    }

    boolean isEmpty() {
        isKnownEmpty = first(1).isEmpty();
        return isKnownEmpty;
    }

    /** Empty if nothing is left. */
    Map<Long, Integer> takePage() {
        Map<Long, Integer> page = first(PAGE);
        page.keySet().forEach(hash -> set(hash, 0));
        isKnownEmpty = page.size() < PAGE;
        return page;
    }

    void clear() {
        while (!isKnownEmpty) {
            takePage();
        }
    }

    private Map<Long, Integer> first(int limit) {
        Map<Long, Integer> page = new LinkedHashMap<>();
        if (!isKnownEmpty) {
            batch.scan(prefix(), prefix(), (key, count) -> {
                page.put(new Decoder(key, prefix.length).fixed64(), (int) new Decoder(count).signed());
                return page.size() < limit;
            });
        }
        return page;
    }
}

package org.crosswalk.delivery;

import java.util.*;
import org.crosswalk.meaning.Tau;
import org.crosswalk.store.*;

/**
 * Decides when a message may be forgotten: it is done, its addressee shows it, and its origin has nothing stuck up to it. Until then an
 * addressee that loses its disk gets it again as itself. Receipts stay in memory for a moment, and only those that last are written.
 */
final class Receipts {
    private static final int BOTH = Incoming.DONE | Incoming.SHOWN;
    private static final long IN_MEMORY_MS = 3_000;
    private static final int SLICE = 2_000;

    static final class Receipt {
        long wave;
        private int flags;
        private long dueMs;
        private boolean isStored;
    }

    long nowMs;
    private final Batch batch;
    private final List<Link> links;
    private final Pages pages;
    /** By origin: the first wave with a stored receipt that waits for the origin's page. */
    private final Map<Integer, Long> firstStored = new HashMap<>();
    private long stored;

    Receipts(Batch batch, List<Link> links, Pages pages) {
        this.batch = batch;
        this.links = links;
        this.pages = pages;
        batch.forEach(Space.RECEIPT.key(), (key, _) -> {
            Decoder in = Decoder.ofKey(key);
            firstStored.putIfAbsent(in.integer(), in.fixed64());
            stored++;
        });
    }

    private static Encoder key(long wave) {
        return Space.RECEIPT.key().number(Tau.origin(wave)).fixed64(wave);
    }

    int flags(Link link, long seq, long wave) {
        if (link.receipts.get(seq) instanceof Receipt receipt) {
            return receipt.flags;
        }
        return stored > 0 && batch.get(key(wave).number(link.index).number(seq)) instanceof byte[] record ? record[0] : 0;
    }

    void add(Link link, long seq, long wave, int flag) {
        int flags = flags(link, seq, wave);
        if ((flags & flag) == 0) {
            link.receipts.computeIfAbsent(seq, _ -> {
                Receipt receipt = new Receipt();
                receipt.wave = wave;
                receipt.dueMs = nowMs + IN_MEMORY_MS;
                receipt.isStored = flags != 0;
                return receipt;
            }).flags = flags | flag;
        }
    }

    /** Returns when to look again. */
    long sweep() {
        long wakeAtMs = Long.MAX_VALUE;
        for (int i = 0; i < links.size(); i++) {
            wakeAtMs = Math.min(wakeAtMs, sweep(links.get(i)));
        }
        for (Iterator<Map.Entry<Integer, Long>> all = firstStored.entrySet().iterator(); all.hasNext(); ) {
            Map.Entry<Integer, Long> first = all.next();
            long whole = pages.lastWhole(first.getKey());
            if (first.getValue() <= whole) {
                first.setValue(forgetStored(first.getValue(), whole));
                wakeAtMs = first.getValue() <= whole ? nowMs : wakeAtMs;
                if (first.getValue() == Long.MAX_VALUE) {
                    all.remove();
                }
            }
        }
        return wakeAtMs;
    }

    private long sweep(Link link) {
        for (; !link.receipts.isEmpty(); link.receipts.pollFirstEntry()) {
            long seq = link.receipts.firstEntry().getKey();
            Receipt receipt = link.receipts.firstEntry().getValue();
            boolean isWhole = receipt.wave <= pages.lastWhole(Tau.origin(receipt.wave));
            if (isWhole && receipt.flags == BOTH) {
                batch.delete(link.key(seq));
                if (receipt.isStored) {
                    batch.delete(key(receipt.wave).number(link.index).number(seq));
                    stored--;
                }
            } else if (nowMs < receipt.dueMs) {
                return receipt.dueMs;
            } else {
                batch.put(key(receipt.wave).number(link.index).number(seq), new byte[] {(byte) receipt.flags});
                stored += receipt.isStored ? 0 : 1;
                if (!isWhole) {
                    firstStored.merge(Tau.origin(receipt.wave), receipt.wave, Math::min);
                }
            }
        }
        return Long.MAX_VALUE;
    }

    /** Returns the first wave that is left. */
    private long forgetStored(long from, long upTo) {
        long[] next = {Long.MAX_VALUE};
        List<byte[]> spent = new ArrayList<>();
        batch.scan(Space.RECEIPT.key().number(Tau.origin(from)), key(from), (key, value) -> {
            Decoder in = Decoder.ofKey(key);
            in.number();
            long wave = in.fixed64();
            if (wave > upTo || spent.size() >= SLICE) {
                next[0] = wave;
            } else if (value[0] == BOTH) {
                Collections.addAll(spent, key, links.get(in.integer()).key(in.number()).toBytes());
                stored--;
            }
            return next[0] == Long.MAX_VALUE;
        });
        spent.forEach(batch::delete);
        return next[0];
    }
}

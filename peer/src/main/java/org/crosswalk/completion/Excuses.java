package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.exchange.Seals;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * The transactions that a neighbour has shown although they have open claims. Its reason, the edits that had come by a live
 * route, cannot be sent again. So without these it would hold, after losing its disk, what it had shown before.
 */
public final class Excuses {
    /** They lie among the deposits, under an id that no peer has. */
    private static final int NOBODY = 0;

    private static final long PRUNE_EVERY_MS = 60_000;

    private final Batch batch;
    private long prunedAtMs;

    public Excuses(Batch batch) {
        this.batch = batch;
    }

    public void keep(int peer, List<Stamp> shown) {
        shown.forEach(transaction -> batch.put(transaction.write(all().fixed32(peer)), Batch.NOTHING));
    }

    public List<Stamp> of(int peer) {
        Encoder prefix = all().fixed32(peer);
        List<Stamp> shown = new ArrayList<>();
        batch.forEach(prefix, (key, _) -> shown.add(Stamp.read(new Decoder(key, prefix.size()))));
        return shown;
    }

    /** Now and then drops those whose origins have no open claim left. Only its seal shows that a transaction's claims have been heard of. */
    public void prune(long wallMs, Seals seals) {
        if (Math.abs(wallMs - prunedAtMs) >= PRUNE_EVERY_MS) {
            prunedAtMs = wallMs;
            Board board = new Board(batch);
            int start = all().fixed32(NOBODY).size();
            batch.forEach(all(), (key, _) -> {
                Stamp shown = Stamp.read(new Decoder(key, start));
                if (seals.has(shown) && !board.hasOpenClaims(shown.origin())) {
                    batch.delete(key);
                }
            });
        }
    }

    private static Encoder all() {
        return Space.DEPOSIT.key().fixed32(NOBODY);
    }
}

package org.crosswalk.recovery;

import java.util.Set;
import org.crosswalk.completion.Completion;
import org.crosswalk.exchange.Resender;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/** Sends some neighbours everything again, a chunk at a time, and goes on after a restart where it had got to. */
final class Resending {
    private final Batch batch;
    private final Resender resender;
    private final Completion completion;

    Resending(Batch batch, Resender resender, Completion completion) {
        this.batch = batch;
        this.resender = resender;
        this.completion = completion;
    }

    /** @param job the id of the peer whose recovery it is for */
    void rewind(int job) {
        batch.delete(key(job));
    }

    /** Returns whether there was anything left. */
    boolean next(int job, Set<String> neighbours, Stamp repair) {
        byte[] reached = batch.get(key(job));
        Resender.Chunk chunk = resender.after(reached == null ? null : RowId.read(new Decoder(reached)), neighbours, repair);
        RowId last = chunk.last();
        if (last != null) {
            batch.put(key(job), last.write(new Encoder()));
            completion.spread(repair, chunk.outgoing());
        }
        return last != null;
    }

    private static Encoder key(int job) {
        return Space.RESENT.key().fixed32(job);
    }
}

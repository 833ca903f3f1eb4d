package org.crosswalk.core.lineage;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;

/** The runs of this life that a disk knows: how far each has got, and which steps each has made. */
public final class Runs {
    private final Meta meta;
    private final NavigableMap<Long, Long> byFirstStep = new TreeMap<>();

    /** Begins a run. */
    public Runs(Batch batch, Meta meta, long nonce) {
        this.meta = meta;
        meta.series = meta.series == 0 ? nonce >>> 2 | 1 : meta.series;
        batch.setCounter(end(meta.run), meta.version() + 1);
        meta.run = nonce >>> 36 | 1;
        batch.put(Space.RUN.key().number(meta.lastStep + 1), new Encoder().number(meta.run));
        batch.forEach(
                Space.RUN.key(),
                (key, run) -> byFirstStep.put(Decoder.ofKey(key).number(), new Decoder(run).number()));
    }

    private static String end(long run) {
        return "end of run " + run;
    }

    /** Whether the disk has been in a state that somebody has seen. A recovery makes up for all of earlier lives. Run 0 is none. */
    public static boolean hasHad(Batch batch, Meta meta, long life, long run, long version) {
        if (life != meta.life) {
            return life < meta.life;
        }
        return run == 0 || version < (run == meta.run ? meta.version() + 1 : batch.counter(end(run)));
    }

    /** Names the history of each step, so that a stream resumes on an old copy only from a step that this has. For any thread. */
    public LongUnaryOperator seriesOfSteps() {
        long series = meta.series;
        return step -> byFirstStep.floorEntry(step) instanceof Map.Entry<Long, Long> run
                ? series ^ run.getValue() << 1
                : series;
    }
}

package org.crosswalk.recovery;

import org.crosswalk.store.*;

/** A durable state of a peer's disk. */
public record Version(long life, long run, long turn) {
    public static Version of(Store store) {
        Meta meta = new Meta(new Batch(store));
        return new Version(meta.life, 0, meta.serial);
    }

    public boolean isMissingFrom(Store store) {
        Meta meta = new Meta(new Batch(store));
        return !meta.wasBlank && !meta.isRecovering && (meta.life < life || meta.life == life && meta.serial < turn);
    }
}

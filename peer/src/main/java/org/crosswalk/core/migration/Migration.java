package org.crosswalk.core.migration;

import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;

/** One change of how a kind of record is stored. */
record Migration(Space space, Rewrite rewrite) {
    interface Rewrite {
        /** It may read and write any record, but must add no later key to the migration's own space, which would be rewritten again. */
        void apply(Batch batch, byte[] key, byte[] value);
    }
}

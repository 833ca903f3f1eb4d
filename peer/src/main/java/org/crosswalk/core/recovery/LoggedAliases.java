package org.crosswalk.core.recovery;

import java.util.Arrays;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;

/** Only an old store knew the names under which an upgraded peer shows some placeholders. So they go into its log, a page at a time. */
final class LoggedAliases {
    private static final char LOGGED_UP_TO = 'z';
    private static final int BYTES_OF_A_PAGE = 64 << 10;

    private final Batch batch;
    private boolean mayHaveMore;

    /** An upgrade adds aliases for as long as the store has its picture. */
    LoggedAliases(Batch batch, boolean hasPicture) {
        this.batch = batch;
        mayHaveMore = !hasPicture && batch.get(Space.ALIAS.key()) != null;
    }

    private static Encoder cursor() {
        return Space.ALIAS.key().octet(LOGGED_UP_TO);
    }

    /** The next page for the log, which is empty if that has all. */
    byte[] takeUnlogged() {
        if (!mayHaveMore) {
            return Batch.NOTHING;
        }
        byte[] end = cursor().toBytes();
        byte[][] next = {end};
        Encoder page = new Encoder();
        Encoder from = batch.get(cursor()) instanceof byte[] key ? new Encoder().raw(key) : Space.ALIAS.key();
        batch.scan(Space.ALIAS.key(), from, (key, value) -> {
            if (page.size() >= BYTES_OF_A_PAGE || Arrays.equals(key, end)) {
                next[0] = key;
                return false;
            }
            page.bytes(key).bytes(value);
            return true;
        });
        batch.put(cursor(), next[0]);
        mayHaveMore = !Arrays.equals(next[0], end);
        return page.toBytes();
    }

    /** Takes a page that the log has given back. */
    static void restore(byte[] page, Batch batch) {
        Decoder in = new Decoder(page);
        while (in.hasMore()) {
            batch.put(new Encoder().raw(in.bytes()), in.bytes());
        }
        batch.put(cursor(), cursor());
    }
}

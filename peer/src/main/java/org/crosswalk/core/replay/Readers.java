package org.crosswalk.core.replay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Who has ever read a slot, which is an item or an entry of an index. A reader is a speaker, or a question that many speakers share.
 * Entries are never deleted, so a speaker may be woken in vain.
 */
final class Readers {
    /** The slot of those who have met a number that this peer did not know. */
    static final long GUESSES = 0x6775657373L;

    // The kinds of reader. Remote speakers come last, so that a scan can stop at the first of them.
    private static final int QUESTION = 0;
    private static final int LOCAL = 1;
    private static final int REMOTE = 2;

    /** No encoded value begins with it. */
    private static final int BEYOND_VALUES = 0xff;

    private static final int HEAD_BYTES = 10;

    private final Batch batch;
    private final Encoder scratch = new Encoder();
    /** Hashes of entries that are known to be stored. */
    private final long[] known = new long[1 << 15];

    Readers(Batch batch) {
        this.batch = batch;
    }

    private static Encoder prefix(long slot) {
        return Space.READER.key().fixed64(slot);
    }

    /** For a key that is copied at once. */
    private Encoder briefPrefix(long slot) {
        return scratch.clear().octet(Space.READER.code).fixed64(slot);
    }

    void noteQuestion(long slot, long question) {
        if (isNew(slot, question)) {
            batch.put(briefPrefix(slot).octet(QUESTION).fixed64(question), Batch.NOTHING);
        }
    }

    void noteSpeaker(long slot, Side side, Key speaker) {
        int kind = side == Side.LOCAL ? LOCAL : REMOTE;
        if (isNew(slot, speaker.hash() + kind)) {
            batch.put(briefPrefix(slot).octet(kind).raw(speaker.bytes()), Batch.NOTHING);
        }
    }

    private boolean isNew(long slot, long reader) {
        long hash = Long.rotateLeft(slot * 0x9E3779B97F4A7C15L, 31) ^ reader;
        int at = (int) (hash ^ hash >>> 32) & known.length - 1;
        if (known[at] == hash) {
            return false;
        }
        known[at] = hash;
        batch.onUndo(() -> known[at] = 0);
        return true;
    }

    /** Gives the local speakers that have read a slot, and the slots under which remote ones are listed. */
    void wake(long slot, Consumer<Key> local, Consumer<Long> remote) {
        List<Long> questions = new ArrayList<>();
        byte[] prefix = briefPrefix(slot).toBytes();
        batch.scan(prefix, prefix, (key, _) -> {
            switch (key[HEAD_BYTES - 1]) {
                case QUESTION -> questions.add(new Decoder(key, HEAD_BYTES).fixed64());
                case LOCAL -> local.accept(speaker(key));
                default -> remote.accept(slot);
            }
            return key[HEAD_BYTES - 1] != REMOTE;
        });
        for (long question : questions) {
            remote.accept(question);
        }
    }

    /**
     * Up to so many remote speakers of a slot, after the given one. Those of other tables are passed over without being read.
     *
     * @param tables a bit for each table, by its index modulo 64
     */
    List<Key> page(long slot, long tables, @Nullable Key after, int limit) {
        List<Key> speakers = new ArrayList<>();
        Encoder all = prefix(slot).octet(REMOTE);
        Deque<Encoder> starts = new ArrayDeque<>();
        starts.add(
                after == null
                        ? all
                        : prefix(slot).octet(REMOTE).raw(after.bytes()).octet(0));
        while (!starts.isEmpty()) {
            batch.scan(all, starts.remove(), (key, _) -> {
                Key speaker = speaker(key);
                int table = Decoder.ofKey(speaker.bytes()).integer();
                if ((tables >>> table & 1) == 0) {
                    starts.add(prefix(slot)
                            .octet(REMOTE)
                            .raw(Space.ROW.key().number(table).toBytes())
                            .octet(BEYOND_VALUES));
                    return false;
                }
                speakers.add(speaker);
                return speakers.size() < limit;
            });
        }
        return speakers;
    }

    private static Key speaker(byte[] key) {
        return new Key(Arrays.copyOfRange(key, HEAD_BYTES, key.length));
    }
}

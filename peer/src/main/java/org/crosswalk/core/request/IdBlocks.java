package org.crosswalk.core.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.OptionalInt;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Value;

/**
 * Gives out the blocks of one peer's integer ids, each once. Several threads may use it.
 *
 * <p>An id has 15 digits, which JavaScript and spreadsheets keep exactly: four for the peer's range, eight for a block, and three
 * that count within it. The store lists the blocks that are used, and a recovery lists those in the log that it brings back.
 * Until then a restored peer cannot know them all, so it takes its blocks from the other half of the range.
 *
 * <p>Two copies of one store that know nothing of each other have only chance to keep them apart, so each start begins at a random block.
 * Two copies of a running machine have drawn the same. So the place also moves on by a block for each minute of the time of day.
 */
public final class IdBlocks {
    /** The authority gives out the ranges from this one up to {@link #FIRST_BY_NAME}. */
    public static final int FIRST_RANGE = 1000;

    /** A peer whose credentials are older than ranges has one by its name. Those with the same take its blocks in turns. */
    public static final int FIRST_BY_NAME = 9000;

    static final int IDS_PER_BLOCK = 1000;

    private static final int RANGES_BY_NAME = 1000;
    private static final long BLOCKS = 100_000_000;
    private static final long HALF = BLOCKS / 2;

    private final int range;
    private final int sharers;
    private final long first;
    private long place;
    private volatile long minute;

    /**
     * @param peers the names of all the network's peers
     * @param nonce random, and new at each start
     */
    public IdBlocks(OptionalInt given, String self, Collection<String> peers, boolean isRestored, long nonce) {
        range = given.orElse(rangeByName(self));
        List<String> sharing = given.isPresent()
                ? List.of(self)
                : peers.stream()
                        .filter(peer -> rangeByName(peer) == range)
                        .sorted()
                        .toList();
        sharers = sharing.size();
        first = range * BLOCKS + (isRestored ? HALF : 0) + sharing.indexOf(self);
        place = nonce;
    }

    /** On the engine's thread. */
    public void noteTime(long wallMs) {
        long now = MILLISECONDS.toMinutes(wallMs);
        if (now > minute) {
            minute = now;
        }
    }

    long minute() {
        return minute;
    }

    /** Lists the block of a value that an earlier state of this peer has entered, if that is an id of its range. */
    public void noteEntered(Value value, Batch batch) {
        if (value instanceof Value.Int(long id) && id / IDS_PER_BLOCK / BLOCKS == range) {
            noteUsed(id / IDS_PER_BLOCK, batch);
        }
    }

    /** A block that is not listed, and that this start has not given out before. */
    long take(Batch batch) {
        long block;
        do {
            block = next();
        } while (isUsed(block, batch));
        return block;
    }

    /** No lock is held over a read of the store: large work may pause there, until the thread that wants the lock resumes it. */
    private synchronized long next() {
        place = Math.floorMod(place + 1, HALF / sharers);
        return first + (place + minute) % (HALF / sharers) * sharers;
    }

    static void noteUsed(long block, Batch batch) {
        if (!isUsed(block, batch)) {
            batch.put(key(block), Batch.NOTHING);
        }
    }

    private static boolean isUsed(long block, Batch batch) {
        return batch.get(key(block)) != null;
    }

    private static Encoder key(long block) {
        return Space.ID_BLOCK.key().number(block);
    }

    private static int rangeByName(String peer) {
        return FIRST_BY_NAME
                + Math.floorMod(
                        Hashing.sha256()
                                .hashString(peer, StandardCharsets.UTF_8)
                                .asLong(),
                        RANGES_BY_NAME);
    }
}

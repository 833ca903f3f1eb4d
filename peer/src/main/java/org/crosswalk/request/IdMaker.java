package org.crosswalk.request;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.crosswalk.network.Table;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;

/**
 * Makes one peer's ids, for all its tables, without asking another peer. Several threads may use it.
 *
 * <p>An integer has 15 digits, which JavaScript and spreadsheets keep exactly: a prefix of four that follows from the peer's
 * name, a block of eight, and three that count within the block. Peers with the same prefix take its blocks in turns.
 *
 * <p>A store cannot tell that it is an old copy, so a stored counter would count the same ids again. Instead each start
 * begins at a random block and counts on from there, and the store lists the blocks that are used.
 */
public final class IdMaker {
    private static final long FIRST_PREFIX = 1000;
    private static final long PREFIXES = 9000;
    private static final long BLOCKS = 100_000_000;
    private static final int IDS_PER_BLOCK = 1000;

    private final long prefix;
    private final int sharers;
    private final int turn;
    private final HashFunction secret;
    private final long nonce;
    private long draws;
    private long block = BLOCKS;
    private int usedOfBlock = IDS_PER_BLOCK;

    /**
     * @param peers the names of all the network's peers
     * @param peerKey keeps others from guessing the UUIDs
     * @param nonce random, and new at each start
     */
    public IdMaker(String self, Collection<String> peers, byte[] peerKey, long nonce) {
        prefix = prefix(self);
        List<String> sharing =
                peers.stream().filter(peer -> prefix(peer) == prefix).sorted().toList();
        sharers = sharing.size();
        turn = sharing.indexOf(self);
        secret = Hashing.hmacSha256(peerKey);
        this.nonce = nonce;
    }

    /** Ids for a client that needs them before it commits. */
    public List<Value> reserve(Table table, int column, int count, VisibleRows rows, Batch batch) {
        boolean isKey = table.key().equals(List.of(column));
        List<Value> ids = new ArrayList<>(count);
        while (ids.size() < count) {
            Value id = next(table, column, batch);
            if (!isKey || rows.get(table, List.of(id)) == null) {
                ids.add(id);
            }
        }
        return ids;
    }

    synchronized Value next(Table table, int column, Batch batch) {
        return table.generators().get(column) == Table.Generator.UUID ? nextUuid() : nextInteger(batch);
    }

    private Value nextInteger(Batch batch) {
        if (usedOfBlock == IDS_PER_BLOCK) {
            long next = block + sharers;
            while (next >= BLOCKS || isUsed(next, batch)) {
                next = Math.floorMod(draw().asLong(), BLOCKS / sharers) * sharers + turn;
            }
            block = next;
            usedOfBlock = 0;
        }
        // The transaction that began the block may have been taken back.
        if (!isUsed(block, batch)) {
            batch.put(key(block), Batch.NOTHING);
        }
        return new Value.Int((prefix * BLOCKS + block) * IDS_PER_BLOCK + usedOfBlock++);
    }

    /** Of version 4, as RFC 9562 lays it out. */
    private Value nextUuid() {
        ByteBuffer bits = ByteBuffer.wrap(draw().asBytes());
        long high = (bits.getLong() & ~0xf000L) | 0x4000L;
        long low = (bits.getLong() >>> 2) | Long.MIN_VALUE;
        return new Value.Text(new UUID(high, low).toString());
    }

    private HashCode draw() {
        return secret.hashBytes(
                new Encoder().text("ids").fixed64(nonce).fixed64(draws++).toBytes());
    }

    private static boolean isUsed(long block, Batch batch) {
        return batch.get(key(block)) != null;
    }

    private static Encoder key(long block) {
        return Space.ID_BLOCK.key().number(block);
    }

    private static long prefix(String peer) {
        return FIRST_PREFIX
                + Math.floorMod(
                        Hashing.sha256()
                                .hashString(peer, StandardCharsets.UTF_8)
                                .asLong(),
                        PREFIXES);
    }
}

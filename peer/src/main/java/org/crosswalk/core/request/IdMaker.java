package org.crosswalk.core.request;

import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Makes one peer's ids, for all its tables, without asking another peer. Each workspace has its own. */
public final class IdMaker {
    private final IdBlocks blocks;
    private final HashFunction secret;
    private final long nonce;
    private long draws;
    private long block;
    private long lastMinute;
    private int usedOfBlock = IdBlocks.IDS_PER_BLOCK;

    /**
     * @param peerKey keeps others from guessing the UUIDs
     * @param nonce random, and its own
     */
    public IdMaker(IdBlocks blocks, byte[] peerKey, long nonce) {
        this.blocks = blocks;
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

    Value next(Table table, int column, Batch batch) {
        return table.generators().get(column) == Table.Generator.UUID ? nextUuid() : nextInteger(batch);
    }

    private Value nextInteger(Batch batch) {
        // During a pause the machine may have been copied.
        if (usedOfBlock == IdBlocks.IDS_PER_BLOCK || blocks.minute() > lastMinute + 1) {
            block = blocks.take(batch);
            usedOfBlock = 0;
        }
        lastMinute = blocks.minute();
        // The transaction that began the block may have been taken back.
        IdBlocks.noteUsed(block, batch);
        return new Value.Int(block * IdBlocks.IDS_PER_BLOCK + usedOfBlock++);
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
}

package org.crosswalk.engine;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.protocol.Step;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** The transactions and changes of the steps that are too large for one record. */
final class StepParts {
    /** A part, or a page of steps, ends with the record that passes this, since every reader that is behind has one in the heap. */
    static final int BYTES_AT_A_TIME = 1 << 20;

    private static final int WEIGHT_OF_A_RECORD = 1_000;
    private static final int DROPPED_AT_A_TIME = 2_000;

    private static final int TRANSACTION = 0;
    private static final int CHANGE = 1;

    private final Batch batch;
    private final StepCodec codec;

    /** The keys before this are deleted, and a scan would have to step over them all. */
    private Encoder firstKept = Space.STEP_PART.key();

    private long droppedUpTo;

    StepParts(Batch batch, StepCodec codec) {
        this.batch = batch;
        this.codec = codec;
    }

    /** Stores changes that name each row once. */
    void addAll(long step, List<Step.Change> changes) {
        int from = 0;
        long weight = 0;
        for (int to = 1; to <= changes.size(); to++) {
            weight += changes.get(to - 1).weight();
            if (weight >= WEIGHT_OF_A_RECORD || to == changes.size()) {
                batch.put(key(step).octet(CHANGE).fixed32(from), codec.write(List.of(), changes.subList(from, to)));
                from = to;
                weight = 0;
            }
        }
    }

    /**
     * Stores a change in place of an earlier one of its row, or drops both if the row is as it was before the step.
     *
     * @return by how many the step's changes have grown
     */
    int merge(long step, Step.Change change, @Nullable List<Value> before) {
        Encoder key = key(step, RowId.of(codec.relation(change), change.key()));
        byte[] earlier = batch.get(key);
        long original = earlier == null ? hash(before) : new Decoder(earlier, earlier.length - Long.BYTES).fixed64();
        if (earlier != null && original == hash(change.row())) {
            batch.delete(key);
            return -1;
        }
        batch.put(key, codec.write(List.of(), List.of(change)).fixed64(original));
        return earlier == null ? 1 : 0;
    }

    /** Whether a change of the row has been {@linkplain #merge merged}. */
    boolean changes(long step, RowId row) {
        return batch.get(key(step, row)) != null;
    }

    void name(long step, Stamp transaction) {
        batch.put(key(step, transaction), codec.write(List.of(transaction.name(codec.catalogue())), List.of()));
    }

    void unname(long step, Stamp transaction) {
        batch.delete(key(step, transaction));
    }

    /** The part that begins at a place, or else the first. */
    Step.Part read(long step, byte @Nullable [] place) {
        List<String> transactions = new ArrayList<>();
        List<Step.Change> changes = new ArrayList<>();
        long[] bytes = {0};
        byte[] @Nullable [] next = {null};
        batch.scan(key(step), place == null ? key(step) : new Encoder().raw(place), (key, value) -> {
            if (bytes[0] >= BYTES_AT_A_TIME) {
                next[0] = key;
                return false;
            }
            bytes[0] += key.length + value.length;
            Decoder in = new Decoder(value);
            transactions.addAll(codec.transactions(in));
            changes.addAll(codec.changes(in));
            return true;
        });
        return new Step.Part(transactions, changes, next[0]);
    }

    /** Deletes some of the parts of the steps up to this one. */
    void dropSome(long upTo) {
        if (droppedUpTo < upTo) {
            long[] keysAndBytes = {0, 0};
            droppedUpTo = upTo;
            batch.scan(Space.STEP_PART.key(), firstKept, (key, value) -> {
                if (Decoder.ofKey(key).fixed64() > upTo) {
                    return false;
                }
                batch.delete(key);
                firstKept = new Encoder().raw(key);
                keysAndBytes[1] += value.length;
                boolean hasRoom = ++keysAndBytes[0] < DROPPED_AT_A_TIME && keysAndBytes[1] < 16 * BYTES_AT_A_TIME;
                droppedUpTo = hasRoom ? upTo : 0;
                return hasRoom;
            });
        }
    }

    static Encoder key(long step) {
        return Space.STEP_PART.key().fixed64(step);
    }

    private static Encoder key(long step, Stamp transaction) {
        return transaction.write(key(step).octet(TRANSACTION));
    }

    private static Encoder key(long step, RowId row) {
        return row.write(key(step).octet(CHANGE));
    }

    private static long hash(@Nullable List<Value> row) {
        return row == null
                ? 0
                : Hashing.komihash5_0()
                        .hashBytesToLong(new Encoder().values(row).toBytes());
    }
}

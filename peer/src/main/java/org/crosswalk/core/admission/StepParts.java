package org.crosswalk.core.admission;

import com.google.common.collect.Iterables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Stores the steps that are too large for one record. Each begins as a {@link Draft}, which is written past the turn's batch, so that it
 * takes no heap. A draft is marked as unused until a step names it, and again once that is forgotten. So a crash leaves nothing behind.
 */
public final class StepParts {
    /** A part ends with the record that passes this, since every reader that is behind has one in the heap. */
    private static final int BYTES_OF_A_PART = 1 << 20;

    private static final int BYTES_OF_A_WRITE = 64 << 10;
    private static final int NAMES_OF_A_RECORD = 500;
    private static final int DELETES_IN_A_TURN = 2_000;

    /** In place of a draft's number, before the marks. */
    private static final long UNUSED = 0;

    // The kinds of a draft's records.
    private static final int OTHER_KEYS = 0;
    private static final int TRANSACTIONS = 1;
    private static final int CHANGES = 2;

    private final StepCodec codec;
    private final Batch batch;
    private final Batch aside;
    private final Deque<Long> unused = new ArrayDeque<>();

    private long bytesSaved;

    /** Of the first unused draft. A scan from its start would have to step over all that is deleted. */
    private @Nullable Encoder lastDeleted;

    StepParts(StepCodec codec, Batch batch) {
        this.codec = codec;
        this.batch = batch;
        aside = batch.beside();
        batch.forEach(key(UNUSED), (key, _) -> unused.add(new Decoder(key, key.length - Long.BYTES).fixed64()));
    }

    private static Encoder key(long draft) {
        return Space.STEP_PART.key().number(draft);
    }

    private static Encoder mark(long draft) {
        return key(UNUSED).fixed64(draft);
    }

    Draft newDraft() {
        long number = aside.count("drafts", 1);
        aside.put(mark(number), Batch.NOTHING);
        aside.commit();
        return new Draft(number);
    }

    /** The part that begins at a place, or else the first. */
    Step.Part read(long draft, byte @Nullable [] place) {
        List<String> transactions = new ArrayList<>();
        List<Step.Change> changes = new ArrayList<>();
        long[] bytes = {0};
        byte[] @Nullable [] next = {null};
        Encoder prefix = key(draft);
        batch.scan(prefix, place == null ? key(draft).octet(TRANSACTIONS) : new Encoder().raw(place), (key, value) -> {
            if (bytes[0] >= BYTES_OF_A_PART) {
                next[0] = key;
                return false;
            }
            bytes[0] += key.length + value.length;
            Decoder in = new Decoder(value);
            if (key[prefix.size()] == TRANSACTIONS) {
                transactions.addAll(codec.readNames(in));
            } else {
                changes.addAll(codec.readChanges(in));
            }
            return true;
        });
        return new Step.Part(transactions, changes, next[0]);
    }

    void drop(long draft) {
        batch.put(mark(draft), Batch.NOTHING);
        unused.add(draft);
    }

    /** Deletes some of what is unused, and returns whether more is. */
    boolean sweep() {
        if (unused.isEmpty()) {
            return false;
        }
        aside.commit();
        Encoder prefix = key(unused.getFirst());
        List<byte[]> keys = new ArrayList<>();
        long[] bytes = {0};
        batch.scan(prefix, lastDeleted == null ? prefix : lastDeleted, (key, value) -> {
            bytes[0] += value.length;
            return keys.add(key) && keys.size() < DELETES_IN_A_TURN && bytes[0] < 16 * BYTES_OF_A_PART;
        });
        keys.forEach(batch::delete);
        lastDeleted = keys.isEmpty() ? null : new Encoder().raw(keys.getLast());
        if (keys.isEmpty()) {
            batch.delete(mark(unused.removeFirst()));
        }
        return !unused.isEmpty();
    }

    /**
     * What a draft has under one key of a table.
     *
     * @param hashBefore of the row that shows there without it
     * @param morePlaceholders how many more show with it
     */
    public record Entry(Step.Change change, long hashBefore, int morePlaceholders) {}

    /** The changes of a step that may never be taken. */
    public final class Draft {
        private final long number;
        private long changes;

        private Draft(long number) {
            this.number = number;
        }

        long number() {
            return number;
        }

        public long size() {
            return changes;
        }

        public @Nullable Entry get(Rel rel, List<Value> shownKey) {
            if (!(aside.get(entryKey(rel, shownKey)) instanceof byte[] record)) {
                return null;
            }
            Decoder in = new Decoder(record);
            return new Entry(codec.readChanges(in).getFirst(), in.fixed64(), (int) in.signed());
        }

        /** Null is no entry. */
        public void replace(Rel rel, List<Value> shownKey, @Nullable Entry old, @Nullable Entry entry) {
            changes += (entry == null ? 0 : 1) - (old == null ? 0 : 1);
            if (entry != null) {
                aside.put(
                        entryKey(rel, shownKey),
                        codec.write(List.of(entry.change), new Encoder())
                                .fixed64(entry.hashBefore)
                                .signed(entry.morePlaceholders));
            } else if (old != null) {
                aside.delete(entryKey(rel, shownKey));
            }
            if (aside.bytesPut() > bytesSaved + BYTES_OF_A_WRITE) {
                save();
            }
        }

        private Encoder entryKey(Rel rel, List<Value> shownKey) {
            return key(number).octet(CHANGES).number(rel.index).tuple(shownKey);
        }

        /** The keys, other than its own, under which an item has been seen to show. */
        public List<List<Value>> otherKeys(Key item) {
            if (!(aside.get(key(number).octet(OTHER_KEYS).raw(item.bytes())) instanceof byte[] record)) {
                return List.of();
            }
            Decoder in = new Decoder(record);
            return in.list(in::values);
        }

        public void setOtherKeys(Key item, Collection<List<Value>> keys) {
            Encoder out = new Encoder();
            aside.put(key(number).octet(OTHER_KEYS).raw(item.bytes()), out.list(keys, out::values));
        }

        private void save() {
            bytesSaved = aside.bytesPut();
            aside.commit();
        }

        /** It is used from the end of this turn on. */
        void keep(Collection<Tau> transactions) {
            for (List<Tau> some : Iterables.partition(transactions, NAMES_OF_A_RECORD)) {
                aside.put(key(number).octet(TRANSACTIONS).tau(some.getFirst()), codec.writeNames(some, new Encoder()));
            }
            save();
            batch.delete(mark(number));
        }

        public void discard() {
            unused.add(number);
        }
    }
}

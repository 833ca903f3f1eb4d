package org.crosswalk.core.store;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.crosswalk.model.value.Content;
import org.crosswalk.model.value.Value;

/**
 * Stores the long texts of the past once each, under their digests. A row's whole history can then be in the heap, and be written again, at a
 * cost that does not depend on how long its texts were.
 */
public final class LongTexts {
    /** Where a value's tag would be. */
    public static final int TAG = 10;

    public static final int SHORTEST = 1_024;

    private final Batch batch;
    private final Supplier<Encoder> space;
    private final Predicate<Content> isWanted;

    public LongTexts(Batch batch, Supplier<Encoder> space) {
        this(batch, space, _ -> true);
    }

    private LongTexts(Batch batch, Supplier<Encoder> space, Predicate<Content> isWanted) {
        this.batch = batch;
        this.space = space;
        this.isWanted = isWanted;
    }

    /** For a record that keeps its other long texts in itself. */
    public LongTexts only(Predicate<Content> some) {
        return new LongTexts(batch, space, some);
    }

    /** Whether a record is to have this apart. */
    public boolean takes(Content content) {
        return isLong(content) && isWanted.test(content);
    }

    public static boolean isLong(Content content) {
        return content instanceof StoredText
                || (content instanceof Value.Text text && text.value().length() >= SHORTEST);
    }

    /** Writes what stands for a long text. */
    public void write(Encoder out, Content text) {
        out.octet(TAG)
                .bytes(text instanceof StoredText stored ? stored.digest : keep(text.read()))
                .fixed32(text.hashCode());
    }

    /** After its tag. */
    public StoredText read(Decoder in) {
        return new StoredText(this, in.bytes(), in.fixed32());
    }

    public StoredText store(Value text) {
        return new StoredText(this, keep(text), text.hashCode());
    }

    private byte[] keep(Value text) {
        byte[] record = new Encoder().value(text).toBytes();
        byte[] digest = Hashing.sha256().hashBytes(record).asBytes();
        if (batch.get(space.get().raw(digest)) == null) {
            batch.put(space.get().raw(digest), record);
        } else {
            batch.countAsPut(record.length);
        }
        return digest;
    }

    Value load(byte[] digest) {
        return new Decoder(requireNonNull(batch.get(space.get().raw(digest)))).value();
    }
}

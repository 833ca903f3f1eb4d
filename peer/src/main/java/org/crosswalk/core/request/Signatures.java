package org.crosswalk.core.request;

import com.google.common.base.Strings;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Signature;

/** The signatures of own transactions, by their clocks. Each also ends its entry of the log, and so comes back after the loss of a disk. */
public final class Signatures {
    private Signatures() {}

    /** The peer has put these after the client's edits. */
    static Signature in(List<Edit> edits) {
        String user = null;
        String reason = null;
        for (Edit edit : edits.reversed()) {
            switch (edit) {
                case Edit.Author(var rights) -> user = rights.user();
                case Edit.Reason(var text) -> reason = text;
                case Edit.Arrival _ -> {}
                default -> {
                    return new Signature(user, reason);
                }
            }
        }
        return new Signature(user, reason);
    }

    public static Signature at(long clock, Batch batch) {
        return batch.get(key(clock)) instanceof byte[] record ? read(new Decoder(record)) : Signature.NONE;
    }

    /** The first clock from this one on that has a signature. */
    public static OptionalLong firstFrom(long clock, Batch batch) {
        LongStream.Builder found = LongStream.builder();
        batch.scan(Space.SIGNATURE.key(), key(clock), (key, _) -> {
            found.add(Decoder.ofKey(key).fixed64());
            return false;
        });
        return found.build().findFirst();
    }

    public static void put(long clock, Signature signature, Batch batch) {
        if (!signature.equals(Signature.NONE)) {
            batch.put(key(clock), write(signature, new Encoder()));
        }
    }

    /** Ends an entry of the log. An empty id stands for the memo that it lacks. */
    public static void appendTo(Encoder entry, boolean hasMemo, Signature signature) {
        if (!signature.equals(Signature.NONE)) {
            appendEvenIfNone(entry, hasMemo, signature);
        }
    }

    /** For an entry that goes on. */
    public static Encoder appendEvenIfNone(Encoder entry, boolean hasMemo, Signature signature) {
        return write(signature, hasMemo ? entry : entry.text("").bytes(Batch.NOTHING));
    }

    /** For an entry that has neither memo nor signature, but something after them. */
    public static Encoder appendNone(Encoder entry) {
        return appendEvenIfNone(entry, false, Signature.NONE);
    }

    public static Signature read(Decoder in) {
        return new Signature(Strings.emptyToNull(in.text()), Strings.emptyToNull(in.text()));
    }

    private static Encoder write(Signature signature, Encoder out) {
        return out.text(Strings.nullToEmpty(signature.user())).text(Strings.nullToEmpty(signature.reason()));
    }

    private static Encoder key(long clock) {
        return Space.SIGNATURE.key().fixed64(clock);
    }
}

package org.crosswalk.core.request;

import com.google.common.hash.HashCode;
import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Phrase;
import org.crosswalk.model.api.Phrase.Open;
import org.crosswalk.model.network.Peer;
import org.jspecify.annotations.Nullable;

/**
 * What a peer keeps of a committed request that had an id, to answer a repeat of it. It belongs in the log, so that it comes
 * back after the loss of a disk.
 *
 * @param fingerprint of the edits as they were sent; null if the record ends before it, as one may in a store of version 4
 */
public record Memo(String id, @Nullable HashCode fingerprint, List<Outcome.Generated> generated) {
    /** Reads to the end of a record. */
    public static Memo read(String id, Decoder in) {
        if (!in.hasMore()) {
            return new Memo(id, null, List.of());
        }
        return new Memo(
                id,
                HashCode.fromBytes(in.bytes()),
                in.list(() -> new Outcome.Generated(in.integer(), in.integer(), in.value())));
    }

    /** Writes all but the id, and ends the record. */
    public Encoder write(Encoder out) {
        return fingerprint == null
                ? out
                : out.bytes(fingerprint.asBytes())
                        .list(
                                generated,
                                made -> out.number(made.edit())
                                        .number(made.column())
                                        .value(made.value()));
    }

    /** The answer to a later request with this id, given the transaction that the first one became. */
    public Outcome answer(List<Edit> edits, String transaction, String stamp) {
        return answer(edits, transaction, stamp, Stream.empty());
    }

    /** The first request may have come under an earlier definition of the peer, and been fitted to narrower columns. */
    public Outcome answer(List<Edit> edits, String transaction, String stamp, Stream<Peer> earlier) {
        if (fingerprint == null
                || fingerprint.equals(RequestFingerprint.of(edits))
                || earlier.anyMatch(peer -> fingerprint.equals(RequestFingerprint.of(edits, peer.tables())))) {
            return new Outcome.Committed(transaction, stamp, generated);
        }
        return new Outcome.Refused(
                "id_reused",
                Phrase.of(
                        "this id belongs to %s, which had other edits. These were not committed; send them with a new id",
                        new Open(transaction)));
    }
}

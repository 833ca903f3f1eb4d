package org.crosswalk.completion;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** What the board says about one transaction, its carrier, beside its seal. A notice names tables, tags and tokens, and no data. */
sealed interface Notice permits Claim, Bounds, Notice.After {
    int CLAIM = 0;
    int AFTER = 1;
    int BOUNDS = 2;

    Stamp carrier();

    /** What tells it from the other notices of its carrier. */
    Encoder writeId(Encoder out);

    Encoder write(Encoder out);

    /** What it has beyond a few numbers. */
    int packedBytes();

    default boolean isAmong(List<Notice> ofCarrier) {
        return ofCarrier.contains(this);
    }

    static Notice read(Decoder in) {
        return switch (in.octet()) {
            case CLAIM -> Claim.read(in);
            case BOUNDS -> Bounds.read(in);
            default -> new After(Stamp.read(in), Stamp.read(in), in.fixed32(), Parts.read(in));
        };
    }

    /**
     * A peer has relied on another transaction while it worked for the carrier, which therefore shows only with that.
     *
     * @param parts the rows of that peer for which it did; empty for any
     */
    record After(Stamp carrier, Stamp on, int peer, List<Part> parts) implements Notice {
        public After {
            parts = Parts.of(parts);
        }

        /** Whether the other has ended a value of the carrier that only its own stuck parts can bring anew. */
        boolean isOwed() {
            return parts.stream().anyMatch(part -> !part.effects().isEmpty());
        }

        /** Few have the same transaction and peer, so the parts are seldom compared. */
        @Override
        public boolean isAmong(List<Notice> ofCarrier) {
            for (int i = 0; i < ofCarrier.size(); i++) {
                if (ofCarrier.get(i) instanceof After other
                        && peer == other.peer
                        && on.equals(other.on)
                        && parts.equals(other.parts)) {
                    return true;
                }
            }
            return false;
        }

        @Override
        public int packedBytes() {
            return Parts.of(parts).byteCount();
        }

        @Override
        public Encoder writeId(Encoder out) {
            return out.octet(AFTER)
                    .fixed64(Hashing.komihash5_0()
                            .hashBytesToLong(write(new Encoder()).toBytes()));
        }

        @Override
        public Encoder write(Encoder out) {
            return Parts.of(parts)
                    .write(on.write(carrier.write(out.octet(AFTER))).fixed32(peer));
        }
    }
}

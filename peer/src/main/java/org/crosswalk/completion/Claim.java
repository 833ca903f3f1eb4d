package org.crosswalk.completion;

import java.util.List;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * A message is stuck on a link, and counts as acknowledged. It is closed once its own wave has ended.
 *
 * <p>Its stage only grows. It is even while the message is stuck, and odd while the addressee is at it.
 */
final class Claim implements Notice {
    static final int CLOSED = Integer.MAX_VALUE;

    /**
     * In place of a number, in the will of an unfinished fan-out: whatever the origin has yet to make for the addressee. No message
     * has it, so only the origin closes such a claim, once all that it has made is acknowledged or claimed.
     */
    static final long UNMADE = Long.MAX_VALUE;

    private final Stamp carrier;
    final int sender;
    final int addressee;
    final long number;
    final int depth;
    int stage;

    /** Empty in a will, which says nothing of the message, and once it is closed. */
    Parts parts;

    Claim(Stamp carrier, int sender, int addressee, long number, int depth, int stage, List<Part> parts) {
        this.carrier = carrier;
        this.sender = sender;
        this.addressee = addressee;
        this.number = number;
        this.depth = depth;
        this.stage = stage;
        this.parts = Parts.of(parts);
    }

    /**
     * A peer's claim on itself, which keeps nothing from showing. It keeps a large transaction unstable until that peer has
     * admitted it, so that those which overtake it there say if they rely on it.
     */
    static Claim whileAdmitting(Stamp carrier, int peer) {
        return new Claim(carrier, peer, peer, 0, 0, 0, List.of(new Part(0, List.of(), true, List.of())));
    }

    static Claim read(Decoder in) {
        return new Claim(
                Stamp.read(in), in.fixed32(), in.fixed32(), in.number(), in.integer(), in.integer(), Parts.read(in));
    }

    @Override
    public Stamp carrier() {
        return carrier;
    }

    boolean isOpen() {
        return stage != CLOSED;
    }

    boolean isTaken() {
        return isOpen() && stage % 2 == 1;
    }

    boolean isOn(int from, int to, long message) {
        return sender == from && addressee == to && number == message;
    }

    /** Whether it is on the same link. */
    boolean isBeside(Claim other) {
        return sender == other.sender && addressee == other.addressee;
    }

    /** Whether it is still stuck, while its link has carried another stuck message of the carrier. */
    boolean isTorn(List<Notice> ofCarrier) {
        return stage == 0
                && ofCarrier.stream()
                        .anyMatch(notice -> notice instanceof Claim other && other.stage > 0 && isBeside(other));
    }

    Claim at(int otherStage) {
        return new Claim(carrier, sender, addressee, number, depth, otherStage, parts);
    }

    /** The same for a peer that has its parts. */
    Claim bare() {
        return new Claim(carrier, sender, addressee, number, depth, stage, Parts.NONE);
    }

    /** Takes over what another notice of the same message knows better, and returns whether there was any. */
    boolean merge(Claim other) {
        boolean isNews = other.stage > stage || (isOpen() && parts.isEmpty() && !other.parts.isEmpty());
        stage = Math.max(stage, other.stage);
        parts = !isOpen() ? Parts.NONE : parts.isEmpty() ? other.parts : parts;
        return isNews;
    }

    @Override
    public int packedBytes() {
        return parts.byteCount();
    }

    @Override
    public Encoder writeId(Encoder out) {
        return out.octet(CLAIM).fixed32(sender).fixed32(addressee).number(number);
    }

    @Override
    public Encoder write(Encoder out) {
        carrier.write(out.octet(CLAIM))
                .fixed32(sender)
                .fixed32(addressee)
                .number(number)
                .number(depth)
                .number(stage);
        return (isOpen() ? parts : Parts.NONE).write(out);
    }
}

package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/** The open claims of the whole network, and the latest closing of each link. Every peer passes on what is new to it. */
final class Board {
    private static final String LAST = "board";

    private final Batch batch;

    Board(Batch batch) {
        this.batch = batch;
    }

    long last() {
        return batch.counter(LAST);
    }

    /** Returns whether the claim is open, and was not known. */
    boolean add(Claim claim) {
        Encoder key = claim.writeId(Space.CLAIM.key());
        if (claim.sequence() <= closed(claim.sender(), claim.addressee()) || batch.get(key) != null) {
            return false;
        }
        batch.put(key, new Encoder().number(append(claim.write(new Encoder().flag(true)))));
        return true;
    }

    /** Hands over each claim that it closes, and returns whether it was not known. */
    boolean add(Closing closing, Consumer<Claim> closed) {
        long before = closed(closing.sender(), closing.addressee());
        if (closing.sequence() <= before) {
            return false;
        }
        Encoder latest = link(Space.CLOSING, closing.sender(), closing.addressee());
        byte[] replaced = batch.get(latest);
        if (replaced != null) {
            batch.delete(Space.BOARD.key().fixed64(new Decoder(replaced, Long.BYTES).number()));
        }
        batch.put(
                latest,
                new Encoder().fixed64(closing.sequence()).number(append(closing.write(new Encoder().flag(false)))));
        Encoder first = link(Space.CLAIM, closing.sender(), closing.addressee()).fixed64(before + 1);
        batch.scan(link(Space.CLAIM, closing.sender(), closing.addressee()), first, (key, position) -> {
            Encoder place = Space.BOARD.key().fixed64(new Decoder(position).number());
            Claim claim = Claim.read(new Decoder(requireNonNull(batch.get(place)), 1));
            boolean isClosed = claim.sequence() <= closing.sequence();
            if (isClosed) {
                batch.delete(key);
                batch.delete(place);
                closed.accept(claim);
            }
            return isClosed;
        });
        return true;
    }

    long closed(int sender, int addressee) {
        byte[] value = batch.get(link(Space.CLOSING, sender, addressee));
        return value == null ? 0 : new Decoder(value).fixed64();
    }

    /** Reads what was added after a position and still stands. */
    void read(long after, Consumer<Claim> claims, Consumer<Closing> closings) {
        batch.scan(Space.BOARD.key(), Space.BOARD.key().fixed64(after + 1), (_, value) -> {
            Decoder in = new Decoder(value);
            if (in.flag()) {
                claims.accept(Claim.read(in));
            } else {
                closings.accept(Closing.read(in));
            }
            return true;
        });
    }

    private long append(Encoder item) {
        long position = batch.count(LAST, 1);
        batch.put(Space.BOARD.key().fixed64(position), item);
        return position;
    }

    private static Encoder link(Space space, int sender, int addressee) {
        return space.key().fixed32(sender).fixed32(addressee);
    }
}

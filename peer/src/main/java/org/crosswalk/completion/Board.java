package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * The open claims and the latest closings that this peer knows of, on one page for each origin. A page is told in the order
 * in which it was written, so nobody hears of a closing before the claims that took the place of those it closes.
 */
final class Board {
    /** What is written on an origin's page: up to which position, and how many of its claims are open. */
    private record Page(long last, long open) {}

    private record Lane(int origin, int sender, int addressee) {
        static Lane of(Claim claim) {
            return new Lane(claim.carrier().origin(), claim.sender(), claim.addressee());
        }

        Encoder key(Space space) {
            return space.key().fixed32(origin).fixed32(sender).fixed32(addressee);
        }
    }

    private final Batch batch;

    /** The page that was written last comes last. */
    private final SequencedMap<Integer, Page> pages = new LinkedHashMap<>();

    private long last;
    private long open;

    Board(Batch batch) {
        this.batch = batch;
        Map<Integer, Page> stored = new HashMap<>();
        batch.forEach(Space.PAGE.key(), (key, value) -> {
            Decoder in = new Decoder(value);
            stored.put(Decoder.ofKey(key).fixed32(), new Page(in.number(), in.number()));
        });
        stored.entrySet().stream()
                .sorted((a, b) -> Long.compare(a.getValue().last(), b.getValue().last()))
                .forEach(page -> {
                    pages.put(page.getKey(), page.getValue());
                    last = page.getValue().last();
                    open += page.getValue().open();
                });
    }

    long last() {
        return last;
    }

    long openClaims() {
        return open;
    }

    boolean hasOpenClaims(int origin) {
        Page page = pages.get(origin);
        return page != null && page.open() > 0;
    }

    /** Returns whether the claim is open, and was not known. */
    boolean add(Claim claim) {
        Lane lane = Lane.of(claim);
        Encoder key = lane.key(Space.CLAIM).fixed64(claim.sequence());
        if (batch.get(key) != null || claim.sequence() <= closed(lane)) {
            return false;
        }
        batch.put(key, new Encoder().number(append(lane.origin(), claim.write(new Encoder().flag(true)), 1)));
        return true;
    }

    /** Hands over each claim that it closes, and returns whether it was not known. */
    boolean add(Closing closing, Consumer<Claim> closed) {
        Lane lane = new Lane(closing.origin(), closing.sender(), closing.addressee());
        byte[] replaced = batch.get(lane.key(Space.CLOSING));
        long before = replaced == null ? 0 : new Decoder(replaced).fixed64();
        if (closing.sequence() <= before) {
            return false;
        }
        if (replaced != null) {
            batch.delete(place(lane.origin(), new Decoder(replaced, Long.BYTES).number()));
        }
        int[] count = {0};
        batch.scan(lane.key(Space.CLAIM), lane.key(Space.CLAIM).fixed64(before + 1), (key, position) -> {
            boolean isClosed = sequence(key) <= closing.sequence();
            if (isClosed) {
                Encoder place = place(lane.origin(), new Decoder(position).number());
                closed.accept(Claim.read(new Decoder(requireNonNull(batch.get(place)), 1)));
                batch.delete(key);
                batch.delete(place);
                count[0]++;
            }
            return isClosed;
        });
        long position = append(lane.origin(), closing.write(new Encoder().flag(false)), -count[0]);
        batch.put(
                lane.key(Space.CLOSING),
                new Encoder().fixed64(closing.sequence()).number(position));
        return true;
    }

    /** The first message of a link, after this one, on which an origin's transaction has an open claim; or 0. */
    long firstOpen(int origin, int sender, int addressee, long after) {
        Lane lane = new Lane(origin, sender, addressee);
        long[] first = {0};
        batch.scan(
                lane.key(Space.CLAIM), lane.key(Space.CLAIM).fixed64(Math.max(after, closed(lane)) + 1), (key, _) -> {
                    first[0] = sequence(key);
                    return false;
                });
        return first[0];
    }

    /** Visits the origins on whose pages something was written after a position. */
    void forEachOrigin(long after, Consumer<Integer> action) {
        for (Map.Entry<Integer, Page> page : pages.reversed().entrySet()) {
            if (page.getValue().last() <= after) {
                break;
            }
            action.accept(page.getKey());
        }
    }

    /** Reads what was written on a page after a position and still stands. */
    void read(int origin, long after, Consumer<Claim> claims, Consumer<Closing> closings) {
        batch.scan(Space.BOARD.key().fixed32(origin), place(origin, after + 1), (_, value) -> {
            Decoder in = new Decoder(value);
            if (in.flag()) {
                claims.accept(Claim.read(in));
            } else {
                closings.accept(Closing.read(in));
            }
            return true;
        });
    }

    void readAll(Consumer<Claim> claims, Consumer<Closing> closings) {
        forEachOrigin(0, origin -> read(origin, 0, claims, closings));
    }

    private long closed(Lane lane) {
        byte[] value = batch.get(lane.key(Space.CLOSING));
        return value == null ? 0 : new Decoder(value).fixed64();
    }

    private long append(int origin, Encoder item, int moreOpen) {
        Page page = new Page(++last, pages.getOrDefault(origin, new Page(0, 0)).open() + moreOpen);
        pages.putLast(origin, page);
        open += moreOpen;
        batch.put(Space.PAGE.key().fixed32(origin), new Encoder().number(last).number(page.open()));
        batch.put(place(origin, last), item);
        return last;
    }

    private static Encoder place(int origin, long position) {
        return Space.BOARD.key().fixed32(origin).fixed64(position);
    }

    private static long sequence(byte[] key) {
        return new Decoder(key, key.length - Long.BYTES).fixed64();
    }
}

package org.crosswalk.completion;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Streams;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** The notices of one origin, by their carriers' clocks. All are on disk, and the heap has only as many as its {@link Room} allows. */
final class Notices {
    /** The heap that all origins share. What has been unused longest leaves it first. */
    static final class Room {
        private final long mostBytes;
        private final SequencedSet<OfCarrier> kept = new LinkedHashSet<>();

        /** An open claim changes, so one that somebody still holds must not be read from the disk as a second object. */
        private final Map<ByteBuffer, Claim> held =
                new MapMaker().concurrencyLevel(1).weakValues().makeMap();

        private long bytes;
        private long turn;

        Room(long mostBytes) {
            this.mostBytes = mostBytes;
        }

        long bytes() {
            return bytes;
        }

        /** To be called between turns. What the last one has used stays, or a large transaction would be read again in each. */
        void trim() {
            while (bytes > mostBytes && kept.getFirst().usedInTurn < turn) {
                OfCarrier oldest = kept.getFirst();
                oldest.notices.forEach(this::hold);
                oldest.owner.onDiskUpTo = Math.max(oldest.owner.onDiskUpTo, oldest.clock);
                oldest.owner.forget(oldest);
            }
            turn++;
        }

        private void hold(Notice notice) {
            if (notice instanceof Claim claim && claim.isOpen()) {
                held.put(ByteBuffer.wrap(key(claim).toBytes()), claim);
            }
        }

        private void use(OfCarrier ofCarrier) {
            if (ofCarrier.usedInTurn < turn) {
                ofCarrier.usedInTurn = turn;
                kept.addLast(ofCarrier);
            }
        }
    }

    private static final class OfCarrier {
        final Notices owner;
        final long clock;
        final List<Notice> notices = new ArrayList<>(1);
        long bytes;
        long usedInTurn = -1;

        /** The reliances among the first so many notices, by what they are on. It is made once there are many. */
        private @Nullable ListMultimap<Stamp, Notice> reliances;

        private int indexed;

        OfCarrier(Notices owner, long clock) {
            this.owner = owner;
            this.clock = clock;
        }

        List<Notice> reliancesOn(Stamp other) {
            ListMultimap<Stamp, Notice> index = reliances == null ? ArrayListMultimap.create(0, 1) : reliances;
            reliances = index;
            for (; indexed < notices.size(); indexed++) {
                if (notices.get(indexed) instanceof Notice.After after) {
                    index.put(after.on(), after);
                }
            }
            return index.get(other);
        }
    }

    /** About what a notice takes beside its parts. */
    private static final int NOTICE_BYTES = 160;

    private static final int CARRIERS_PER_SCAN = 32;

    /** With no more notices of one carrier, it is quicker to try each than to look one up. */
    private static final int FEW = 64;

    private final Batch batch;
    private final Room room;
    private final int origin;
    private final NavigableMap<Long, OfCarrier> kept = new TreeMap<>();

    /** A carrier's notices come together, and each is looked up several times. */
    private @Nullable OfCarrier lastFound;

    /** The notices of carriers up to this clock may be on disk alone. */
    private long onDiskUpTo;

    /** None up to this clock is left. */
    private long droppedUpTo;

    Notices(Batch batch, Room room, int origin) {
        this.batch = batch;
        this.room = room;
        this.origin = origin;
    }

    /** Takes one that was found on opening. They come in the order of their keys. */
    void found(Notice notice) {
        if (find(notice.carrier().clock()) == null) {
            room.trim();
        }
        keep(notice);
    }

    /** False does not say that there are any. */
    boolean isEmpty() {
        return kept.isEmpty() && onDiskUpTo <= droppedUpTo;
    }

    List<Notice> of(long clock) {
        OfCarrier found = find(clock);
        if (found != null || clock > onDiskUpTo || clock <= droppedUpTo) {
            return found == null ? List.of() : found.notices;
        }
        List<Notice> read = new ArrayList<>(1);
        batch.forEach(prefix().fixed64(clock), (key, value) -> read.add(read(key, value)));
        read.forEach(this::keep);
        return read.isEmpty() ? List.of() : of(clock);
    }

    /** Each neighbour tells of each notice, and a fan-out in a backlog can have thousands. */
    boolean has(Notice notice) {
        List<Notice> all = of(notice.carrier().clock());
        return notice.isAmong(
                all.size() > FEW && notice instanceof Notice.After after
                        ? ofCarrier(notice).reliancesOn(after.on())
                        : all);
    }

    /** For each carrier after the one clock and up to the other, its notices. */
    Stream<List<Notice>> between(long after, long upTo) {
        long first = Math.max(after, droppedUpTo);
        long lastOnDisk = Math.max(first, Math.min(upTo, onDiskUpTo));
        if (first >= upTo) {
            return Stream.of();
        }
        Stream<List<Notice>> inHeap = Stream.iterate(
                        kept.higherEntry(lastOnDisk),
                        next -> next != null && next.getKey() <= upTo,
                        last -> kept.higherEntry(last.getKey()))
                .map(each -> each.getValue().notices);
        return first == lastOnDisk ? inHeap : Stream.concat(Streams.stream(scan(first, lastOnDisk)), inHeap);
    }

    Stream<Notice> all() {
        return between(0, Long.MAX_VALUE).flatMap(List::stream);
    }

    /** Its carrier's other notices must have been looked up in this turn. */
    void add(Notice notice) {
        keep(notice);
        batch.put(key(notice), notice.write(new Encoder()));
    }

    /** A claim that was looked up in this turn has changed, and had these parts. */
    void update(Claim claim, Parts before) {
        count(ofCarrier(claim), claim.parts.byteCount() - before.byteCount());
        batch.put(key(claim), claim.write(new Encoder()));
    }

    void dropUpTo(long clock, Consumer<Notice> dropped) {
        if (!isEmpty())
            between(0, clock)
                    .forEachOrdered(ofCarrier -> ofCarrier.forEach(notice -> {
                        batch.delete(key(notice));
                        dropped.accept(notice);
                    }));
        while (!kept.isEmpty() && kept.firstKey() <= clock) {
            forget(kept.firstEntry().getValue());
        }
        droppedUpTo = clock;
    }

    private Iterator<List<Notice>> scan(long after, long upTo) {
        return new AbstractIterator<>() {
            private final Queue<List<Notice>> ready = new ArrayDeque<>();
            private long last = after;

            @Override
            protected @Nullable List<Notice> computeNext() {
                if (ready.isEmpty() && last < upTo) {
                    NavigableMap<Long, List<Notice>> some = readSome(last, upTo);
                    ready.addAll(some.values());
                    last = some.size() < CARRIERS_PER_SCAN ? upTo : some.lastKey();
                }
                return ready.isEmpty() ? endOfData() : ready.remove();
            }
        };
    }

    private NavigableMap<Long, List<Notice>> readSome(long after, long upTo) {
        NavigableMap<Long, List<Notice>> some = new TreeMap<>();
        batch.scan(prefix(), prefix().fixed64(after + 1), (key, value) -> {
            long clock = Stamp.readByOrigin(Decoder.ofKey(key)).clock();
            if (clock > upTo || (some.size() == CARRIERS_PER_SCAN && !some.containsKey(clock))) {
                return false;
            }
            OfCarrier inHeap = kept.get(clock);
            if (inHeap != null) {
                some.put(clock, inHeap.notices);
            } else {
                some.computeIfAbsent(clock, _ -> new ArrayList<>(1)).add(read(key, value));
            }
            return true;
        });
        return some;
    }

    private Notice read(byte[] key, byte[] value) {
        Notice notice = Notice.read(new Decoder(value));
        return notice instanceof Claim claim && claim.isOpen()
                ? room.held.computeIfAbsent(ByteBuffer.wrap(key), _ -> claim)
                : notice;
    }

    private void keep(Notice notice) {
        OfCarrier ofCarrier = ofCarrier(notice);
        ofCarrier.notices.add(notice);
        count(ofCarrier, NOTICE_BYTES + notice.packedBytes());
    }

    private OfCarrier ofCarrier(Notice notice) {
        OfCarrier found = find(notice.carrier().clock());
        if (found == null) {
            found = new OfCarrier(this, notice.carrier().clock());
            kept.put(found.clock, found);
            room.use(found);
        }
        return found;
    }

    private @Nullable OfCarrier find(long clock) {
        if (lastFound == null || lastFound.clock != clock) {
            lastFound = kept.isEmpty() ? null : kept.get(clock);
        }
        if (lastFound != null) {
            room.use(lastFound);
        }
        return lastFound;
    }

    private void count(OfCarrier ofCarrier, long bytes) {
        ofCarrier.bytes += bytes;
        room.bytes += bytes;
    }

    private void forget(OfCarrier ofCarrier) {
        lastFound = null;
        kept.remove(ofCarrier.clock);
        room.kept.remove(ofCarrier);
        room.bytes -= ofCarrier.bytes;
    }

    private Encoder prefix() {
        return Space.BOARD.key().fixed32(origin);
    }

    private static Encoder key(Notice notice) {
        return notice.writeId(notice.carrier().writeByOrigin(Space.BOARD.key()));
    }
}

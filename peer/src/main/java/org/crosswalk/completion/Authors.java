package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.LongStream;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * Which origins have made entries about which subjects. Each origin has a list of tags that only grows, and every peer of its
 * {@linkplain org.crosswalk.plan.Subjects#circleOf circle} has a copy. The lists go ahead of the seals and marks. They are read only while something is stuck.
 */
final class Authors {
    /** In a listed tag: the entries may route the subject, or give it another name. */
    static final int ROUTES = 2;

    /** In place of a tag: the entries may be about anybody. */
    static final int ANYBODY = ROUTES;

    /**
     * How far a peer has an origin's list.
     *
     * @param due the number that it is known to reach
     * @param shape the origin's {@link org.crosswalk.plan.Subjects#shapeOf shape} when it made its last part
     */
    record Extent(int origin, long last, long due, long shape) {
        static Extent read(Decoder in) {
            return new Extent(in.fixed32(), in.number(), in.number(), in.fixed64());
        }

        Encoder write(Encoder out) {
            return out.fixed32(origin).number(last).number(due).fixed64(shape);
        }
    }

    /** A piece of a list. Their numbers grow, with gaps. */
    record Instalment(int origin, long number, long shape, List<Integer> tags) {
        static Instalment read(Decoder in) {
            return new Instalment(in.fixed32(), in.number(), in.fixed64(), in.list(in::fixed32));
        }

        Encoder write(Encoder out) {
            return out.fixed32(origin).number(number).fixed64(shape).list(tags, out::fixed32);
        }
    }

    /** An origin's listing of a subject. */
    record Author(int origin, boolean routes) {}

    static final int DOSSIER = 0;
    private static final int EXTENT = 1;
    private static final int INSTALMENT = 2;
    private static final int MOST_UNSORTED = 4_096;

    private final Batch batch;
    private final int[] origins;
    private final Extent[] extents;

    /** The last instalment of each list and the number before it, which is what a link that keeps up lacks. */
    private final @Nullable Instalment[] latest;

    private final long[] beforeLatest;

    /** The count of changes when each list last changed. */
    private final long[] changedAt;

    private long changes = 1;

    /** Tags, with the origins' indexes in the low half. Null while nobody asks. */
    private long @Nullable [] sorted;

    private final List<Long> unsorted = new ArrayList<>();

    Authors(Batch batch, Set<Integer> circle) {
        this.batch = batch;
        origins = circle.stream().mapToInt(id -> id).sorted().toArray();
        extents = new Extent[origins.length];
        latest = new Instalment[extents.length];
        beforeLatest = new long[extents.length];
        changedAt = new long[extents.length];
        Arrays.setAll(extents, index -> new Extent(origins[index], 0, 0, 0));
        batch.forEach(Space.AUTHOR.key().octet(EXTENT), (_, value) -> {
            Extent extent = Extent.read(new Decoder(value));
            if (indexOf(extent.origin()) >= 0) {
                extents[indexOf(extent.origin())] = extent;
                changedAt[indexOf(extent.origin())] = changes;
            }
        });
    }

    int size() {
        return extents.length;
    }

    /** Negative for a peer that is not in the circle. */
    int indexOf(int origin) {
        return Arrays.binarySearch(origins, origin);
    }

    Extent extent(int index) {
        return extents[index];
    }

    long changes() {
        return changes;
    }

    long changedAt(int index) {
        return changedAt[index];
    }

    /** Whether it has all of every list that it has heard of, and each was made under this peer's definition. */
    boolean areCurrent(IntToLongFunction shapeOf) {
        return Arrays.stream(extents)
                .allMatch(each -> each.last() >= each.due()
                        && (each.last() == 0 || each.shape() == shapeOf.applyAsLong(each.origin())));
    }

    /** Returns whether that is news. */
    boolean expect(int origin, long number) {
        int index = indexOf(origin);
        boolean isNews = index >= 0 && number > extents[index].due();
        if (isNews) {
            set(index, new Extent(origin, extents[index].last(), number, extents[index].shape()));
        }
        return isNews;
    }

    /** Takes the next instalment of a list, unless it has that. Returns whether it did. */
    boolean add(Instalment next) {
        int index = indexOf(next.origin());
        if (index < 0 || next.number() <= extents[index].last()) {
            return false;
        }
        batch.put(key(next.origin()).fixed64(next.number()), next.write(new Encoder()));
        latest[index] = next;
        beforeLatest[index] = extents[index].last();
        set(
                index,
                new Extent(next.origin(), next.number(), Math.max(next.number(), extents[index].due()), next.shape()));
        if (sorted != null) {
            next.tags().forEach(tag -> unsorted.add(entry(tag, index)));
        }
        return true;
    }

    /** The instalments of a list after a number, with about so many tags at most. */
    List<Instalment> after(int index, long number, int mostTags) {
        Instalment last = latest[index];
        if (last != null && number >= beforeLatest[index]) {
            return number < last.number() ? List.of(last) : List.of();
        }
        List<Instalment> found = new ArrayList<>();
        int[] tags = {0};
        int origin = extents[index].origin();
        batch.scan(key(origin), key(origin).fixed64(number + 1), (_, value) -> {
            found.add(Instalment.read(new Decoder(value)));
            tags[0] += found.getLast().tags().size() + 1;
            return tags[0] < mostTags;
        });
        return found;
    }

    /** Who has listed the subject with this tag. Two subjects may have one tag. */
    List<Author> of(int subject) {
        long[] all = sorted == null || unsorted.size() > MOST_UNSORTED ? sort() : sorted;
        long first = entry(subject & ~ROUTES, 0);
        long last = entry(subject | ROUTES, Integer.MAX_VALUE);
        int found = Arrays.binarySearch(all, first - 1);
        return LongStream.concat(
                        Arrays.stream(all, -found - 1, all.length).takeWhile(entry -> entry <= last),
                        unsorted.stream().mapToLong(entry -> entry).filter(entry -> entry >= first && entry <= last))
                .filter(entry -> ((int) (entry >> Integer.SIZE) | ROUTES) == (subject | ROUTES))
                .mapToObj(entry -> new Author(origins[(int) entry], (entry >> Integer.SIZE & ROUTES) != 0))
                .toList();
    }

    /** Frees the memory that {@link #of} takes. */
    void rest() {
        sorted = null;
        unsorted.clear();
    }

    private long[] sort() {
        LongStream.Builder all = LongStream.builder();
        if (sorted == null) {
            for (int index = 0; index < extents.length; index++) {
                for (Instalment each : after(index, -1, Integer.MAX_VALUE)) {
                    for (int tag : each.tags()) {
                        all.add(entry(tag, index));
                    }
                }
            }
        } else {
            Arrays.stream(sorted).forEach(all);
            unsorted.forEach(all::add);
        }
        unsorted.clear();
        sorted = all.build().sorted().toArray();
        return sorted;
    }

    private void set(int index, Extent extent) {
        extents[index] = extent;
        batch.put(Space.AUTHOR.key().octet(EXTENT).fixed32(extent.origin()), extent.write(new Encoder()));
        changedAt[index] = ++changes;
    }

    private static long entry(int tag, int index) {
        return (long) tag << Integer.SIZE | index;
    }

    private static Encoder key(int origin) {
        return Space.AUTHOR.key().octet(INSTALMENT).fixed32(origin);
    }
}

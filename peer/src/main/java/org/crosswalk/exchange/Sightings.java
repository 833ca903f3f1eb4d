package org.crosswalk.exchange;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * What a peer has seen that tells it whether a stuck row can concern it: the subjects that scouts have come for, and whose
 * rows it has about each shared parent. Both go by {@link Names#tag}, and a collision only holds more.
 */
public final class Sightings {
    private static final int SUBJECT = 0;
    private static final int RENAMED = 1;
    private static final int PARENT = 2;
    private static final int ANY_MIXED = 3;
    /** In place of the one origin whose rows name a parent. Neither is the id of a peer. */
    private static final long NOBODY = Long.MIN_VALUE;

    private static final long SEVERAL = Long.MAX_VALUE;
    private static final int MAX_REMEMBERED = 4_096;

    private final Batch batch;
    private final Names names;
    private final Map<Integer, List<Integer>> parentPositions;
    /** Saves a hash and a read for most rows. */
    private final Map<Value, Integer> noted = new HashMap<>();

    /** The rows of a stuck sheet ask about the same course, and each is asked about again and again. */
    private final Map<Long, Optional<byte[]>> lately = new HashMap<>();

    private Value lastSubject = Value.NULL;

    Sightings(Batch batch, Names names, Map<Integer, List<Integer>> parentPositions) {
        this.batch = batch;
        this.names = names;
        this.parentPositions = parentPositions;
    }

    public int tag(Value value) {
        return names.tag(value);
    }

    public boolean hasScout(int tag) {
        return read(SUBJECT, tag) != null;
    }

    /** Whether the rows here that name this parent come from several origins. {@link Names#NO_TAG} asks about any parent. */
    public boolean isMixed(int tag) {
        return tag == Names.NO_TAG ? read(ANY_MIXED, tag) != null : originOf(tag) == SEVERAL;
    }

    /** Whether a row here that names this parent may come from another origin than this. */
    public boolean isForeignTo(int origin, int tag) {
        long known = originOf(tag);
        return tag == Names.NO_TAG || (known != NOBODY && known != origin);
    }

    /** A subject's rows come together, so most repeat the last. */
    void noteSubject(Value subject) {
        if (!subject.equals(lastSubject)) {
            lastSubject = subject;
            batch.onUndo(() -> lastSubject = Value.NULL);
            noteScout(tag(subject));
        }
    }

    void forget() {
        noted.clear();
        lately.clear();
        lastSubject = Value.NULL;
    }

    public void noteScout(int tag) {
        write(SUBJECT, tag, Batch.NOTHING);
    }

    /** Returns whether that was not known. */
    boolean noteRenamed(int tag) {
        boolean isNew = batch.get(key(RENAMED, tag)) == null;
        batch.put(key(RENAMED, tag), Batch.NOTHING);
        return isNew;
    }

    void forEachRenamed(IntConsumer action) {
        Encoder prefix = Space.SIGHTING.key().octet(RENAMED);
        batch.forEach(prefix, (key, _) -> action.accept(new Decoder(key, prefix.size()).fixed32()));
    }

    /** Takes note of who has entered a neighbour's row, and the cells that it has from a shared one. */
    void noteParents(Delivery delivery) {
        for (int position : parentPositions.getOrDefault(delivery.row().owner(), List.of())) {
            for (Advert advert : delivery.adverts()) {
                Entry entry = advert.entry;
                if (entry.column() == Relation.EXISTS || entry.sharing() != Rule.Sharing.NONE) {
                    noteParent(
                            delivery.row().key().get(position), entry.source().origin());
                }
            }
        }
    }

    private void noteParent(Value parent, int origin) {
        if (noted.size() > MAX_REMEMBERED) {
            noted.clear();
        }
        if (Integer.valueOf(origin).equals(noted.put(parent, origin))) {
            return;
        }
        int tag = tag(parent);
        long known = originOf(tag);
        if (known != origin && known != SEVERAL) {
            write(
                    PARENT,
                    tag,
                    new Encoder().fixed64(known == NOBODY ? origin : SEVERAL).toBytes());
            if (known != NOBODY) {
                write(ANY_MIXED, Names.NO_TAG, Batch.NOTHING);
            }
        }
    }

    private long originOf(int tag) {
        byte[] value = read(PARENT, tag);
        return value == null ? NOBODY : new Decoder(value).fixed64();
    }

    private byte @Nullable [] read(int kind, int tag) {
        if (lately.size() > MAX_REMEMBERED) {
            lately.clear();
        }
        return lately.computeIfAbsent(name(kind, tag), _ -> Optional.ofNullable(batch.get(key(kind, tag))))
                .orElse(null);
    }

    private void write(int kind, int tag, byte[] value) {
        lately.remove(name(kind, tag));
        batch.put(key(kind, tag), value);
    }

    private static long name(int kind, int tag) {
        return (long) Names.subjectOf(tag) << Byte.SIZE | kind;
    }

    private static Encoder key(int kind, int tag) {
        return Space.SIGHTING.key().octet(kind).fixed32(Names.subjectOf(tag));
    }
}

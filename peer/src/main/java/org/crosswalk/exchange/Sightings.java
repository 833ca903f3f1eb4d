package org.crosswalk.exchange;

import java.util.function.IntConsumer;
import org.crosswalk.plan.Names;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;

/** The subjects that scouts have come for, by {@link Names#tag}. A stuck row of any other cannot concern this peer. */
public final class Sightings {
    private static final int SUBJECT = 0;
    private static final int RENAMED = 1;
    static final int PARENT = 2;

    private final Batch batch;
    private final Names names;
    private Value lastSubject = Value.NULL;

    Sightings(Batch batch, Names names) {
        this.batch = batch;
        this.names = names;
    }

    public int tag(Value value) {
        return names.tag(value);
    }

    public boolean hasScout(int tag) {
        return batch.get(key(SUBJECT, tag)) != null;
    }

    public void noteScout(int tag) {
        batch.put(key(SUBJECT, tag), Batch.NOTHING);
    }

    /** A subject's rows come together, so most repeat the last. */
    void noteSubject(Value subject) {
        if (!subject.equals(lastSubject)) {
            lastSubject = subject;
            batch.onUndo(() -> lastSubject = Value.NULL);
            noteScout(tag(subject));
        }
    }

    /** Whether rows that come to some peer for this subject may leave it for another. */
    public boolean isRenamed(int tag) {
        return batch.get(key(RENAMED, tag)) != null;
    }

    /** Returns whether that was not known. */
    boolean noteRenamed(int tag) {
        boolean isNew = !isRenamed(tag);
        batch.put(key(RENAMED, tag), Batch.NOTHING);
        return isNew;
    }

    void forEachRenamed(IntConsumer action) {
        Encoder prefix = Space.SIGHTING.key().octet(RENAMED);
        batch.forEach(prefix, (key, _) -> action.accept(new Decoder(key, prefix.size()).fixed32()));
    }

    private static Encoder key(int kind, int tag) {
        return Space.SIGHTING.key().octet(kind).fixed32(Names.subjectOf(tag));
    }
}

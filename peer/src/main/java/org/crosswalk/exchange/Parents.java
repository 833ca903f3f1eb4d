package org.crosswalk.exchange;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Who has said what this peer has been sent about each shared parent, such as a course, by {@link Names#tag}. While that is one
 * origin saying one thing, a stuck exam that says the same changes nothing for the other students. A collision only holds more.
 */
public final class Parents {
    /** {@code since} is the clock of the run that has stated its values, or 0 if none has. */
    private record Speaker(int origin, long since) {
        static final Speaker SEVERAL = new Speaker(0, -1);

        Speaker and(Speaker other) {
            boolean agree = origin == other.origin && (since == other.since || since == 0 || other.since == 0);
            return agree ? new Speaker(origin, Math.max(since, other.since)) : SEVERAL;
        }
    }

    private static final int MOST_REMEMBERED = 4_096;

    private final Batch batch;
    private final Names names;
    private final Map<Integer, List<Integer>> positions;
    /** Saves a hash and a read for most rows. */
    private final Map<Value, Speaker> noted = new HashMap<>();

    /** @param positions for each table, where its key names a shared parent */
    Parents(Batch batch, Names names, Map<Integer, List<Integer>> positions) {
        this.batch = batch;
        this.names = names;
        this.positions = positions;
    }

    /** Whether a run that a transaction begins may contradict what the rows here say of the parent. */
    public boolean mayContradict(Stamp transaction, int tag) {
        Speaker known = speaker(tag);
        return tag == Names.NO_TAG
                || (known != null
                        && known.and(new Speaker(transaction.origin(), transaction.clock()))
                                .equals(Speaker.SEVERAL));
    }

    /** Whether the rows here may differ in what they say of it. {@link Names#NO_TAG} asks about any parent. */
    public boolean isMixed(int tag) {
        return Speaker.SEVERAL.equals(speaker(tag));
    }

    /** Whether a row here that names it may be of another origin than this. */
    public boolean isForeignTo(int origin, int tag) {
        Speaker known = speaker(tag);
        return tag == Names.NO_TAG || (known != null && known.origin() != origin);
    }

    void note(Delivery delivery) {
        List<Integer> ofTable = positions.getOrDefault(delivery.row.owner(), List.of());
        Speaker speaker = ofTable.isEmpty() ? null : speakerOf(delivery);
        for (int i = 0; speaker != null && i < ofTable.size(); i++) {
            note(delivery.row.key().get(ofTable.get(i)), speaker);
        }
    }

    private static @Nullable Speaker speakerOf(Delivery delivery) {
        Speaker all = null;
        for (int i = 0; i < delivery.derivations.size(); i++) {
            Fact fact = delivery.derivations.get(i).fact;
            if (fact.column() == Relation.EXISTS || fact.is(Fact.SHARED)) {
                long since = fact.is(Fact.RESTATED) && fact.statesValue()
                        ? fact.source().clock()
                        : 0;
                Speaker next = new Speaker(fact.source().origin(), since);
                all = all == null ? next : all.and(next);
            }
        }
        return all;
    }

    private void note(Value parent, Speaker speaker) {
        if (noted.size() > MOST_REMEMBERED) {
            noted.clear();
        }
        Speaker before = noted.put(parent, speaker);
        if (before != null && before.origin() == speaker.origin() && before.since() == speaker.since()) {
            return;
        }
        int tag = names.tag(parent);
        Speaker known = speaker(tag);
        Speaker all = known == null ? speaker : known.and(speaker);
        if (!all.equals(known)) {
            put(tag, all);
            if (all.equals(Speaker.SEVERAL)) {
                put(Names.NO_TAG, all);
            }
        }
    }

    private @Nullable Speaker speaker(int tag) {
        byte[] bytes = batch.get(key(tag));
        Decoder in = bytes == null ? null : new Decoder(bytes);
        return in == null ? null : new Speaker(in.fixed32(), in.signed());
    }

    private void put(int tag, Speaker speaker) {
        batch.put(key(tag), new Encoder().fixed32(speaker.origin()).signed(speaker.since()));
    }

    private static Encoder key(int tag) {
        return Space.SIGHTING.key().octet(Sightings.PARENT).fixed32(Names.subjectOf(tag));
    }
}

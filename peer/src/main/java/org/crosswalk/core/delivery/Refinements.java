package org.crosswalk.core.delivery;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * Stores the answers to stuck messages, beside the pages that still have those messages' notices. A reader of a page takes each answer in
 * place of its notices. Both are true, and only the page's writer closes a wave. So answers may come in any order, and by any way.
 */
final class Refinements {
    /** What the message with this token has caused has arrived, but for these notices. */
    record Refinement(Tau wave, long token, byte[] notices) {
        void tell(Link link) {
            link.say(Section.REFINE).tau(wave).fixed64(token).bytes(notices);
        }

        private Encoder key(Kind kind) {
            return prefix(wave)
                    .flag(kind == Kind.SPREAD)
                    .fixed64(token)
                    .fixed64(kind == Kind.SPREAD ? Rel.hash(notices) : 0);
        }
    }

    enum Kind {
        /** Only this peer knows it. It keeps the latest for each message. */
        OWN,
        /** All who follow the page are to know it. */
        SPREAD
    }

    private static final int MOST_RECENT_WAVES = 1_024;

    private record Group(int origin, Kind kind) {}

    private final Batch batch;

    /** They spare a read where there is nothing to find. */
    private final Multiset<Group> counts = HashMultiset.create();

    private final Map<Integer, Tau> lastByOrigin = new HashMap<>();

    /** All keys of some waves. A backlog comes in order and is soon closed, and then costs no read at all. */
    private final SequencedMap<Tau, Set<Key>> recentKeys = new LinkedHashMap<>();

    Refinements(Batch batch) {
        this.batch = batch;
        batch.forEach(Space.REFINEMENT.key(), (key, _) -> counts.add(groupOf(key)));
        forEachWave(wave -> lastByOrigin.put(wave.origin(), wave));
    }

    /** Once for each of its answers. */
    void forEachWave(Consumer<Tau> visitor) {
        batch.forEach(Space.REFINEMENT.key(), (key, _) -> visitor.accept(waveOf(key)));
    }

    /** Returns whether it is new. */
    boolean add(Refinement answer, Kind kind) {
        if (answer.wave.isAfter(lastByOrigin.getOrDefault(answer.wave.origin(), Tau.NONE))) {
            lastByOrigin.put(answer.wave.origin(), answer.wave);
            recentKeys.put(answer.wave, new LinkedHashSet<>(2));
            if (recentKeys.size() > MOST_RECENT_WAVES) {
                recentKeys.pollFirstEntry();
            }
        }
        boolean isNew = recentKeys.get(answer.wave) instanceof Set<Key> keys
                ? keys.add(new Key(answer.key(kind).toBytes()))
                : batch.get(answer.key(kind)) == null;
        if (isNew || kind == Kind.OWN) {
            batch.put(answer.key(kind), new Encoder().fixed64(answer.token).bytes(answer.notices));
        }
        counts.add(new Group(answer.wave.origin(), kind), isNew ? 1 : 0);
        return isNew;
    }

    boolean hasAny(int origin) {
        return has(origin, Kind.OWN) || has(origin, Kind.SPREAD);
    }

    private boolean has(int origin, Kind kind) {
        return counts.contains(new Group(origin, kind));
    }

    List<Refinement> of(Tau wave, Kind kind) {
        List<Refinement> answers = new ArrayList<>(0);
        if (has(wave.origin(), kind)) {
            batch.forEach(prefix(wave).flag(kind == Kind.SPREAD), (_, record) -> {
                Decoder in = new Decoder(record);
                answers.add(new Refinement(wave, in.fixed64(), in.bytes()));
            });
        }
        return answers;
    }

    /** What is left of a wave's notices after the answers that are spread. Of two to one message, the shorter counts. */
    byte[] refine(Tau wave, byte[] notices) {
        Map<Long, byte[]> byToken = new HashMap<>();
        for (Refinement answer : of(wave, Kind.SPREAD)) {
            byToken.merge(answer.token, answer.notices, (one, other) -> other.length < one.length ? other : one);
        }
        byte[] refined = byToken.isEmpty() ? notices : Notice.replace(notices, byToken);
        return refined.length > 0 ? refined : Notice.NONE;
    }

    /** The first wave of an origin from this one on that may have spread answers, or the greatest tau. */
    Tau firstFrom(int origin, Tau from) {
        Tau[] found = {Tau.NEVER};
        if (has(origin, Kind.SPREAD)) {
            batch.scan(prefix(origin), prefix(origin).tau(from), (key, _) -> {
                found[0] = waveOf(key);
                return false;
            });
        }
        return found[0];
    }

    void drop(Tau wave) {
        if (hasAny(wave.origin())) {
            List<byte[]> keys = new ArrayList<>();
            if (recentKeys.remove(wave) instanceof Set<Key> known) {
                known.forEach(key -> keys.add(key.bytes()));
            } else {
                batch.forEach(prefix(wave), (key, _) -> keys.add(key));
            }
            keys.forEach(batch::delete);
            keys.forEach(key -> counts.remove(groupOf(key)));
        }
    }

    private static Group groupOf(byte[] key) {
        Decoder in = Decoder.ofKey(key);
        in.number();
        return new Group(in.tau().origin(), in.flag() ? Kind.SPREAD : Kind.OWN);
    }

    private static Tau waveOf(byte[] key) {
        Decoder in = Decoder.ofKey(key);
        in.number();
        return in.tau();
    }

    private static Encoder prefix(int origin) {
        return Space.REFINEMENT.key().number(origin);
    }

    private static Encoder prefix(Tau wave) {
        return prefix(wave.origin()).tau(wave);
    }
}

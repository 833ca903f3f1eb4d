package org.crosswalk.core.delivery;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.crosswalk.core.meaning.Rel;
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

    private final Batch batch;
    private final Multiset<Integer> countByOrigin = HashMultiset.create();

    Refinements(Batch batch) {
        this.batch = batch;
        forEachWave(wave -> countByOrigin.add(wave.origin()));
    }

    /** Once for each of its answers. */
    void forEachWave(Consumer<Tau> visitor) {
        batch.forEach(Space.REFINEMENT.key(), (key, _) -> visitor.accept(waveOf(key)));
    }

    /** Returns whether it is new. */
    boolean add(Refinement answer, Kind kind) {
        boolean isNew = !hasAny(answer.wave.origin()) || batch.get(answer.key(kind)) == null;
        if (isNew || kind == Kind.OWN) {
            batch.put(answer.key(kind), new Encoder().fixed64(answer.token).bytes(answer.notices));
        }
        countByOrigin.add(answer.wave.origin(), isNew ? 1 : 0);
        return isNew;
    }

    boolean hasAny(int origin) {
        return countByOrigin.contains(origin);
    }

    List<Refinement> of(Tau wave, Kind kind) {
        List<Refinement> answers = new ArrayList<>(0);
        if (hasAny(wave.origin())) {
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

    /** The first wave of an origin from this one on that has answers, or the greatest tau. */
    Tau firstFrom(int origin, Tau from) {
        Tau[] found = {Tau.NEVER};
        if (hasAny(origin)) {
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
            batch.forEach(prefix(wave), (key, _) -> keys.add(key));
            keys.forEach(batch::delete);
            countByOrigin.remove(wave.origin(), keys.size());
        }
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

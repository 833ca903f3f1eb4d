package org.crosswalk.core.delivery;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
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

        private Name name(Kind kind) {
            return new Name(kind, token, kind == Kind.SPREAD ? Rel.hash(notices) : 0);
        }

        private int weight() {
            return BYTES_FOR_AN_ANSWER + notices.length;
        }
    }

    /** Tells the answers of one wave apart. */
    private record Name(Kind kind, long token, long hash) {
        static final Comparator<Name> ORDER = Comparator.comparing(Name::kind)
                .thenComparing(Name::token, Long::compareUnsigned)
                .thenComparing(Name::hash, Long::compareUnsigned);

        Encoder key(Tau wave) {
            return prefix(wave).flag(kind == Kind.SPREAD).fixed64(token).fixed64(hash);
        }
    }

    enum Kind {
        /** Only this peer knows it. It keeps the latest for each message. */
        OWN,
        /** All who follow the page are to know it. */
        SPREAD
    }

    private static final int MOST_RECENT_BYTES = 1 << 20;

    private static final int BYTES_FOR_AN_ANSWER = 160;

    private record Group(int origin, Kind kind) {}

    private final Batch batch;

    /** They spare a read where there is nothing to find. */
    private final Multiset<Group> counts = HashMultiset.create();

    /** All answers of some waves, in the order of their keys. Most are soon closed, and then cost no read at all. */
    private final SequencedMap<Tau, SortedMap<Name, Refinement>> recent = new LinkedHashMap<>();

    private long recentBytes;

    /** By origin: the waves after this one have no answers unless they are recent. */
    private final Map<Integer, Tau> lastOnlyStored = new HashMap<>();

    Refinements(Batch batch) {
        this.batch = batch;
        batch.forEach(Space.REFINEMENT.key(), (key, _) -> counts.add(groupOf(key)));
        forEachWave(wave -> lastOnlyStored.put(wave.origin(), wave));
    }

    /** Once for each of its answers. */
    void forEachWave(Consumer<Tau> visitor) {
        batch.forEach(Space.REFINEMENT.key(), (key, _) -> visitor.accept(waveOf(key)));
    }

    /** Returns whether it is new. */
    boolean add(Refinement answer, Kind kind) {
        Name name = answer.name(kind);
        boolean isNew =
                mayBeOnlyStored(answer.wave) ? batch.get(name.key(answer.wave)) == null : addRecent(name, answer);
        if (isNew || kind == Kind.OWN) {
            batch.put(name.key(answer.wave), new Encoder().fixed64(answer.token).bytes(answer.notices));
        }
        counts.add(new Group(answer.wave.origin(), kind), isNew ? 1 : 0);
        while (recentBytes > MOST_RECENT_BYTES) {
            Tau oldest = recent.firstEntry().getKey();
            lastOnlyStored.merge(oldest.origin(), oldest, Tau::max);
            removeRecent(oldest);
        }
        return isNew;
    }

    private boolean mayBeOnlyStored(Tau wave) {
        return lastOnlyStored.get(wave.origin()) instanceof Tau last
                && wave.isAtMost(last)
                && !recent.containsKey(wave);
    }

    private boolean addRecent(Name name, Refinement answer) {
        Refinement old = recent.computeIfAbsent(answer.wave, _ -> new TreeMap<>(Name.ORDER))
                .put(name, answer);
        recentBytes += answer.weight() - (old == null ? 0 : old.weight());
        return old == null;
    }

    private Map<Name, Refinement> removeRecent(Tau wave) {
        Map<Name, Refinement> answers = Objects.requireNonNullElse(recent.remove(wave), Map.of());
        answers.values().forEach(answer -> recentBytes -= answer.weight());
        return answers;
    }

    boolean hasAny(int origin) {
        return has(origin, Kind.OWN) || has(origin, Kind.SPREAD);
    }

    private boolean has(int origin, Kind kind) {
        return counts.contains(new Group(origin, kind));
    }

    List<Refinement> of(Tau wave, Kind kind) {
        List<Refinement> answers = new ArrayList<>(0);
        if (recent.get(wave) instanceof Map<Name, Refinement> all) {
            all.forEach((name, answer) -> {
                if (name.kind == kind) {
                    answers.add(answer);
                }
            });
        } else if (mayBeOnlyStored(wave) && has(wave.origin(), kind)) {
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
            if (mayBeOnlyStored(wave)) {
                batch.forEach(prefix(wave), (key, _) -> keys.add(key));
            } else {
                removeRecent(wave)
                        .keySet()
                        .forEach(name -> keys.add(name.key(wave).toBytes()));
            }
            keys.forEach(batch::delete);
            keys.forEach(key -> counts.remove(groupOf(key)));
            if (!hasAny(wave.origin())) {
                lastOnlyStored.remove(wave.origin());
            }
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

package org.crosswalk.upgrade;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.StoredRow.Fact;
import org.crosswalk.upgrade.StoredRow.Kind;

/** Reads a row's record of formats 6 to 9, up to its ends. Each derivation says only how it differs from the one before. */
final class RowOfFormatSix {
    // What a derivation has of its own.
    private static final int STAMPS = 1;
    private static final int KIND = 2;
    private static final int SHARED = 4;
    private static final int ECHO = 8;
    private static final int ROUTE = 16;
    private static final int PARENT = 32;
    private static final int STATE = 64;
    private static final int NEEDS = 128;
    private static final int PLACED = 256;
    private static final int INTRODUCES = 512;
    private static final int ORIGIN_ROW = 1024;
    private static final int LIVES = 2048;
    private static final int CONTRIBUTORS = 4096;
    private static final int AGES = 8192;
    private static final int INSERTED = 16384;

    // The flags of its fact. The first are those of a default, a stopgap, a failure and a recalled value.
    private static final int NOT_ENTERED = 1 | 4 | 64 | 4096;
    private static final int PATCH = 8;
    private static final int ERASURE = 16;

    private static final int RECENT_STAMPS = 16;
    /** Beside the state of an end: one more stamp follows. */
    private static final int LAST_BIRTH = 128;

    private record Derivation(Fact fact, long[] tokens, List<Value> spelling) {}

    /** Of a token's ends only the highest version counts, but version 0 is final. */
    private record End(long version, OldStamp time) {}

    private final Decoder in;
    private final OldStamp[] recent = new OldStamp[RECENT_STAMPS];
    private final TokensOfFormatSix tokens;
    private int stamps;

    // Of the last derivation.
    private OldStamp source = new OldStamp(0, 0);
    private long born;
    private int flags;
    private long[] shared = {};
    private long[] own = {};
    private long token;
    private long echo;
    private List<Integer> route = List.of();
    private boolean isOfParent;

    private RowOfFormatSix(byte[] record) {
        in = new Decoder(record);
        tokens = new TokensOfFormatSix(in);
    }

    static StoredRow read(byte[] record) {
        return new RowOfFormatSix(record).row();
    }

    private StoredRow row() {
        List<Value> shown = (in.octet() & 1) != 0 ? in.values() : null;
        List<Derivation> derivations = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            Derivation next = derivation();
            if (!isOfParent) {
                derivations.add(next);
            }
        }
        Map<Long, OldStamp> ended = ended();
        List<Fact> facts = new ArrayList<>();
        List<List<Value>> spellings = new ArrayList<>();
        for (Derivation each : derivations) {
            facts.add(Arrays.stream(each.tokens)
                    .mapToObj(ended::get)
                    .filter(Objects::nonNull)
                    .min(Comparator.comparingLong(OldStamp::clock))
                    .map(each.fact::ended)
                    .orElse(each.fact));
            if ((shown == null ? each.fact : facts.getLast()).isInsert()) {
                spellings.add(each.spelling);
            }
        }
        return new StoredRow(shown, facts, spellings.contains(List.<Value>of()) ? List.of() : spellings);
    }

    private Derivation derivation() {
        int has = in.integer();
        int column = in.integer() - 1;
        Value value = in.value();
        if ((has & STAMPS) != 0) {
            source = stamp();
            stamp();
            born = time().clock();
        }
        skipIf(has & ORIGIN_ROW, in::fixed64);
        if ((has & KIND) != 0) {
            flags = in.integer();
            in.integer();
            in.integer();
        }
        skipIf(has & CONTRIBUTORS, () -> List.of(in.list(this::stamp), in.list(in::fixed32)));
        skipIf(has & AGES, this::ages);
        readWitness(has);
        if ((has & ROUTE) != 0) {
            route = in.list(in::fixed32);
        }
        isOfParent = (has & PARENT) != 0 ? !keyOfRow().isEmpty() : isOfParent;
        skipIf(has & STATE, () -> List.of(in.integer(), in.fixed32(), in.integer()));
        List<Value> spelling = (has & PLACED) != 0 ? keyOfRow() : List.of();
        value = (has & PLACED) != 0 ? in.value() : value;
        skipIf(has & INTRODUCES, in::integer);
        skipIf(has & INSERTED, this::stamp);
        skipIf(has & LIVES, () -> in.list(this::stamp));
        return new Derivation(
                new Fact(column, value, kind(), source, Math.max(source.clock(), born), route, true),
                Longs.concat(shared, own, new long[] {token}),
                spelling);
    }

    private void readWitness(int has) {
        shared = (has & SHARED) != 0 ? tokens.read(shared) : shared;
        if ((has & NEEDS) != 0) {
            skipNeeds();
        }
        token = tokens.read(token);
        own = tokens.read(own);
        echo = (has & ECHO) != 0 ? tokens.read(echo) : echo;
    }

    private Kind kind() {
        if ((flags & NOT_ENTERED) != 0) {
            return Kind.OTHER;
        }
        return (flags & ERASURE) != 0 ? Kind.ERASURE : (flags & PATCH) != 0 ? Kind.CORRECTION : Kind.VALUE;
    }

    private Map<Long, OldStamp> ended() {
        Map<Long, OldStamp> ended = new HashMap<>();
        Map<Long, End> latest = new HashMap<>();
        for (int left = in.count(); left > 0; left--) {
            long of = in.fixed64();
            End end = end();
            if (end.version == 0) {
                ended.put(of, end.time);
            } else {
                latest.merge(of, end, BinaryOperator.maxBy(Comparator.comparingLong(End::version)));
            }
        }
        Maps.filterValues(latest, end -> end.time.clock() != Long.MAX_VALUE)
                .forEach((of, end) -> ended.putIfAbsent(of, end.time));
        return ended;
    }

    private End end() {
        long version = in.number();
        int state = in.octet();
        if (version == 0) {
            in.fixed64();
        } else {
            in.fixed32();
            in.flag();
        }
        OldStamp time = time();
        stamp();
        skipNeeds();
        skipIf(state & LAST_BIRTH, this::stamp);
        return new End(version, time);
    }

    private static void skipIf(int bit, Supplier<?> part) {
        if (bit != 0) {
            var _ = part.get();
        }
    }

    private List<?> ages() {
        skipIf(in.octet(), () -> OldStamp.read(in));
        return in.list(() -> List.of(in.list(in::integer), OldStamp.read(in)));
    }

    /** Empty if there is none. */
    private List<Value> keyOfRow() {
        if (in.octet() == 0) {
            return List.of();
        }
        in.octet();
        in.fixed32();
        return in.values();
    }

    private void skipNeeds() {
        for (int place = in.octet(); place <= RECENT_STAMPS; place = in.octet()) {
            stampAt(place);
        }
    }

    private OldStamp time() {
        OldStamp stamp = stamp();
        in.integer();
        return stamp;
    }

    private OldStamp stamp() {
        return stampAt(in.octet());
    }

    private OldStamp stampAt(int place) {
        if (place < RECENT_STAMPS) {
            return requireNonNull(recent[place]);
        }
        OldStamp stamp = OldStamp.read(in);
        recent[stamps++ % RECENT_STAMPS] = stamp;
        return stamp;
    }
}

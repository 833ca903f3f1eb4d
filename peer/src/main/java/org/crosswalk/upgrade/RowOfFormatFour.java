package org.crosswalk.upgrade;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.StoredRow.Fact;
import org.crosswalk.upgrade.StoredRow.Kind;

/** Reads a row's record of format 4, up to its ends. Most parts are in full the first time, and then say how many new ones ago that was. */
final class RowOfFormatFour {
    private static final int RECENT_WITNESSES = 4;

    // The kinds of an entry, and its flags.
    private static final int VALUE = 0;
    private static final int FIRST_MARKER = 3;
    private static final int ERASE = 4;
    private static final int PATCH = 32;
    private static final int CONVERTED = 64;

    private record Entry(int column, Value value, Kind kind, OldStamp source) {}

    /** It ends with the first token of its witness that is closed. */
    private record Advert(Fact fact, OldStamp born, Set<Long> witness) {}

    private final Decoder in;
    private final List<OldStamp> stamps = new ArrayList<>();
    private final List<Integer> ids = new ArrayList<>();
    private final List<Value> placeholders = new ArrayList<>();
    private final List<Entry> entries = new ArrayList<>();
    private final List<List<Integer>> routes = new ArrayList<>();
    private final List<Boolean> gates = new ArrayList<>();
    private final List<SortedSet<Long>> witnesses = new ArrayList<>();
    private final List<Long> lastTokens = new ArrayList<>();
    private int series = -1;

    private RowOfFormatFour(Decoder in) {
        this.in = in;
    }

    static StoredRow read(byte[] record) {
        Decoder in = new Decoder(record);
        List<Value> shown = in.values();
        in.flag();
        in.list(in::fixed32);
        if (in.number() > 0) {
            OldStamp.read(in);
            OldStamp.read(in);
        }
        return new StoredRow(shown.isEmpty() ? null : shown, new RowOfFormatFour(in).facts());
    }

    private List<Fact> facts() {
        List<Advert> adverts = in.list(this::advert);
        Map<Long, Long> closedAt = new HashMap<>();
        for (int left = in.count(); left > 0; left--) {
            closedAt.merge(token(), time().clock(), Math::min);
            skipGate();
            in.flag();
        }
        return adverts.stream()
                .map(advert -> hasEnded(advert, closedAt) ? advert.fact.ended(null) : advert.fact)
                .toList();
    }

    /** An erasure that came through a filter rested on the row that it took away, and so ended in its own transaction. */
    private static boolean hasEnded(Advert advert, Map<Long, Long> closedAt) {
        return advert.witness.stream()
                .map(closedAt::get)
                .filter(Objects::nonNull)
                .min(Long::compare)
                .filter(clock -> advert.fact.kind() != Kind.ERASURE || clock != advert.born.clock())
                .isPresent();
    }

    private Advert advert() {
        Entry entry = repeated(entries, this::entry);
        OldStamp born = time();
        in.octet();
        Set<Long> witness = witness();
        List<Integer> route = repeated(routes, () -> in.list(this::id));
        skipGate();
        long clock = Math.max(entry.source.clock(), born.clock());
        return new Advert(
                new Fact(entry.column, entry.value, entry.kind, entry.source, clock, route, true), born, witness);
    }

    private Entry entry() {
        int column = in.integer() - 1;
        int flags = in.octet();
        int kind = flags & 7;
        int tag = in.octet();
        Value value = tag == Encoder.PLACEHOLDER ? repeated(placeholders, () -> in.value(tag)) : in.value(tag);
        if ((flags & CONVERTED) != 0) {
            in.integer();
            in.integer();
        }
        OldStamp source = stamp();
        if (kind >= FIRST_MARKER) {
            stamp();
        }
        Kind entered = (flags & PATCH) != 0 ? Kind.CORRECTION : Kind.VALUE;
        return new Entry(column, value, kind == VALUE ? entered : kind == ERASE ? Kind.ERASURE : Kind.OTHER, source);
    }

    private OldStamp time() {
        OldStamp stamp = stamp();
        if (in.number() % 2 != 0) {
            in.number();
        }
        return stamp;
    }

    private void skipGate() {
        repeated(gates, () -> {
            if ((in.octet() & 1) == 0) {
                stamp();
                in.list(this::stamp);
                in.list(() -> id() + in.number());
            }
            return true;
        });
    }

    /** It is in full, or a step from the last of its series. */
    private long token() {
        long head = in.number();
        if (head == 0) {
            series = lastTokens.size();
            lastTokens.add(in.fixed64());
        } else {
            boolean isSameSeries = (head & 1) != 0;
            series = isSameSeries ? series : Math.toIntExact(head >>> 1) - 1;
            long step = isSameSeries ? (head >>> 2) ^ -((head >>> 1) & 1) : in.signed();
            lastTokens.set(series, lastTokens.get(series) + step);
        }
        return lastTokens.get(series);
    }

    /** It names a recent one, has a bit for each token of that, and adds some. */
    private SortedSet<Long> witness() {
        int head = in.integer();
        int back = head % (RECENT_WITNESSES + 1);
        SortedSet<Long> witness = new TreeSet<>();
        List<Long> base = back == 0 ? List.of() : List.copyOf(witnesses.get(witnesses.size() - back));
        for (int i = 0, bits = 0; i < base.size(); i++, bits >>= 1) {
            bits = i % Byte.SIZE == 0 ? in.octet() : bits;
            if ((bits & 1) != 0) {
                witness.add(base.get(i));
            }
        }
        for (int left = in.within(head / (RECENT_WITNESSES + 1)); left > 0; left--) {
            witness.add(token());
        }
        witnesses.add(witness);
        return witness;
    }

    private OldStamp stamp() {
        return repeated(stamps, () -> new OldStamp(in.fixed64(), id()));
    }

    private int id() {
        return repeated(ids, in::fixed32);
    }

    private <T> T repeated(List<T> seen, Supplier<T> inFull) {
        int back = in.integer();
        if (back == 0) {
            seen.add(inFull.get());
        }
        return seen.get(seen.size() - Math.max(back, 1));
    }
}

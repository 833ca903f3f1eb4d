package org.crosswalk.upgrade;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** Decodes the parts of one record. Most are in full the first time, and after that say how many new ones ago that was. */
final class OldReader {
    private static final OldEntry.Kind[] KINDS = OldEntry.Kind.values();
    private static final int RECENT_WITNESSES = 4;

    private final Decoder in;
    private final List<Stamp> stamps = new ArrayList<>();
    private final List<Integer> ids = new ArrayList<>();
    private final List<Value> placeholders = new ArrayList<>();
    private final List<OldEntry> entries = new ArrayList<>();
    private final List<List<Integer>> routes = new ArrayList<>();
    private final List<Boolean> gates = new ArrayList<>();
    private final List<SortedSet<Long>> witnesses = new ArrayList<>();
    private final List<Long> lastTokens = new ArrayList<>();
    private int series = -1;

    OldReader(Decoder in) {
        this.in = in;
    }

    OldEntry entry() {
        int column = in.integer() - 1;
        int flags = in.octet();
        OldEntry.Kind kind = KINDS[flags & 7];
        int tag = in.octet();
        Value value = tag == Encoder.PLACEHOLDER ? repeated(placeholders, () -> in.value(tag)) : in.value(tag);
        int conversions = (flags & 64) == 0 ? 0 : in.integer();
        int depth = (flags & 64) == 0 ? 0 : in.integer();
        Stamp source = stamp();
        Stamp target = kind.isMarker() ? stamp() : Stamp.FIRST;
        return new OldEntry(column, kind, value, source, target, conversions, depth, (flags & 32) != 0, flags >> 3 & 3);
    }

    OldEntry repeatedEntry() {
        return repeated(entries, this::entry);
    }

    /** The transaction of a time. */
    Stamp time() {
        Stamp stamp = stamp();
        if (in.number() % 2 != 0) {
            in.number();
        }
        return stamp;
    }

    List<Integer> route() {
        return repeated(routes, () -> in.list(this::id));
    }

    /** Whether what is behind a gate showed. */
    boolean gate() {
        return repeated(gates, () -> {
            int flags = in.octet();
            if ((flags & 1) == 0) {
                stamp();
                in.list(this::stamp);
                in.list(() -> id() + in.number());
            }
            return (flags & 5) != 0;
        });
    }

    /** It is in full, or a step from the last of its series. */
    long token() {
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
    SortedSet<Long> witness() {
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

    private Stamp stamp() {
        return repeated(stamps, () -> new Stamp(in.fixed64(), id()));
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

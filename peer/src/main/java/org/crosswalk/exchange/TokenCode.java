package org.crosswalk.exchange;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * Writes or reads the tokens of one record. A peer numbers its tokens, so each is written as a step from the last of its
 * <em>series</em>. Derivations that follow each other differ in little, so a witness is written as a change to a recent one.
 */
final class TokenCode {
    private static final int SERIES_BITS = 24;
    private static final int RECENT = 4;

    private final TokenMap series = new TokenMap(2);
    private long[] lastOfSeries = new long[4];
    private int count;
    private int current = -1;

    private final long[][] recent = new long[RECENT][];
    private int witnesses;

    void write(long token, Encoder out) {
        int of = current >= 0 && lastOfSeries[current] >>> SERIES_BITS == token >>> SERIES_BITS
                ? current
                : series.get(token >>> SERIES_BITS);
        if (of == TokenMap.ABSENT) {
            out.octet(0).fixed64(token);
            series.put(token >>> SERIES_BITS, count);
            note(count, token);
            return;
        }
        long step = token - lastOfSeries[of];
        if (of == current) {
            out.number((step << 1 ^ step >> 63) << 1 | 1);
        } else {
            out.number(of + 1L << 1).signed(step);
        }
        note(of, token);
    }

    long read(Decoder in) {
        long head = in.number();
        if (head == 0) {
            return note(count, in.fixed64());
        }
        boolean isCurrent = (head & 1) != 0;
        int of = isCurrent ? current : Math.toIntExact(head >>> 1) - 1;
        checkArgument(of >= 0 && of < count, "a token of no series");
        return note(of, lastOfSeries[of] + (isCurrent ? head >>> 2 ^ -(head >>> 1 & 1) : in.signed()));
    }

    /** Which recent witness it starts from, how many tokens that lacks, a bit for each that it has, and those that it lacks. */
    void writeWitness(long[] witness, Encoder out) {
        int back = 0;
        int most = 0;
        for (int i = 1; i <= Math.min(RECENT, witnesses) && 4 * most < 3 * witness.length; i++) {
            int shared = Tokens.shared(witness, recent(i));
            back = shared > most ? i : back;
            most = Math.max(shared, most);
        }
        long[] base = recent(back);
        out.number((long) (witness.length - most) * (RECENT + 1) + back);
        for (int i = 0, at = 0, bits = 0; i < base.length; i++) {
            at = skipTo(base[i], witness, at);
            bits |= at < witness.length && witness[at] == base[i] ? 1 << i % Byte.SIZE : 0;
            if (i % Byte.SIZE == Byte.SIZE - 1 || i == base.length - 1) {
                out.octet(bits);
                bits = 0;
            }
        }
        for (int i = 0, at = 0; most < witness.length && i < witness.length; i++) {
            at = skipTo(witness[i], base, at);
            if (at == base.length || base[at] != witness[i]) {
                write(witness[i], out);
            }
        }
        remember(witness);
    }

    long[] readWitness(Decoder in) {
        int head = in.integer();
        long[] base = recent(head % (RECENT + 1));
        long[] kept = new long[base.length];
        int size = 0;
        for (int i = 0, bits = 0; i < base.length; i++, bits >>= 1) {
            bits = i % Byte.SIZE == 0 ? in.octet() : bits;
            kept[size] = base[i];
            size += bits & 1;
        }
        long[] added = new long[in.within(head / (RECENT + 1))];
        Arrays.setAll(added, _ -> read(in));
        return remember(Tokens.union(added, size == base.length ? base : Arrays.copyOf(kept, size)));
    }

    private static int skipTo(long token, long[] sorted, int from) {
        int at = from;
        while (at < sorted.length && sorted[at] < token) {
            at++;
        }
        return at;
    }

    private long[] recent(int back) {
        return back == 0 ? Advert.NO_TOKENS : recent[(witnesses - back) % RECENT];
    }

    private long[] remember(long[] witness) {
        recent[witnesses++ % RECENT] = witness;
        return witness;
    }

    private long note(int of, long token) {
        count += of == count ? 1 : 0;
        lastOfSeries = count > lastOfSeries.length ? Arrays.copyOf(lastOfSeries, 2 * count) : lastOfSeries;
        lastOfSeries[of] = token;
        current = of;
        return token;
    }
}

package org.crosswalk.upgrade;

import static java.util.Objects.requireNonNull;

import org.crosswalk.core.store.Decoder;
import org.jspecify.annotations.Nullable;

/** Reads the tokens of one record of formats 6 to 9. Once there has been a long witness, a known token goes by its place. */
final class TokensOfFormatSix {
    private static final int LONG_WITNESS = 8;
    private static final int LONGEST_UNSORTED = 12;
    private static final long COLUMN_MASK = (1 << 12) - 1;
    private static final int PLACE_BITS = 7;
    /** The first byte: a whole token follows; from 1 on, a place and then its column; from here on, a column of the token before. */
    private static final int SAME_WRITE = (1 << PLACE_BITS) + 1;

    private final Decoder in;
    private long @Nullable [] known;

    TokensOfFormatSix(Decoder in) {
        this.in = in;
    }

    long[] read(long[] before) {
        long[] tokens = new long[in.count()];
        known = known == null && tokens.length > LONG_WITNESS ? new long[1 << PLACE_BITS] : known;
        for (int i = 0, beside = 0; i < tokens.length; i++) {
            tokens[i] = read(beside < before.length ? before[beside] : 0);
            beside = i == 0 || tokens.length <= LONGEST_UNSORTED
                    ? beside + 1
                    : after(writeOf(tokens[i]), before, beside);
        }
        return tokens;
    }

    long read(long before) {
        int first = in.octet();
        if (first >= SAME_WRITE) {
            return writeOf(before) | (first - SAME_WRITE);
        } else if (first > 0) {
            return requireNonNull(known)[first - 1] | (in.number() & COLUMN_MASK);
        }
        long token = in.fixed64();
        if (known != null) {
            known[(int) ((writeOf(token) * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - PLACE_BITS))] = writeOf(token);
        }
        return token;
    }

    /** Long witnesses are sorted, so they fall back into step. */
    private static int after(long write, long[] before, int from) {
        int next = from;
        while (next < before.length && writeOf(before[next]) < write) {
            next++;
        }
        return next < before.length && writeOf(before[next]) == write ? next + 1 : next;
    }

    private static long writeOf(long token) {
        return token & ~COLUMN_MASK;
    }
}

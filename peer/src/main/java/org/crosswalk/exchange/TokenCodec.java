package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.jspecify.annotations.Nullable;

/** Writes or reads the tokens of one record. Long witnesses overlap, so once there has been one, a known token goes by its place. */
final class TokenCodec {
    private static final int LONG_WITNESS = 8;
    private static final int PLACES = 128;

    /** The first byte: a whole token follows; from 1 on, a place and then its column; from here on, a column of the token before. */
    private static final int SAME_WRITE = PLACES + 1;

    private long @Nullable [] known;

    void write(Encoder out, long[] tokens, long[] before) {
        out.number(tokens.length);
        expect(tokens.length);
        for (int i = 0, beside = 0; i < tokens.length; beside = next(tokens, i++, before, beside)) {
            write(out, tokens[i], beside < before.length ? before[beside] : 0);
        }
    }

    long[] read(Decoder in, long[] before) {
        long[] tokens = new long[in.count()];
        expect(tokens.length);
        for (int i = 0, beside = 0; i < tokens.length; beside = next(tokens, i++, before, beside)) {
            tokens[i] = read(in, beside < before.length ? before[beside] : 0);
        }
        return tokens;
    }

    void write(Encoder out, long token, long before) {
        int column = (int) (token & Tokens.COLUMN_MASK);
        if (Tokens.writeOf(token) == Tokens.writeOf(before) && SAME_WRITE + column <= 0xff) {
            out.octet(SAME_WRITE + column);
        } else if (known != null && known[place(token)] == Tokens.writeOf(token)) {
            out.octet(place(token) + 1).number(column);
        } else {
            out.octet(0).fixed64(learn(token));
        }
    }

    long read(Decoder in, long before) {
        int first = in.octet();
        if (first >= SAME_WRITE) {
            return Tokens.writeOf(before) | (first - SAME_WRITE);
        }
        return first == 0 ? learn(in.fixed64()) : requireNonNull(known)[first - 1] | (in.number() & Tokens.COLUMN_MASK);
    }

    /** Which of the tokens before to compare the next one with. Long witnesses are sorted, so they fall back into step. */
    private static int next(long[] tokens, int done, long[] before, int beside) {
        if (done == 0 || tokens.length <= Tokens.LONGEST_UNSORTED) {
            return beside + 1;
        }
        int next = beside;
        while (next < before.length && Tokens.writeOf(before[next]) < Tokens.writeOf(tokens[done])) {
            next++;
        }
        return next < before.length && Tokens.writeOf(before[next]) == Tokens.writeOf(tokens[done]) ? next + 1 : next;
    }

    private void expect(int tokens) {
        known = known == null && tokens > LONG_WITNESS ? new long[PLACES] : known;
    }

    private long learn(long token) {
        if (known != null) {
            known[place(token)] = Tokens.writeOf(token);
        }
        return token;
    }

    private static int place(long token) {
        return Tokens.scatter(Tokens.writeOf(token), Integer.numberOfTrailingZeros(PLACES));
    }
}

package org.crosswalk.core.store;

import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Writes keys, records and frames. No encoding is a prefix of another, and fixed-width numbers sort by size. */
public final class Encoder {
    static final int MOST_IN_ONE_BYTE = 255 - Long.BYTES;

    static final int NULL = 0;
    static final int INT = 1;
    static final int REAL = 2;
    static final int DECIMAL = 3;
    static final int TEXT = 4;
    static final int FALSE = 5;
    static final int TRUE = 6;
    static final int DATE = 7;
    static final int TIMESTAMP = 8;
    public static final int PLACEHOLDER = 9;

    private static final int MOST_ROOM_KEPT = 1 << 14;
    private static final int LONGEST_BY_CHARACTERS = 16;

    private byte[] bytes;
    private int size;

    /** If it is set, cells have their long texts there. */
    public @Nullable LongTexts texts;

    public Encoder() {
        this(64);
    }

    public Encoder(int expectedBytes) {
        bytes = new byte[expectedBytes];
    }

    public Encoder octet(int octet) {
        reserve(1);
        bytes[size++] = (byte) octet;
        return this;
    }

    public Encoder flag(boolean flag) {
        return octet(flag ? 1 : 0);
    }

    public Encoder fixed32(int number) {
        reserve(Integer.BYTES);
        int at = size;
        bytes[at] = (byte) (number >>> 24);
        bytes[at + 1] = (byte) (number >>> 16);
        bytes[at + 2] = (byte) (number >>> 8);
        bytes[at + 3] = (byte) number;
        size = at + Integer.BYTES;
        return this;
    }

    public Encoder fixed64(long number) {
        return fixed32((int) (number >>> 32)).fixed32((int) number);
    }

    /** Short for small numbers that are not negative. */
    public Encoder number(long number) {
        return (number & ~0x7fL) == 0 ? octet((int) number) : largeNumber(number);
    }

    private Encoder largeNumber(long number) {
        reserve(10);
        long rest = number;
        for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
            bytes[size++] = (byte) (rest | 0x80);
        }
        bytes[size++] = (byte) rest;
        return this;
    }

    public Encoder signed(long number) {
        return number((number << 1) ^ (number >> 63));
    }

    /** Without a length, so only for the end of a key or record. */
    public Encoder raw(byte[] more) {
        reserve(more.length);
        System.arraycopy(more, 0, bytes, size, more.length);
        size += more.length;
        return this;
    }

    public Encoder raw(Encoder more) {
        reserve(more.size);
        System.arraycopy(more.bytes, 0, bytes, size, more.size);
        size += more.size;
        return this;
    }

    public Encoder bytes(byte[] more) {
        return number(more.length).raw(more);
    }

    public Encoder text(String text) {
        return addsAsShortAscii(text) ? this : bytes(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Most keys are such texts, and are spared a copy. */
    private boolean addsAsShortAscii(String text) {
        int length = text.length();
        if (length > LONGEST_BY_CHARACTERS) {
            return false;
        }
        reserve(1 + length);
        byte[] out = bytes;
        int start = size + 1;
        for (int i = 0; i < length; i++) {
            char character = text.charAt(i);
            if (character >= 0x80) {
                return false;
            }
            out[start + i] = (byte) character;
        }
        out[size] = (byte) length;
        size = start + length;
        return true;
    }

    @SuppressWarnings("JavaLocalDateTimeGetNano") // The seconds are those of the epoch.
    public Encoder value(Value value) {
        // The first compiler makes a slow thing of a switch on types.
        if (value instanceof Value.Text text) {
            return octet(TEXT).text(text.value());
        } else if (value instanceof Value.Int number) {
            return octet(INT).signed(number.value());
        }
        return switch (value) {
            case Value.Null _ -> octet(NULL);
            case Value.Int v -> octet(INT).signed(v.value());
            case Value.Real v -> octet(REAL).fixed64(Double.doubleToLongBits(v.value()));
            case Value.Decimal v ->
                octet(DECIMAL)
                        .signed(v.value().scale())
                        .bytes(v.value().unscaledValue().toByteArray());
            case Value.Text v -> octet(TEXT).text(v.value());
            case Value.Bool v -> octet(v.value() ? TRUE : FALSE);
            case Value.Date v -> octet(DATE).signed(v.value().toEpochDay());
            case Value.Timestamp v ->
                octet(TIMESTAMP)
                        .signed(v.value().toEpochSecond(ZoneOffset.UTC))
                        .number(v.value().getNano());
            case Value.Placeholder v -> octet(PLACEHOLDER).fixed64(v.high()).fixed64(v.low());
        };
    }

    /** Without a count, so that the first values of a key encode to a prefix of it. */
    public Encoder tuple(List<Value> values) {
        for (int i = 0, count = values.size(); i < count; i++) {
            value(values.get(i));
        }
        return this;
    }

    public Encoder values(List<Value> values) {
        return number(values.size()).tuple(values);
    }

    public <T> Encoder list(Collection<T> items, Consumer<T> each) {
        number(items.size());
        items.forEach(each);
        return this;
    }

    /** The bytes sort as the taus do, and none is the beginning of another. A stamp of today takes 10 to 13. */
    public Encoder tau(Tau tau) {
        return ordered(tau.clock()).ordered(tau.origin()).ordered(tau.round());
    }

    /** As a difference, which takes one byte within a transaction's first 64 rounds. */
    public Encoder tau(Tau tau, Tau near) {
        number((long) tau.round() << 1 | (tau.isOfSameTxn(near) ? 0 : 1));
        return tau.isOfSameTxn(near) ? this : stamp(tau, near);
    }

    /** As a difference, and without its round. A clock is written plain if that is shorter. */
    public Encoder stamp(Tau stamp, Tau near) {
        long difference = stamp.clock() - near.clock();
        boolean isPlain = stamp.clock() < Math.abs(difference);
        return number((long) stamp.origin() << 1 | (isPlain ? 1 : 0)).signed(isPlain ? stamp.clock() : difference);
    }

    public Encoder taus(Tau[] taus) {
        return list(Arrays.asList(taus), this::tau);
    }

    /** A small number is one byte. Any other is a byte for its length, and then its own. */
    private Encoder ordered(long number) {
        if (number <= MOST_IN_ONE_BYTE) {
            return octet((int) number);
        }
        int length = Long.BYTES - Long.numberOfLeadingZeros(number) / 8;
        octet(MOST_IN_ONE_BYTE + length).reserve(length);
        while (length > 0) {
            bytes[size++] = (byte) (number >>> (8 * --length));
        }
        return this;
    }

    /** Begins again, with the room that it has unless that is much. */
    public Encoder clear() {
        bytes = bytes.length > MOST_ROOM_KEPT ? new byte[MOST_ROOM_KEPT] : bytes;
        size = 0;
        return this;
    }

    public int size() {
        return size;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    private void reserve(int more) {
        if (size + more > bytes.length) {
            grow(more);
        }
    }

    /** Apart, so that the first compiler inlines the rest. */
    private void grow(int more) {
        bytes = Arrays.copyOf(bytes, Math.max(size + more, 2 * bytes.length));
    }
}

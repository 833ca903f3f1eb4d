package org.crosswalk.core.store;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Reads what an {@link Encoder} wrote. Malformed input ends in a runtime exception, never in a huge allocation. */
public final class Decoder {
    private static final Value FALSE = new Value.Bool(false);
    private static final Value TRUE = new Value.Bool(true);

    /** A mapping can repeat one long text in very many rows, and the heap has it once. */
    private static final Interner<String> LONG_TEXTS = Interners.newWeakInterner();

    private static final int SHORTEST_SHARED_TEXT = 1_024;

    private final byte[] bytes;
    private int position;

    /** See {@link Encoder#texts}. */
    public @Nullable LongTexts texts;

    public Decoder(byte[] bytes, @Nullable LongTexts texts) {
        this(bytes, 0);
        this.texts = texts;
    }

    public Decoder(byte[] bytes) {
        this(bytes, 0);
    }

    public Decoder(byte[] bytes, int position) {
        this.bytes = bytes;
        this.position = position;
    }

    /** Reads a key from just after its key space. */
    public static Decoder ofKey(byte[] key) {
        return new Decoder(key, 1);
    }

    public boolean hasMore() {
        return position < bytes.length;
    }

    public int position() {
        return position;
    }

    public int octet() {
        return bytes[position++] & 0xff;
    }

    public boolean flag() {
        return octet() != 0;
    }

    public int fixed32() {
        int at = position;
        position = at + Integer.BYTES;
        return bytes[at] << 24 | (bytes[at + 1] & 0xff) << 16 | (bytes[at + 2] & 0xff) << 8 | (bytes[at + 3] & 0xff);
    }

    public long fixed64() {
        return (long) fixed32() << 32 | Integer.toUnsignedLong(fixed32());
    }

    public Tau tau() {
        return new Tau(ordered(), (int) ordered(), (int) ordered());
    }

    public Tau tau(Tau near) {
        long head = number();
        return ((head & 1) == 0 ? near : stamp(near)).inRound((int) (head >> 1));
    }

    public Tau stamp(Tau near) {
        long head = number();
        return Tau.stamp(((head & 1) == 0 ? near.clock() : 0) + signed(), (int) (head >> 1));
    }

    public Tau[] taus() {
        return list(this::tau).toArray(new Tau[0]);
    }

    private long ordered() {
        int head = octet();
        long number = head <= Encoder.MOST_IN_ONE_BYTE ? head : 0;
        for (int left = head - Encoder.MOST_IN_ONE_BYTE; left > 0; left--) {
            number = number << 8 | octet();
        }
        return number;
    }

    public long number() {
        long number = 0;
        for (int shift = 0; ; shift += 7) {
            byte part = bytes[position++];
            number |= (part & 0x7fL) << shift;
            if (part >= 0) {
                return number;
            }
        }
    }

    public int integer() {
        return Math.toIntExact(number());
    }

    public long signed() {
        long folded = number();
        return (folded >>> 1) ^ -(folded & 1);
    }

    /** The number of things that follow, each of which takes a byte at least. */
    public int count() {
        return within(number());
    }

    /** The same for a number that has been read. */
    public int within(long count) {
        if (count < 0 || count > bytes.length - position) {
            throw new IllegalArgumentException("a count of " + count + " runs past the end");
        }
        return (int) count;
    }

    public byte[] bytes() {
        int length = count();
        position += length;
        return Arrays.copyOfRange(bytes, position - length, position);
    }

    public String text() {
        int length = count();
        position += length;
        return new String(bytes, position - length, length, StandardCharsets.UTF_8);
    }

    private static String shared(String text) {
        return text.length() < SHORTEST_SHARED_TEXT ? text : LONG_TEXTS.intern(text);
    }

    public Value value() {
        return value(octet());
    }

    /** The value whose first byte has been read. */
    public Value value(int tag) {
        return switch (tag) {
            case Encoder.NULL -> Value.NULL;
            case Encoder.INT -> new Value.Int(signed());
            case Encoder.REAL -> new Value.Real(Double.longBitsToDouble(fixed64()));
            case Encoder.DECIMAL -> {
                int scale = Math.toIntExact(signed());
                yield new Value.Decimal(new BigDecimal(new BigInteger(bytes()), scale));
            }
            case Encoder.TEXT -> new Value.Text(shared(text()));
            case Encoder.FALSE -> FALSE;
            case Encoder.TRUE -> TRUE;
            case Encoder.DATE -> new Value.Date(LocalDate.ofEpochDay(signed()));
            case Encoder.TIMESTAMP ->
                new Value.Timestamp(LocalDateTime.ofEpochSecond(signed(), integer(), ZoneOffset.UTC));
            case Encoder.PLACEHOLDER -> new Value.Placeholder(fixed64(), fixed64());
            default -> throw new IllegalArgumentException("no value has the tag " + tag);
        };
    }

    /** The values up to the end. */
    public List<Value> tuple() {
        List<Value> values = new ArrayList<>(4);
        while (hasMore()) {
            values.add(value());
        }
        return List.copyOf(values);
    }

    public List<Value> values() {
        return values(count());
    }

    public List<Value> values(int count) {
        Value[] values = new Value[count];
        for (int i = 0; i < values.length; i++) {
            values[i] = value();
        }
        return List.of(values);
    }

    public <T> List<T> list(Supplier<T> each) {
        int count = count();
        List<T> items = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            items.add(each.get());
        }
        return items;
    }
}

package org.crosswalk.host.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes each value after its parts, and at the end the offset of the last. Equal values other than records are written once. */
public final class ArchiveWriter {
    private final ByteArrayOutputStream out = new ByteArrayOutputStream();
    private final IdentityHashMap<Object, Integer> byIdentity = new IdentityHashMap<>();
    private final Map<ByteBuffer, Integer> byBytes = new HashMap<>();
    private final Map<Class<?>, List<Method>> accessors = new HashMap<>();

    private ArchiveWriter() {}

    public static byte[] write(Record root) {
        ArchiveWriter writer = new ArchiveWriter();
        writer.out.writeBytes(Ints.toByteArray(writer.offsetOf(root)));
        return writer.out.toByteArray();
    }

    private int offsetOf(@Nullable Object value) {
        boolean isShared = value instanceof Record || value instanceof BitSet;
        if (isShared && byIdentity.get(value) instanceof Integer known) {
            return known;
        }
        ByteBuffer bytes = encode(value).rewind();
        int offset = value instanceof Record ? append(bytes) : byBytes.computeIfAbsent(bytes, this::append);
        if (isShared) {
            byIdentity.put(value, offset);
        }
        return offset;
    }

    private int append(ByteBuffer bytes) {
        byte[] all = new byte[bytes.capacity()];
        bytes.get(0, all);
        out.writeBytes(all);
        return out.size() - all.length;
    }

    private ByteBuffer encode(@Nullable Object value) {
        return switch (value) {
            case null -> ints(Kind.NULL);
            case int[] numbers -> ints(Kind.INTS, numbers);
            case Integer _ -> text(Kind.INTEGER, value);
            case List<?> list -> parts(Kind.LIST, list);
            case Record record -> parts(Kind.RECORD, partsOf(record));
            case String _ -> text(Kind.TEXT, value);
            case Boolean _ -> text(Kind.BOOLEAN, value);
            case Long _ -> text(Kind.LONG, value);
            case Double _ -> text(Kind.DOUBLE, value);
            case BigDecimal _ -> text(Kind.DECIMAL, value);
            case LocalDate _ -> text(Kind.DATE, value);
            case LocalDateTime _ -> text(Kind.TIMESTAMP, value);
            case BitSet bits
            when bits.cardinality() < bits.length() / Integer.SIZE ->
                ints(Kind.FEW_BITS, bits.stream().toArray());
            case BitSet bits -> bytes(Kind.BITS, bits.toByteArray());
            case ImmutableIntArray numbers -> ints(Kind.IMMUTABLE_INTS, numbers.toArray());
            case Set<?> set -> parts(Kind.SET, set);
            case Map<?, ?> map ->
                parts(
                        Kind.MAP,
                        map.entrySet().stream()
                                .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
                                .toList());
            case Enum<?> constant ->
                parts(Kind.ENUM, List.of(constant.getDeclaringClass().getName(), constant.name()));
            default -> throw new IllegalArgumentException("an archive cannot hold a " + value.getClass());
        };
    }

    private List<@Nullable Object> partsOf(Record record) {
        List<@Nullable Object> parts = new ArrayList<>();
        parts.add(record.getClass().getName());
        try {
            for (Method accessor : accessors.computeIfAbsent(record.getClass(), ArchiveWriter::accessorsOf)) {
                parts.add(accessor.invoke(record));
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
        return parts;
    }

    private static List<Method> accessorsOf(Class<?> type) {
        List<Method> all = Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getAccessor)
                .toList();
        all.forEach(accessor -> accessor.setAccessible(true));
        return all;
    }

    private ByteBuffer parts(Kind kind, Collection<?> parts) {
        int[] offsets = new int[parts.size()];
        int next = 0;
        for (Object part : parts) {
            offsets[next++] = offsetOf(part);
        }
        return ints(kind, offsets);
    }

    private static ByteBuffer text(Kind kind, Object value) {
        return bytes(kind, value.toString().getBytes(UTF_8));
    }

    private static ByteBuffer bytes(Kind kind, byte[] bytes) {
        return begin(kind, bytes.length, Byte.BYTES).put(bytes);
    }

    private static ByteBuffer ints(Kind kind, int... numbers) {
        ByteBuffer bytes = begin(kind, numbers.length, Integer.BYTES);
        bytes.asIntBuffer().put(numbers);
        return bytes;
    }

    private static ByteBuffer begin(Kind kind, int count, int width) {
        return ByteBuffer.allocate(ArchiveReader.HEADER + count * width)
                .put((byte) Kind.ALL.indexOf(kind))
                .putInt(count);
    }
}

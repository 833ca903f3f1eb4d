package org.crosswalk.host.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableIntArray;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ArchiveWriter} wrote. The items of a long list are read when they are first asked for, by any thread. */
public final class ArchiveReader {
    /** A kind and a count. */
    static final int HEADER = 1 + Integer.BYTES;

    private static final int LONG_LIST = 100;

    private final ByteBuffer bytes;
    /** By offset. Arrays are not kept, since they are many, and quick to read again. */
    private final Map<Integer, Object> known = new HashMap<>();

    private final Map<Class<?>, Constructor<?>> constructors = new HashMap<>();

    /** The bytes must not change. */
    public ArchiveReader(ByteBuffer bytes) {
        this.bytes = bytes;
    }

    public <T> T root(Class<T> type) {
        return type.cast(requireNonNull(at(bytes.getInt(bytes.limit() - Integer.BYTES))));
    }

    /** How many values have been read and kept so far. */
    public synchronized int valuesKept() {
        return known.size();
    }

    private @Nullable Object at(int offset) {
        Kind kind = Kind.ALL.get(bytes.get(offset));
        return kind == Kind.NULL ? null : kind == Kind.INTS ? ints(offset) : kept(kind, offset);
    }

    private synchronized Object kept(Kind kind, int offset) {
        Object value = known.get(offset);
        if (value == null) {
            try {
                value = decode(kind, offset);
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("an archive does not fit this build", e);
            }
            known.put(offset, value);
        }
        return value;
    }

    private Object decode(Kind kind, int offset) throws ReflectiveOperationException {
        return switch (kind) {
            case NULL, INTS -> throw new IllegalArgumentException(kind + " is not kept");
            case TEXT -> text(offset);
            case BOOLEAN -> Boolean.valueOf(text(offset));
            case INTEGER -> Integer.valueOf(text(offset));
            case LONG -> Long.valueOf(text(offset));
            case DOUBLE -> Double.valueOf(text(offset));
            case DECIMAL -> new BigDecimal(text(offset));
            case DATE -> LocalDate.parse(text(offset));
            case TIMESTAMP -> LocalDateTime.parse(text(offset));
            case BITS -> BitSet.valueOf(bytes(offset));
            case FEW_BITS -> IntStream.of(ints(offset)).collect(BitSet::new, BitSet::set, BitSet::or);
            case IMMUTABLE_INTS -> ImmutableIntArray.copyOf(ints(offset));
            case LIST -> count(offset) < LONG_LIST ? parts(offset).stream().toList() : new LongList(offset);
            case SET -> Collections.unmodifiableSet(new LinkedHashSet<>(parts(offset)));
            case MAP -> map(parts(offset));
            case ENUM -> constant(parts(offset));
            case RECORD -> record(parts(offset));
        };
    }

    private int count(int offset) {
        return bytes.getInt(offset + 1);
    }

    private byte[] bytes(int offset) {
        byte[] some = new byte[count(offset)];
        bytes.get(offset + HEADER, some);
        return some;
    }

    private String text(int offset) {
        return new String(bytes(offset), UTF_8);
    }

    private int[] ints(int offset) {
        int[] numbers = new int[count(offset)];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = intAt(offset, i);
        }
        return numbers;
    }

    private int intAt(int offset, int index) {
        return bytes.getInt(offset + HEADER + index * Integer.BYTES);
    }

    private List<@Nullable Object> parts(int offset) {
        List<@Nullable Object> parts = new ArrayList<>(count(offset));
        for (int part : ints(offset)) {
            parts.add(at(part));
        }
        return parts;
    }

    private static Object map(List<@Nullable Object> parts) {
        SequencedMap<Object, Object> map = new LinkedHashMap<>();
        for (int i = 0; i < parts.size(); i += 2) {
            map.put(requireNonNull(parts.get(i)), requireNonNull(parts.get(i + 1)));
        }
        return Collections.unmodifiableSequencedMap(map);
    }

    private static Object constant(List<@Nullable Object> parts) throws ClassNotFoundException {
        return Arrays.stream(classOf(parts).getEnumConstants())
                .filter(constant -> ((Enum<?>) constant).name().equals(parts.getLast()))
                .findFirst()
                .orElseThrow();
    }

    private Object record(List<@Nullable Object> parts) throws ReflectiveOperationException {
        Class<?> type = classOf(parts).asSubclass(Record.class);
        Constructor<?> constructor = constructors.get(type);
        if (constructor == null) {
            constructor = type.getDeclaredConstructor(Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getType)
                    .toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            constructors.put(type, constructor);
        }
        return constructor.newInstance(parts.subList(1, parts.size()).toArray());
    }

    /** Only Crosswalk's own, since a network folder may come from elsewhere. */
    private static Class<?> classOf(List<@Nullable Object> parts) throws ClassNotFoundException {
        if (parts.getFirst() instanceof String name && name.startsWith("org.crosswalk.")) {
            return Class.forName(name, false, ArchiveReader.class.getClassLoader());
        }
        throw new ClassNotFoundException(String.valueOf(parts.getFirst()));
    }

    private final class LongList extends AbstractList<Object> implements RandomAccess {
        private final int offset;
        private final int size;
        private volatile @Nullable AtomicReferenceArray<Object> items;

        LongList(int offset) {
            this.offset = offset;
            size = count(offset);
        }

        @Override
        public Object get(int index) {
            AtomicReferenceArray<Object> read = items;
            if (read != null && read.get(index) instanceof Object item) {
                return item;
            }
            Object item = requireNonNull(at(intAt(offset, Objects.checkIndex(index, size))));
            if (!(item instanceof int[])) {
                read = read == null ? new AtomicReferenceArray<>(size) : read;
                read.set(index, item);
                items = read;
            }
            return item;
        }

        @Override
        public int size() {
            return size;
        }
    }
}

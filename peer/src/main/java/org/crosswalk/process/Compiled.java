package org.crosswalk.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.*;
import java.util.zip.CRC32C;
import org.crosswalk.network.Network;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The definition in force as {@code up} has parsed and checked it, for the peers that it starts. It is a list of distinct values,
 * each of which names its parts by their place. A peer that finds none that fits parses the definition itself.
 */
record Compiled(String digest, long appliedAtMs, Network network, Map<String, String> past) {
    private static final String PROPERTY = "crosswalk.compiled";

    private static final @Nullable Compiled GIVEN = read(System.getProperty(PROPERTY));

    /** Returns the option that gives it to a peer. */
    String write(Path file) throws IOException {
        Writer writer = new Writer();
        writer.place(this);
        byte[] body = writer.out.toBytes();
        Files.write(file, new Encoder(body.length + 8).fixed64(checksum(body, 0)).raw(body).toBytes());
        return "-D" + PROPERTY + "=" + file;
    }

    static @Nullable Compiled of(Applied applied) throws IOException {
        return GIVEN != null && GIVEN.digest.equals(applied.digest()) && GIVEN.appliedAtMs == applied.time().toMillis() ? GIVEN : null;
    }

    private static long checksum(byte[] bytes, int from) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, from, bytes.length - from);
        return checksum.getValue();
    }

    private static final class Writer {
        final Encoder out = new Encoder();
        final Map<Object, Integer> seen = new IdentityHashMap<>();
        final Map<ByteBuffer, Integer> places = new HashMap<>();
        final Map<Class<?>, RecordComponent[]> components = new HashMap<>();

        int place(@Nullable Object value) throws IOException {
            Integer known = seen.get(value);
            if (known != null) {
                return known;
            }
            Encoder one = new Encoder();
            switch (value) {
                case null -> one.octet('0');
                case String text -> one.octet('s').bytes(text.getBytes(UTF_8));
                case Boolean flag -> one.octet('b').flag(flag);
                case Integer number -> one.octet('i').signed(number);
                case Long number -> one.octet('l').fixed64(number);
                case Double number -> one.octet('d').fixed64(Double.doubleToRawLongBits(number));
                case BigDecimal number -> parts(one.octet('n'), List.of(number.toString()));
                case LocalDate date -> parts(one.octet('D'), List.of(date.toString()));
                case LocalDateTime time -> parts(one.octet('T'), List.of(time.toString()));
                case Enum<?> constant -> parts(one.octet('e'), List.of(constant.getDeclaringClass().getName(), constant.ordinal()));
                case List<?> list -> parts(one.octet('L'), list);
                case Set<?> set -> parts(one.octet('S'), set);
                case Map<?, ?> map -> {
                    List<Object> pairs = new ArrayList<>();
                    map.forEach((key, mapped) -> Collections.addAll(pairs, key, mapped));
                    parts(one.octet(map instanceof SortedMap ? 'O' : 'M'), pairs);
                }
                case Record record -> parts(one.octet('R'), fields(record));
                default -> throw new IOException("a definition cannot hold a " + value.getClass());
            }
            byte[] bytes = one.toBytes();
            int next = places.size();
            int place = places.computeIfAbsent(ByteBuffer.wrap(bytes), _ -> next);
            if (place == next) {
                out.raw(bytes);
            }
            seen.put(value, place);
            return place;
        }

        private List<Object> fields(Record record) throws IOException {
            List<Object> fields = new ArrayList<>(List.of(record.getClass().getName()));
            try {
                for (RecordComponent component : components.computeIfAbsent(record.getClass(), Class::getRecordComponents)) {
                    fields.add(component.getAccessor().invoke(record));
                }
            } catch (ReflectiveOperationException e) {
                throw new IOException(e);
            }
            return fields;
        }

        private void parts(Encoder one, Collection<?> parts) throws IOException {
            one.number(parts.size());
            for (Object part : parts) {
                one.number(place(part));
            }
        }
    }

    private static @Nullable Compiled read(@Nullable String file) {
        if (file == null) {
            return null;
        }
        try {
            byte[] bytes = Files.readAllBytes(Path.of(file));
            Decoder in = new Decoder(bytes);
            if (in.fixed64() != checksum(bytes, Long.BYTES)) {
                throw new IOException("it is damaged");
            }
            List<Object> values = new ArrayList<>();
            Map<Object, Constructor<?>> constructors = new HashMap<>();
            while (in.hasMore()) {
                int kind = in.octet();
                values.add(switch (kind) {
                    case '0' -> null;
                    case 's' -> new String(in.bytes(), UTF_8);
                    case 'b' -> in.flag();
                    case 'i' -> (Object) (int) in.signed();
                    case 'l' -> (Object) in.fixed64();
                    case 'd' -> (Object) Double.longBitsToDouble(in.fixed64());
                    default -> {
                        Object[] parts = new Object[in.count()];
                        for (int i = 0; i < parts.length; i++) {
                            parts[i] = values.get(in.integer());
                        }
                        yield make(kind, parts, constructors);
                    }
                });
            }
            return (Compiled) values.getLast();
        } catch (IOException | ReflectiveOperationException | RuntimeException e) {
            System.err.println("cannot use " + file + ": " + e);
            return null;
        }
    }

    private static Object make(int kind, Object[] parts, Map<Object, Constructor<?>> constructors) throws ReflectiveOperationException {
        switch (kind) {
            case 'n': return new BigDecimal((String) parts[0]);
            case 'D': return LocalDate.parse((String) parts[0]);
            case 'T': return LocalDateTime.parse((String) parts[0]);
            case 'e': return type(parts[0]).getEnumConstants()[(Integer) parts[1]];
            case 'L': return List.of(parts);
            case 'S': return Collections.unmodifiableSet(new LinkedHashSet<>(List.of(parts)));
            case 'O': return Collections.unmodifiableSortedMap(fill(new TreeMap<>(), parts));
            case 'M': return Collections.unmodifiableSequencedMap(fill(new LinkedHashMap<>(), parts));
            default:
                if (!constructors.containsKey(parts[0])) {
                    Class<?> type = type(parts[0]);
                    constructors.put(parts[0], type.getDeclaredConstructor(
                            Arrays.stream(type.getRecordComponents()).map(RecordComponent::getType).toArray(Class<?>[]::new)));
                }
                return constructors.get(parts[0]).newInstance(Arrays.copyOfRange(parts, 1, parts.length));
        }
    }

    private static Class<?> type(Object part) throws ClassNotFoundException {
        String name = (String) part;
        if (!name.startsWith("org.crosswalk.network.") && !name.startsWith("org.crosswalk.value.") && !name.equals(Compiled.class.getName())) {
            throw new ClassNotFoundException(name);
        }
        return Class.forName(name);
    }

    private static <M extends Map<Object, Object>> M fill(M map, Object[] pairs) {
        for (int i = 0; i < pairs.length; i += 2) {
            map.put(pairs[i], pairs[i + 1]);
        }
        return map;
    }
}

package org.crosswalk.lab.sim;

import com.google.common.collect.Sets;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.crosswalk.core.boundary.Engine;

/** Counts what an engine keeps in the heap, without asking the collector. */
final class Footprint {
    /** The store and the cache of rows are left out. */
    private static final Pattern FOLLOWED = Pattern.compile(
            "org\\.crosswalk\\.core\\.(aliases|upgrade|engine|admission|delivery|deposits|recovery)\\..*");

    private Footprint() {}

    /** The objects that its layers hold, directly or in collections. */
    static int of(Engine engine) {
        Set<Object> seen = Sets.newIdentityHashSet();
        for (Queue<Object> open = new ArrayDeque<>(List.of(engine)); !open.isEmpty(); ) {
            heldBy(open.remove()).filter(Objects::nonNull).filter(seen::add).forEach(open::add);
        }
        return seen.size();
    }

    private static Stream<?> heldBy(Object owner) {
        if (FOLLOWED.matcher(owner.getClass().getName()).matches()) {
            return Arrays.stream(owner.getClass().getDeclaredFields())
                    .filter(field -> !field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers()))
                    .flatMap(field -> read(field, owner));
        }
        return switch (owner) {
            case Collection<?> all -> all.stream();
            case Map<?, ?> all -> Stream.concat(all.keySet().stream(), all.values().stream());
            case Object[] all -> Arrays.stream(all);
            default -> Stream.of();
        };
    }

    private static Stream<Object> read(Field field, Object owner) {
        try {
            field.setAccessible(true);
            return Stream.ofNullable(field.get(owner));
        } catch (IllegalAccessException e) {
            throw new LinkageError(field.toString(), e);
        }
    }
}

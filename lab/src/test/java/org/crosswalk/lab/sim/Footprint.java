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
import java.util.stream.Stream;
import org.crosswalk.completion.Completion;
import org.crosswalk.engine.Engine;

/** Counts what an engine keeps in the heap, without asking the collector. */
final class Footprint {
    private static final Set<Package> FOLLOWED = Set.of(Engine.class.getPackage(), Completion.class.getPackage());

    private Footprint() {}

    /** The objects that the engine and completion hold, directly or in collections. */
    static int of(Engine engine) {
        Set<Object> seen = Sets.newIdentityHashSet();
        for (Queue<Object> open = new ArrayDeque<>(List.of(engine)); !open.isEmpty(); ) {
            heldBy(open.remove()).filter(Objects::nonNull).filter(seen::add).forEach(open::add);
        }
        return seen.size();
    }

    private static Stream<?> heldBy(Object owner) {
        if (owner.getClass().getPackage() != null
                && FOLLOWED.contains(owner.getClass().getPackage())) {
            return Arrays.stream(owner.getClass().getDeclaredFields())
                    .filter(field -> !field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers()))
                    .flatMap(field -> read(field, owner));
        }
        return switch (owner) {
            case Collection<?> all -> all.stream();
            case Map<?, ?> all -> all.values().stream();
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

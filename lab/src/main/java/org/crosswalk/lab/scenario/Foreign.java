package org.crosswalk.lab.scenario;

import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** An object or a class of another build, which can be reached only by reflection. */
record Foreign(Object target) {
    Foreign field(String name) {
        try {
            Field field = type().getDeclaredField(name);
            field.setAccessible(true);
            return new Foreign(field.get(target));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(type() + " has no " + name, e);
        }
    }

    /** A method without a result gives its target. */
    Foreign call(String name, Object... arguments) {
        Method method = find(Stream.of(type().getDeclaredMethods()), name, unwrap(arguments));
        return run(() -> Objects.requireNonNullElse(method.invoke(target, unwrap(arguments)), target));
    }

    Foreign make(Object... arguments) {
        Constructor<?> constructor =
                find(Stream.of(type().getDeclaredConstructors()), type().getName(), unwrap(arguments));
        return run(() -> constructor.newInstance(unwrap(arguments)));
    }

    boolean is(String name) {
        return (Boolean) call(name).target;
    }

    long number(String name) {
        return (Long) call(name).target;
    }

    String text(String name, Object... arguments) {
        return (String) call(name, arguments).target;
    }

    List<Foreign> items() {
        return (target instanceof Optional<?> optional ? optional.stream() : ((Collection<?>) target).stream())
                .map(Foreign::new)
                .toList();
    }

    <T> Map<String, T> entries(Function<Foreign, T> reader) {
        Map<String, T> entries = new TreeMap<>();
        ((Map<?, ?>) target).forEach((key, value) -> entries.put((String) key, reader.apply(new Foreign(value))));
        return entries;
    }

    private Class<?> type() {
        return target instanceof Class<?> type ? type : target.getClass();
    }

    private <T extends Executable> T find(Stream<T> members, String name, Object[] arguments) {
        T member = members.filter(one -> one.getName().equals(name) && takes(one, arguments))
                .findFirst()
                .orElseThrow(() -> new LinkageError(type() + " has no " + name));
        member.setAccessible(true);
        return member;
    }

    private static boolean takes(Executable member, Object[] arguments) {
        Class<?>[] types = member.getParameterTypes();
        return types.length == arguments.length
                && IntStream.range(0, types.length)
                        .allMatch(i -> types[i].isPrimitive() || types[i].isInstance(arguments[i]));
    }

    private static Object[] unwrap(Object[] arguments) {
        return Arrays.stream(arguments)
                .map(one -> one instanceof Foreign(Object target) ? target : one)
                .toArray();
    }

    /** What is called fails as a sentence of a scenario does. */
    private static Foreign run(Callable<Object> call) {
        try {
            return new Foreign(call.call());
        } catch (InvocationTargetException e) {
            throw new AssertionError(e.getCause());
        } catch (Exception e) {
            throw new LinkageError("this is not the build that was expected", e);
        }
    }
}

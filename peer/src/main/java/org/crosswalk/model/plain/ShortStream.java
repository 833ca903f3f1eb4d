package org.crosswalk.model.plain;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A stream that only filters and maps. Most of ours have no element or one, and the JDK's take dozens of calls to find that out. */
public final class ShortStream {
    private static final Object END = new Object();
    private static final ShortStream EMPTY = new ShortStream(Collections.emptyIterator(), null, null, null);

    // The first stage has a source. Each other has the stage before it, and a filter or a mapper.
    private final @Nullable Iterator<?> source;
    private final @Nullable ShortStream before;
    private final @Nullable Predicate<Object> filter;
    private final @Nullable Function<Object, ?> mapper;

    private ShortStream(
            @Nullable Iterator<?> source,
            @Nullable ShortStream before,
            @Nullable Predicate<Object> filter,
            @Nullable Function<Object, ?> mapper) {
        this.source = source;
        this.before = before;
        this.filter = filter;
        this.mapper = mapper;
    }

    public static ShortStream stream(Collection<?> all) {
        return (all instanceof PlainList<?> list ? list.size == 0 : all.isEmpty())
                ? EMPTY
                : new ShortStream(all.iterator(), null, null, null);
    }

    public static ShortStream stream(Object[] all) {
        return stream(PlainList.keeping(all));
    }

    public static boolean anyMatch(Collection<?> all, Predicate<Object> test) {
        return all instanceof PlainList<?> list
                ? list.hasOutcome(test, true)
                : stream(all).anyMatch(test);
    }

    public static boolean noneMatch(Collection<?> all, Predicate<Object> test) {
        return !anyMatch(all, test);
    }

    public static boolean allMatch(Collection<?> all, Predicate<Object> test) {
        return all instanceof PlainList<?> list
                ? !list.hasOutcome(test, false)
                : stream(all).allMatch(test);
    }

    public ShortStream filter(Predicate<Object> test) {
        return this == EMPTY ? this : new ShortStream(null, this, test, null);
    }

    public ShortStream map(Function<Object, ?> function) {
        return this == EMPTY ? this : new ShortStream(null, this, null, function);
    }

    public boolean anyMatch(Predicate<Object> test) {
        return this != EMPTY && next(test, true) != END;
    }

    public boolean noneMatch(Predicate<Object> test) {
        return !anyMatch(test);
    }

    public boolean allMatch(Predicate<Object> test) {
        return this == EMPTY || next(test, false) == END;
    }

    public Optional<?> findFirst() {
        Object first = next();
        return first == END ? Optional.empty() : Optional.of(first);
    }

    public Optional<?> findAny() {
        return findFirst();
    }

    public Object reduce(Object identity, BinaryOperator<Object> combiner) {
        Object result = identity;
        for (Object item = next(); item != END; item = next()) {
            result = combiner.apply(result, item);
        }
        return result;
    }

    public Optional<?> min(Comparator<Object> order) {
        Object first = next();
        return first == END ? Optional.empty() : Optional.of(reduce(first, BinaryOperator.minBy(order)));
    }

    public Optional<?> max(Comparator<Object> order) {
        Object first = next();
        return first == END ? Optional.empty() : Optional.of(reduce(first, BinaryOperator.maxBy(order)));
    }

    public void forEach(Consumer<Object> action) {
        for (Object item = next(); item != END; item = next()) {
            action.accept(item);
        }
    }

    public List<?> toList() {
        Object first = next();
        if (first == END) {
            return PlainList.EMPTY;
        }
        Object second = next();
        if (second == END) {
            return PlainList.fixedWith(first);
        }
        Object[] items = {first, second};
        int size = 2;
        for (Object item = next(); item != END; item = next()) {
            items = size < items.length ? items : Arrays.copyOf(items, 2 * size);
            items[size++] = item;
        }
        return PlainList.keeping(size == items.length ? items : Arrays.copyOf(items, size));
    }

    private Object next() {
        if (before == null) {
            return this != EMPTY && requireNonNull(source).hasNext() ? source.next() : END;
        } else if (filter != null) {
            return before.next(filter, true);
        }
        Object item = before.next();
        return item == END ? END : requireNonNull(mapper).apply(item);
    }

    private Object next(Predicate<Object> test, boolean outcome) {
        Object item = next();
        while (item != END && test.test(item) != outcome) {
            item = next();
        }
        return item;
    }
}

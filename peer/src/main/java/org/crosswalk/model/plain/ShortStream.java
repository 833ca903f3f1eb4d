package org.crosswalk.model.plain;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collector;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sequential stream that filters, maps and joins by itself, and leaves all else to the JDK's. Most of ours have no element or one, and the
 * JDK's take dozens of calls to find that out. It does not notice if it is used twice.
 */
@SuppressWarnings({"unchecked", "ReferenceEquality"})
public final class ShortStream<T> implements Stream<T> {
    private static final int SOURCE = 0;
    private static final int FILTER = 1;
    private static final int MAP = 2;
    private static final int FLAT_MAP = 3;
    private static final int CONCAT = 4;

    private static final ShortStream<?> EMPTY = new ShortStream<>(SOURCE, null, FixedList.of());

    // Each kind of stage could be a subclass. Then no call of a stream could be bound.
    private final int kind;
    private final @Nullable ShortStream<Object> before;
    /** By kind: a collection, a function, or the stream that follows. */
    private final Object operand;

    private ShortStream(int kind, @Nullable ShortStream<?> before, Object operand) {
        this.kind = kind;
        this.before = (ShortStream<Object>) before;
        this.operand = operand;
    }

    public static Stream<?> stream(Collection<?> all) {
        return all == FixedList.of() ? EMPTY : new ShortStream<>(SOURCE, null, requireNonNull(all));
    }

    public static Stream<?> stream(List<?> all) {
        return stream((Collection<?>) all);
    }

    public static Stream<?> stream(Set<?> all) {
        return stream((Collection<?>) all);
    }

    public static Stream<?> stream(Object[] all) {
        return stream(FixedList.keeping(all));
    }

    public static Stream<?> empty() {
        return EMPTY;
    }

    public static Stream<?> of(Object only) {
        return stream(new Object[] {only});
    }

    public static Stream<?> of(Object[] all) {
        return stream(all);
    }

    public static Stream<?> ofNullable(@Nullable Object only) {
        return only == null ? EMPTY : of(only);
    }

    public static <T> Stream<T> concat(Stream<T> first, Stream<T> second) {
        if (first instanceof ShortStream<T> one && second instanceof ShortStream<T> other) {
            return one == EMPTY ? other : other == EMPTY ? one : new ShortStream<>(CONCAT, one, other);
        }
        return Stream.concat(first, second);
    }

    private <R> Stream<R> then(int stage, Object function) {
        return this == EMPTY ? (Stream<R>) EMPTY : new ShortStream<>(stage, this, function);
    }

    @Override
    public Stream<T> filter(Predicate<? super T> test) {
        return then(FILTER, test);
    }

    @Override
    public <R> Stream<R> map(Function<? super T, ? extends R> function) {
        return then(MAP, function);
    }

    @Override
    public <R> Stream<R> flatMap(Function<? super T, ? extends Stream<? extends R>> function) {
        return then(FLAT_MAP, function);
    }

    @Override
    public boolean anyMatch(Predicate<? super T> test) {
        return this != EMPTY && push((Predicate<Object>) test);
    }

    /** Gives a sink the elements until that answers true, and says whether it has. */
    private boolean push(Predicate<Object> sink) {
        if (before == null) {
            return pushSource(sink);
        }
        return switch (kind) {
            case FILTER -> before.push(item -> ((Predicate<Object>) operand).test(item) && sink.test(item));
            case MAP -> before.push(item -> sink.test(((Function<Object, Object>) operand).apply(item)));
            case FLAT_MAP -> before.push(item -> pushFlat(item, sink));
            default -> before.push(sink) || ((ShortStream<?>) operand).push(sink);
        };
    }

    private boolean pushSource(Predicate<Object> sink) {
        if (operand instanceof FixedList<?> fixed) {
            for (int i = 0; i < fixed.size(); i++) {
                if (sink.test(fixed.get(i))) {
                    return true;
                }
            }
            return false;
        }
        for (Object item : (Collection<?>) operand) {
            if (sink.test(item)) {
                return true;
            }
        }
        return false;
    }

    private boolean pushFlat(Object item, Predicate<Object> sink) {
        try (Stream<Object> inner = ((Function<Object, Stream<Object>>) operand).apply(item)) {
            return inner != null && inner.sequential().anyMatch(sink);
        }
    }

    @Override
    public boolean noneMatch(Predicate<? super T> test) {
        return !anyMatch(test);
    }

    @Override
    public boolean allMatch(Predicate<? super T> test) {
        return !anyMatch(item -> !test.test(item));
    }

    @Override
    public void forEach(Consumer<? super T> action) {
        var _ = anyMatch(item -> {
            action.accept(item);
            return false;
        });
    }

    @Override
    public Optional<T> findFirst() {
        Object[] first = new Object[1];
        boolean isFound = anyMatch(item -> {
            first[0] = item;
            return true;
        });
        return isFound ? Optional.of((T) first[0]) : Optional.empty();
    }

    @Override
    public Optional<T> findAny() {
        return findFirst();
    }

    @Override
    public Object[] toArray() {
        ArrayList<T> all = new ArrayList<>(0);
        var _ = anyMatch(item -> !all.add(item));
        return all.toArray();
    }

    @Override
    public List<T> toList() {
        return (List<T>) (this == EMPTY ? FixedList.of() : FixedList.keeping(toArray()));
    }

    @Override
    public <R, A> R collect(Collector<? super T, A, R> collector) {
        A all = collector.supplier().get();
        BiConsumer<A, ? super T> accumulator = collector.accumulator();
        forEach(item -> accumulator.accept(all, item));
        return collector.finisher().apply(all);
    }

    @Override
    public Stream<T> sequential() {
        return this;
    }

    @Override
    public boolean isParallel() {
        return false;
    }

    @Override
    public void close() {}

    /** The JDK's stream with the same stages. */
    private Stream<T> full() {
        if (before == null) {
            return ((Collection<T>) operand).stream();
        }
        return (Stream<T>)
                switch (kind) {
                    case FILTER -> before.full().filter((Predicate<Object>) operand);
                    case MAP -> before.full().map((Function<Object, Object>) operand);
                    case FLAT_MAP -> before.full().flatMap((Function<Object, Stream<Object>>) operand);
                    default -> Stream.concat(before.full(), ((ShortStream<?>) operand).full());
                };
    }

    @Override
    public IntStream mapToInt(ToIntFunction<? super T> function) {
        return full().mapToInt(function);
    }

    @Override
    public LongStream mapToLong(ToLongFunction<? super T> function) {
        return full().mapToLong(function);
    }

    @Override
    public DoubleStream mapToDouble(ToDoubleFunction<? super T> function) {
        return full().mapToDouble(function);
    }

    @Override
    public IntStream flatMapToInt(Function<? super T, ? extends IntStream> function) {
        return full().flatMapToInt(function);
    }

    @Override
    public LongStream flatMapToLong(Function<? super T, ? extends LongStream> function) {
        return full().flatMapToLong(function);
    }

    @Override
    public DoubleStream flatMapToDouble(Function<? super T, ? extends DoubleStream> function) {
        return full().flatMapToDouble(function);
    }

    @Override
    public Stream<T> distinct() {
        return this == EMPTY ? this : full().distinct();
    }

    @Override
    public Stream<T> sorted() {
        return this == EMPTY ? this : full().sorted();
    }

    @Override
    public Stream<T> sorted(Comparator<? super T> order) {
        return this == EMPTY ? this : full().sorted(order);
    }

    @Override
    public Stream<T> peek(Consumer<? super T> action) {
        return full().peek(action);
    }

    @Override
    public Stream<T> limit(long most) {
        return full().limit(most);
    }

    @Override
    public Stream<T> skip(long count) {
        return full().skip(count);
    }

    @Override
    public Stream<T> takeWhile(Predicate<? super T> test) {
        return full().takeWhile(test);
    }

    @Override
    public Stream<T> dropWhile(Predicate<? super T> test) {
        return full().dropWhile(test);
    }

    @Override
    public void forEachOrdered(Consumer<? super T> action) {
        full().forEachOrdered(action);
    }

    @Override
    public <A> A[] toArray(IntFunction<A[]> arrays) {
        return full().toArray(arrays);
    }

    @Override
    public T reduce(T start, BinaryOperator<T> step) {
        return full().reduce(start, step);
    }

    @Override
    public Optional<T> reduce(BinaryOperator<T> step) {
        return full().reduce(step);
    }

    @Override
    public <U> U reduce(U start, BiFunction<U, ? super T, U> step, BinaryOperator<U> join) {
        return full().reduce(start, step, join);
    }

    @Override
    public <R> R collect(Supplier<R> start, BiConsumer<R, ? super T> step, BiConsumer<R, R> join) {
        return full().collect(start, step, join);
    }

    @Override
    public Optional<T> min(Comparator<? super T> order) {
        return full().min(order);
    }

    @Override
    public Optional<T> max(Comparator<? super T> order) {
        return full().max(order);
    }

    @Override
    public long count() {
        return full().count();
    }

    @Override
    public Iterator<T> iterator() {
        return full().iterator();
    }

    @Override
    public Spliterator<T> spliterator() {
        return full().spliterator();
    }

    @Override
    public Stream<T> parallel() {
        return full().parallel();
    }

    @Override
    public Stream<T> unordered() {
        return full().unordered();
    }

    @Override
    public Stream<T> onClose(Runnable action) {
        return full().onClose(action);
    }
}

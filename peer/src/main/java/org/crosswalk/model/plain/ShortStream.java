package org.crosswalk.model.plain;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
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
 * A sequential stream that does the usual things by itself, and leaves all else to the JDK's. Most of ours have no element or one, and the JDK's take
 * dozens of calls to find that out. It does not notice if it is used twice. The static methods stand in for the JDK's of those names, whose receiver is
 * the first parameter here.
 */
@SuppressWarnings({"unchecked", "ReferenceEquality", "NullAway"}) // An element is whatever was put in, null too.
public final class ShortStream<T> implements Stream<T> {
    // The kinds of stage. Each could be a subclass, but then no call between two stages could be bound.
    private static final int SOURCE = 0;
    private static final int FILTER = 1;
    private static final int MAP = 2;
    private static final int FLAT_MAP = 3;
    private static final int DISTINCT = 4;
    private static final int LIMIT = 5;
    private static final int TAKE_WHILE = 6;
    private static final int SORTED = 7;
    private static final int CONCAT = 8;
    // Those that end a stream.
    private static final int ANY = 9;
    private static final int NOT_ALL = 10;
    private static final int EACH = 11;
    private static final int FIRST = 12;
    private static final int GATHER = 13;
    private static final int REDUCE = 14;

    private static final Object NOTHING = new Object();
    /** All threads share it, so it is never changed. */
    private static final ShortStream<?> EMPTY = new ShortStream<>(SOURCE, null, PlainList.EMPTY);

    private final int kind;
    private final @Nullable ShortStream<?> before;
    /** By kind: a collection, a function, a count, or the stream that follows. */
    private final @Nullable Object operand;

    // While it runs.
    private @Nullable ShortStream<?> next;
    private @Nullable Object state;

    private ShortStream(int kind, @Nullable ShortStream<?> before, @Nullable Object operand) {
        this.kind = kind;
        this.before = before;
        this.operand = operand;
    }

    public static Stream<?> stream(Collection<?> all) {
        return all == PlainList.EMPTY ? EMPTY : new ShortStream<>(SOURCE, null, requireNonNull(all));
    }

    public static Stream<?> stream(List<?> all) {
        return stream((Collection<?>) all);
    }

    public static Stream<?> stream(Set<?> all) {
        return stream((Collection<?>) all);
    }

    public static Stream<?> stream(Object[] all) {
        return stream(PlainList.keeping(all));
    }

    public static Stream<?> empty() {
        return EMPTY;
    }

    public static Stream<?> of(@Nullable Object only) {
        return stream(PlainList.fixedWith(only));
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

    private <R> Stream<R> then(int stage, @Nullable Object with) {
        return this == EMPTY ? (Stream<R>) EMPTY : new ShortStream<>(stage, this, with);
    }

    /** Gives a stage its elements until that has had enough, and says whether it has. */
    private boolean runInto(ShortStream<?> sink) {
        switch (kind) {
            case SOURCE -> {
                return sink.takeAll((Collection<?>) operand);
            }
            case CONCAT -> {
                return before.runInto(sink) || ((ShortStream<?>) operand).runInto(sink);
            }
            case SORTED -> {
                PlainList<Object> all = before.gathered();
                all.sort((Comparator<Object>) operand);
                return sink.takeAll(all);
            }
            default -> {
                next = sink;
                state = kind == LIMIT ? operand : null;
                // These two stop by themselves, which the stages after them must not take for their own word.
                return before.runInto(this) && ((kind != LIMIT && kind != TAKE_WHILE) || state == NOTHING);
            }
        }
    }

    private boolean takeAll(Collection<?> all) {
        if (all instanceof PlainList<?> list) {
            for (int i = 0, changes = list.changes(); i < list.size; i++) {
                if (take(list.at(i))) {
                    return true;
                }
                list.requireUnchanged(changes);
            }
            return false;
        }
        for (Object item : all) {
            if (take(item)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether it has had enough. */
    private boolean take(Object item) {
        switch (kind) {
            case FILTER -> {
                return ((Predicate<Object>) operand).test(item) && next.take(item);
            }
            case MAP -> {
                return next.take(((Function<Object, ?>) operand).apply(item));
            }
            case FLAT_MAP -> {
                return next.takeAll(((Function<Object, Stream<?>>) operand).apply(item));
            }
            case DISTINCT -> {
                state = state != null ? state : new HashSet<>();
                return ((Set<Object>) state).add(item) && next.take(item);
            }
            case LIMIT -> {
                long left = (Long) state - 1;
                state = left;
                return passLast(item) || left == 0;
            }
            case TAKE_WHILE -> {
                return !((Predicate<Object>) operand).test(item) || passLast(item);
            }
            case ANY, NOT_ALL -> {
                return ((Predicate<Object>) operand).test(item) == (kind == ANY);
            }
            case EACH -> ((Consumer<Object>) operand).accept(item);
            case GATHER -> ((PlainList<Object>) operand).add(item);
            case REDUCE -> state = state == NOTHING ? item : ((BinaryOperator<Object>) operand).apply(state, item);
            default -> state = item;
        }
        return kind == FIRST;
    }

    /** Passes an element on, and notes it if that was the last which is wanted there. */
    private boolean passLast(Object item) {
        state = next.take(item) ? NOTHING : state;
        return state == NOTHING;
    }

    private boolean takeAll(@Nullable Stream<?> inner) {
        if (inner instanceof ShortStream<?> plain) {
            return plain.runInto(this);
        }
        try (inner) {
            return inner != null && inner.sequential().anyMatch(this::take);
        }
    }

    private boolean hasOutcome(int end, Predicate<? super T> test) {
        return kind == SOURCE && operand instanceof PlainList<?> list
                ? list.hasOutcome((Predicate<Object>) test, end == ANY)
                : runInto(new ShortStream<>(end, this, test));
    }

    /** Runs it into an end, and returns that one's last state. */
    private Object end(int end, @Nullable Object with, Object first) {
        if (this == EMPTY) {
            return first;
        }
        ShortStream<?> last = new ShortStream<>(end, this, with);
        last.state = first;
        var _ = runInto(last);
        return last.state;
    }

    private PlainList<Object> gathered() {
        PlainList<Object> all = new PlainList<>();
        var _ = end(GATHER, all, NOTHING);
        return all;
    }

    private static <T> Optional<T> optional(Object result) {
        return result == NOTHING ? Optional.empty() : Optional.of((T) result);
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
    public Stream<T> distinct() {
        return then(DISTINCT, null);
    }

    @Override
    public Stream<T> limit(long most) {
        return most > 0 ? then(LIMIT, most) : full().limit(most);
    }

    @Override
    public Stream<T> takeWhile(Predicate<? super T> test) {
        return then(TAKE_WHILE, test);
    }

    @Override
    public Stream<T> sorted() {
        return then(SORTED, null);
    }

    @Override
    public Stream<T> sorted(Comparator<? super T> order) {
        return then(SORTED, order);
    }

    @Override
    public boolean anyMatch(Predicate<? super T> test) {
        return hasOutcome(ANY, test);
    }

    @Override
    public boolean noneMatch(Predicate<? super T> test) {
        return !hasOutcome(ANY, test);
    }

    @Override
    public boolean allMatch(Predicate<? super T> test) {
        return !hasOutcome(NOT_ALL, test);
    }

    @Override
    public void forEach(Consumer<? super T> action) {
        var _ = end(EACH, action, NOTHING);
    }

    @Override
    public void forEachOrdered(Consumer<? super T> action) {
        forEach(action);
    }

    @Override
    public Optional<T> findFirst() {
        return optional(end(FIRST, null, NOTHING));
    }

    @Override
    public Optional<T> findAny() {
        return findFirst();
    }

    @Override
    public T reduce(T start, BinaryOperator<T> step) {
        return (T) end(REDUCE, step, start);
    }

    @Override
    public Optional<T> reduce(BinaryOperator<T> step) {
        return optional(end(REDUCE, step, NOTHING));
    }

    @Override
    public Optional<T> min(Comparator<? super T> order) {
        return reduce((one, other) -> order.compare(one, other) <= 0 ? one : other);
    }

    @Override
    public Optional<T> max(Comparator<? super T> order) {
        return reduce((one, other) -> order.compare(one, other) >= 0 ? one : other);
    }

    @Override
    public long count() {
        return map(_ -> 1L).reduce(0L, Long::sum);
    }

    @Override
    public Object[] toArray() {
        return gathered().toArray();
    }

    @Override
    public List<T> toList() {
        return (List<T>) (this == EMPTY ? PlainList.EMPTY : gathered().fixed());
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

    /** The results are the same, and the product has no use for more threads here. */
    @Override
    public Stream<T> parallel() {
        return this;
    }

    @Override
    public void close() {}

    /** The JDK's stream with the same stages. */
    private Stream<T> full() {
        if (kind == SOURCE) {
            return ((Collection<T>) operand).stream();
        }
        Stream<Object> start = (Stream<Object>) before.full();
        return (Stream<T>)
                switch (kind) {
                    case FILTER -> start.filter((Predicate<Object>) operand);
                    case MAP -> start.map((Function<Object, Object>) operand);
                    case FLAT_MAP -> start.flatMap((Function<Object, Stream<Object>>) operand);
                    case DISTINCT -> start.distinct();
                    case LIMIT -> start.limit((Long) operand);
                    case TAKE_WHILE -> start.takeWhile((Predicate<Object>) operand);
                    case SORTED -> operand == null ? start.sorted() : start.sorted((Comparator<Object>) operand);
                    default -> Stream.concat(start, ((ShortStream<?>) operand).full());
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
    public Stream<T> peek(Consumer<? super T> action) {
        return full().peek(action);
    }

    @Override
    public Stream<T> skip(long count) {
        return full().skip(count);
    }

    @Override
    public Stream<T> dropWhile(Predicate<? super T> test) {
        return full().dropWhile(test);
    }

    @Override
    public <A> A[] toArray(IntFunction<A[]> arrays) {
        return full().toArray(arrays);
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
    public Iterator<T> iterator() {
        return full().iterator();
    }

    @Override
    public Spliterator<T> spliterator() {
        return full().spliterator();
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

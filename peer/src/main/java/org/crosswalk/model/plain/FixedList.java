package org.crosswalk.model.plain;

import static java.util.Objects.requireNonNull;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.RandomAccess;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * An unmodifiable list. The JDK has one class for one or two elements, and another for none or more. With {@code ArrayList} that makes three at
 * most calls, which neither compiler can bind. Unlike those, it may be asked whether it has null.
 */
public final class FixedList<E> extends AbstractList<E> implements RandomAccess {
    private static final FixedList<?> EMPTY = new FixedList<>(new Object[0]);

    private final Object[] items;

    /** It keeps the array. */
    private FixedList(Object[] items) {
        this.items = items;
    }

    public static List<?> of() {
        return EMPTY;
    }

    public static List<?> of(Object only) {
        return new FixedList<>(new Object[] {requireNonNull(only)});
    }

    public static List<?> of(Object first, Object second) {
        return new FixedList<>(new Object[] {requireNonNull(first), requireNonNull(second)});
    }

    public static List<?> of(Object first, Object second, Object third) {
        return new FixedList<>(new Object[] {requireNonNull(first), requireNonNull(second), requireNonNull(third)});
    }

    public static List<?> of(Object[] all) {
        Object[] items = new Object[all.length];
        for (int i = 0; i < items.length; i++) {
            items[i] = requireNonNull(all[i]);
        }
        return keeping(items);
    }

    public static List<?> copyOf(Collection<?> all) {
        if (all instanceof FixedList<?> fixed) {
            return fixed;
        }
        Object[] items = all.toArray();
        for (Object item : items) {
            requireNonNull(item);
        }
        return keeping(items);
    }

    public static List<?> toList(Stream<?> all) {
        return keeping(all.toArray());
    }

    /** Returns the second, which is at least as long. */
    public static Object[] copy(Object[] from, Object[] to) {
        System.arraycopy(from, 0, to, 0, from.length);
        return to;
    }

    static List<?> keeping(Object[] items) {
        return items.length == 0 ? EMPTY : new FixedList<>(items);
    }

    @Override
    public int size() {
        return items.length;
    }

    @Override
    public boolean isEmpty() {
        return items.length == 0;
    }

    @Override
    @SuppressWarnings("unchecked")
    public E get(int at) {
        return (E) items[at];
    }

    @Override
    public E getFirst() {
        if (isEmpty()) {
            throw new NoSuchElementException();
        }
        return get(0);
    }

    @Override
    public boolean contains(Object item) {
        return indexOf(item) >= 0;
    }

    @Override
    public int indexOf(Object item) {
        for (int i = 0; i < items.length; i++) {
            if (item == null ? items[i] == null : item.equals(items[i])) {
                return i;
            }
        }
        return -1;
    }

    @Override
    public void forEach(Consumer<? super E> action) {
        for (int i = 0; i < items.length; i++) {
            action.accept(get(i));
        }
    }

    @Override
    public Object[] toArray() {
        return items.length == 0 ? items : Arrays.copyOf(items, items.length);
    }

    @Override
    public Iterator<E> iterator() {
        return new Iterator<>() {
            private int next;

            @Override
            public boolean hasNext() {
                return next < items.length;
            }

            @Override
            public E next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return get(next++);
            }
        };
    }

    @Override
    public Spliterator<E> spliterator() {
        return Spliterators.spliterator(items, Spliterator.ORDERED | Spliterator.IMMUTABLE);
    }

    @Override
    public boolean equals(Object other) {
        if (other instanceof FixedList<?> fixed) {
            return Arrays.equals(items, fixed.items);
        }
        return other instanceof List<?> list && list.size() == items.length && Arrays.equals(items, list.toArray());
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(items);
    }
}

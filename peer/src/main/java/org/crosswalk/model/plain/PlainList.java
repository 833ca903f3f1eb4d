package org.crosswalk.model.plain;

import static java.util.Objects.requireNonNull;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One class for growing and unmodifiable lists, so that each call of a list meets one class, and is bound. The JDK has three. Most of our lists have one
 * element or none, and those need no array. An unmodifiable one may be asked whether it has null.
 */
@SuppressWarnings({"unchecked", "NullAway"}) // An element is whatever was put in, null too.
public final class PlainList<E> extends AbstractList<E> implements RandomAccess {
    /** In the place of the count of changes, which is otherwise not negative. A field of its own would make each list a third larger. */
    private static final int FIXED = -1;

    private static final int FIRST_ROOM = 5;
    private static final Object[] NONE = {};

    static final PlainList<?> EMPTY = fixed(0, null, null);

    int size;
    /** Its element, if it has no array. */
    private @Nullable Object only;

    private Object @Nullable [] items;

    public PlainList() {}

    public PlainList(int room) {
        items = room > FIRST_ROOM || room < 0 ? new Object[room] : null;
    }

    public PlainList(Collection<? extends E> all) {
        addAll(all);
    }

    private static PlainList<?> fixed(int size, @Nullable Object only, Object @Nullable [] items) {
        PlainList<?> list = new PlainList<>();
        list.size = size;
        list.only = only;
        list.items = items;
        list.modCount = FIXED;
        return list;
    }

    static PlainList<?> fixedWith(@Nullable Object only) {
        return fixed(1, only, null);
    }

    /** An unmodifiable one, which may keep the array. */
    static PlainList<?> keeping(Object[] items) {
        return items.length == 0 ? EMPTY : items.length == 1 ? fixedWith(items[0]) : fixed(items.length, null, items);
    }

    /** An unmodifiable one with its elements. This one is not used any more. */
    PlainList<?> fixed() {
        if (items != null && items.length > size + FIRST_ROOM) {
            items = toArray();
        }
        modCount = FIXED;
        return size == 0 ? EMPTY : this;
    }

    int changes() {
        return modCount;
    }

    boolean isFixed() {
        return modCount == FIXED;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public boolean isEmpty() {
        return size == 0;
    }

    @Override
    public E get(int at) {
        if (at < 0 || at >= size) {
            throw new IndexOutOfBoundsException(at);
        }
        return at(at);
    }

    @Override
    public E getFirst() {
        return size > 0 ? at(0) : super.getFirst();
    }

    @Override
    public E getLast() {
        return size > 0 ? at(size - 1) : super.getLast();
    }

    /** For a position that it has. */
    E at(int at) {
        return (E) (items == null ? only : items[at]);
    }

    private void put(int at, @Nullable Object item) {
        if (items == null) {
            only = item;
        } else {
            items[at] = item;
        }
    }

    private void requireGrowing() {
        if (modCount == FIXED) {
            throw new UnsupportedOperationException();
        }
    }

    void requireUnchanged(int changes) {
        if (modCount != changes) {
            throw new ConcurrentModificationException();
        }
    }

    private void resize(int next) {
        requireGrowing();
        modCount = (modCount + 1) & Integer.MAX_VALUE;
        if (next > (items == null ? 1 : items.length)) {
            grow(next);
        }
        size = next;
    }

    private void grow(int least) {
        Object[] more = new Object[Math.max(least, size < FIRST_ROOM ? FIRST_ROOM : size + size / 2 + FIRST_ROOM)];
        copyTo(more, 0);
        items = more;
        only = null;
    }

    private void copyTo(Object[] array, int at) {
        if (items != null) {
            System.arraycopy(items, 0, array, at, size);
        } else if (size > 0) {
            array[at] = only;
        }
    }

    /** Makes a gap. */
    private void open(int at, int width) {
        int moved = size - Objects.checkIndex(at, size + 1);
        resize(size + width);
        if (moved > 0 && width > 0) {
            System.arraycopy(items, at, items, at + width, moved);
        }
    }

    @Override
    public E set(int at, E item) {
        requireGrowing();
        E old = get(at);
        put(at, item);
        return old;
    }

    @Override
    public boolean add(E item) {
        int at = size;
        resize(at + 1);
        put(at, item);
        return true;
    }

    @Override
    public void add(int at, E item) {
        open(at, 1);
        put(at, item);
    }

    @Override
    public boolean addAll(Collection<? extends E> all) {
        if (all instanceof PlainList<? extends E> plain && plain.size <= 1) {
            return plain.size == 1 && add(plain.at(0));
        }
        return addAll(size, all);
    }

    @Override
    public boolean addAll(int at, Collection<? extends E> all) {
        PlainList<?> more = all instanceof PlainList<?> plain && plain != this ? plain : keeping(all.toArray());
        open(at, more.size);
        if (items != null) {
            more.copyTo(items, at);
        } else if (more.size > 0) {
            only = more.at(0);
        }
        return more.size > 0;
    }

    @Override
    public E remove(int at) {
        requireGrowing();
        E old = get(at);
        removeRange(at, at + 1);
        return old;
    }

    @Override
    protected void removeRange(int from, int to) {
        if (from < to) {
            int end = size;
            resize(end - (to - from));
            if (to < end) {
                System.arraycopy(items, to, items, from, end - to);
            }
            for (int i = size; i < end; i++) {
                put(i, null);
            }
        }
    }

    /** It tests all before it removes any, so the test may read the list. */
    @Override
    public boolean removeIf(Predicate<? super E> goes) {
        int changes = modCount;
        BitSet going = null;
        for (int i = 0; i < size; i++) {
            if (goes.test(at(i))) {
                going = going != null ? going : new BitSet(size);
                going.set(i);
            }
            requireUnchanged(changes);
        }
        if (going != null) {
            requireGrowing();
            int kept = 0;
            for (int i = going.nextClearBit(0); i < size; i = going.nextClearBit(i + 1)) {
                put(kept++, at(i));
            }
            removeRange(kept, size);
        }
        return going != null;
    }

    @Override
    public boolean removeAll(Collection<?> others) {
        return removeIf(others::contains);
    }

    @Override
    public boolean retainAll(Collection<?> others) {
        return removeIf(item -> !others.contains(item));
    }

    @Override
    public void replaceAll(UnaryOperator<E> change) {
        for (int i = 0, changes = modCount; i < size; i++) {
            E item = change.apply(at(i));
            requireUnchanged(changes);
            set(i, item);
        }
    }

    @Override
    public void sort(@Nullable Comparator<? super E> order) {
        if (size > 1) {
            resize(size);
            Arrays.sort((E[]) items, 0, size, order);
        }
    }

    @Override
    public boolean contains(@Nullable Object item) {
        return indexOf(item) >= 0;
    }

    @Override
    public int indexOf(@Nullable Object item) {
        for (int i = 0; i < size; i++) {
            if (item == null ? at(i) == null : item.equals(at(i))) {
                return i;
            }
        }
        return -1;
    }

    @Override
    public void forEach(Consumer<? super E> action) {
        requireNonNull(action);
        for (int i = 0, changes = modCount; i < size; i++) {
            action.accept(at(i));
            requireUnchanged(changes);
        }
    }

    /** Whether a test has it for some element. */
    boolean hasOutcome(Predicate<Object> test, boolean outcome) {
        for (int i = 0, changes = modCount; i < size; i++) {
            if (test.test(at(i)) == outcome) {
                return true;
            }
            requireUnchanged(changes);
        }
        return false;
    }

    @Override
    public Iterator<E> iterator() {
        return new Iterator<>() {
            private int next;
            private boolean canRemove;
            private int changes = modCount;

            @Override
            public boolean hasNext() {
                return next != size;
            }

            @Override
            public E next() {
                requireUnchanged(changes);
                if (next >= size) {
                    throw new NoSuchElementException();
                }
                canRemove = true;
                return at(next++);
            }

            @Override
            public void remove() {
                requireUnchanged(changes);
                if (!canRemove) {
                    throw new IllegalStateException();
                }
                PlainList.this.remove(--next);
                canRemove = false;
                changes = modCount;
            }
        };
    }

    @Override
    public Object[] toArray() {
        Object[] array = size == 0 ? NONE : new Object[size];
        copyTo(array, 0);
        return array;
    }

    @Override
    public <T> T[] toArray(T[] room) {
        T[] array = room.length < size ? Arrays.copyOf(room, size) : room;
        copyTo(array, 0);
        if (size < array.length) {
            array[size] = null;
        }
        return array;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        if (!(other instanceof PlainList<?> plain)) {
            return other instanceof List<?> list && list.size() == size && super.equals(list);
        }
        int left = this == plain || size != plain.size ? 0 : size;
        while (left > 0 && Objects.equals(at(left - 1), plain.at(left - 1))) {
            left--;
        }
        return left == 0 && size == plain.size;
    }

    @Override
    public int hashCode() {
        int hash = 1;
        for (int i = 0; i < size; i++) {
            hash = 31 * hash + Objects.hashCode(at(i));
        }
        return hash;
    }
}

package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** What the remote speakers of one table can tell of another table's rows. So a student's new name wakes no exam, and her faculty only if she visits a campus that has it on those. */
final class Interest {
    /**
     * Columns that rules read only for a row with this guard, whose key is the row's and a constant.
     *
     * @param isRead with those that are always read
     */
    private record Guarded(boolean[] isRead, Rel guards, int place, Value constant) {}

    final boolean[] isRead;
    /** Pairs of a place in the key and a text. Unless {@link #isInAll}, only the rows that have one of them are joined. */
    final Set<List<Object>> constants = new HashSet<>();

    boolean isInAll;

    private final List<Guarded> guarded = new ArrayList<>(0);

    /** Those of the constants, once that has been asked. */
    private @Nullable List<Object> places;

    /** Whoever meets a placeholder may look at the row whose id it is. */
    Interest(Rel in) {
        isRead = in.mayBeUnknown.clone();
        isInAll = in.key.length == 1;
        for (int column : in.naming == null ? new int[0] : in.naming) {
            isRead[column] = true;
        }
    }

    /** After all that is always read has been noted. The constant is at this place of the guard's key. */
    void addGuarded(List<Integer> columns, Rel guards, int place, Value constant) {
        if (!columns.stream().allMatch(column -> isRead[column])) {
            boolean[] more = isRead.clone();
            columns.forEach(column -> more[column] = true);
            guarded.add(new Guarded(more, guards, place, constant));
        }
    }

    /** @param wasEver whether there has been an item with a key */
    boolean tellsApart(Rel in, List<Value> key, State one, State other, BiPredicate<Rel, List<Value>> wasEver) {
        if (!one.looksLike(other, in, isRead)) {
            return true;
        }
        for (Guarded each : guarded) {
            if (!one.looksLike(other, in, each.isRead)
                    && wasEver.test(
                            each.guards,
                            each.place == 0
                                    ? List.of(each.constant, key.getFirst())
                                    : List.of(key.getFirst(), each.constant))) {
                return true;
            }
        }
        return false;
    }

    /** Whether the constants at one place of the key say which rows are joined. */
    boolean isOnlyBy(int place) {
        if (places == null) {
            places = isInAll
                    ? List.of()
                    : constants.stream().map(List::getFirst).distinct().toList();
        }
        return places.size() == 1 && places.getFirst().equals(place);
    }

    boolean hasConstant(int place, Value value) {
        return constants.contains(List.of(place, value));
    }

    boolean isIn(List<Value> key) {
        for (int i = 0; i < key.size() && !isInAll; i++) {
            if (hasConstant(i, key.get(i))) {
                return true;
            }
        }
        return isInAll;
    }
}

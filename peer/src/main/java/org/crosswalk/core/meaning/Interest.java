package org.crosswalk.core.meaning;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** What the remote speakers of one table can tell of another table's rows. So a student's new name wakes no exam. */
final class Interest {
    final boolean[] isRead;
    /** Pairs of a place in the key and a text. Unless {@link #isInAll}, only the rows that have one of them are joined. */
    final Set<List<Object>> constants = new HashSet<>();

    boolean isInAll;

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

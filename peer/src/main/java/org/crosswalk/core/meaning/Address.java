package org.crosswalk.core.meaning;

import java.util.List;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** The row that a claim is for. */
record Address(List<Value> key, Tau birth) {
    boolean isOf(Given given) {
        return (given.claim().birth().equals(birth) || given.claim().birth().isNone())
                && Values.areEqual(given.row(), key);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Address that && birth.equals(that.birth) && Values.areEqual(key, that.key);
    }

    /** One match has few addresses. */
    @Override
    public int hashCode() {
        return birth.hashCode();
    }
}

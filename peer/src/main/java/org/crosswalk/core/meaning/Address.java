package org.crosswalk.core.meaning;

import java.util.List;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** The row that a claim is for. */
record Address(List<Value> key, Tau birth) {
    boolean isOf(Given given) {
        return (given.claim().birth().equals(birth) || given.claim().birth().isNone())
                && given.row().equals(key);
    }
}

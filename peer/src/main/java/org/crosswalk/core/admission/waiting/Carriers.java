package org.crosswalk.core.admission.waiting;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Set;
import org.crosswalk.model.value.Tau;

/**
 * The hidden waves that have brought a part of a later transaction. An older enrolment can bring an exam to a relay first, which has nothing more
 * to say when the sheet's own wave comes. So if any of that wave gets here, it needs the enrolment's. Once it does, that is stored with it.
 */
final class Carriers {
    /** A backlog can carry any number, and nearly all of those have had their turn everywhere. */
    private static final int MOST = 10_000;

    private final SetMultimap<Tau, Tau> byCarried = HashMultimap.create();
    private final SetMultimap<Tau, Tau> byCarrier = HashMultimap.create();

    void note(Tau carried, Tau carrier) {
        if (byCarried.size() < MOST) {
            byCarried.put(carried, carrier);
            byCarrier.put(carrier, carried);
        }
    }

    Set<Tau> of(Tau carried) {
        return byCarried.isEmpty() ? Set.of() : byCarried.get(carried);
    }

    Set<Tau> carriedBy(Tau carrier) {
        return byCarrier.isEmpty() ? Set.of() : byCarrier.get(carrier);
    }

    void admitted(Tau carrier) {
        if (!byCarrier.isEmpty()) {
            byCarrier.removeAll(carrier).forEach(carried -> byCarried.remove(carried, carrier));
        }
    }
}

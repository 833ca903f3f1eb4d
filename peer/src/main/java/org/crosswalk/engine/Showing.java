package org.crosswalk.engine;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.protocol.Step;

/**
 * A change of the tables that has yet to become a step.
 *
 * @param rows those on which something may be parked that should now have another turn
 * @param closed what has stayed behind its gate
 */
record Showing(Set<Stamp> transactions, List<Step.Change> changes, Set<RowId> rows, Set<Exchange.Arrival> closed) {
    /** Both as one. */
    Showing then(Showing next) {
        if (next.changes.isEmpty()) {
            return new Showing(transactions, changes, Sets.union(rows, next.rows), next.closed);
        }
        Map<List<Object>, Step.Change> last = new LinkedHashMap<>();
        Iterables.concat(changes, next.changes)
                .forEach(change -> last.put(List.of(change.table().name(), change.key()), change));
        return new Showing(
                Sets.union(transactions, next.transactions),
                List.copyOf(last.values()),
                Sets.union(rows, next.rows),
                next.closed);
    }
}

package org.crosswalk.exchange;

import java.util.List;
import java.util.Objects;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.store.Batch;

/**
 * When each mapping was added to the running network, by its source's clock. Nothing that had ended by then has been sent for it,
 * and nothing will be, but for what {@link Withholding} lets through. A mapping that has no start has always been there.
 */
public record MappingStarts(Batch batch) {
    /** The start of a mapping that is known to have sent its whole past. */
    public static final long ALWAYS = 1;

    /** 0 if it has none. */
    public long of(int mapping) {
        return batch.counter(counter(mapping));
    }

    public void set(int mapping, long clock) {
        batch.setCounter(counter(mapping), clock);
    }

    boolean isAfter(int mapping, Time time) {
        return time.stamp().clock() <= of(mapping);
    }

    /** Takes note of an end of something that was sent. If it is a late one the target may hold it, so an inventory must give that again. */
    void reachBack(int mapping, End end) {
        if (!end.isWithdrawal && isAfter(mapping, end.time)) {
            set(mapping, Math.max(ALWAYS, end.time.stamp().clock() - 1));
        }
    }

    /** The same for the target's copy, when a row has got these ends. A value that the row needs is given again whatever the start. */
    void reachBack(Row row, List<End> ends, Catalogue catalogue) {
        for (End end : ends) {
            for (Derivation ended : row.derivations) {
                if (!ended.isLocal() && ended.restsOn(end.token) && !isNeeded(ended, row, catalogue)) {
                    reachBack(ended.mapping(), end);
                }
            }
        }
    }

    /** A child keeps the derivations of its gathered parent, whose columns are not its own. */
    private static boolean isNeeded(Derivation derivation, Row keeper, Catalogue catalogue) {
        RowId row = Objects.requireNonNullElse(derivation.parent, keeper.id);
        return row.isOfTable()
                && catalogue.hasRelation(row.owner())
                && catalogue.relation(row.owner()).needsValue(derivation.fact().column());
    }

    private static String counter(int mapping) {
        return "start of mapping " + mapping;
    }
}

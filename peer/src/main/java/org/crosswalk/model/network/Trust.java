package org.crosswalk.model.network;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Whom a peer believes. A table's own rank for an origin replaces the general one; its lists add to the general ones.
 *
 * @param may by table, what a limited laptop is itself trusted to change; null for any other peer
 */
public record Trust(
        Rules general,
        Map<String, Rules> tables,
        Set<String> strictOrder,
        @Nullable Map<String, List<Right>> may) {
    public Trust(Rules general, Map<String, Rules> tables, Set<String> strictOrder) {
        this(general, tables, strictOrder, null);
    }

    public record Rules(Map<String, Integer> rank, Set<String> distrust, Set<String> acceptDeletes) {
        public static final Rules NONE = new Rules(Map.of(), Set.of(), Set.of());

        private Rules without(Set<String> origins) {
            return new Rules(
                    Maps.filterKeys(rank, origin -> !origins.contains(origin)),
                    Sets.difference(distrust, origins),
                    Sets.difference(acceptDeletes, origins));
        }
    }

    public int rank(String table, String origin) {
        return of(table).rank().getOrDefault(origin, general.rank().getOrDefault(origin, 0));
    }

    public boolean distrusts(String table, String origin) {
        return general.distrust().contains(origin) || of(table).distrust().contains(origin);
    }

    public boolean acceptsDeletes(String table, String origin) {
        return general.acceptDeletes().contains(origin)
                || of(table).acceptDeletes().contains(origin);
    }

    /** What it says of all other origins. */
    public Trust without(Set<String> origins) {
        return new Trust(
                general.without(origins),
                Maps.filterValues(
                        Maps.transformValues(tables, rules -> rules.without(origins)),
                        rules -> !rules.equals(Rules.NONE)),
                Sets.difference(strictOrder, origins),
                may);
    }

    private Rules of(String table) {
        return tables.getOrDefault(table, Rules.NONE);
    }
}

package org.crosswalk.exchange;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Routing;
import org.crosswalk.plan.Spill;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * An edit's companions are the routing rows that its transaction edits for the same subject. Their number is part of the
 * edit's name, so a peer can tell whether the claims show it all of them.
 */
final class Companions {
    private final Supplier<Set<Integer>> routing;
    private final Function<RowId, @Nullable Spill> spills;

    Companions(Catalogue catalogue, Function<RowId, @Nullable Spill> spills) {
        routing = Suppliers.memoize(() -> Routing.tables(catalogue));
        this.spills = spills;
    }

    /** Takes the rows of an own transaction. A routing row whose subject is unknown, or spelt otherwise, may be anybody's. */
    ToIntFunction<RowId> countAmong(Set<RowId> rows) {
        Multiset<Value> subjects = HashMultiset.create();
        Set<Long> roles = new HashSet<>();
        for (RowId row : rows) {
            if (row.kind() == RowId.Kind.ALIAS || routing.get().contains(row.owner())) {
                Spill spill = spills.apply(row);
                if (spill == null) {
                    return _ -> Gate.UNCOUNTED;
                }
                roles.add(spill.role());
                subjects.add(row.key().get(spill.subject()));
            }
        }
        return row -> {
            Spill spill = spills.apply(row);
            return spill == null || !Set.of(spill.role()).containsAll(roles)
                    ? Gate.UNCOUNTED
                    : subjects.count(row.key().get(spill.subject()));
        };
    }
}

package org.crosswalk.exchange;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Routing;
import org.crosswalk.plan.Spill;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * An edit's companions are the routing rows, such as enrolments, that its transaction edits for the same subject. Its
 * {@linkplain Transaction.Write#hint hint} says how many there are, so a peer can tell whether the claims name them all.
 */
public final class Companions {
    /** The bit of a hint that says that the edit is a companion itself. The lower ones have the count plus one. */
    private static final int IS_ONE = 8;

    private static final int UNCOUNTED = 0;

    private final Catalogue catalogue;
    private final Supplier<Set<Integer>> routing;

    public Companions(Catalogue catalogue) {
        this.catalogue = catalogue;
        routing = Suppliers.memoize(() -> Routing.tables(catalogue));
    }

    public static boolean isOne(int hint) {
        return (hint & IS_ONE) != 0;
    }

    /** More than there can be, if the hint does not say. */
    public static int count(int hint) {
        return hint % IS_ONE == UNCOUNTED ? Integer.MAX_VALUE : hint % IS_ONE - 1;
    }

    /** Takes the rows of an own transaction. A routing row whose subject is unknown, or spelt otherwise, may be anybody's. */
    public ToIntFunction<RowId> hints(Set<RowId> rows) {
        Multiset<Value> subjects = HashMultiset.create();
        Set<Long> roles = new HashSet<>();
        for (RowId row : rows) {
            if (!row.isOfTable() || routing.get().contains(row.owner())) {
                Spill spill = spillOf(row);
                if (spill == null) {
                    return _ -> UNCOUNTED;
                }
                roles.add(spill.role());
                subjects.add(row.key().get(spill.subject()));
            }
        }
        return row -> {
            Spill spill = spillOf(row);
            if (spill == null || roles.size() > (roles.contains(spill.role()) ? 1 : 0)) {
                return UNCOUNTED;
            }
            int counted = subjects.count(row.key().get(spill.subject())) + 1;
            return counted >= IS_ONE ? UNCOUNTED : counted | (routing.get().contains(row.owner()) ? IS_ONE : 0);
        };
    }

    private @Nullable Spill spillOf(RowId row) {
        return row.isOfTable() ? catalogue.spillOf(catalogue.relation(row.owner())) : null;
    }
}

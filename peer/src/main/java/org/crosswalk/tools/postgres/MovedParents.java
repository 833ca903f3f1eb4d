package org.crosswalk.tools.postgres;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Takes the references that a commit has set to the keys that the other side has given those parents meanwhile. */
final class MovedParents {
    private final Changes commit;
    private final UnaryOperator<RowKey> keyNow;
    private final Map<ParentByName, List<Value>> namesNow;
    private final Set<RowKey> beingAsked = new HashSet<>();

    /** @param keyNow for a row that was there before the commit */
    MovedParents(Changes commit, UnaryOperator<RowKey> keyNow, Map<ParentByName, List<Value>> namesNow) {
        this.namesNow = namesNow;
        this.commit = commit;
        this.keyNow = keyNow;
    }

    /** A row that this change of the commit leads to, with the references that it has set as they are now. */
    @Nullable
    List<Value> in(RowChange change, @Nullable List<Value> row) {
        if (row == null || change.after() == null) {
            return row;
        }
        List<Value> followed = new ArrayList<>(row);
        for (Table.ForeignKey reference : change.newReferences()) {
            RowKey seen = RowKey.ofParent(reference, change.after());
            RowKey now = keyAfter(seen);
            for (int i = 0; !now.equals(seen) && i < now.values().size(); i++) {
                followed.set(reference.columns().get(i), now.values().get(i));
            }
        }
        for (Table.ForeignKey reference : change.newReferencesByName()) {
            if (namesNow.get(ParentByName.of(reference, change.after())) instanceof List<Value> name) {
                Streams.forEachPair(reference.columns().stream(), name.stream(), followed::set);
            }
        }
        return followed;
    }

    /** The parent may itself be a row of the commit, and have its own parent in its key. */
    private RowKey keyAfter(RowKey seen) {
        if (!(commit.to(seen) instanceof RowChange parent)) {
            return keyNow.apply(seen);
        } else if (!beingAsked.add(seen)) {
            return seen;
        }
        RowChange moved = parent.oldKey() instanceof RowKey old ? parent.from(keyNow.apply(old)) : parent;
        boolean hasAParentInItsKey = parent.shared().table().foreignKeys().stream()
                .anyMatch(reference -> !Collections.disjoint(
                        reference.columns(), parent.shared().key()));
        List<Value> row = hasAParentInItsKey ? in(parent, moved.after()) : moved.after();
        beingAsked.remove(seen);
        return parent.shared().keyOf(Objects.requireNonNull(row));
    }
}

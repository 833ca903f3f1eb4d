package org.crosswalk.tools.postgres;

import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** A row that has only followed its parent to a new key has not been edited. The log has its change, which is left to the peer to make. */
final class Cascades {
    private record Parent(String table, List<Integer> columns, List<Value> values) {}

    /** What each parent's values have become, where they have changed. One that is deleted has none. */
    private final Map<Parent, List<Value>> successors = new HashMap<>();

    Cascades(Changes commit, Installation installation) {
        Set<Parent> referenced = installation.tables().values().stream()
                .flatMap(shared -> shared.table().foreignKeys().stream())
                .map(key -> new Parent(key.parent(), key.parentColumns(), List.of()))
                .collect(Collectors.toSet());
        var byTable = Multimaps.index(referenced, Parent::table);
        for (RowChange change : commit.list()) {
            for (Parent kind : byTable.get(change.key().table())) {
                if (change.before() != null
                        && !change.isFill()
                        && (change.after() == null
                                || !SharedTable.agree(change.before(), change.after(), kind.columns))) {
                    successors.put(
                            new Parent(kind.table, kind.columns, SharedTable.pick(change.before(), kind.columns)),
                            change.after() == null ? List.of() : SharedTable.pick(change.after(), kind.columns));
                }
            }
        }
    }

    /** The commit as it is if a row takes the key of one that has yet to follow. */
    Changes leftOutOf(Changes commit) {
        try {
            return successors.isEmpty() ? commit : commit.map(this::withoutFollowing);
        } catch (Changes.ClashException _) {
            return commit;
        }
    }

    private RowChange withoutFollowing(RowChange change) {
        List<Value> after = change.after();
        for (Table.ForeignKey key : change.shared().table().foreignKeys()) {
            if (change.before() != null
                    && after != null
                    && SharedTable.pick(after, key.columns()).equals(successorOf(change.before(), key))) {
                after = SharedTable.withCells(after, key.columns(), change.before());
            }
        }
        return change.with(change.before(), after);
    }

    /** The columns of the references on which the peer must not act: those that the edit sets, and those that stay although their parent has left. */
    List<Integer> stated(RowChange logged, RowChange edit) {
        List<Integer> columns = new ArrayList<>();
        for (Table.ForeignKey key : logged.shared().table().foreignKeys()) {
            if (!edit.isFill()
                    && (!Collections.disjoint(edit.changedColumns(), key.columns())
                            || (logged.before() != null
                                    && logged.after() != null
                                    && SharedTable.agree(logged.before(), logged.after(), key.columns())
                                    && successorOf(logged.before(), key) != null))) {
                columns.addAll(key.columns());
            }
        }
        return columns;
    }

    private @Nullable List<Value> successorOf(List<Value> child, Table.ForeignKey key) {
        return successors.get(new Parent(key.parent(), key.parentColumns(), SharedTable.pick(child, key.columns())));
    }
}

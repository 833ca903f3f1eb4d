package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What one transaction does, all at once: each row has one change, and no two rows have one key before it, or one key after it. */
final class Changes {
    static final Changes NONE = of(List.of());

    /** Two rows would get one key, or a row another parent than was meant. The side that meets this refuses the transaction. */
    static final class ClashException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private ClashException(String reason) {
            super(reason);
        }

        static ClashException ofKey(SharedTable shared, RowKey key) {
            return new ClashException(shared.describe(key) + " is one row in PostgreSQL, and another at the peer");
        }

        static ClashException ofParent(RowChange child, RowKey parent) {
            return new ClashException(child.shared().describe(child.key()) + " refers to a key of " + parent.table()
                    + " that has passed to another row, or been corrected");
        }
    }

    private final Map<RowKey, RowChange> byOldKey = new LinkedHashMap<>(2);
    private final Map<RowKey, RowChange> byNewKey = new LinkedHashMap<>(2);
    private @Nullable Set<RowKey> passedKeys;
    private @Nullable Set<RowKey> newParents;
    private @Nullable Set<ParentByName> newParentsByName;

    private Changes() {}

    static Changes of(Iterable<RowChange> simultaneous) {
        Changes changes = new Changes();
        simultaneous.forEach(changes::add);
        return changes;
    }

    /** What these do one after another. */
    static Changes inTurn(List<Changes> transactions) {
        if (transactions.size() == 1) {
            return transactions.getFirst();
        }
        Changes all = new Changes();
        for (Changes later : transactions) {
            List<RowChange> joined = new ArrayList<>();
            for (RowChange change : later.list()) {
                RowChange earlier = all.byNewKey.remove(change.oldKey());
                if (earlier != null) {
                    all.byOldKey.remove(earlier.oldKey());
                }
                if (earlier == null
                        && all.byOldKey.get(change.newKey()) instanceof RowChange delete
                        && change.undoes(delete)) {
                    all.byOldKey.remove(delete.key());
                    joined.add(delete.with(delete.before(), change.after()));
                } else {
                    joined.add(earlier == null ? change : earlier.then(change));
                }
            }
            joined.forEach(all::add);
        }
        return all;
    }

    private void add(RowChange change) {
        if (change.oldKey() instanceof RowKey key && byOldKey.put(key, change) != null) {
            throw ClashException.ofKey(change.shared(), key);
        }
        if (change.newKey() instanceof RowKey key && byNewKey.put(key, change) != null) {
            throw ClashException.ofKey(change.shared(), key);
        }
    }

    /** A row that was changed and changed back is among them. */
    List<RowChange> list() {
        List<RowChange> all = new ArrayList<>(byOldKey.values());
        byNewKey.values().stream().filter(change -> change.before() == null).forEach(all::add);
        return all;
    }

    /** Null leaves a change out. */
    Changes map(Function<RowChange, @Nullable RowChange> form) {
        Changes formed = new Changes();
        for (RowChange change : list()) {
            if (form.apply(change) instanceof RowChange other) {
                formed.add(other);
            }
        }
        return formed;
    }

    boolean isEmpty() {
        return list().stream().allMatch(RowChange::isEmpty);
    }

    Set<RowKey> keys() {
        return Sets.union(byOldKey.keySet(), byNewKey.keySet());
    }

    /** The change of the row that had this key. */
    @Nullable
    RowChange from(@Nullable RowKey key) {
        return byOldKey.get(key);
    }

    /** The change of the row that gets this key, or keeps it. */
    @Nullable
    RowChange to(@Nullable RowKey key) {
        return byNewKey.get(key);
    }

    /** Whether it brings a row to this key. */
    boolean fills(@Nullable RowKey key) {
        return to(key) instanceof RowChange change && !change.staysPut();
    }

    boolean vacates(@Nullable RowKey key) {
        return from(key) instanceof RowChange change && !change.staysPut();
    }

    /** Whether it gives the row under this key another. */
    boolean moves(RowKey key) {
        return from(key) instanceof RowChange change && change.isMove();
    }

    boolean movesAnyOf(Set<RowKey> keys) {
        return Iterables.any(
                keys.size() <= byOldKey.size() ? keys : Sets.intersection(byOldKey.keySet(), keys), this::moves);
    }

    /** The keys that its rows refer to now, and did not before. */
    Set<RowKey> newParents() {
        if (newParents == null) {
            newParents = byNewKey.values().stream()
                    .flatMap(change -> change.newParents().stream())
                    .collect(Collectors.toSet());
        }
        return newParents;
    }

    Set<ParentByName> newParentsByName() {
        if (newParentsByName == null) {
            newParentsByName = ParentByName.newIn(this);
        }
        return newParentsByName;
    }

    /** Whether a row gives up its key or a UNIQUE value. Were that dated back, others' later references would mean its successor. */
    boolean freesAName() {
        return byOldKey.values().stream().anyMatch(RowChange::freesAName);
    }

    /** The keys that pass from one row to another. */
    Set<RowKey> passedKeys() {
        if (passedKeys == null) {
            passedKeys = new HashSet<>(Sets.filter(byOldKey.keySet(), this::fills));
        }
        return passedKeys;
    }

    boolean touches(Changes other) {
        return byOldKey.size() + byNewKey.size() <= other.byOldKey.size() + other.byNewKey.size()
                ? Iterables.any(keys(), other.keys()::contains)
                : other.touches(this);
    }

    /** None of its rows may newly refer to one of these keys, unless it brings the parent too. */
    void requireNoNewChildOf(Predicate<RowKey> isPassedOn) {
        for (RowChange change : byNewKey.values()) {
            for (RowKey parent : change.newParents()) {
                if (!fills(parent) && isPassedOn.test(parent)) {
                    throw ClashException.ofParent(change, parent);
                }
            }
        }
    }

    /** As small transactions that do the same in turn. The moves stay together, since one may take the key of another. */
    List<Changes> pieces(Installation installation) {
        List<RowChange> all = list();
        all.sort(installation.parentsFirst());
        List<Changes> pieces = new ArrayList<>();
        all.reversed().stream()
                .filter(change -> change.after() == null)
                .forEach(change -> pieces.add(of(List.of(change))));
        pieces.add(of(Iterables.filter(all, RowChange::isMove)));
        all.stream()
                .filter(change -> change.after() != null && !change.isMove())
                .forEach(change -> pieces.add(of(List.of(change))));
        pieces.removeIf(Changes::isEmpty);
        return pieces;
    }
}

package org.crosswalk.tools.postgres;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that passes those which wait to go the other way. Neither author has seen the other's edits, so each edit follows its row
 * to the key that the other has given it, and never passes to a later row under that key. A new child in PostgreSQL follows its parent. Where both have written a cell, PostgreSQL keeps
 * its value until the peer has decided.
 */
final class Crossing {
    private record Passed(Lane lane, UUID id, Changes changes) {}

    private final List<Passed> passed = new ArrayList<>();
    private final List<RowChange> orphans = new ArrayList<>();
    private Changes onward;

    private Crossing(Changes changes, boolean isCommit, List<Lane> lanes) {
        onward = changes;
        for (Lane lane : lanes) {
            lane.waiting().forEach((id, other) -> pass(new Passed(lane, id, other), isCommit));
        }
    }

    static Crossing ofCommit(Changes commit, List<Lane> arrivals) {
        return new Crossing(commit, true, arrivals);
    }

    static Crossing ofArrival(Changes arrival, List<Lane> commits) {
        return new Crossing(arrival, false, commits);
    }

    private void pass(Passed other, boolean isCommit) {
        Changes commit = isCommit ? onward : other.changes;
        Changes arrival = isCommit ? other.changes : onward;
        if (!arrival.passedKeys().isEmpty()) {
            commit.requireNoNewChildOf(key -> arrival.passedKeys().contains(key) && !arrival.moves(key));
        }
        if (!commit.passedKeys().isEmpty()) {
            arrival.requireNoNewChildOf(commit.passedKeys()::contains);
        }
        var renamed = ParentByName.renamedBy(arrival, commit.newParentsByName());
        if (commit.touches(arrival) || !renamed.isEmpty() || arrival.movesAnyOf(commit.newParents())) {
            MovedParents parents = new MovedParents(
                    commit,
                    key -> arrival.from(key) instanceof RowChange move && move.newKey() instanceof RowKey now
                            ? now
                            : key,
                    renamed);
            requireOwnKeys(commit, parents, arrival, isCommit);
            Changes following = commit.map(change ->
                    follow(change, parents, arrival, isCommit || !(other.lane instanceof RefusedTransactions)));
            List<RowChange> yielding = arrival.map(change -> giveWay(change, commit, parents, following))
                    .list();
            // The arrival takes the new children along in PostgreSQL, as its cascade would have.
            commit.list().stream()
                    .filter(own -> arrival.from(own.oldKey()) == null)
                    .map(own -> own.with(own.after(), parents.in(own, own.after())))
                    .filter(cascade -> !cascade.isEmpty())
                    .forEach(yielding::add);
            onward = isCommit ? following : Changes.of(yielding);
            passed.add(new Passed(other.lane, other.id, isCommit ? Changes.of(yielding) : following));
        }
    }

    /** Only the peer can make one row of two inserts. */
    private static void requireOwnKeys(Changes commit, MovedParents parents, Changes arrival, boolean mayMerge) {
        for (RowChange typed : commit.list()) {
            RowChange own = typed.with(typed.before(), parents.in(typed, typed.after()));
            if (own.newKey() instanceof RowKey key
                    && !own.staysPut()
                    && arrival.to(key) instanceof RowChange other
                    && !other.staysPut()
                    && !(commit.from(other.oldKey()) instanceof RowChange delete && delete.after() == null)
                    && !(Objects.equals(own.oldKey(), other.oldKey()) && (own.isUpdate() || mayMerge))) {
                throw Changes.ClashException.ofKey(own.shared(), key);
            }
        }
    }

    /** @param mayOutliveItsRow false for a held one, which nobody could correct once the row has left PostgreSQL */
    private @Nullable RowChange follow(RowChange own, MovedParents parents, Changes arrival, boolean mayOutliveItsRow) {
        if (arrival.from(own.oldKey()) == null && arrival.fills(own.oldKey())) {
            orphans.add(own);
            return null;
        }
        // Only the peer can tell a deleted row from one whose visit has ended, and whose corrections still go home.
        if (!(arrival.from(own.oldKey()) instanceof RowChange other)
                || (mayOutliveItsRow && other.after() == null && !arrival.fills(own.oldKey()) && onlySetsValues(own))) {
            return own.with(own.before(), parents.in(own, own.after()));
        }
        if (other.newKey() instanceof RowKey key) {
            RowChange moved = own.from(key);
            return moved.with(moved.before(), parents.in(own, moved.after()));
        }
        orphans.add(own);
        return null;
    }

    private static boolean onlySetsValues(RowChange change) {
        return change.staysPut()
                && !change.isEmpty()
                && !change.freesAName()
                && change.newParents().isEmpty()
                && Edits.unfitValue(change).isEmpty();
    }

    private static @Nullable RowChange giveWay(
            RowChange arriving, Changes commit, MovedParents parents, Changes following) {
        if (!(commit.from(arriving.oldKey()) instanceof RowChange own)) {
            return arriving.before() == null && following.fills(arriving.newKey()) ? null : arriving;
        }
        return arriving.with(own.appliedTo(arriving.before()), parents.in(own, own.appliedTo(arriving.after())));
    }

    boolean hasMetOthers() {
        return !passed.isEmpty();
    }

    /** The transaction, for a side that has all which it has passed. */
    Changes onward() {
        return onward;
    }

    /** PostgreSQL's changes whose rows the peer has deleted. */
    List<RowChange> orphans() {
        return orphans;
    }

    /** Once the transaction has been taken, the others start from the rows that it has left. */
    void conclude() throws SQLException {
        for (Passed other : passed) {
            other.lane.replace(other.id, other.changes);
        }
    }
}

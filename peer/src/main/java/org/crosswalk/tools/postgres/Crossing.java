package org.crosswalk.tools.postgres;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that passes those which wait to go the other way. Neither author has seen the other's edits, so each edit follows its row
 * to the key that the other has given it, and ends with a row that the other has deleted. Where both have written a cell, PostgreSQL keeps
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
        requireSameParents(commit, arrival);
        requireSameParents(arrival, commit);
        if (commit.touches(arrival)) {
            requireOwnKeys(commit, arrival, isCommit);
            Changes following = commit.map(change -> follow(change, arrival));
            Changes yielding = arrival.map(change -> giveWay(change, commit));
            onward = isCommit ? following : yielding;
            passed.add(new Passed(other.lane, other.id, isCommit ? yielding : following));
        }
    }

    private static void requireSameParents(Changes children, Changes parents) {
        if (!parents.passedKeys().isEmpty()) {
            children.requireNoNewChildOf(parents.passedKeys()::contains);
        }
    }

    /** Only the peer can make one row of two inserts. */
    private static void requireOwnKeys(Changes commit, Changes arrival, boolean mayMerge) {
        for (RowChange own : commit.list()) {
            if (own.newKey() instanceof RowKey key
                    && !own.staysPut()
                    && arrival.to(key) instanceof RowChange other
                    && !other.staysPut()
                    && !(Objects.equals(own.oldKey(), other.oldKey()) && (own.isUpdate() || mayMerge))) {
                throw Changes.ClashException.ofKey(own.shared(), key);
            }
        }
    }

    private @Nullable RowChange follow(RowChange own, Changes arrival) {
        if (!(arrival.from(own.oldKey()) instanceof RowChange other)) {
            return own;
        }
        if (other.newKey() instanceof RowKey key) {
            return own.from(key);
        }
        orphans.add(own);
        return null;
    }

    private static @Nullable RowChange giveWay(RowChange arriving, Changes commit) {
        if (!(commit.from(arriving.oldKey()) instanceof RowChange own)) {
            return arriving.before() == null && commit.fills(arriving.newKey()) ? null : arriving;
        }
        return arriving.with(own.appliedTo(arriving.before()), own.appliedTo(arriving.after()));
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

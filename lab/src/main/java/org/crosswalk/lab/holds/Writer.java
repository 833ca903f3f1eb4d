package org.crosswalk.lab.holds;

import java.util.Comparator;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.lab.sequential.Input;
import org.crosswalk.model.value.Tau;

/**
 * What can be held: a transaction, or what has come back of an own one.
 *
 * @param isRemote whether it has come from another peer, as an echo has
 */
record Writer(Tau txn, boolean isEcho, boolean isRemote) implements Comparable<Writer> {
    /** The greatest is held for a fault. */
    static final Comparator<Writer> REMOTE_THEN_LATER =
            Comparator.comparing(Writer::isRemote).thenComparing(Comparator.naturalOrder());

    static Writer of(Input input, Plan plan) {
        Tau txn = input.tau().txn();
        return txn.origin() == plan.self && input.isFromAbroad() ? echoOf(txn) : whole(txn, plan);
    }

    static Writer whole(Tau txn, Plan plan) {
        return new Writer(txn, false, txn.origin() != plan.self);
    }

    static Writer echoOf(Tau txn) {
        return new Writer(txn, true, true);
    }

    String name(Plan plan) {
        return (isEcho ? "the echo of " : "") + plan.name(txn);
    }

    /** The older first. */
    @Override
    public int compareTo(Writer other) {
        return Comparator.comparing(Writer::txn).thenComparing(Writer::isEcho).compare(this, other);
    }
}

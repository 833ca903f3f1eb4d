package org.crosswalk.core.delivery;

import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;

/** Only its row's origin can accept a delete or a NULL. */
public final class AcceptedDeletes {
    private AcceptedDeletes() {}

    /** Whether the change is one that another peer may yet accept. */
    public static boolean mayFollow(Plan plan, Change change) {
        int home = change.body.birth().origin();
        return change.kind == State.ERASE && home != plan.self && accepts(plan, home, change.tau.origin());
    }

    /** Whether one peer accepts another's deletes in some table. */
    public static boolean accepts(Plan plan, int home, int author) {
        var peer = plan.network.peers().get(plan.atlas.numbers.name(home));
        return peer != null
                && home != author
                && peer.tables().keySet().stream()
                        .anyMatch(table -> peer.trust().acceptsDeletes(table, plan.atlas.numbers.name(author)));
    }

    /** The one thing for which a wave waits for a laptop. Its campus's own delete needs no answer, since that hides the row at once. */
    public static boolean isAwaitedFrom(int laptop, Plan plan, Change change) {
        return change.body.birth().origin() == laptop && change.tau.origin() != plan.self && mayFollow(plan, change);
    }
}

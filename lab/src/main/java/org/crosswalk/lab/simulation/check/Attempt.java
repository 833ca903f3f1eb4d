package org.crosswalk.lab.simulation.check;

import java.util.List;
import java.util.Optional;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.simulation.script.Change;
import org.crosswalk.lab.simulation.script.Mark;
import org.crosswalk.model.api.Outcome;
import org.jspecify.annotations.Nullable;

/** A transaction that a client has sent, and what has come of it. */
public final class Attempt {
    private final String peer;
    private final List<Change> changes;
    private final @Nullable Mark mark;
    private @Nullable Outcome outcome;
    private boolean mayBeLost;

    /** {@code changes} include those of the mark. */
    public Attempt(String peer, List<Change> changes, @Nullable Mark mark) {
        this.peer = peer;
        this.changes = changes;
        this.mark = mark;
    }

    public String peer() {
        return peer;
    }

    public List<Change> changes() {
        return changes;
    }

    public boolean isAnswered() {
        return outcome != null;
    }

    public void answer(Outcome answer) {
        outcome = answer;
    }

    /** Its id, once it is known to be committed. */
    public Optional<String> transaction() {
        return outcome instanceof Outcome.Committed committed ? Optional.of(committed.transaction()) : Optional.empty();
    }

    /** It was on one disk only, by its origin's own count, and that disk is gone. */
    public void loseItsDisk() {
        mayBeLost = true;
    }

    public boolean mayBeLost() {
        return mayBeLost;
    }

    boolean marks(String side) {
        return mark != null && mark.sides().contains(side);
    }

    boolean showsIn(Tables tables, String side) {
        return mark != null && tables.rows(side).containsKey(mark.ticket());
    }

    @Override
    public String toString() {
        return transaction().orElse("an unanswered transaction of " + peer) + (mark == null ? "" : " (" + mark + ")");
    }
}

package org.crosswalk.core.meaning;

import java.util.List;
import org.crosswalk.model.value.Value;

/**
 * A claim on its way from the item that gives it.
 *
 * @param row the key that it is addressed to
 * @param subject its key with names in the place of invented ids, by which delivery tells whom a stuck claim concerns
 * @param line the same for all that one head says for one anchor
 * @param source tells it from the sender's other claims of that row; 0 if it is counted
 */
public record Given(int peer, int head, List<Value> row, List<Value> subject, int line, int source, Claim claim) {
    public boolean isCounted() {
        return source == 0;
    }

    /** Whether it updates the row that its match came from. */
    boolean isReturn() {
        return !claim.exists() && claim.flags() == 0 && head != Plan.SCOUT;
    }

    @Override
    public boolean equals(Object other) {
        return this == other
                || (other instanceof Given g
                        && peer == g.peer
                        && head == g.head
                        && line == g.line
                        && source == g.source
                        && row.equals(g.row)
                        && subject.equals(g.subject)
                        && claim.equals(g.claim));
    }

    /** Equal for two versions of one claim. */
    Object identity() {
        return isCounted() ? List.of(peer, head, row, claim) : List.of(peer, head, row, source, claim.birth());
    }
}

package org.crosswalk.core.meaning;

import java.util.List;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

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

    /** Of two matches that give one claim, the shallower support counts, and then the later values. */
    Given joinedWith(Claim first) {
        Cell[] cells = first.cells().clone();
        for (int c = 0; c < cells.length; c++) {
            Cell other = claim.cell(c);
            cells[c] = cells[c] == null || (other != null && other.age().isAfter(cells[c].age())) ? other : cells[c];
        }
        return new Given(
                peer,
                head,
                row,
                subject,
                line,
                source,
                (claim.depth() < first.depth() ? claim : first).withCells(cells));
    }

    /** Whether it updates the row that its match came from. */
    public boolean isReturn() {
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
                        && Values.areEqual(row, g.row)
                        && Values.areEqual(subject, g.subject)
                        && claim.equals(g.claim));
    }

    /** Equal for two versions of one claim. */
    Object identity() {
        return new Identity(this, isCounted() ? claim : claim.birth());
    }

    /** Equal for all claims of one source to one row. */
    Object place() {
        return new Identity(this, Tau.NONE);
    }

    private record Identity(Given given, Object detail) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Identity that
                    && given.peer == that.given.peer
                    && given.head == that.given.head
                    && given.source == that.given.source
                    && Values.areEqual(given.row, that.given.row)
                    && detail.equals(that.detail);
        }

        /** A claim's provenance is dear to hash, and its values mostly tell it from others. */
        @Override
        public int hashCode() {
            int hash = (given.peer * 31 + given.head) * 31 + given.source;
            for (int i = 0, count = given.row.size(); i < count; i++) {
                hash = hash * 31 + given.row.get(i).hashCode();
            }
            if (!(detail instanceof Claim claim)) {
                return hash + detail.hashCode();
            }
            for (Cell cell : claim.cells()) {
                hash = cell == null
                        ? hash
                        : hash * 31 + cell.value().hashCode() + cell.age().hashCode();
            }
            return hash + claim.member().hashCode() + claim.birth().hashCode();
        }
    }
}

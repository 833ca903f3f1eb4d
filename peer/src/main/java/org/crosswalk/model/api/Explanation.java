package org.crosswalk.model.api;

import java.time.Instant;
import java.util.List;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Why a row is as it is.
 *
 * @param row as it shows, or null if it does not
 * @param existence what supports the row itself
 */
public record Explanation(
        Table table, List<Value> key, @Nullable List<Value> row, List<Source> existence, List<Cell> cells) {
    /** Whether a value that somebody entered does not show because of what somebody else did. */
    public boolean isContested() {
        List<Source> values =
                cells.stream().flatMap(cell -> cell.sources().stream()).toList();
        return values.stream().anyMatch(source -> source.fate().state() == State.ORPHANED)
                || (row == null ? existence : values)
                        .stream()
                                .map(source -> source.fate().state())
                                .anyMatch(state -> state == State.LOST || state == State.OVERRIDDEN);
    }

    public record Cell(String column, List<Source> sources) {}

    /**
     * One value that reached a cell.
     *
     * @param time as history has it
     * @param route the mappings that it came through, from the origin on; empty if it was entered here
     * @param witness the numbers by which the peers on its route know the rows that it was made from
     * @param isUsed whether the witness that was asked about rests on it
     * @param isUpdate whether it was entered in a row that was there already
     */
    public record Source(
            Value value,
            String origin,
            String transaction,
            String stamp,
            Instant time,
            List<String> route,
            List<Long> witness,
            Fate fate,
            boolean isUsed,
            boolean isUpdate) {
        public Source with(Fate other) {
            return new Source(value, origin, transaction, stamp, time, route, witness, other, isUsed, isUpdate);
        }

        public Source withValue(Value other) {
            return new Source(other, origin, transaction, stamp, time, route, witness, fate, isUsed, isUpdate);
        }

        public Source used(Fate today) {
            return new Source(value, origin, transaction, stamp, time, route, witness, today, true, isUpdate);
        }

        public boolean isCopyOf(Source other) {
            return transaction.equals(other.transaction) && value.equals(other.value);
        }
    }

    /**
     * What has become of a value.
     *
     * @param by the transaction that beat, overrode or removed it, or with which it is held
     */
    public record Fate(
            State state, @Nullable String by, @Nullable String because) {}

    public enum State {
        SHOWN,
        AGREES,
        LOST,
        /** An edit here has replaced the value, or deleted a row that a mapping still gives. */
        OVERRIDDEN,
        /** It is a placeholder or a default, and has given way to a value. */
        FILLED,
        /** It would show if its row did. */
        HIDDEN,
        /** It is this peer's edit of a row that has got another key without it. */
        ORPHANED,
        REMOVED,
        HELD,
        ARRIVING
    }
}

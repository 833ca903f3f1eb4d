package org.crosswalk.model.api;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A question about past changes. What is null does not limit it.
 *
 * @param key only with a table
 * @param until the first moment that is left out
 * @param after the cursor of the last entry that the client has
 * @param tellsReplacements it also asks where a row has taken the key of another in one transaction, even with the same values
 */
public record HistoryQuery(
        @Nullable Table table,
        @Nullable List<Value> key,
        @Nullable String user,
        Instant since,
        Instant until,
        @Nullable String after,
        boolean tellsReplacements) {
    public HistoryQuery(
            @Nullable Table table,
            @Nullable List<Value> key,
            @Nullable String user,
            Instant since,
            Instant until,
            @Nullable String after) {
        this(table, key, user, since, until, after, false);
    }

    /**
     * What one transaction did to one row. {@code before} and {@code after} have the same table and key.
     *
     * @param movedFrom if the row has come from another key: the row under that one
     * @param isReplacement the two are different rows. False unless that was asked
     */
    public record Entry(
            String transaction,
            Instant time,
            Signature signature,
            Step.Change before,
            Step.Change after,
            Step.@Nullable Change movedFrom,
            boolean isReplacement,
            String cursor) {
        /** As somebody sees it who sees each row in this form. */
        public Entry map(UnaryOperator<Step.Change> form) {
            return new Entry(
                    transaction,
                    time,
                    signature,
                    form.apply(before),
                    form.apply(after),
                    movedFrom == null ? null : form.apply(movedFrom),
                    isReplacement,
                    cursor);
        }

        public boolean isChange() {
            return isReplacement || !Objects.equals(before.row(), after.row());
        }
    }

    public HistoryQuery about(@Nullable Table otherTable, @Nullable List<Value> otherKey) {
        return new HistoryQuery(otherTable, otherKey, user, since, until, after, tellsReplacements);
    }
}

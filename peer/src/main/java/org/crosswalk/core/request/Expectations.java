package org.crosswalk.core.request;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Phrase;
import org.crosswalk.model.api.Phrase.Open;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/** Checks that what a transaction's author has read still holds. */
public final class Expectations {
    /** The code of the refusal. */
    public static final String STALE = "stale";

    private Expectations() {}

    /**
     * The refusal for the first expectation that fails, if any does.
     *
     * @param heirs the rows under the keys that placeholders stand for by now, where an upsert would find them
     */
    static Outcome.@Nullable Refused check(List<Edit> edits, VisibleRows rows, VisibleRows heirs) {
        for (Edit edit : edits) {
            if (edit instanceof Edit.Expect(var table, var key, var cells, var orMerge, var _, var _) && !orMerge) {
                List<Value> row = rows.get(table, key);
                String change = change(table, cells, row == null && cells == null ? heirs.get(table, key) : row);
                if (change != null) {
                    // It quotes only the request, and the row as its author sees it.
                    return new Outcome.Refused(
                            STALE, Phrase.of("%s %s", new Open(table.describe(table.key(), key)), new Open(change)));
                }
            }
        }
        return null;
    }

    private static @Nullable String change(
            Table table, @Nullable Map<Integer, Value> expected, @Nullable List<Value> row) {
        if (expected == null) {
            return row == null ? null : "exists, but was expected to be absent";
        }
        if (row == null) {
            return "is not there any more";
        }
        for (Map.Entry<Integer, Value> cell : expected.entrySet()) {
            Value now = row.get(cell.getKey());
            if (!now.equals(cell.getValue())) {
                return "has changed since it was read: %s is %s, not %s"
                        .formatted(
                                table.columns().get(cell.getKey()).name(),
                                Values.text(now),
                                Values.text(cell.getValue()));
            }
        }
        return null;
    }
}

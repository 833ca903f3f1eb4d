package org.crosswalk.core.engine;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.edit.EditRunner;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.RowBirth;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Lists the rows that readers see, for rebuilding a copy of a table. It is used between turns. */
final class VisiblePages {
    private static final int ITEMS_AT_ONCE = 256;

    private final Rows rows;
    private final Visibility visibility;

    VisiblePages(Rows rows, Visibility visibility) {
        this.rows = rows;
        this.visibility = visibility;
    }

    List<Step.Change> page(Rel rel, @Nullable List<Value> afterKey, int limit) {
        List<Step.Change> found = new ArrayList<>();
        Key after = afterKey == null ? null : rows.get(rel, storedKey(rel, afterKey)).id;
        long weight = 0;
        Row last = null;
        while (weight < limit) {
            List<Row> page = rows.page(rel, after, ITEMS_AT_ONCE);
            if (page.isEmpty()) {
                break;
            }
            for (Row row : page) {
                if (weight < limit && visibility.view(row) instanceof Value[] shown) {
                    found.add(new Step.Change(rel.table, EditRunner.pick(shown, rel.key), List.of(shown)));
                    weight += found.getLast().weight();
                    last = row;
                }
            }
            after = page.getLast().id;
            rows.trim();
        }
        assert last == null || storedKey(rel, found.getLast().key()).equals(last.key)
                : "a row shows with the key of another, so the next page would not begin after it";
        return found;
    }

    /** See {@link Engine#rowsAt}. */
    List<Step.Change> at(Rel rel, List<List<Value>> keys) {
        Tables shown = visibility.tables();
        List<Step.Change> found = keys.stream()
                .map(key -> shown.row(rel, key) instanceof Image row
                        ? new Step.Change(rel.table, key, List.of(row.values()), 0, RowBirth.unlessGathered(row))
                        : new Step.Change(rel.table, key, null))
                .toList();
        rows.trim();
        return found;
    }

    /** Rows are paged in the order of the keys that they are stored under. */
    private List<Value> storedKey(Rel rel, List<Value> shownKey) {
        Tables shown = visibility.tables();
        return shown.row(rel, shownKey) instanceof Image row
                ? row.parts().getFirst().key()
                : shown.ghosts(rel, shownKey).stream()
                        .map(Image.Piece::key)
                        .findFirst()
                        .orElse(shownKey);
    }
}

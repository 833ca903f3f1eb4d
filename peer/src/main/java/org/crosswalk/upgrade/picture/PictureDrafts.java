package org.crosswalk.upgrade.picture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.picture.PictureRows.Place;
import org.crosswalk.upgrade.picture.PictureSheet.Refusal;
import org.jspecify.annotations.Nullable;

/** The rows of the picture that one transaction has looked at. Each change is written through at once. */
final class PictureDrafts {
    private final PictureRows rows;
    private final List<PictureDraft> drafts = new ArrayList<>();
    /** Those that show, by the keys that they have now. */
    private final Map<Place, PictureDraft> shown = new HashMap<>();
    /** What was under each key that has been written. */
    private final Map<Place, Optional<PictureRow>> before = new LinkedHashMap<>();

    PictureDrafts(PictureRows rows) {
        this.rows = rows;
    }

    /** Visits each key that has been written, with the row that it had before. */
    void forEachWritten(BiConsumer<Place, Optional<PictureRow>> visitor) {
        before.forEach(visitor);
    }

    /** Their net results. New rows are then dated with this clock. An update shows its author nothing more of others. */
    List<RowEdit> takeEdits(Plan plan, long clock) {
        List<RowEdit> edits = new ArrayList<>();
        drafts.forEach(draft -> edits.addAll(draft.edits(plan)));
        shown.values().stream()
                .filter(PictureDraft::isInserted)
                .toList()
                .forEach(draft -> replace(
                        draft,
                        new PictureRow(
                                draft.row().values(),
                                draft.row().isOwn(),
                                clock,
                                draft.row().entered())));
        return edits;
    }

    void add(PictureDraft inserted) {
        drafts.add(inserted);
        show(inserted);
    }

    void replace(PictureDraft draft, @Nullable PictureRow next) {
        hide(draft);
        draft.become(next);
        if (next != null) {
            show(draft);
        }
    }

    void hide(PictureDraft draft) {
        Place place = new Place(draft.table.name(), draft.key());
        before.putIfAbsent(place, Optional.of(draft.row()));
        rows.remove(draft.table, draft.row());
        shown.remove(place);
    }

    private void show(PictureDraft draft) {
        Place place = new Place(draft.table.name(), draft.key());
        before.putIfAbsent(place, Optional.empty());
        rows.add(draft.table, draft.row());
        shown.put(place, draft);
    }

    @Nullable
    PictureDraft find(Table table, List<Value> key) {
        Place place = new Place(table.name(), key);
        if (!shown.containsKey(place) && rows.get(table, key) instanceof PictureRow row) {
            drafts.add(new PictureDraft(table, row, row));
            shown.put(place, drafts.getLast());
        }
        return shown.get(place);
    }

    PictureDraft existing(Table table, List<Value> key) {
        if (find(table, key) instanceof PictureDraft draft) {
            return draft;
        }
        throw new Refusal("missing_row", table.describe(table.key(), key) + " does not exist");
    }
}

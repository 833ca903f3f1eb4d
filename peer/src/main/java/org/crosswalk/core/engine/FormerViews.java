package org.crosswalk.core.engine;

import java.util.Arrays;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.RelatedRows;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;

/** Reads the rows as an earlier edition did. A new mapping may fold events in another way, and mostly shows the same all the same. */
final class FormerViews {
    private final Core core;
    private final Rows rows;
    private final Visibility visibility;
    private final RelatedRows related;

    FormerViews(Core core, Plan before) {
        this.core = core;
        rows = new Rows(before, core.batch, core.limits);
        rows.hiding = visibility = new Visibility(core.visibility, before, rows);
        related = new RelatedRows(before, rows, visibility);
    }

    /** Otherwise there is no point in comparing. */
    static boolean hasSameSchema(Plan before, Plan after) {
        return before.tables.stream().allMatch(old -> old.table.equals(after.rels.get(old.index).table));
    }

    /** The checkpoints have been folded anew by now, also those of the row's former keys. So none of them is used. */
    boolean showsTheSame(Row row) {
        Row old = rows.get(row.id);
        rows.reach(old, Tau.NONE);
        var _ = related.anyGround(old, ground -> {
            rows.reach(ground, Tau.NONE);
            return false;
        });
        return Arrays.equals(visibility.view(old), core.visibility.view(row));
    }
}

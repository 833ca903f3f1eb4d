package org.crosswalk.core.tracing;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.admission.Collisions;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.boundary.Conflicts;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Answers {@code why} and {@code conflicts}, and names the collisions and orphans for the status. */
public final class Explainer {
    private static final int MOST_SEARCHED = 2_000;
    private static final int MOST_FOUND = 25;
    private static final int COLLISIONS_NAMED = 3;
    private static final int ORPHANS_NAMED = 5;

    private final Traced traced;
    private final ValueSources sources;
    private final Plan plan;
    private final Rows rows;
    private final Visibility visibility;
    private final Collisions collisions;

    public Explainer(Traced traced) {
        this.traced = traced;
        sources = new ValueSources(traced);
        plan = traced.plan();
        rows = traced.rows();
        visibility = traced.visibility();
        collisions = new Collisions(rows.batch, visibility);
    }

    public Explanation why(Table table, List<Value> key) {
        return RowHistory.explain(traced, sources, plan.rel(table.name()), key);
    }

    private Explanation why(Row row) {
        return RowHistory.explain(traced, sources, row.rel, row.key);
    }

    /** The contested rows in the next stretch of a table. They have no index, which every edit would pay for. */
    public Conflicts conflicts(Table table, @Nullable List<Value> afterKey) {
        Rel rel = plan.rel(table.name());
        List<Row> stretch = rows.page(rel, afterKey == null ? null : rows.get(rel, afterKey).id, MOST_SEARCHED);
        Map<List<Value>, Explanation> found = new LinkedHashMap<>();
        int searched = 0;
        for (; searched < stretch.size() && found.size() < MOST_FOUND; searched++) {
            Row row = stretch.get(searched);
            if (mayBeContested(row) && why(row) instanceof Explanation why && why.isContested()) {
                found.putIfAbsent(why.key(), why);
            }
        }
        boolean hasEnded = searched == stretch.size() && searched < MOST_SEARCHED;
        return new Conflicts(List.copyOf(found.values()), searched, hasEnded ? null : stretch.get(searched - 1).key);
    }

    /** Nothing can have lost in a row with one value for each cell. Of items that merge, only the one that shows is told. */
    private boolean mayBeContested(Row row) {
        if (visibility.state(row).live(row.rel) == null) {
            return !visibility.state(row).marks().isEmpty()
                    || visibility.state(row).lives(row.rel).stream().anyMatch(life -> life.isHidden());
        }
        return visibility.view(row) != null
                && visibility.tables().row(row.rel, row.key) instanceof Image image
                && (image.cells().stream().anyMatch(cells -> cells.size() > 1)
                        || !visibility.state(row).marks().isEmpty());
    }

    /** With the requests that this peer and a restored copy of it have both committed. */
    public Status.Rows collisions(Status.Rows repeated) {
        List<String> named = new ArrayList<>(repeated.rows());
        for (Key id : collisions.first(COLLISIONS_NAMED)) {
            Row row = rows.get(id);
            named.add(row.rel.table.describe(row.rel.table.key(), traced.resolved(row.key)));
        }
        return new Status.Rows(
                collisions.count() + repeated.count(), named.subList(0, Math.min(named.size(), COLLISIONS_NAMED)));
    }

    /** The rows with an own correction that has found no row. */
    public Status.Rows orphans() {
        List<String> keys = new ArrayList<>();
        for (Access access : plan.strays) {
            for (Row row : rows.find(access, List.of(Value.NULL), null, Integer.MAX_VALUE)) {
                if (!RowHistory.orphans(traced, row).isEmpty()) {
                    keys.add(row.rel.table.describe(row.rel.table.key(), row.key));
                }
            }
        }
        return new Status.Rows(keys.size(), keys.subList(0, Math.min(keys.size(), ORPHANS_NAMED)));
    }
}

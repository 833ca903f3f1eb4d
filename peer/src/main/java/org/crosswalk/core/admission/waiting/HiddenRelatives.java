package org.crosswalk.core.admission.waiting;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Constraints;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds the hidden waves without which a write would break a foreign key, where a hold would take away what has shown. A wait does not. */
final class HiddenRelatives {
    /** Any further one only holds its parent's end. */
    private static final int MOST_CHILDREN = 256;

    private final Plan plan;
    private final Rows rows;
    private final Visibility visibility;
    private final Constraints constraints;

    HiddenRelatives(Plan plan, Rows rows, Visibility visibility) {
        this.plan = plan;
        this.rows = rows;
        this.visibility = visibility;
        constraints = new Constraints(plan, rows, visibility);
    }

    /** For a parent's end. If it were held, a late end of a visit would leave the exams with their grades of that time. */
    void addEndsOfChildren(Row parent, Tau wave, Set<Tau> needs) {
        for (Constraints.Reference reference : constraints.of(parent.rel).children()) {
            if (reference.parent().of(visibility.view(parent)) instanceof Value[] values) {
                constraints
                        .having(reference.child(), values, MOST_CHILDREN)
                        .forEach(child -> add(child, State.END, wave, needs));
            }
        }
    }

    /** For a late part of a transaction that shows. If it were held, so would all of that be. */
    void addStartsOfParents(Row child, Tau wave, Set<Tau> needs) {
        if (constraints.of(child.rel).parents().isEmpty()) {
            return;
        }
        Tables present = new Tables(plan, rows.present());
        Value[] row =
                present.row(child.rel, child.key) instanceof Image image ? image.values() : lastValues(present, child);
        for (Constraints.Reference reference : constraints.of(child.rel).parents()) {
            Constraints.Columns key = reference.parent();
            if (reference.child().of(row) instanceof Value[] values
                    && Arrays.equals(key.columns(), key.access().columns())
                    && constraints.having(key, values, 1).isEmpty()) {
                present.find(key.access(), List.of(values)).stream()
                        .flatMap(parent -> parent.parts().stream())
                        .forEach(part -> add(rows.get(key.rel(), part.key()), State.START, wave, needs));
                if (key.access().isKey()) {
                    add(rows.get(key.rel(), List.of(values)), State.START, wave, needs);
                }
            }
        }
    }

    /** The child and its parent may both have left since, by a wave that is hidden too. */
    private Value @Nullable [] lastValues(Tables present, Row child) {
        boolean endIsHidden =
                child.events.stream().anyMatch(event -> event.kind == State.END && visibility.isPending(event.born));
        List<Image.Piece> ghosts = endIsHidden ? present.ghosts(child.rel, child.key) : List.of();
        return ghosts.isEmpty()
                ? null
                : present.ghost(child.rel, ghosts.getFirst()).values();
    }

    private void add(Row relative, int kind, Tau wave, Set<Tau> needs) {
        for (Event event : relative.events) {
            if (event.kind == kind
                    && event.stands()
                    && event.body.exists()
                    && visibility.pendingWave(event.born) instanceof Tau other
                    && !other.equals(wave)) {
                needs.add(other);
            }
        }
    }
}

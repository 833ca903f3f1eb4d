package org.crosswalk.admission;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.crosswalk.exchange.RowId;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** The tables under the holds that are being tried. A row that has not been brought on stays as it is visible now. */
final class Scene {
    /** A row that has been brought on, with the states that it has been in, the visible one first. */
    static final class Actor {
        final List<@Nullable List<Value>> states = new ArrayList<>(2);
        View view;
        /** Whether it has changed or is an accused's. Any other has only been looked at. */
        boolean isAtStake;

        private Actor(@Nullable List<Value> visible, View view) {
            this.view = view;
            states.add(visible);
        }
    }

    final Tables tables;
    final Overlay overlay;
    final Histories histories;
    private final Predicate<Unit> isHeld;
    private final Map<RowId, Actor> actors = new LinkedHashMap<>();

    @SuppressWarnings("NullAway") // The overlay calls back only once the scene is complete.
    Scene(Histories histories, Predicate<Unit> isHeld) {
        tables = histories.tables;
        this.histories = histories;
        this.isHeld = isHeld;
        overlay = new Overlay(tables, this::values);
    }

    /** Brings a row on, if it is not yet. */
    Actor actor(RowId row) {
        tables.pace();
        Actor actor = actors.get(row);
        if (actor == null) {
            actor = new Actor(tables.get(row), new View(row, histories, isHeld, false));
            actors.put(row, actor);
            note(actor);
        }
        return actor;
    }

    /** Looks at these rows again, after the holds on them have changed. */
    void refresh(Collection<RowId> rows) {
        for (RowId row : rows) {
            Actor actor = actors.get(row);
            if (actor == null) {
                actor(row);
            } else {
                actor.view = new View(row, histories, isHeld, false);
                note(actor);
            }
        }
    }

    /** The row as it would be if it were lent to a child. */
    View lent(RowId row) {
        return new View(actor(row).view.id, histories, isHeld, true);
    }

    @Nullable
    List<Value> values(RowId row) {
        Actor actor = actors.get(row);
        return actor == null ? tables.get(row) : actor.view.values();
    }

    Map<RowId, Actor> actors() {
        return actors;
    }

    /** A hidden row claims its UNIQUE values against other loans, even if no child ever asks for it. */
    private void note(Actor actor) {
        note(actor, actor.view);
        if (actor.view.values() == null
                && !tables.toChildren(actor.view.relation).isEmpty()) {
            note(actor, new View(actor.view.id, histories, isHeld, true));
        }
    }

    private void note(Actor actor, View view) {
        if (!actor.states.contains(view.values())) {
            actor.states.add(view.values());
            overlay.note(view.id, view.values());
        }
    }
}

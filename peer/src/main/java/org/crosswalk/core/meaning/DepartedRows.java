package org.crosswalk.core.meaning;

import java.util.List;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds the rows that have only lost their support, as at the end of a visit. Their ghosts still send corrections home. */
public record DepartedRows(Tables tables) {
    /** Null if the key has had several rows, or if this one was deleted, entered here or given another key. */
    public @Nullable Image under(Rel rel, List<Value> key) {
        List<Image.Piece> ghosts = tables.ghosts(rel, key);
        if (ghosts.size() != 1) {
            return null;
        }
        Life life = ghosts.getFirst().life();
        Orphans orphans = new Orphans(tables);
        if (life.isDeleted
                || life.isDead
                || life.isHidden
                || life.isRekeyed
                || life.statements.isEmpty()
                || orphans.goesOnElsewhere(rel, life)
                || orphans.laterCopy(rel, life) != null) {
            return null;
        }
        Image ghost = tables.ghost(rel, ghosts.getFirst());
        return ghost.own() == null && ghost.at(rel.key).equals(key) ? ghost : null;
    }
}

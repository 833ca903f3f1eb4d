package org.crosswalk.upgrade.picture;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** One row of the picture as a transaction has left it so far. */
final class PictureDraft {
    final Table table;
    /** Null if the transaction inserts it. */
    private final @Nullable PictureRow base;

    private final Set<Integer> typed = new TreeSet<>();
    private PictureRow row;
    private boolean isDeleted;
    /** The action of a foreign key has changed it. */
    boolean isActedOn;

    PictureDraft(Table table, @Nullable PictureRow base, PictureRow row) {
        this.table = table;
        this.base = base;
        this.row = row;
    }

    PictureRow row() {
        return row;
    }

    List<Value> key() {
        return row.at(table.key());
    }

    /** With null it is deleted. */
    void become(@Nullable PictureRow next) {
        isDeleted = next == null;
        row = next == null ? row : next;
    }

    void noteTyped(Collection<Integer> columns) {
        typed.addAll(columns);
    }

    /** A row that is given another key is too. */
    boolean isInserted() {
        return base == null || (!Collections.disjoint(typed, table.key()) && !key().equals(base.at(table.key())));
    }

    /** The net result. What has only followed a placeholder is left to the core. */
    List<RowEdit> edits(Plan plan) {
        List<RowEdit> edits = new ArrayList<>(2);
        boolean isMoved = base != null && isInserted();
        if (base != null && isMoved && !isDeleted && !base.isOwn() && keepsItsAuthor(plan.rel(table.name()))) {
            return List.of(ofBase(RowEdit.Kind.CORRECTION, base, Maps.toMap(typed, row.values()::get)));
        }
        if (base != null && (isDeleted || isMoved)) {
            edits.add(ofBase(!isDeleted && base.isOwn() ? RowEdit.Kind.LEAVE : RowEdit.Kind.DELETE, base, Map.of()));
        }
        if (isDeleted) {
            return edits;
        }
        Map<Integer, Value> cells = cells(column -> typed.contains(column) || (isMoved && !showsDefault(column)));
        if (base == null || isMoved) {
            edits.add(new RowEdit(
                    base != null && base.isOwn() ? RowEdit.Kind.ARRIVE : RowEdit.Kind.INSERT,
                    table.name(),
                    key(),
                    cells,
                    defaults(cells.keySet()),
                    row.clock()));
        } else if (!cells.isEmpty()) {
            edits.add(ofBase(base.isOwn() ? RowEdit.Kind.UPDATE : RowEdit.Kind.CORRECTION, base, cells));
        }
        return edits;
    }

    /** As in the core, a new key for another peer's exam is a correction. A parent is entered anew, and so are the children that it takes along. */
    private boolean keepsItsAuthor(Rel rel) {
        return rel.naming() == null && rel.canBeRekeyed() && !rel.isParent && !isActedOn;
    }

    private boolean showsDefault(int column) {
        Value value = row.values().get(column);
        return !row.entered().contains(column)
                && value.isReal()
                && value.equals(table.columns().get(column).defaultValue());
    }

    private RowEdit ofBase(RowEdit.Kind kind, PictureRow seen, Map<Integer, Value> cells) {
        return new RowEdit(kind, table.name(), seen.at(table.key()), cells, seen.clock());
    }

    private Map<Integer, Value> cells(IntPredicate isWanted) {
        return Maps.toMap(valueColumns().filter(isWanted).iterator(), row.values()::get);
    }

    private Map<Integer, Value> defaults(Set<Integer> entered) {
        return Maps.toMap(
                valueColumns().filter(column -> !entered.contains(column)).iterator(),
                column -> table.columns().get(column).defaultValue());
    }

    private IntStream valueColumns() {
        return IntStream.range(0, table.columns().size())
                .filter(column -> !table.key().contains(column));
    }
}

package org.crosswalk.upgrade.picture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.request.Expectations;
import org.crosswalk.core.request.VisibleRows;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.picture.PictureRows.Place;
import org.jspecify.annotations.Nullable;

/** Runs one transaction on the picture, as SQL does. It writes to the batch as it goes, so a refusal has to be taken back. */
final class PictureSheet implements VisibleRows {
    static final class Refusal extends RuntimeException {
        private static final long serialVersionUID = 1;

        final transient Outcome.Refused outcome;

        Refusal(String code, String message) {
            super(message, null, false, false);
            outcome = new Outcome.Refused(code, message);
        }
    }

    private final Peer peer;

    private final PictureRows rows;
    private final Spellings spellings;
    private final PictureDrafts drafts;
    /** The rows that an action has reached. */
    private final Set<Place> actedOn = new LinkedHashSet<>();

    private final List<RowEdit> fills = new ArrayList<>();

    PictureSheet(Peer peer, Batch batch, PictureRows rows) {
        this.peer = peer;

        this.rows = rows;
        drafts = new PictureDrafts(rows);
        spellings = new Spellings(batch);
    }

    @Override
    public @Nullable List<Value> get(Table table, List<Value> key) {
        return rows.get(table, resolve(key)) instanceof PictureRow row ? row.values() : null;
    }

    void run(Edit.OfRow edit) {
        Table table = edit.table();
        switch (edit) {
            case Edit.Insert insert -> insert(table, resolve(insert.cells()));
            case Edit.Upsert upsert -> upsert(table, resolve(upsert.cells()));
            case Edit.Update update -> update(drafts.existing(table, resolve(update.key())), resolve(update.cells()));
            case Edit.Delete delete -> delete(table, resolve(delete.key()));
        }
    }

    /** Checks the constraints, and returns the rows that have changed. */
    List<Step.Change> finish(List<Edit> request) {
        requireExpected(request);
        List<Step.Change> changes = new ArrayList<>();
        PictureRules rules = new PictureRules(peer, rows);
        drafts.forEachWritten((place, was) -> {
            Table table = table(place.table());
            PictureRow now = rows.get(table, place.key());
            rules.check(table, was.orElse(null), now);
            List<Value> values = now == null ? null : now.values();
            if (!Objects.equals(was.map(PictureRow::values).orElse(null), values)) {
                changes.add(new Step.Change(table, place.key(), values));
            }
        });
        return changes;
    }

    /** What is to be logged under this clock. */
    List<RowEdit> takeEdits(Plan plan, long clock) {
        List<RowEdit> edits = new ArrayList<>(fills);
        edits.addAll(drafts.takeEdits(plan, clock));
        return edits.stream().map(spellings::respell).toList();
    }

    private void requireExpected(List<Edit> request) {
        if (request.stream().anyMatch(edit -> edit instanceof Edit.Delete delete && delete.isOnlyExpected())) {
            for (Edit.Expect expect : Iterables.filter(request, Edit.Expect.class)) {
                actedOn.remove(new Place(expect.table().name(), expect.key()));
            }
            if (Iterables.getFirst(actedOn, null) instanceof Place place) {
                Table table = table(place.table());
                throw new Refusal(
                        Expectations.STALE,
                        table.describe(table.key(), place.key()) + " would be changed too, but was not expected");
            }
        }
    }

    private void upsert(Table table, Map<Integer, Value> cells) {
        if (drafts.find(table, newRow(table, cells).at(table.key())) instanceof PictureDraft draft) {
            List<Value> values = draft.row().values();
            update(
                    draft,
                    Maps.filterEntries(cells, cell -> !values.get(cell.getKey()).equals(cell.getValue())));
        } else {
            insert(table, cells);
        }
    }

    private void insert(Table table, Map<Integer, Value> cells) {
        PictureDraft draft = new PictureDraft(table, null, newRow(table, cells));
        requireFree(table, draft.key());
        draft.noteTyped(cells.keySet());
        drafts.add(draft);
        giveIdToNamesakes(draft);
    }

    private static PictureRow newRow(Table table, Map<Integer, Value> cells) {
        return new PictureRow(
                        table.columns().stream().map(Table.Column::defaultValue).toList(), true, 0, Set.of())
                .with(cells);
    }

    /** A row that a cascade has just deleted may still be deleted by name. */
    private void delete(Table table, List<Value> key) {
        if (drafts.find(table, key) != null || !actedOn.contains(new Place(table.name(), key))) {
            change(drafts.existing(table, key), null);
        }
    }

    /** A real value in the place of an id's placeholder, or of one that several cells share, replaces it everywhere. */
    private void update(PictureDraft draft, Map<Integer, Value> cells) {
        Table table = draft.table;
        List<Value> newKey = draft.row().with(cells).at(table.key());
        if (!newKey.equals(draft.key())) {
            requireFree(table, newKey);
        }
        Map<Integer, Value> typed = new TreeMap<>(cells);
        Map<Value, Value> bound = new LinkedHashMap<>();
        cells.forEach((column, value) -> {
            Value old = draft.row().values().get(column);
            boolean isKey = table.key().contains(column);
            if (Unknown.BLANK.is(value) || (value.equals(old) && Rule.isReference(table, column))) {
                typed.remove(column);
            } else if (value.isReal() && isKey && Unknown.canBeBound(old) && !Rule.isReference(table, column)) {
                typed.remove(column);
                bound.put(old, value);
                fills.add(new RowEdit(RowEdit.Kind.FILL, table.name(), List.of(old), Map.of(0, value), 0));
                spellings.noteFill(table, column, value, old);
            } else if (value.isReal()
                    && isKey
                    && !value.equals(old)
                    && !draft.row().isOwn()
                    && !Rule.isReference(table, column)
                    && spellings.unfilled(table, column, old) instanceof Value.Placeholder name) {
                typed.remove(column);
                refill(draft, column, name, value);
            } else if (value.isReal() && !isKey && Unknown.SHARED.is(old)) {
                bound.put(old, value);
            }
        });
        draft.noteTyped(typed.keySet());
        change(draft, draft.row().with(typed));
        bound.forEach(this::bind);
        giveIdToNamesakes(draft);
    }

    /** Corrects an id that was filled in. */
    private void refill(PictureDraft draft, int column, Value placeholder, Value id) {
        fills.add(new RowEdit(
                RowEdit.Kind.FILL,
                draft.table.name(),
                List.of(placeholder),
                Map.of(0, id),
                draft.row().clock()));
        spellings.noteFill(draft.table, column, id, placeholder);
        spellings.noteReplaced(placeholder, id);
        follow(draft, Map.of(column, id));
    }

    /** Children know such a row by its placeholder, and so follow it whatever their foreign keys say. */
    private void follow(PictureDraft parent, Map<Integer, Value> cells) {
        PictureRow old = parent.row();
        drafts.replace(parent, old.with(cells));
        PictureRules.forEachReference(peer, parent.table, (table, reference) -> {
            List<Value> was = old.at(reference.parentColumns());
            List<Value> now = parent.row().at(reference.parentColumns());
            if (!was.equals(now)) {
                rows.having(table, reference.columns(), was, Integer.MAX_VALUE)
                        .forEach(key -> follow(
                                drafts.existing(table, key),
                                Maps.toMap(
                                        reference.columns(),
                                        column -> now.get(reference.columns().indexOf(column)))));
            }
        });
    }

    /** A row whose id is a placeholder becomes one with the row that has its UNIQUE values and a real id. */
    private void giveIdToNamesakes(PictureDraft draft) {
        Table table = draft.table;
        for (List<Integer> unique : table.key().size() == 1 ? table.uniques() : List.<List<Integer>>of()) {
            List<Value> ids = rows.having(table, unique, draft.row().at(unique), 2).stream()
                    .map(List::getFirst)
                    .toList();
            ids.stream()
                    .filter(Value::isReal)
                    .findFirst()
                    .ifPresent(real -> ids.stream().filter(Unknown::canBeBound).forEach(id -> bind(id, real)));
        }
    }

    /** Rows that then share a key merge. */
    private void bind(Value placeholder, Value value) {
        spellings.noteReplaced(placeholder, value);
        for (Place place : rows.mentioning(placeholder)) {
            PictureDraft draft = drafts.existing(table(place.table()), place.key());
            PictureRow row = new PictureRow(
                    resolve(draft.row().values()),
                    draft.row().isOwn(),
                    draft.row().clock(),
                    draft.row().entered());
            if (drafts.find(draft.table, row.at(draft.table.key())) instanceof PictureDraft other
                    && !other.equals(draft)) {
                drafts.hide(draft);
                drafts.replace(other, merged(other.row(), row));
            } else {
                drafts.replace(draft, row);
            }
        }
    }

    private static PictureRow merged(PictureRow first, PictureRow second) {
        List<Value> values = IntStream.range(0, first.values().size())
                .mapToObj(c -> first.values().get(c).isReal()
                                || !second.values().get(c).isReal()
                        ? first.values().get(c)
                        : second.values().get(c))
                .toList();
        return new PictureRow(
                values,
                first.isOwn() || second.isOwn(),
                Math.max(first.clock(), second.clock()),
                Sets.union(first.entered(), second.entered()));
    }

    /** Gives a row these values, or with null deletes it, and does what its children's foreign keys say. */
    private void change(PictureDraft parent, @Nullable PictureRow next) {
        PictureRow old = parent.row();
        drafts.replace(parent, next);
        PictureRules.forEachReference(peer, parent.table, (table, reference) -> {
            List<Value> was = old.at(reference.parentColumns());
            Table.Action action = next == null ? reference.onDelete() : reference.onUpdate();
            if (action == Table.Action.NO_ACTION
                    || (next != null && next.at(reference.parentColumns()).equals(was))) {
                return;
            }
            for (List<Value> key : rows.having(table, reference.columns(), was, Integer.MAX_VALUE)) {
                if (action == Table.Action.RESTRICT) {
                    throw PictureRules.stillRefers(table, reference, was);
                } else if (drafts.find(table, key) instanceof PictureDraft child) {
                    actedOn.add(new Place(table.name(), key));
                    child.isActedOn = true;
                    act(child, reference, next);
                }
            }
        });
    }

    private void act(PictureDraft child, Table.ForeignKey reference, @Nullable PictureRow parent) {
        if (parent == null && reference.onDelete() == Table.Action.CASCADE) {
            change(child, null);
        } else {
            update(child, reference.cellsOfChild(child.table, parent == null ? null : parent.values()));
        }
    }

    private void requireFree(Table table, List<Value> key) {
        if (rows.get(table, key) != null) {
            throw new Refusal("duplicate_key", table.describe(table.key(), key) + " already exists");
        }
    }

    private Table table(String name) {
        return requireNonNull(peer.tables().get(name));
    }

    private Map<Integer, Value> resolve(Map<Integer, Value> cells) {
        return new TreeMap<>(Maps.transformValues(cells, spellings::resolve));
    }

    private List<Value> resolve(List<Value> values) {
        return values.stream().map(spellings::resolve).toList();
    }
}

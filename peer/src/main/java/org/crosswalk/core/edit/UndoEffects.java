package org.crosswalk.core.edit;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.World;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** What an undo does to rows, for the check of rights. Its events do not say that, so this is made before they are applied, and asked after. */
public final class UndoEffects {
    /** One row before and after. With neither, it has left this peer, and the undo reaches it elsewhere. */
    public record Turn(
            Rel rel,
            List<Value> key,
            @Nullable Image before,
            @Nullable Image after) {
        /** Taking an insert back counts as that insert, with all that has been entered in its row since. */
        Stream<RowEffect> effects(Tau undone) {
            if (before != null && after != null) {
                return Stream.of(RowEffect.update(rel, before.values(), after.values(), Set.of()));
            } else if (before instanceof Image row
                    && row.parts().stream()
                            .flatMap(part -> part.life().births().stream())
                            .anyMatch(undone::isOfSameTxn)) {
                return Stream.of(RowEffect.insert(
                        rel,
                        row.values(),
                        c -> row.cells().get(c).stream()
                                .anyMatch(cell -> cell.kind() == Cell.Kind.ENTERED
                                        && (cell.author().origin() != undone.origin()
                                                || cell.route().size() == 1))));
            }
            return Stream.ofNullable(before != null ? before : after).map(row -> RowEffect.end(rel, row.values()));
        }
    }

    /** One edit of the undone transaction. A new key has two events. */
    private record Undone(Rel rel, int edit) {}

    private final Plan plan;
    private final Rows items;
    private final World world;
    private final Map<Undone, Set<List<Value>>> keys = new LinkedHashMap<>();
    private final Map<Undone, Map<List<Value>, Image>> before = new LinkedHashMap<>();
    private final Set<Undone> reachNoRow = new LinkedHashSet<>();

    /** By a transaction that has ended a row: the items that it has given a moved row, by that row's birth. */
    private final Map<Tau, SetMultimap<Tau, Key>> moves = new HashMap<>();

    public UndoEffects(Plan plan, Rows items, World world, List<Change> changes) {
        this.items = items;
        this.plan = plan;
        this.world = world;
        Tables tables = new Tables(plan, world);
        for (Change change : changes) {
            for (Rel rel : change.kind != State.UNDO
                    ? List.<Rel>of()
                    : change.rel.isBindings() ? plan.owners : List.of(change.rel)) {
                Undone edit = new Undone(rel, change.edit);
                Set<List<Value>> reached = keys.computeIfAbsent(edit, _ -> new LinkedHashSet<>());
                Traverser.<List<Value>>forGraph(key -> nextKeys(rel, key, change.body.latest()))
                        .breadthFirst(change.row)
                        .forEach(reached::add);
                addLaterKeys(tables, rel, change.row, reached);
                if (change.rel.isBindings() || !tables.orphans(rel, change.row).isEmpty()) {
                    reachNoRow.add(edit);
                }
            }
        }
        keys.forEach((edit, reached) -> before.put(edit, rows(tables, edit.rel, reached)));
    }

    /** A correction follows its row to the keys that its origin gives it, and an own row goes to one that a correction gives it. */
    private void addLaterKeys(Tables tables, Rel rel, List<Value> key, Set<List<Value>> reached) {
        for (Life life : world.state(rel, key).lives(rel)) {
            for (List<Value> other : Iterables.concat(
                    world.find(rel.byBirth, List.of(life.identity())), correctedKeys(rel, key, life))) {
                if (tables.row(rel, other) instanceof Image heir
                        && Stream.concat(heir.parts().stream(), Stream.ofNullable(heir.own()))
                                .anyMatch(part -> part.key().equals(key))) {
                    reached.add(other);
                }
            }
        }
    }

    /**
     * Where a row that was there at some time has gone from this key. It may have become one with an older row, and is then not listed under
     * its own birth. An undo still gets there, by way of the peer that has moved it.
     */
    private List<List<Value>> nextKeys(Rel rel, List<Value> key, Tau since) {
        return world.state(rel, key).lives(rel).stream()
                .filter(life ->
                        items.hasMoves(rel) && !life.isLive() && life.left().isAfter(since))
                .flatMap(ghost -> ghost.births().stream()
                        .filter(birth -> birth.isBefore(since))
                        .flatMap(birth -> moves.computeIfAbsent(ghost.left(), this::movesOf).get(birth).stream()))
                .map(items::get)
                .filter(item -> item.rel.index == rel.index)
                .map(item -> item.key)
                .toList();
    }

    private SetMultimap<Tau, Key> movesOf(Tau txn) {
        SetMultimap<Tau, Key> byBirth = LinkedHashMultimap.create();
        Part.allOf(items.batch, txn).stream().flatMap(Part::items).forEach(id -> {
            Row item = items.get(id);
            items.reach(item, txn);
            item.events.stream()
                    .filter(event ->
                            event.tau.isOfSameTxn(txn) && event.kind == State.START && event.body.is(Claim.MOVED))
                    .forEach(event -> byBirth.put(event.body.birth(), id));
        });
        return byBirth;
    }

    /** Each key that the corrections of its key columns may give it. */
    private static List<List<Value>> correctedKeys(Rel rel, List<Value> key, Life life) {
        return Lists.cartesianProduct(IntStream.of(rel.key)
                .mapToObj(column -> Streams.concat(
                                Stream.of(key.get(rel.keyPlace[column])),
                                life.patches().stream()
                                        .flatMap(patch -> Stream.ofNullable(patch.cell(column)))
                                        .map(Cell::value),
                                life.marks().stream()
                                        .filter(mark -> mark.column() == column)
                                        .map(mark -> mark.cell().value()))
                        .distinct()
                        .toList())
                .toList());
    }

    private static Map<List<Value>, Image> rows(Tables tables, Rel rel, Set<List<Value>> keys) {
        Map<List<Value>, Image> rows = new LinkedHashMap<>();
        for (List<Value> key : keys) {
            if (tables.row(rel, key) instanceof Image row) {
                rows.put(row.at(rel.key), row);
            }
        }
        return rows;
    }

    public List<Turn> turns() {
        Tables tables = new Tables(plan, world);
        List<Turn> turns = new ArrayList<>();
        keys.forEach((edit, reached) -> {
            Map<List<Value>, Image> had = before.getOrDefault(edit, Map.of());
            Map<List<Value>, Image> has = rows(tables, edit.rel, reached);
            List<Value> named = reached.iterator().next();
            if (had.size() == 1 && has.size() == 1) {
                turns.add(new Turn(
                        edit.rel,
                        named,
                        had.values().iterator().next(),
                        has.values().iterator().next()));
            } else if (had.isEmpty() && has.isEmpty() && !reachNoRow.contains(edit)) {
                turns.add(new Turn(edit.rel, named, null, null));
            } else {
                Sets.union(had.keySet(), has.keySet())
                        .forEach(key -> turns.add(new Turn(edit.rel, key, had.get(key), has.get(key))));
            }
        });
        return turns;
    }
}

package org.crosswalk.lab.simulation.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.engine.Engine;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.simulation.script.Change;
import org.crosswalk.network.Peer;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Step;
import org.crosswalk.value.Value;

/**
 * Promise 3: by the time a transaction is acknowledged, its origin has shown all of its edits together. Rows that the
 * same transaction may rightly change again, through a placeholder, a cascade or a mapping within the peer, are left out.
 * So is a transaction that lifts a hold, which may bring better values that its author could not see.
 */
final class OwnEditsShowAtOnce implements Checker {
    private final Scene scene;
    private final Map<Attempt, List<Tables>> shownSinceSent = new HashMap<>();
    private final Map<String, Tables> lastShown = new HashMap<>();
    private final Map<String, Tables> shownBefore = new HashMap<>();
    private final Set<String> shownWithOthers = new HashSet<>();
    private final Map<String, Set<String>> lastHeld = new HashMap<>();
    /** The attempts during which their peer has lifted a hold. */
    private final Set<Attempt> lifting = new HashSet<>();

    /** A peer may stop between taking a step and publishing it, and then start over. A retry is answered only after that. */
    private final Map<String, NavigableMap<Long, Step>> unpublished = new HashMap<>();

    OwnEditsShowAtOnce(Scene scene) {
        this.scene = scene;
    }

    @Override
    public void submitted(Attempt attempt) {
        shownSinceSent.put(
                attempt,
                new ArrayList<>(
                        List.of(scene.cluster().host(attempt.peer()).tables().copy())));
    }

    @Override
    public void turned(String peer, Engine engine, List<Step> steps) {
        if (!engine.status().state().equals("recovering")) {
            steps.forEach(step -> {
                unpublished(peer).tailMap(step.number()).clear();
                unpublished(peer).put(step.number(), step);
            });
        }
        Set<String> held = Scene.holds(engine).stream().map(Hold::transaction).collect(Collectors.toSet());
        if (!held.containsAll(Objects.requireNonNullElse(lastHeld.put(peer, held), Set.of()))) {
            shownSinceSent.keySet().stream()
                    .filter(attempt -> attempt.peer().equals(peer))
                    .forEach(lifting::add);
        }
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        unpublished(peer).headMap(step.number(), true).clear();
        if (step.transactions().size() > 1) {
            step.transactions().stream().filter(id -> id.startsWith(peer + ":")).forEach(shownWithOthers::add);
        }
        Tables before = lastShown.getOrDefault(peer, new Tables(tables.peer()));
        step.transactions().stream()
                .filter(id -> id.startsWith(peer + ":"))
                .forEach(id -> shownBefore.putIfAbsent(id, before));
        show(peer, tables);
    }

    @Override
    public void startedOver(String peer, Tables tables) {
        for (Step step : List.copyOf(unpublished(peer).values())) {
            Tables after =
                    lastShown.getOrDefault(peer, new Tables(tables.peer())).copy();
            after.apply(step.changes());
            stepped(peer, step, after);
        }
        show(peer, tables);
    }

    private NavigableMap<Long, Step> unpublished(String peer) {
        return unpublished.computeIfAbsent(peer, _ -> new TreeMap<>());
    }

    private void show(String peer, Tables tables) {
        Tables copy = tables.copy();
        lastShown.put(peer, copy);
        shownSinceSent.forEach((attempt, shown) -> {
            if (attempt.peer().equals(peer) && !attempt.isAnswered()) {
                shown.add(copy);
            }
        });
    }

    @Override
    public void acknowledged(Attempt attempt, String transaction) {
        List<Tables> shown = Objects.requireNonNull(shownSinceSent.remove(attempt));
        // What a lifted hold brings may be just what the edits took away. There is then no step to name it.
        boolean liftsHold = shownBefore.containsKey(transaction)
                ? shownWithOthers.contains(transaction)
                : lifting.contains(attempt);
        // Another transaction of the peer may have gone first.
        Tables before = Objects.requireNonNullElse(shownBefore.remove(transaction), shown.getFirst());
        List<Change> plain = IntStream.range(0, attempt.changes().size())
                .filter(i -> isFinal(attempt, i))
                .mapToObj(attempt.changes()::get)
                .filter(change -> !mayMerge(change, before))
                .toList();
        if (!liftsHold
                && shown.stream()
                        .noneMatch(tables ->
                                plain.stream().allMatch(change -> showsUnderEitherId(tables, change, attempt)))) {
            Tables last = shown.getLast();
            Change missing = plain.stream()
                    .filter(change -> !showsUnderEitherId(last, change, attempt))
                    .findFirst()
                    .orElseThrow();
            String row = Difference.text(last.rows(missing.table()).get(missing.key()));
            List<String> held = Scene.holds(scene.cluster().host(attempt.peer()).engine()).stream()
                    .map(hold -> hold.transaction() + " as " + hold.reason())
                    .toList();
            throw new Violation(
                    this,
                    "%s was acknowledged, but after %s it shows %s, and holds %s"
                            .formatted(attempt, missing, row, held));
        }
    }

    private boolean isFinal(Attempt attempt, int index) {
        Change change = attempt.changes().get(index);
        Table table = table(scene.network().peer(attempt.peer()), change);
        boolean mayCascade = table.foreignKeys().stream()
                .anyMatch(key -> key.onDelete() == Table.Action.CASCADE || key.onUpdate() == Table.Action.CASCADE);
        boolean isFilledHere = scene.network().mappings().stream()
                .filter(mapping -> mapping.source().equals(attempt.peer())
                        && mapping.target().equals(attempt.peer()))
                .flatMap(mapping -> mapping.head().stream())
                .anyMatch(atom -> change.op() == Change.Op.DELETE
                        ? isOrRefersTo(atom.table(), table, attempt.peer(), new HashSet<>())
                        : atom.table().equals(table));
        return !mayCascade
                && !isFilledHere
                && attempt.changes().stream()
                        .filter(any -> any.table().equals(change.table()))
                        .allMatch(any -> any.key().stream().allMatch(Value::isReal))
                && !movesItsRow(table, change)
                && attempt.changes().stream()
                        .skip(index + 1L)
                        .filter(later -> later.table().equals(change.table()))
                        .noneMatch(later -> later.key().equals(change.key()) || movesItsRow(table, later));
    }

    /** A mapping also makes the parents that its rows refer to, though it gives them no values. */
    private boolean isOrRefersTo(Table head, Table table, String peer, Set<Table> seen) {
        return head.equals(table)
                || (seen.add(head)
                        && head.foreignKeys().stream()
                                .map(key -> Objects.requireNonNull(
                                        scene.network().peer(peer).tables().get(key.parent())))
                                .anyMatch(parent -> isOrRefersTo(parent, table, peer, seen)));
    }

    /** A transaction that corrects an id moves every row that has it, in any table. */
    private static boolean showsUnderEitherId(Tables tables, Change change, Attempt attempt) {
        Map<Value, Value> corrections = new HashMap<>();
        for (Change other : attempt.changes()) {
            Table table = table(tables.peer(), other);
            other.cells().forEach((column, value) -> {
                int position = table.key().indexOf(table.position(column));
                if (position >= 0 && other.op() == Change.Op.UPDATE) {
                    corrections.put(other.key().get(position), value);
                }
            });
        }
        List<Value> moved = change.key().stream()
                .map(id -> corrections.getOrDefault(id, id))
                .toList();
        return shows(tables, change)
                || (change.op() != Change.Op.DELETE
                        && !tables.rows(change.table()).containsKey(change.key())
                        && shows(tables, new Change(change.op(), change.table(), moved, change.cells())))
                || showsUnderAnotherParent(tables, change, attempt);
    }

    /** A transaction that also edits a parent may take away the binding by which a child had that parent's id in its key. */
    private static boolean showsUnderAnotherParent(Tables tables, Change change, Attempt attempt) {
        Table table = table(tables.peer(), change);
        List<Integer> mayDiffer = table.foreignKeys().stream()
                .filter(key -> attempt.changes().stream()
                        .anyMatch(
                                other -> !other.equals(change) && other.table().equals(key.parent())))
                .flatMap(key -> key.columns().stream())
                .toList();
        Set<List<Value>> keys = tables.rows(change.table()).keySet();
        return change.op() != Change.Op.DELETE
                && !keys.contains(change.key())
                && keys.stream()
                        .filter(key -> IntStream.range(0, key.size())
                                .allMatch(i -> mayDiffer.contains(table.key().get(i))
                                        || key.get(i).equals(change.key().get(i))))
                        .anyMatch(key -> shows(tables, new Change(change.op(), change.table(), key, change.cells())));
    }

    /** A new row may turn out to be one that had a placeholder for its key, and then any value beats a NULL. */
    private static boolean mayMerge(Change change, Tables before) {
        return change.cells().containsValue(Value.NULL)
                && !before.rows(change.table()).containsKey(change.key());
    }

    private static boolean movesItsRow(Table table, Change change) {
        return change.cells().keySet().stream().map(table::position).anyMatch(table.key()::contains);
    }

    private static boolean shows(Tables tables, Change change) {
        List<Value> row = tables.rows(change.table()).get(change.key());
        if (row == null || change.op() == Change.Op.DELETE) {
            return row == null && change.op() == Change.Op.DELETE;
        }
        Table table = table(tables.peer(), change);
        return change.cells().entrySet().stream()
                .allMatch(cell -> cell.getValue() instanceof Value.Placeholder
                        || cell.getValue().equals(row.get(table.position(cell.getKey()))));
    }

    private static Table table(Peer peer, Change change) {
        return Objects.requireNonNull(peer.tables().get(change.table()));
    }
}

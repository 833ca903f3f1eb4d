package org.crosswalk.tools.shell;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Foresees what the ON DELETE and ON UPDATE actions of a transaction's statements will do, so that later statements see it. The
 * peer carries them out itself. Where they cannot be foreseen, the table is closed to those statements.
 */
final class Actions {
    /** Changes of parents, whose children by one foreign key are yet to follow. */
    private record Task(Table parent, Table child, Table.ForeignKey key, List<Pending.Change> changes) {}

    private record Cell(String table, List<Value> key, int column) {}

    private final RemoteTables remote;
    private final Pending pending;
    private final Queue<Task> tasks = new ArrayDeque<>();

    /** What the actions of the last statement have set. */
    private final Set<Cell> written = new HashSet<>();

    Actions(RemoteTables remote, Pending pending) {
        this.remote = remote;
        this.pending = pending;
    }

    /** The columns by which other rows refer to those of this table. */
    static List<Integer> referenced(RemoteTables remote, Table table) {
        return remote.peer().tables().values().stream()
                .flatMap(child -> child.foreignKeys().stream())
                .filter(key -> key.parent().equals(table.name()))
                .flatMap(key -> key.parentColumns().stream())
                .toList();
    }

    /** The peer acts after each row and SQL after the statement, which differs if that makes a row the child of one that it moves. */
    static void refuseMixed(Table table, List<Integer> assigned, List<Pending.Change> changes) {
        for (Table.ForeignKey key : table.foreignKeys()) {
            if (key.parent().equals(table.name())
                    && changesChildren(key.onUpdate())
                    && key.columns().stream().anyMatch(assigned::contains)) {
                Set<List<Value>> moved = moved(key, changes).keySet();
                if (changes.stream()
                        .anyMatch(change -> moved.contains(asParent(table, key, requireNonNull(change.row()))))) {
                    throw new StatementException("this UPDATE both sets a reference to a row of " + table.name()
                            + " and changes what that row is known by; make two statements of it");
                }
            }
        }
    }

    /** Takes changes that the pending rows show already. */
    void add(Table parent, List<Pending.Change> changes) {
        for (Table child : remote.peer().tables().values()) {
            child.foreignKeys().stream()
                    .filter(key -> key.parent().equals(parent.name()))
                    .forEach(key -> tasks.add(new Task(parent, child, key, changes)));
        }
    }

    /** Must be called between any two statements. */
    void follow() throws IOException {
        for (Task task = tasks.peek(); task != null; tasks.remove(), task = tasks.peek()) {
            try {
                follow(task);
            } catch (ApiException e) {
                if (e.status() >= 500) {
                    throw e;
                }
                close(task.child(), e.getMessage());
            }
        }
        written.clear();
    }

    private void follow(Task task) throws IOException {
        Table child = task.child();
        Table.ForeignKey key = task.key();
        Map<List<Value>, List<Pending.Change>> moved = moved(key, task.changes());
        // A filled id takes its children along whatever the action says, and is for Fills.
        moved.values().removeIf(same -> isFill(key, same.getFirst()));
        if (moved.isEmpty()) {
            return;
        }
        boolean isDelete = moved.values().iterator().next().getFirst().row() == null;
        Table.Action action = isDelete ? key.onDelete() : key.onUpdate();
        boolean mayBeCorrection = !isDelete
                && action != Table.Action.CASCADE
                && key.parentColumns().equals(task.parent().key());
        if (!changesChildren(action) && !mayBeCorrection) {
            return;
        }
        if (pending.isClosed(child)) {
            close(child, null);
            return;
        }
        List<List<Value>> children = pending.rowsWith(remote, child, key.columns(), moved.keySet());
        Map<List<Value>, Pending.Change> parents = new LinkedHashMap<>();
        for (List<Value> row : children) {
            List<Value> values = asParent(task.parent(), key, row);
            parents.put(values, requireNonNull(moved.get(values)).getFirst());
        }
        if (mayBeCorrection && Fills.correctsAnId(remote, task.parent(), parents.values())) {
            close(child, "its rows follow an id that is corrected");
        } else if (changesChildren(action) && !children.isEmpty()) {
            if (isShared(task, moved)) {
                close(child, "two rows of " + key.parent() + " had the same UNIQUE value");
            } else {
                act(task, children, parents);
            }
        }
    }

    private void act(Task task, List<List<Value>> children, Map<List<Value>, Pending.Change> parents) {
        Table child = task.child();
        Table.ForeignKey key = task.key();
        List<Pending.Change> changes = new ArrayList<>();
        for (List<Value> row : children) {
            List<Value> parent = requireNonNull(parents.get(asParent(task.parent(), key, row)))
                    .row();
            List<Value> oldKey = Pending.key(child, row);
            Map<Integer, Value> old = new HashMap<>();
            row.forEach(value -> old.put(old.size(), value));
            if (key.columns().stream().anyMatch(column -> written.contains(new Cell(child.name(), oldKey, column)))) {
                close(child, "two foreign keys would change one of its cells");
                return;
            }
            if (parent == null && key.onDelete() == Table.Action.CASCADE) {
                changes.add(new Pending.Change(new Edit.Delete(child, oldKey), oldKey, old, null));
            } else {
                Map<Integer, Value> cells = key.cellsOfChild(child, parent);
                changes.add(new Pending.Change(
                        new Edit.Update(child, oldKey, cells), oldKey, old, Writes.changed(row, cells)));
            }
        }
        for (Pending.Change change : changes) {
            if (change.row() != null) {
                List<Value> newKey = Pending.key(child, change.row());
                if (newKey.contains(Value.NULL)) {
                    close(child, "a row would lose its key");
                    return;
                }
                key.columns().forEach(column -> written.add(new Cell(child.name(), newKey, column)));
            }
        }
        pending.addActions(child, changes);
        add(child, changes);
    }

    /** Whether another parent had one of the values that these have given up, so that some of the children may be its own. */
    private boolean isShared(Task task, Map<List<Value>, List<Pending.Change>> moved) throws IOException {
        List<Integer> columns = task.key().parentColumns();
        if (columns.equals(task.parent().key())) {
            return false;
        }
        Set<List<Value>> newcomers = new HashSet<>();
        for (Pending.Change change : task.changes()) {
            if (change.row() != null && isMoved(task.key(), change)) {
                newcomers.add(Pending.key(task.parent(), change.row()));
            }
        }
        return moved.values().stream().anyMatch(same -> same.size() > 1)
                || pending.rowsWith(remote, task.parent(), columns, moved.keySet()).stream()
                        .anyMatch(row -> !newcomers.contains(Pending.key(task.parent(), row)));
    }

    /** With all the tables that actions lead to from there. The reason is null if it is closed already. */
    private void close(Table table, @Nullable String reason) {
        String why = pending.close(table, reason);
        for (Table child : remote.peer().tables().values()) {
            if (!pending.isClosed(child)
                    && child.foreignKeys().stream()
                            .anyMatch(key -> key.parent().equals(table.name())
                                    && (changesChildren(key.onDelete()) || changesChildren(key.onUpdate())))) {
                close(child, why);
            }
        }
    }

    /** The changes that take away values which the key refers to, by those values. */
    private static Map<List<Value>, List<Pending.Change>> moved(Table.ForeignKey key, List<Pending.Change> changes) {
        Map<List<Value>, List<Pending.Change>> moved = new LinkedHashMap<>();
        for (Pending.Change change : changes) {
            if (!(change.edit() instanceof Edit.Insert) && isMoved(key, change)) {
                List<Value> old = change.oldValues(key.parentColumns());
                if (!old.contains(Value.NULL)) {
                    moved.computeIfAbsent(old, _ -> new ArrayList<>(1)).add(change);
                }
            }
        }
        return moved;
    }

    private static boolean isMoved(Table.ForeignKey key, Pending.Change change) {
        return change.row() == null
                || !Writes.pick(change.row(), key.parentColumns()).equals(change.oldValues(key.parentColumns()));
    }

    private static boolean isFill(Table.ForeignKey key, Pending.Change change) {
        return key.parentColumns().stream().anyMatch(change::fills);
    }

    /** A child's reference as its parent spells it, which may be in another type of number. */
    private static List<Value> asParent(Table parent, Table.ForeignKey key, List<Value> child) {
        List<Value> values = new ArrayList<>();
        for (int i = 0; i < key.columns().size(); i++) {
            Table.Column column = parent.columns().get(key.parentColumns().get(i));
            values.add(column.type().fitOrKeep(child.get(key.columns().get(i))));
        }
        return values;
    }

    private static boolean changesChildren(Table.Action action) {
        return action != Table.Action.NO_ACTION && action != Table.Action.RESTRICT;
    }
}

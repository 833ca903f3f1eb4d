package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.plan.Body;
import org.crosswalk.plan.Join;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** Which programs read each table, and at which atoms. */
final class Triggers {
    record Trigger(Firing firing, int atom) {}

    /** A table whose rows, such as a student's enrolments, say which mappings the rows with that value in their key take. */
    private record Guards(Relation table, int position) {}

    /** With fewer, looking each guard up is cheaper than listing them. */
    private static final int FEWEST_LISTED = 4;

    private static final int MOST_SIBLINGS = 64;

    private final Rows rows;
    private final Map<Integer, List<Trigger>> open = new HashMap<>();
    private final Map<Integer, Map<Guards, Map<List<Value>, List<Trigger>>>> guarded = new HashMap<>();

    private boolean onlyDrivers;

    Triggers(List<Firing> firings, Rows rows) {
        this.rows = rows;
        for (Firing firing : firings) {
            for (int atom = 0; atom < firing.program.body.atoms().size(); atom++) {
                add(new Trigger(firing, atom));
            }
        }
        guarded.forEach((table, groups) -> groups.values()
                .removeIf(group -> group.size() < FEWEST_LISTED
                        && openFor(table)
                                .addAll(group.values().stream()
                                        .flatMap(List::stream)
                                        .toList())));
    }

    boolean isEmpty() {
        return open.isEmpty() && guarded.isEmpty();
    }

    /** Runs the programs that read the changed columns of a row. */
    void fire(Row row, long columns, Stamp since, Firing.Run run) {
        fire(open.getOrDefault(row.id.owner(), List.of()), row, columns, since, run);
        for (Map.Entry<Guards, Map<List<Value>, List<Trigger>>> group :
                guarded.getOrDefault(row.id.owner(), Map.of()).entrySet()) {
            List<RowId> siblings = new ArrayList<>(4);
            rows.scanKeys(
                    group.getKey().table(),
                    List.of(row.id.key().get(group.getKey().position())),
                    id -> siblings.add(id) && siblings.size() < MOST_SIBLINGS);
            if (siblings.size() == MOST_SIBLINGS) {
                group.getValue().values().forEach(triggers -> fire(triggers, row, columns, since, run));
                continue;
            }
            for (RowId sibling : siblings) {
                List<Value> rest = sibling.key().subList(1, sibling.key().size());
                fire(group.getValue().getOrDefault(rest, List.of()), row, columns, since, run);
            }
        }
    }

    /** Runs the programs that a row drives. Done for all rows, that finds each match once. */
    void fireDrivers(Row row, Firing.Run run) {
        onlyDrivers = true;
        fire(row, Change.ALL, Stamp.FIRST, run);
        onlyDrivers = false;
    }

    private void fire(List<Trigger> triggers, Row row, long columns, Stamp since, Firing.Run run) {
        for (int i = 0; i < triggers.size(); i++) {
            Trigger trigger = triggers.get(i);
            if ((trigger.firing().program.columns[trigger.atom()] & columns) != 0
                    && (!onlyDrivers || trigger.atom() == trigger.firing().program.driver)) {
                trigger.firing().fire(row, trigger.atom(), since, run);
            }
        }
    }

    private void add(Trigger trigger) {
        Program program = trigger.firing().program;
        Body.Atom atom = program.body.atoms().get(trigger.atom());
        for (Join.Lookup lookup : program.joins[trigger.atom()].lookups()) {
            Body.Atom guard = program.body.atoms().get(lookup.atom());
            int position = atom.key().indexOf(guard.key().getFirst());
            List<Value> rest = guard.key().stream()
                    .skip(1)
                    .map(slot -> program.constants[slot])
                    .toList();
            if (position >= 0
                    && !rest.isEmpty()
                    && rest.stream().allMatch(Objects::nonNull)
                    && program.body.isSpeltAlike(guard.key().getFirst())
                    && atom.key().stream().allMatch(slot -> program.constants[slot] == null)) {
                guarded.computeIfAbsent(atom.relation().id(), _ -> new LinkedHashMap<>())
                        .computeIfAbsent(new Guards(guard.relation(), position), _ -> new LinkedHashMap<>())
                        .computeIfAbsent(rest, _ -> new ArrayList<>())
                        .add(trigger);
                return;
            }
        }
        openFor(atom.relation().id()).add(trigger);
    }

    private List<Trigger> openFor(int table) {
        return open.computeIfAbsent(table, _ -> new ArrayList<>());
    }
}

package org.crosswalk.core.admission.waiting;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.World;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.value.Value;

/** The rows by which this peer's mappings route subjects. It must be made before the first row is stored. */
public final class Guards {
    /** A table of guard rows. If they name their subject by an id, {@code byName} finds that. */
    private record Table(Rel.Access bySubject, int constantPlace, Rel.Access byName) {}

    /** The rows of some table wait for these guards, with their subject in this column. */
    private record Routed(Table guards, int column) {}

    private final Plan plan;
    private final Set<Table> all = new LinkedHashSet<>();
    private final Map<Rel, Set<Routed>> routed = new HashMap<>();

    public Guards(Plan plan) {
        this.plan = plan;
        for (int m = 0; m < plan.mappings.size(); m++) {
            if (plan.peer(plan.mappings.get(m).source()) == plan.self) {
                Arrays.stream(plan.heads(m)).filter(head -> head.guard != null).forEach(this::add);
            }
        }
    }

    private void add(Head head) {
        Atom guard = head.guard.atoms().getFirst();
        Atom parent = head.guard.atoms().getLast();
        Atom driver = head.body.get(head.driver);
        Rel rel = plan.rel(guard.table().name());
        Table table = new Table(
                rel.access(List.of(guard.terms().getFirst().column())),
                rel.keyPlace[guard.terms().getLast().column()],
                parent == guard
                        ? null
                        : plan.rel(parent.table().name())
                                .access(List.of(parent.terms().getLast().column())));
        all.add(table);
        for (Term term : driver.terms()) {
            if (driver.table() != guard.table()
                    && guard.table().foreignKeys().stream()
                            .noneMatch(key -> key.parent().equals(driver.table().name()))
                    && term.value().equals(guard.terms().getFirst().value())) {
                routed.computeIfAbsent(plan.rel(driver.table().name()), _ -> new LinkedHashSet<>())
                        .add(new Routed(table, term.column()));
            }
        }
    }

    /** Gives the constant and each life of every guard row that this peer has ever had for the subject. */
    public void forEach(World world, Value subject, BiConsumer<Value, Life> visitor) {
        Tables tables = new Tables(plan, world);
        for (Table table : all) {
            Rel rel = table.bySubject.rel();
            List<Value> names = table.byName == null
                    ? List.of(subject)
                    : tables.find(table.byName, List.of(subject)).stream()
                            .map(row -> row.values()[row.rel().key[0]])
                            .toList();
            names.stream()
                    .flatMap(name -> keys(world, table, name).stream())
                    .forEach(key -> world.state(rel, key)
                            .lives(rel)
                            .forEach(life -> visitor.accept(key.get(table.constantPlace), life)));
        }
    }

    private List<List<Value>> keys(World world, Table table, Value name) {
        return new Tables(plan, world)
                .spellings(table.bySubject.rel(), table.bySubject.columns(), List.of(name)).stream()
                        .flatMap(spelled -> world.find(table.bySubject, spelled).stream())
                        .toList();
    }

    public boolean routes(Rel rel) {
        return routed.containsKey(rel);
    }

    /** The subject of a new row that has no guard row at all here; NULL if it has no name; or null if the row is no such stray. */
    public Value stray(World world, Rel rel, List<Value> key, Claim claim) {
        for (Routed each : routed.get(rel)) {
            Value name = rel.keyPlace[each.column] >= 0
                    ? key.get(rel.keyPlace[each.column])
                    : claim.cell(each.column) instanceof Cell cell ? cell.value() : null;
            if (name != null
                    && world.find(each.guards.bySubject, List.of(name)).isEmpty()
                    && keys(world, each.guards, name).isEmpty()) {
                Rel.Access byName = each.guards.byName;
                return byName == null
                        ? name
                        : new Tables(plan, world).row(byName.rel(), List.of(name)) instanceof Image parent
                                ? parent.values()[byName.columns()[0]]
                                : Value.NULL;
            }
        }
        return null;
    }
}

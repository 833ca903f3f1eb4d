package org.crosswalk.core.admission.reach;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.World;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The rows by which this peer's mappings route subjects. It adds indexes, so it must be made before the first row is stored. */
public final class Guards {
    /** A table of guard rows. If they name their subject by an id, {@code byName} finds that. */
    private record GuardTable(
            Access bySubject, int constantPlace, @Nullable Access byName) {}

    private final Plan plan;
    private final Set<GuardTable> all = new LinkedHashSet<>();
    private final SetMultimap<Integer, Integer> targets = HashMultimap.create();

    public Guards(Plan plan) {
        this.plan = plan;
        for (int number : plan.atlas.numbers.mappingsOf(plan.self).toArray()) {
            for (Head head :
                    plan.peer(plan.mappings.get(number).source()) == plan.self ? plan.heads(number) : new Head[0]) {
                if (head.guard != null) {
                    all.add(tableOf(head.guard.atoms()));
                    targets.put(plan.tag(head.guard.constant().value()), plan.peer(head.mapping.target()));
                }
            }
        }
    }

    private GuardTable tableOf(List<Atom> atoms) {
        Atom guard = atoms.getFirst();
        Atom parent = atoms.getLast();
        Rel rel = plan.rel(guard.table().name());
        return new GuardTable(
                rel.access(List.of(guard.terms().getFirst().column())),
                rel.keyPlace[guard.terms().getLast().column()],
                atoms.size() == 1
                        ? null
                        : plan.rel(parent.table().name())
                                .access(List.of(parent.terms().getLast().column())));
    }

    public Stream<Access> bySubjects() {
        return all.stream().map(GuardTable::bySubject).distinct();
    }

    /** The peers to which a guard row opens a mapping of this one, by the tag of its constant. */
    public Stream<Integer> targetsOf(int constant) {
        return targets.get(constant).stream();
    }

    /** Gives the constant and each life of every guard row that this peer has ever had for the subject. */
    public void forEach(World world, Value subject, BiConsumer<Value, Life> visitor) {
        Tables tables = new Tables(plan, world);
        for (GuardTable table : all) {
            Rel rel = table.bySubject.rel();
            List<Value> names = table.byName == null
                    ? List.of(subject)
                    : tables.find(table.byName, List.of(subject)).stream()
                            .map(row -> row.values()[row.rel().key[0]])
                            .toList();
            names.stream()
                    .flatMap(name -> tables.spellings(rel, table.bySubject.columns(), List.of(name)).stream())
                    .flatMap(spelled -> world.find(table.bySubject, spelled).stream())
                    .forEach(key -> world.state(rel, key)
                            .lives(rel)
                            .forEach(life -> visitor.accept(key.get(table.constantPlace), life)));
        }
    }
}

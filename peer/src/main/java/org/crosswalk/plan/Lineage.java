package org.crosswalk.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.network.Table;
import org.crosswalk.value.Type;

/**
 * Which tables' rows stand for which. A row whose key was computed, translated or shortened on its way round a cycle cannot be recognised by
 * that key when it comes back, so it is recognised by where it must have been.
 */
final class Lineage {
    private final Flows flows;
    private final Map<Body, List<Head>> mappings;

    /** For each table, those whose rows a mapping turns into its own. */
    private final SetMultimap<Relation, Relation> parents = HashMultimap.create();

    private final Map<Relation, Integer> cycles;
    private final Set<Integer> translatingCycles = new HashSet<>();

    Lineage(Map<Body, List<Head>> mappings, Flows flows) {
        this.flows = flows;
        this.mappings = mappings;
        mappings.forEach((body, heads) -> heads.forEach(
                head -> parents.put(head.relation(), Rules.driver(body, head).relation())));
        cycles = Cycles.of(
                parents.keySet(),
                parents::get,
                Multimaps.invertFrom(parents, HashMultimap.<Relation, Relation>create())::get);
        mappings.forEach((body, heads) -> heads.stream()
                .filter(head -> translatesOnCycle(body, head))
                .forEach(head -> translatingCycles.add(cycleOf(head.relation(), head.relation()))));
    }

    boolean translatesOnCycle(Body body, Head head) {
        return cycleOf(Rules.driver(body, head).relation(), head.relation()) >= 0
                && !translations(body, head).isEmpty();
    }

    /** See {@link Rule#echoes}. A mapping within one peer is recursion that somebody has asked for, and makes no echo. */
    Set<Integer> echoes(Body body, Head head) {
        Relation target = head.relation();
        Relation source = Rules.driver(body, head).relation();
        if (source.peer().equals(target.peer())
                || !head.ifPlaceholder().isEmpty()
                || !(closesComputedKey(body, head) || translatingCycles.contains(cycleOf(source, target)))) {
            return Set.of();
        }
        return ImmutableSortedSet.copyOf(Sets.difference(origins(source, Set.of()), origins(source, Set.of(target))));
    }

    private int cycleOf(Relation from, Relation to) {
        int cycle = cycles.getOrDefault(from, -1);
        return cycle == cycles.getOrDefault(to, -1) ? cycle : -1;
    }

    /** How a head gives its rows other keys, in a way that no expression shows. */
    List<Translation> translations(Body body, Head head) {
        Inputs inputs = new Inputs(body, head);
        Body.Atom driver = body.atoms().get(inputs.driver);
        List<Translation> found = new ArrayList<>();
        if (driver.relation().peer().equals(head.relation().peer())
                || !head.ifPlaceholder().isEmpty()) {
            return found;
        }
        List<Integer> answers = Term.slotsOf(head.key()).stream()
                .filter(slot -> driver.columnOf(slot) < 0)
                .toList();
        if (!answers.isEmpty() && isRecursion(body, driver, answers)) {
            return found;
        }
        for (int column : head.relation().table().key()) {
            Term term = head.termsOf(List.of(column)).getFirst();
            boolean isAnswer = term.slots().stream().anyMatch(answers::contains);
            List<Integer> from = isAnswer ? askers(body, driver, head) : rounds(body, term) ? term.slots() : List.of();
            from.forEach(slot -> found.add(
                    new Translation(nameOf(driver, slot), head.relation().name(column), null)));
        }
        if (found.isEmpty() && !inputs.isDetermined(inputs.driver) && !isParentInOwnTable(body, head)) {
            BitSet kept = body.closure(Term.slotsOf(head.key()));
            int dropped = driver.key().stream()
                    .filter(slot -> !kept.get(slot))
                    .findFirst()
                    .orElseThrow();
            head.terms()
                    .forEach((column, term) -> term.slots().stream()
                            .filter(slot -> driver.columnOf(slot) >= 0)
                            .forEach(slot -> found.add(new Translation(
                                    nameOf(driver, slot), head.relation().name(column), nameOf(driver, dropped)))));
        }
        return found;
    }

    /** A boss who is only named is in the table of her staff, but is none of them under another key. */
    private boolean isParentInOwnTable(Body body, Head head) {
        Table table = head.relation().table();
        return mappings.getOrDefault(body, List.of()).stream()
                .filter(child ->
                        child.relation().equals(head.relation()) && !child.key().equals(head.key()))
                .anyMatch(child -> table.foreignKeys().stream()
                        .anyMatch(key -> key.parent().equals(table.name())
                                && child.terms().keySet().containsAll(key.columns())
                                && child.termsOf(key.columns()).equals(head.key())));
    }

    /** A row that gives several, or that is joined with its like, is a step towards a closure and no row under another name. */
    private static boolean isRecursion(Body body, Body.Atom driver, List<Integer> answers) {
        return !answers.stream().allMatch(body.closure(driver.key())::get)
                || body.atoms().stream()
                                .filter(atom -> atom.relation().equals(driver.relation()))
                                .count()
                        > 1;
    }

    private static String nameOf(Body.Atom atom, int slot) {
        return atom.relation().name(atom.columnOf(slot));
    }

    /**
     * The slots of the driver's key that are looked up, and that the head's key does not keep. An id that mappings invent is none
     * of them, since it is named by what it is looked up for.
     */
    private List<Integer> askers(Body body, Body.Atom driver, Head head) {
        List<Integer> kept = Term.slotsOf(head.key());
        return driver.key().stream()
                .filter(slot -> !kept.contains(slot) && body.constants().get(slot) == null && body.isJoined(slot))
                .filter(slot -> !flows.mayBeBindable(driver.relation(), driver.columnOf(slot)))
                .toList();
    }

    private static boolean rounds(Body body, Term term) {
        Type from = term.converts() ? null : body.type(term.slots().getFirst());
        return from != null
                && term instanceof Term.Computed(var _, Type to, var _)
                && to.kind() == Type.Kind.DECIMAL
                && to.size() > 0
                && (from.kind() == Type.Kind.REAL
                        || (from.kind() == Type.Kind.DECIMAL && (from.size() == 0 || from.scale() > to.scale())));
    }

    /** The peers whose rows can reach a table without passing through those to avoid. */
    private Set<Integer> origins(Relation table, Set<Relation> avoided) {
        Set<Integer> origins = new HashSet<>();
        Traverser.<Relation>forGraph(child -> Sets.difference(parents.get(child), avoided))
                .breadthFirst(table)
                .forEach(ancestor -> origins.add(Ids.of(ancestor.peer())));
        return origins;
    }

    private boolean closesComputedKey(Body body, Head head) {
        Relation target = head.relation();
        return target.table().key().stream()
                .anyMatch(column -> flows.makers(target, column) > 0
                        && Term.slotsOf(head.termsOf(List.of(column))).stream()
                                .anyMatch(slot -> flows.returns(body, slot, target, column)));
    }
}

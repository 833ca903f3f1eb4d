package org.crosswalk.plan;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.network.Mapping;
import org.jspecify.annotations.Nullable;

/**
 * The tables of the network that are <em>kept by subject</em>: each row is about the subject in its key, and mappings make it only
 * from rows about the same one. So whatever is known of a subject anywhere goes back to entries that somebody made about it.
 */
public final class Subjects {
    /** A mapping with its completed heads. */
    record Step(Mapping mapping, Body body, @Nullable Guard guard, List<Head> heads) {
        String name() {
            return mapping.name();
        }
    }

    /** The table and column that give the subject for an id. */
    public record Register(Relation table, int column) {}

    private final Catalogue catalogue;
    private final Map<Relation, Subject> subjects = new HashMap<>();
    private final Map<Long, Register> registers = new HashMap<>();
    private final ListMultimap<String, Step> bySource = ArrayListMultimap.create();
    private final ListMultimap<Relation, Step> writers = ArrayListMultimap.create();
    private final Set<Integer> routing;

    /** The columns whose values a mapping compares with a constant, there or further on. */
    private final Set<Flows.Column> steering = new HashSet<>();

    /** By the very heads of the steps. Each claim of an outage asks for the same few again. */
    private final Map<Head, List<Rule.Cell>> cells = new IdentityHashMap<>();

    Subjects(Catalogue catalogue) {
        this.catalogue = catalogue;
        routing = Routing.tables(catalogue);
        List<Step> steps = steps(catalogue);
        for (Step step : steps) {
            bySource.put(step.mapping().source(), step);
            step.heads().stream().map(Head::relation).distinct().forEach(table -> writers.put(table, step));
        }
        Deque<Relation> found = new ArrayDeque<>();
        for (Step step : steps) {
            Guard guard = step.guard();
            addAtoms(step.body(), guard == null ? -1 : guard.subject(), found);
        }
        for (Relation table = found.poll(); table != null; table = found.poll()) {
            for (Step step : writers.get(table)) {
                for (Head head : step.heads()) {
                    addAtoms(step.body(), head.relation().equals(table) ? slotOf(step, head) : -1, found);
                }
            }
        }
        for (boolean hasDropped = true; hasDropped; ) {
            List<Relation> loose =
                    subjects.keySet().stream().filter(this::isLoose).toList();
            loose.forEach(subjects::remove);
            hasDropped = !loose.isEmpty();
        }
        Traverser.<Flows.Column>forGraph(this::copiedInto)
                .breadthFirst(steps.stream().flatMap(Subjects::compared).toList())
                .forEach(steering::add);
    }

    /** Null for a table that is not kept by subject. */
    public @Nullable Subject of(Relation table) {
        return subjects.get(table);
    }

    /** A peer's tables that are. */
    public List<Relation> at(String peer) {
        return catalogue.relationsOf(peer).stream()
                .filter(subjects::containsKey)
                .toList();
    }

    /** Null if the table's key has the subject itself. */
    public @Nullable Register registerOf(Relation table) {
        Subject subject = of(table);
        return subject == null ? null : registers.get(subject.role());
    }

    /** Whether a row of the table may open a guard, at its own peer or further on. */
    public boolean routes(Relation table) {
        return routing.contains(table.id());
    }

    /** Whether the values of a column, in the key or not, choose where rows go. */
    public boolean steers(Relation table, int column) {
        return steering.contains(new Flows.Column(table, column));
    }

    public List<Integer> steeringOf(Relation table) {
        return IntStream.range(0, table.table().columns().size())
                .filter(column -> steers(table, column))
                .boxed()
                .toList();
    }

    /** The ids of the peers that a chain of mappings into such tables joins with this one, in either direction. */
    public Set<Integer> circleOf(String peer) {
        SetMultimap<Integer, Integer> links = HashMultimap.create();
        for (Relation table : subjects.keySet()) {
            for (Step step : writers.get(table)) {
                links.put(Ids.of(step.mapping().source()), Ids.of(table.peer()));
                links.put(Ids.of(table.peer()), Ids.of(step.mapping().source()));
            }
        }
        return ImmutableSet.copyOf(Traverser.<Integer>forGraph(links::get).breadthFirst(Ids.of(peer)));
    }

    /** It differs between two definitions under which a peer's log has other subjects. */
    public long shapeOf(String peer) {
        return Ids.wide(at(peer).stream()
                .map(table -> table + " " + of(table) + routes(table) + steeringOf(table))
                .toList()
                .toString());
    }

    List<Step> stepsFrom(String peer) {
        return bySource.get(peer);
    }

    List<Step> writersOf(Relation table) {
        return writers.get(table);
    }

    /** The slot of the subject that a head is about, or -1. */
    int slotOf(Step step, Head head) {
        Subject subject = of(head.relation());
        return subject == null ? -1 : subject.slotIn(step.body(), head);
    }

    /** The slot of the subject that an atom is about, or -1. */
    int slotOf(Step step, Body.Atom atom) {
        return IntStream.range(0, step.body().constants().size())
                .filter(slot -> isAbout(step, atom, slot))
                .findFirst()
                .orElse(-1);
    }

    /** The tables in which a row of this one may replace a placeholder of the same subject, or of none. */
    List<Relation> rekeyedBy(Relation parent) {
        return parent.table().uniques().isEmpty()
                ? List.of()
                : catalogue.relationsOf(parent.peer()).stream()
                        .filter(child -> child.table().foreignKeys().stream()
                                .anyMatch(key ->
                                        key.parent().equals(parent.table().name())))
                        .toList();
    }

    List<Rule.Cell> cellsOf(Step step, Head head) {
        return cells.computeIfAbsent(
                head, _ -> Rules.outline(catalogue.drafts(), step.body(), head).cells());
    }

    /** Whether an atom is about the subject in this slot. */
    boolean isAbout(Step step, Body.Atom atom, int slot) {
        Subject subject = of(atom.relation());
        return subject != null && subject.equals(Subject.in(step.body(), atom, slot));
    }

    private static List<Step> steps(Catalogue catalogue) {
        Drafts drafts = catalogue.drafts();
        return drafts.all.stream()
                .map(draft -> new Step(
                        draft.mapping(),
                        draft.body(),
                        draft.guard(),
                        draft.heads().stream()
                                .filter(head -> drafts.flows.fires(draft.body(), head))
                                .toList()))
                .toList();
    }

    private static Stream<Flows.Column> compared(Step step) {
        return IntStream.range(0, step.body().constants().size())
                .filter(slot -> step.body().constants().get(slot) != null)
                .boxed()
                .flatMap(slot -> Flows.sources(step.body(), slot).stream());
    }

    private List<Flows.Column> copiedInto(Flows.Column column) {
        List<Flows.Column> sources = new ArrayList<>();
        for (Step step : writers.get(column.relation())) {
            for (Head head : step.heads()) {
                int slot = Subject.copiedBy(step.body(), head.terms().get(column.column()));
                if (head.relation().equals(column.relation()) && slot >= 0) {
                    sources.addAll(Flows.sources(step.body(), slot));
                }
            }
        }
        return sources;
    }

    private void addAtoms(Body body, int slot, Deque<Relation> found) {
        for (Body.Atom atom : body.atoms()) {
            Subject subject = Subject.in(body, atom, slot);
            if (subject != null && subjects.putIfAbsent(atom.relation(), subject) == null) {
                found.add(atom.relation());
            }
            int column = slot < 0 ? -1 : atom.columnOf(slot);
            if (subject != null && Subject.names(atom, column)) {
                registers.put(subject.role(), new Register(atom.relation(), column));
            }
        }
    }

    /** Whether a row of it may be about a subject that no row of such a table was about. */
    private boolean isLoose(Relation table) {
        Subject subject = subjects.get(table);
        Register register = registerOf(table);
        if (subject != null && subject.role() != 0 && (register == null || !hasRole(register.table(), subject))) {
            return true;
        }
        for (Step step : writers.get(table)) {
            for (Head head : step.heads()) {
                int slot = slotOf(step, head);
                if (head.relation().equals(table)
                        && (step.body().atoms().stream().noneMatch(atom -> isAbout(step, atom, slot))
                                || (register != null
                                        && register.table().equals(table)
                                        && Subject.copiedBy(
                                                        step.body(),
                                                        head.terms().get(register.column()))
                                                != slot))) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean hasRole(Relation table, Subject other) {
        Subject subject = of(table);
        return subject != null && subject.role() == other.role();
    }
}

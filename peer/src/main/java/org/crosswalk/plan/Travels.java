package org.crosswalk.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Where the rows about one subject can get, given all that has been entered about it. It runs the mappings on the
 * {@linkplain Subjects#steers steering} columns alone, and takes whatever else they test to be so.
 */
public final class Travels {
    /** Stands for any value. */
    public static final Value ANY = Value.NULL;

    /** Beyond this many tables, the subject counts as being everywhere. */
    private static final int MOST_TABLES = 128;

    private final Subjects subjects;

    /** The tables that may have rows about the subject, and those in which somebody has made entries about it. */
    private final Set<Relation> reached = new HashSet<>();

    private final Set<Relation> entered = new HashSet<>();
    private final SetMultimap<Flows.Column, Value> values = HashMultimap.create();

    /** The names of the mappings that may fire for it. */
    private final Set<String> open = new HashSet<>();

    private final LinkedHashSet<String> changedPeers = new LinkedHashSet<>();

    public Travels(Subjects subjects) {
        this.subjects = subjects;
    }

    /** Somebody has made an entry about the subject in a table. */
    public void enter(Relation table) {
        entered.add(table);
        reach(table);
    }

    /** An entry has given a steering column this value, or has it in its key. */
    public void enter(Relation table, int column, Value value) {
        enter(table);
        add(table, column, Set.of(value));
    }

    /**
     * The tables in which something may change once the subject's rows have come that are stuck on their way to a table; null for
     * any. What a shared parent does to other subjects is left out.
     */
    public @Nullable Set<Relation> beyond(String sender, Relation stuck) {
        if (!spread()) {
            return null;
        }
        Set<Subjects.Step> returning = new HashSet<>();
        Set<Relation> tables = follow(stuck, sender, returning);
        if (tables == null) {
            return null;
        }
        Returns returns = new Returns(
                subjects, sender, tables.stream().map(Relation::peer).collect(Collectors.toSet()), open, entered);
        return returning.stream().allMatch(step -> returns.addsNothing(step, subjects.routes(stuck)))
                ? tables
                : follow(stuck, null, returning);
    }

    /** It does not enter the given peer, but collects the mappings that lead there. */
    private @Nullable Set<Relation> follow(Relation stuck, @Nullable String stop, Set<Subjects.Step> returning) {
        Set<Relation> tables = new LinkedHashSet<>();
        for (Deque<Relation> next = new ArrayDeque<>(List.of(stuck)); !next.isEmpty(); ) {
            Relation table = next.remove();
            if (!tables.add(table)) {
                continue;
            }
            next.addAll(subjects.rekeyedBy(table));
            for (Subjects.Step step : subjects.stepsFrom(table.peer())) {
                for (Body.Atom atom : step.body().atoms()) {
                    if (!atom.relation().equals(table) || !mayJoin(step, atom)) {
                        continue;
                    }
                    if (!keepsSubject(step, atom) || tables.size() > MOST_TABLES) {
                        return null;
                    } else if (step.mapping().target().equals(stop)) {
                        returning.add(step);
                    } else {
                        step.heads().forEach(head -> next.add(head.relation()));
                    }
                }
            }
        }
        return tables;
    }

    private boolean mayJoin(Subjects.Step step, Body.Atom atom) {
        Guard guard = step.guard();
        return subjects.of(atom.relation()) != null
                ? open.contains(step.name())
                : guard == null || !guard.isShared(atom);
    }

    /** Whether each head that is kept by subject is about the same as this atom. */
    private boolean keepsSubject(Subjects.Step step, Body.Atom atom) {
        return step.heads().stream()
                .filter(head -> subjects.of(head.relation()) != null)
                .allMatch(head -> subjects.isAbout(step, atom, subjects.slotOf(step, head)));
    }

    /** Returns false if it goes too far to be of use. */
    private boolean spread() {
        while (!changedPeers.isEmpty() && reached.size() <= MOST_TABLES) {
            for (Subjects.Step step : subjects.stepsFrom(changedPeers.removeFirst())) {
                for (Body.Atom atom : step.body().atoms()) {
                    if (reached.contains(atom.relation())) {
                        fire(step, atom);
                    }
                }
            }
        }
        return changedPeers.isEmpty();
    }

    /** With the subject of this atom, which may be an id that the mapping does not look up. */
    private void fire(Subjects.Step step, Body.Atom first) {
        int slot = subjects.slotOf(step, first);
        List<Body.Atom> atoms = step.body().atoms().stream()
                .filter(atom -> atom.equals(first) || subjects.isAbout(step, atom, slot))
                .toList();
        if (!atoms.stream().allMatch(atom -> mayMatch(step.body(), atom))) {
            return;
        }
        open.add(step.name());
        for (Head head : step.heads()) {
            if (slot >= 0 && subjects.slotOf(step, head) == slot) {
                reach(head.relation());
                head.terms().forEach((column, term) -> {
                    if (subjects.steers(head.relation(), column)) {
                        add(head.relation(), column, valuesOf(term, step.body(), atoms));
                    }
                });
            }
        }
    }

    private boolean mayMatch(Body body, Body.Atom atom) {
        Relation table = atom.relation();
        return reached.contains(table)
                && atom.slots().allMatch(slot -> {
                    Value constant = body.constants().get(slot);
                    Set<Value> known = values.get(new Flows.Column(table, atom.columnOf(slot)));
                    return constant == null
                            || !constant.isReal()
                            || known.contains(ANY)
                            || known.contains(table.type(atom.columnOf(slot)).fitOrKeep(constant));
                });
    }

    private Set<Value> valuesOf(Term term, Body body, List<Body.Atom> atoms) {
        if (term instanceof Term.Computed(Expression.Literal(Value given), var type, long _)) {
            return Set.of(type.fitOrKeep(given));
        }
        int slot = Subject.copiedBy(body, term);
        return atoms.stream()
                .filter(atom -> slot >= 0 && atom.columnOf(slot) >= 0)
                .findFirst()
                .map(atom -> Set.copyOf(values.get(new Flows.Column(atom.relation(), atom.columnOf(slot)))))
                .orElse(Set.of(ANY));
    }

    private void reach(Relation table) {
        if (reached.add(table)) {
            changedPeers.add(table.peer());
        }
    }

    private void add(Relation table, int column, Set<Value> more) {
        if (values.putAll(new Flows.Column(table, column), more)) {
            changedPeers.add(table.peer());
        }
    }
}

package org.crosswalk.plan;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Table;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Way}s from every table of the network to those of one peer, found by following the mappings backwards. A term
 * that cannot be traced through a mapping is dropped, so what is left at worst is that one table feeds another.
 */
public final class Ways {
    private record Step(
            Mapping mapping, Body body, @Nullable Guard guard, Head head) {}

    private record Found(Relation from, Way way) {}

    /** Beyond this many from one table, a further way loses its terms. */
    private static final int MAX_WAYS = 64;

    private final Catalogue catalogue;
    private final String self;
    private final Map<Relation, List<Way>> ways = new HashMap<>();
    private final Map<Relation, List<Step>> writers = new HashMap<>();
    private final Queue<Found> untraced = new ArrayDeque<>();

    public Ways(Catalogue catalogue, String self) {
        this.catalogue = catalogue;
        this.self = self;
        for (Drafts.Draft draft : catalogue.drafts().all) {
            for (Head head : draft.heads()) {
                writers.computeIfAbsent(head.relation(), _ -> new ArrayList<>())
                        .add(new Step(draft.mapping(), draft.body(), draft.guard(), head));
            }
        }
        Namesakes namesakes = new Namesakes(catalogue.drafts());
        catalogue.relationsOf(self).forEach(own -> add(own, new Way(own, Map.of(), null, Way.Manner.DIRECT)));
        Map<Found, List<Found>> traced = new HashMap<>();
        for (Found found = untraced.poll(); found != null; found = untraced.poll()) {
            // The target plays no part in tracing, so each step back is worked out once for all targets.
            Relation target = found.way().target();
            for (Found next : traced.computeIfAbsent(
                    new Found(found.from(), found.way().to(found.from())), all -> before(all, namesakes))) {
                add(next.from(), next.way().to(target));
            }
        }
    }

    /** The ways of a row that this peer's mappings send to that table. Their terms are on the key alone. */
    public List<Way> from(String sender, Relation table) {
        return writers.getOrDefault(table, List.of()).stream()
                .filter(step -> step.mapping().source().equals(sender))
                .flatMap(step -> ways.getOrDefault(table, List.of()).stream()
                        .filter(way -> mayGive(step.head(), way))
                        .map(way -> byKey(step, way)))
                .distinct()
                .toList();
    }

    /** The same for a row that its own peer edits. */
    public List<Way> fromEditOf(Relation table) {
        return ways.getOrDefault(table, List.of()).stream()
                .map(way -> {
                    Subject subject = way.subject();
                    return subject == null
                            ? withinKey(table, way)
                            : table.keyPosition(subject.column()) >= 0 && isAlwaysTagged(table, subject)
                                    ? way
                                    : way.open();
                })
                .toList();
    }

    /** Whether a key has the subject itself, or else every placeholder that mappings put there is named by it. */
    private boolean isAlwaysTagged(Relation table, Subject subject) {
        return subject.role() == 0
                || writers.getOrDefault(table, List.of()).stream()
                        .allMatch(step -> subject.slotIn(step.body(), step.head()) >= 0);
    }

    /** The positions in a table's key at which other peers' mappings name a shared parent. */
    public List<Integer> parentPositions(Relation table) {
        return writers.getOrDefault(table, List.of()).stream()
                .flatMapToInt(step -> Spill.parentPositions(step.guard(), step.head()))
                .distinct()
                .boxed()
                .toList();
    }

    private static Way byKey(Step step, Way way) {
        Subject subject = way.subject();
        if (subject != null) {
            return subject.role() == 0 || subject.slotIn(step.body(), step.head()) >= 0 ? way : way.open();
        }
        return withinKey(step.head().relation(), way);
    }

    private static Way withinKey(Relation table, Way way) {
        Map<Integer, Value> constants = new HashMap<>(way.constants());
        constants.keySet().retainAll(table.table().key());
        return way.having(constants);
    }

    private List<Found> before(Found found, Namesakes namesakes) {
        Set<Found> all = new LinkedHashSet<>();
        BiConsumer<Relation, Way> earlier = (from, way) -> all.add(new Found(from, way));
        for (Step step : writers.getOrDefault(found.from(), List.of())) {
            trace(step, found.way(), earlier);
        }
        traceRekeying(found.from(), found.way(), earlier);
        for (Relation binder : namesakes.bindersOf(found.from())) {
            earlier.accept(binder, found.way().open());
        }
        return List.copyOf(all);
    }

    private void trace(Step step, Way way, BiConsumer<Relation, Way> found) {
        if (!mayGive(step.head(), way)) {
            return;
        }
        if (way.isIndirect()) {
            // Rows that only bring a parent along open no route by themselves.
            boolean givesParent = step.body().atoms().stream()
                    .anyMatch(atom -> atom.key().size() > step.head().key().size());
            Way earlier = givesParent ? way.indirect(Way.Manner.SPILLS) : way;
            step.body().atoms().forEach(atom -> found.accept(atom.relation(), earlier));
            return;
        }
        Guard guard = step.guard();
        Subject subject = way.subject();
        boolean isScouted =
                step.mapping().target().equals(self) && !step.mapping().source().equals(self);
        if (guard != null && isScouted) {
            // Either a row that the scouts know of lets the change through, or the change is that row.
            step.body()
                    .atoms()
                    .forEach(atom -> found.accept(atom.relation(), withSubject(step, atom, way, guard.subject())));
            found.accept(guard.atom().relation(), way.having(guard.constants()));
            return;
        }
        for (Body.Atom atom : step.body().atoms()) {
            Way earlier = subject == null
                    ? withConstants(step, atom, way)
                    : withSubject(step, atom, way, subject.slotIn(step.body(), step.head()));
            if (earlier != null) {
                found.accept(atom.relation(), earlier);
            }
        }
    }

    /** False if the head leaves out a column for which the way has a constant, or puts another constant there. */
    private static boolean mayGive(Head head, Way way) {
        return way.constants().entrySet().stream().allMatch(wanted -> switch (head.terms()
                .get(wanted.getKey())) {
            case null -> false;
            case Term.Computed(Expression.Literal(Value given), var type, long _) ->
                !given.isReal() || type.fitOrKeep(given).equals(wanted.getValue());
            default -> true;
        });
    }

    private static Way withSubject(Step step, Body.Atom atom, Way way, int slot) {
        Subject subject = Subject.in(step.body(), atom, slot);
        Guard guard = step.guard();
        return subject != null
                ? way.about(subject)
                : guard != null && guard.isShared(atom) && !isFiltered(step.body(), atom)
                        ? way.indirect(Way.Manner.SPILLS)
                        : way.open();
    }

    /** Rows may wait at a relay for their parent's value to pass, so any row that brings that parent can let them through. */
    private static boolean isFiltered(Body body, Body.Atom parent) {
        return parent.cells().stream().anyMatch(use -> body.isFiltered(use.slot()));
    }

    /** Null if no row of the atom can give the way's constants. Only keys count, since any other cell may be overruled. */
    private static @Nullable Way withConstants(Step step, Body.Atom atom, Way way) {
        Map<Integer, Value> constants = step.body().keyConstants(atom);
        Guard guard = step.guard();
        for (Map.Entry<Integer, Value> wanted : way.constants().entrySet()) {
            int slot = Subject.copiedBy(step.body(), step.head().terms().get(wanted.getKey()));
            if (slot < 0 || step.head().relation().keyPosition(wanted.getKey()) < 0) {
                continue;
            }
            if (atom.key().contains(slot)) {
                Value other = constants.put(atom.columnOf(slot), wanted.getValue());
                if (other != null && !other.equals(wanted.getValue())) {
                    return null;
                }
            } else if (guard != null
                    && step.body().atoms().stream()
                            .anyMatch(row -> row.relation() == guard.atom().relation()
                                    && row.key().contains(slot))) {
                // All that it does is let through an enrolment of which this peer has not heard.
                return way.indirect(Way.Manner.LETS_THROUGH);
            }
        }
        return way.having(constants);
    }

    private void traceRekeying(Relation child, Way way, BiConsumer<Relation, Way> found) {
        Subject subject = way.subject();
        for (Table.ForeignKey key : child.table().foreignKeys()) {
            Relation parent = catalogue.relation(child.peer(), key.parent());
            if (!Namesakes.mayRekey(parent)) {
                continue;
            }
            if (subject != null
                    && key.columns().equals(List.of(subject.column()))
                    && key.parentColumns().equals(parent.table().key())) {
                found.accept(parent, way.about(new Subject(key.parentColumns().getFirst(), subject.role())));
            } else {
                found.accept(parent, way.equals(way.open()) ? way : way.indirect(Way.Manner.SPILLS));
            }
        }
    }

    private void add(Relation from, Way way) {
        List<Way> known = ways.computeIfAbsent(from, _ -> new ArrayList<>());
        for (Way other : known) {
            if (other.covers(way)) {
                return;
            }
        }
        Way kept = known.size() < MAX_WAYS ? way : way.open();
        known.removeIf(kept::covers);
        known.add(kept);
        untraced.add(new Found(from, kept));
    }
}

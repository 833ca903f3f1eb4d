package org.crosswalk.meaning;

import java.util.*;
import java.util.stream.IntStream;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.network.Table;

/** The variables that only a mapping's head has, and what each of them stands for. */
final class Inventions {
    /** A variable that is the id of the row of head atom {@code head}. {@code naming} are the UNIQUE columns that say who that is. */
    record Id(int head, int column, List<Integer> naming) {}

    final Mapping mapping;
    final Body body;
    final Set<Integer> bound = new HashSet<>();
    final Map<Integer, Id> ids = new TreeMap<>();

    Inventions(Mapping mapping, Collection<Table> targetTables) {
        this.mapping = mapping;
        body = new Body(mapping.body(), mapping.conditions());
        mapping.body().forEach(atom -> bound.addAll(Head.slots(atom)));
        for (int h : IntStream.range(0, mapping.head().size()).boxed().sorted(Comparator.comparing(i -> head(i).table().key().size())).toList()) {
            Table table = head(h).table();
            for (Term term : head(h).terms()) {
                if (isInvented(term) && !Body.isReference(table, term.column()) && idOf(h) == null
                        && (table.key().contains(term.column()) || isReferredTo(table, term.column(), targetTables))) {
                    ids.computeIfAbsent(term.value().slots().getFirst(), _ -> new Id(h, term.column(), naming(head(h), term)));
                }
            }
        }
    }

    private Atom head(int position) {
        return mapping.head().get(position);
    }

    boolean isInvented(Term term) {
        return !bound.containsAll(term.value().slots());
    }

    /** The id that a head atom invents for its own row, or null. */
    Id idOf(int head) {
        return ids.values().stream().filter(id -> id.head == head).findFirst().orElse(null);
    }

    private static boolean isReferredTo(Table table, int column, Collection<Table> all) {
        return all.stream().flatMap(child -> child.foreignKeys().stream())
                .anyMatch(key -> key.parent().equals(table.name()) && key.parentColumns().contains(column));
    }

    /** Of the UNIQUE rules that are given in full: best one without NULLs, then one that picks a row at the source. */
    private List<Integer> naming(Atom atom, Term id) {
        return Body.keys(atom.table()).stream()
                .filter(unique -> Body.givesAll(atom, unique) && !Body.slots(atom, unique).containsAll(id.value().slots()))
                .filter(unique -> unique.stream().allMatch(c -> bound.containsAll(Head.term(atom, c).slots()) || Body.isReference(atom.table(), c)))
                .min(Comparator.<List<Integer>, Boolean>comparing(unique -> !unique.stream().allMatch(c -> atom.table().columns().get(c).notNull()))
                        .thenComparing(unique -> body.decided(Body.slots(atom, unique)).isEmpty()))
                .orElse(List.of());
    }

    /** The head atoms that have a variable. */
    IntStream users(int slot) {
        return IntStream.range(0, mapping.head().size()).filter(h -> Head.slots(head(h)).contains(slot));
    }

    boolean isUsedTwice(int slot) {
        return mapping.head().stream().flatMap(atom -> atom.terms().stream()).filter(term -> term.value().slots().contains(slot)).count() > 1;
    }

    /** The variables of the body that these stand for. An invention without a name stands for the head rows that it ties. */
    Set<Integer> ground(Collection<Integer> variables) {
        List<Integer> open = new ArrayList<>(variables);
        for (int i = 0; i < open.size(); i++) {
            Id id = ids.get(open.get(i));
            Set<Integer> more = new TreeSet<>();
            if (id != null && !id.naming.isEmpty()) {
                more.addAll(Body.slots(head(id.head), id.naming));
            } else if (!bound.contains(open.get(i))) {
                users(open.get(i)).forEach(h -> more.addAll(Head.slots(head(h))));
            }
            more.removeAll(open);
            open.addAll(more);
        }
        open.retainAll(bound);
        return new TreeSet<>(open);
    }
}

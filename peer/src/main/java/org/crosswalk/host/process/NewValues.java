package org.crosswalk.host.process;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.graph.Traverser;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.model.network.Coverage;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Call;
import org.crosswalk.model.value.Cast;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type;

/**
 * Follows the values that a new formula, default or type gives to old rows. They take nothing back until they come to a column that
 * says which row it is, or by which a mapping selects.
 */
final class NewValues {
    /** A column whose values go through a formula that is changed in this mapping. */
    record Rescaled(String mapping, Place place, boolean isInTheHead) {}

    record Place(String peer, String table, int column) {
        Table tableIn(Network network) {
            return Objects.requireNonNull(network.peer(peer).tables().get(table));
        }

        Table.Column in(Network network) {
            return tableIn(network).columns().get(column);
        }
    }

    private final Network before;
    private final Network after;

    /** By source. The old ones are only those between peers that stay. */
    private final ListMultimap<String, Mapping> old;

    private final ListMultimap<String, Mapping> now;
    private final SortedSet<String> removals = new TreeSet<>();
    private final Set<Rescaled> rescaled = new LinkedHashSet<>();

    private NewValues(DefinitionChange change) {
        before = change.before();
        after = change.after();
        old = Multimaps.index(
                before.mappings().stream()
                        .filter(mapping -> change.staying().containsAll(List.of(mapping.source(), mapping.target())))
                        .toList(),
                Mapping::source);
        now = Multimaps.index(after.mappings(), Mapping::source);
    }

    /** A clause for each cause. The change must have no {@linkplain DefinitionChange#dangers dangers}. */
    static SortedSet<String> removals(DefinitionChange change) {
        NewValues values = new NewValues(change);
        values.old.values().forEach(values::compare);
        return values.removals;
    }

    static Set<Rescaled> rescaled(DefinitionChange change) {
        NewValues values = new NewValues(change);
        values.old.values().forEach(values::compare);
        return values.rescaled;
    }

    private void compare(Mapping mapping) {
        List<Mapping> successors = now.get(mapping.source()).stream()
                .filter(other -> other.target().equals(mapping.target()))
                .toList();
        if (successors.isEmpty()) {
            return;
        }
        if (mapping.conditions().stream().anyMatch(condition -> computesAnew(mapping, condition))) {
            removals.add("mapping " + mapping.name() + " selects by a formula that the new type gives other results");
        }
        for (Mapping.Atom head : mapping.head()) {
            List<Integer> computedAnew = Coverage.computedAnew(mapping, head, successors);
            for (int column = 0; column < head.table().columns().size(); column++) {
                Place place = new Place(mapping.target(), head.table().name(), column);
                boolean isNew = terms(List.of(head), place)
                        .findAny()
                        .map(formula -> computesAnew(mapping, formula) || roundsAnew(mapping, formula, place))
                        .orElseGet(() -> hasNewDefault(place));
                if (isNew || computedAnew.contains(column)) {
                    follow(place, mapping);
                }
                if (computedAnew.contains(column)
                        && terms(List.of(head), place).findAny().isPresent()) {
                    flowFrom(place, mapping)
                            .forEach(next -> rescaled.add(new Rescaled(mapping.name(), next, next.equals(place))));
                }
            }
        }
    }

    private boolean hasNewDefault(Place place) {
        return !place.in(after).isDropped()
                && !place.in(after)
                        .defaultValue()
                        .equals(place.in(after)
                                .type()
                                .fitOrKeep(place.in(before).defaultValue()));
    }

    /** A column with more decimals shows more of what it had rounded. */
    private boolean roundsAnew(Mapping mapping, Expression formula, Place place) {
        Type narrow = place.in(before).type();
        if (narrow.kind() != Type.Kind.DECIMAL
                || narrow.storesLike(place.in(after).type())) {
            return false;
        }
        return !(formula instanceof Expression.Variable)
                || mapping.body().stream()
                        .flatMap(atom -> places(mapping.source(), atom, formula.slots()))
                        .map(read -> read.in(before).type())
                        .anyMatch(read -> read.kind() != Type.Kind.INTEGER
                                && (read.size() == 0 || read.scale() > narrow.scale()));
    }

    /** Whether a formula has another result for the same values, since a column that it reads has another type. */
    private boolean computesAnew(Mapping mapping, Expression formula) {
        return formula.operands().stream().anyMatch(operand -> computesAnew(mapping, operand))
                || mapping.body().stream()
                        .flatMap(atom -> places(mapping.source(), atom, formula.slots()))
                        .anyMatch(read -> tellsApart(
                                formula, read.in(before).type(), read.in(after).type()));
    }

    /** Integers divide to an integer, a text has all decimals, and a REAL is not exact. */
    private static boolean tellsApart(Expression formula, Type narrow, Type wide) {
        if (narrow.storesLike(wide)) {
            return false;
        } else if (formula instanceof Call call) {
            return switch (call.operator()) {
                case DIVIDE -> narrow.kind() != wide.kind();
                case CONCAT -> true;
                case ADD, SUBTRACT, MULTIPLY, REMAINDER -> wide.kind() == Type.Kind.REAL;
                default -> false;
            };
        }
        return formula instanceof Cast cast && cast.type().kind() == Type.Kind.TEXT;
    }

    /** An echo changes nothing in the tables that it came from. */
    private Iterable<Place> flowFrom(Place first, Mapping cause) {
        Traverser<Place> flow = Traverser.forGraph(place -> old.get(place.peer).stream()
                .flatMap(reader -> fedBy(place, reader))
                .filter(next -> !next.peer.equals(cause.source())
                        || cause.body().stream()
                                .noneMatch(atom -> atom.table().name().equals(next.table)))
                .toList());
        return flow.breadthFirst(first);
    }

    private void follow(Place first, Mapping cause) {
        for (Place place : flowFrom(first, cause)) {
            String name = String.join(
                    ".",
                    place.peer,
                    place.tableIn(after).title(),
                    place.in(after).name());
            if (saysWhichRow(place)) {
                removals.add("rows get other keys by new values in " + name);
            }
            old.get(place.peer).stream()
                    .filter(reader -> selectsBy(place, reader))
                    .forEach(reader -> removals.add(
                            "mapping %s selects by %s, which gets new values".formatted(reader.name(), name)));
        }
    }

    private boolean saysWhichRow(Place place) {
        Atlas atlas = Atlas.of(before);
        Table table = place.tableIn(before);
        return table.key().contains(place.column)
                || (atlas.naming(atlas.id(place.peer, table)) instanceof List<Integer> naming
                        && naming.contains(place.column));
    }

    private static boolean selectsBy(Place place, Mapping reader) {
        List<Integer> uses = Stream.concat(
                        reader.body().stream()
                                .flatMap(atom -> atom.terms().stream())
                                .map(Mapping.Term::value),
                        reader.conditions().stream())
                .flatMap(term -> term.slots().stream())
                .toList();
        return terms(reader.body(), place)
                .anyMatch(term ->
                        !(term instanceof Expression.Variable(int slot)) || Collections.frequency(uses, slot) > 1);
    }

    private static Stream<Place> fedBy(Place place, Mapping reader) {
        List<Integer> slots = terms(reader.body(), place)
                .flatMap(term -> term.slots().stream())
                .toList();
        return reader.head().stream().flatMap(head -> places(reader.target(), head, slots));
    }

    /** Those of an atom whose terms read any of these variables. */
    private static Stream<Place> places(String peer, Mapping.Atom atom, List<Integer> slots) {
        return atom.terms().stream()
                .filter(term -> !Collections.disjoint(term.value().slots(), slots))
                .map(term -> new Place(peer, atom.table().name(), term.column()));
    }

    private static Stream<Expression> terms(List<Mapping.Atom> atoms, Place place) {
        return atoms.stream()
                .filter(atom -> atom.table().name().equals(place.table))
                .flatMap(atom -> atom.terms().stream())
                .filter(term -> term.column() == place.column)
                .map(Mapping.Term::value);
    }
}

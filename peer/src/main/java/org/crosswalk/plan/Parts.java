package org.crosswalk.plan;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.value.Expression;

/**
 * Finds the body rows that are only a part of the row that they give, as an address is of a student. The delete of a part must
 * not travel, since it would take the whole.
 */
final class Parts {
    /** One atom of a body that gives rows of the head's table. */
    private record Writer(Body body, Body.Atom atom, Head head) {
        /** The tables that it refers to by what decides the head's row. */
        Stream<String> wholes() {
            return atom.relation().table().foreignKeys().stream()
                    .filter(key -> {
                        List<Integer> slots =
                                key.columns().stream().map(atom::slotOf).toList();
                        return !slots.contains(-1)
                                && Term.slotsOf(head.key()).stream().allMatch(body.closure(slots)::get);
                    })
                    .map(key -> key.parent());
        }

        boolean belongsTo(Writer other) {
            return wholes().anyMatch(other.atom.relation().table().name()::equals);
        }

        Set<Integer> columns() {
            return head.terms().keySet().stream()
                    .filter(column -> head.relation().keyPosition(column) < 0 && !head.isStopgap(column))
                    .collect(Collectors.toSet());
        }
    }

    private final ListMultimap<Relation, Map.Entry<Body, Head>> writers = ArrayListMultimap.create();

    Parts(Map<Body, List<Head>> mappings) {
        mappings.forEach((body, heads) -> heads.stream()
                .filter(head -> head.ifPlaceholder().isEmpty())
                .forEach(head -> writers.put(head.relation(), Map.entry(body, head))));
    }

    boolean isPart(Body body, Head head) {
        Writer writer = drivenBy(body, head);
        String peer = writer.atom().relation().peer();
        return body.atoms().stream().anyMatch(atom -> isOtherKind(writer, new Writer(body, atom, head)))
                || writers.get(head.relation()).stream()
                        .filter(other -> other.getKey()
                                .atoms()
                                .getFirst()
                                .relation()
                                .peer()
                                .equals(peer))
                        .filter(other -> mayMeet(head, other.getValue()))
                        .map(other -> drivenBy(other.getKey(), other.getValue()))
                        .anyMatch(other -> isBeside(writer, other));
    }

    private static Writer drivenBy(Body body, Head head) {
        return new Writer(body, Rules.driver(body, head), head);
    }

    /** Tables that give the same columns are alternatives, as students and alumni are. Those that give others complete each other. */
    private static boolean isBeside(Writer writer, Writer other) {
        if (writer.atom().relation().equals(other.atom().relation())) {
            return isOtherKind(writer, other);
        }
        return writer.belongsTo(other)
                || (!other.belongsTo(writer)
                        && !other.columns().isEmpty()
                        && Collections.disjoint(writer.columns(), other.columns()));
    }

    /** Whether they are rows of one table that constants tell apart, as an oral and a written mark. */
    private static boolean isOtherKind(Writer writer, Writer other) {
        return writer.atom().relation().equals(other.atom().relation())
                && writer.body().keyConstants(writer.atom()).entrySet().stream()
                        .anyMatch(constant -> !Objects.equals(
                                constant.getValue(),
                                other.body()
                                        .keyConstants(other.atom())
                                        .getOrDefault(constant.getKey(), constant.getValue())));
    }

    /** False if constants in their keys keep the two heads' rows apart. */
    private static boolean mayMeet(Head one, Head other) {
        return IntStream.range(0, one.key().size())
                .noneMatch(i -> one.key().get(i) instanceof Term.Computed(Expression.Literal a, var _, var _)
                        && other.key().get(i) instanceof Term.Computed(Expression.Literal b, var _, var _)
                        && !a.equals(b));
    }
}

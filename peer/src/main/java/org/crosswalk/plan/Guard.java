package org.crosswalk.plan;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.network.Mapping;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The atom by which a mapping chooses what to send, such as {@code enrolment(student: s, campus: 'east')}. Each of its rows
 * opens the mapping for one <em>subject</em>, here a student.
 *
 * @param slot the slot of its key that names the subject
 * @param subject the same, unless that is an id which stays behind: then the slot that is sent in its place
 * @param register the atom that gives that slot for the id
 */
public record Guard(Body body, Body.Atom atom, int slot, int subject, Body.@Nullable Atom register) {
    /** Null if the mapping has none. */
    public static @Nullable Guard of(Mapping mapping, Catalogue catalogue) {
        return of(mapping, Body.of(mapping, catalogue));
    }

    static @Nullable Guard of(Mapping mapping, Body body) {
        Body.Atom atom = body.atoms().stream()
                .filter(candidate -> slotOf(body, candidate) >= 0)
                .min(Comparator.comparing((Body.Atom candidate) -> !hasConstant(body, candidate))
                        .thenComparing(candidate -> candidate.slots().count()))
                .orElse(null);
        if (atom == null) {
            return null;
        }
        int slot = slotOf(body, atom);
        Set<Integer> sent = mapping.head().stream()
                .flatMap(head -> head.terms().stream())
                .flatMap(term -> term.value().slots().stream())
                .collect(Collectors.toSet());
        Guard plain = new Guard(body, atom, slot, slot, null);
        // The sender finds the guard's row from the register's, so that must give its whole key.
        if (sent.contains(slot)
                || atom.key().stream().anyMatch(other -> other != slot && plain.constant(other) == null)) {
            return plain;
        }
        for (Body.Atom register : body.atoms()) {
            for (Body.Use use : register.cells()) {
                if (sent.contains(use.slot())
                        && register.relation() != atom.relation()
                        && register.key().contains(slot)
                        && Subject.names(register, use.column())) {
                    return new Guard(body, atom, slot, use.slot(), register);
                }
            }
        }
        return plain;
    }

    /** What a row must have to open the mapping, by column: the constants of its key, and at most one more. */
    public Map<Integer, Value> constants() {
        Map<Integer, Value> constants = body.keyConstants(atom);
        atom.cells().stream()
                .filter(use -> constant(use.slot()) != null)
                .limit(1)
                .forEach(use -> constants.put(use.column(), Objects.requireNonNull(constant(use.slot()))));
        return constants;
    }

    /** Whether many subjects share this atom's rows as their parents, as the students of a course do. */
    boolean isShared(Body.Atom parent) {
        return Subject.in(body, parent, subject) == null && isParent(body, parent);
    }

    /** Whether another atom of the body refers to this one by a foreign key. */
    public static boolean isParent(Body body, Body.Atom parent) {
        return body.atoms().stream().anyMatch(child -> child.refersTo(parent));
    }

    private @Nullable Value constant(int used) {
        return body.constants().get(used);
    }

    /** The subject's slot if this atom can be a guard, else -1. */
    private static int slotOf(Body body, Body.Atom atom) {
        List<Integer> variables =
                atom.slots().filter(used -> body.constants().get(used) == null).toList();
        List<Integer> joined = variables.stream().filter(body::isJoined).toList();
        boolean chooses = hasConstant(body, atom) || (variables.size() == 1 && joined.size() == 1);
        return (joined.isEmpty() ? variables : joined)
                .stream()
                        .filter(used -> chooses && atom.key().contains(used) && body.isSpeltAlike(used))
                        .findFirst()
                        .orElse(-1);
    }

    private static boolean hasConstant(Body body, Body.Atom atom) {
        return atom.slots().anyMatch(used -> body.constants().get(used) != null);
    }
}

package org.crosswalk.plan;

import java.util.List;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Type;
import org.jspecify.annotations.Nullable;

/**
 * The column of a row's key that says whom the row is about.
 *
 * @param role 0 if the column has the subject itself; else it has an id, and this is the role of the {@link Identifier} that
 *     names the id by the subject
 */
public record Subject(int column, long role) {
    /** Where an atom's key has the value of a slot, or the id that stands for it. */
    static @Nullable Subject in(Body body, Body.Atom atom, int slot) {
        if (slot < 0 || !body.isSpeltAlike(slot)) {
            return null;
        }
        if (atom.key().contains(slot)) {
            return new Subject(atom.columnOf(slot), 0);
        }
        for (Body.Atom register : body.atoms()) {
            int column = register.columnOf(slot);
            int id = register.key().getFirst();
            if (names(register, column) && atom.key().contains(id)) {
                Identifier identifier = new Identifier(register.relation(), register.columnOf(id), List.of(column));
                return new Subject(atom.columnOf(id), identifier.role());
            }
        }
        return null;
    }

    /** Whether this column alone says which id the atom has. */
    static boolean names(Body.Atom register, int column) {
        return register.key().size() == 1
                && register.relation().table().uniques().contains(List.of(column));
    }

    /** The slot from which a head takes this subject unchanged, or -1. */
    int slotIn(Body body, Head head) {
        Term term = head.terms().get(column);
        if (role != 0) {
            return term instanceof Term.Invented id && id.sort() == Names.Sort.NAMED && id.role() == role
                    ? copiedBy(body, id.arguments().getFirst())
                    : -1;
        }
        return copiedBy(body, term);
    }

    /** The slot that a term copies without changing how it is spelt, or -1. */
    static int copiedBy(Body body, @Nullable Term term) {
        if (term instanceof Term.Computed(Expression.Variable(int slot), Type type, long _)) {
            Type own = body.type(slot);
            return own != null && areSpeltAlike(own, type) && body.isSpeltAlike(slot) ? slot : -1;
        }
        return -1;
    }

    /** Whether equal values of the two types have equal hashes. */
    static boolean areSpeltAlike(Type a, Type b) {
        return a.kind() == Type.Kind.DECIMAL ? a.equals(b) : a.kind() == b.kind();
    }
}

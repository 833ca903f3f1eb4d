package org.crosswalk.core.admission.reach;

import java.util.Collections;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.program.Atoms;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Expression.Variable;

/** How one mapping passes on an effect from one atom of its body to one head. */
final class Passage {
    /** The stuck change's route says nothing of what is passed on. */
    static final int ANYHOW = 0;
    /** It goes on with the stuck row, so it enters no table that the row has been in. */
    static final int BY_ROW = 1;
    /** It goes on with the stuck value itself, so it enters no column that the value has been in. */
    static final int BY_VALUE = 3;

    interface Onward {
        void add(int effect, int how);
    }

    private final Atom atom;
    private final Head head;
    private final boolean drives;

    Passage(Atom atom, Head head) {
        this.atom = atom;
        this.head = head;
        drives = head.isDrivenBy(atom);
    }

    /** A column that is known to have a constant lets no other rows through. */
    void pass(int effect, boolean isConstant, Onward onward) {
        Onward bounded = (next, how) -> onward.add(next, drives ? how : ANYHOW);
        if (Effect.isOfColumn(effect)) {
            passColumn(effect, isConstant, bounded);
        } else {
            passRow(effect, bounded);
        }
    }

    private void passRow(int effect, Onward onward) {
        boolean repeats = effect == Effect.REPEATS;
        if (effect == Effect.COPIED) {
            if (atom.equals(GuardCopies.copiedBy(head))) {
                onward.add(effect, BY_ROW);
            } else if (head.needs(atom) && !GuardCopies.isGuardOf(head, atom)) {
                passRow(Effect.APPEARS, onward);
            }
        } else if (effect == Effect.GATHERS) {
            if (!head.repeatsParent() && !isJoinedByAChild()) {
                onward.add(Effect.ANYTHING, ANYHOW);
            }
        } else if (head.repeatsParent()) {
            if (!repeats) {
                onward.add(Effect.GATHERS, BY_ROW);
            } else if (!Collections.disjoint(Atoms.slots(atom), Atoms.slots(head.atom))) {
                onward.add(Effect.REPEATS, ANYHOW);
            }
        } else if (!repeats || drives || atom.terms().stream().anyMatch(this::filters)) {
            onward.add(effect == Effect.ENDS || drives ? effect : Effect.ANYTHING, BY_ROW);
            // A row that comes lists its values itself, each with its route.
            head.cells()
                    .filter(column -> repeats || !drives || !feeds(column))
                    .forEach(column -> onward.add(Effect.carried(column), BY_ROW));
        }
    }

    private void passColumn(int effect, boolean isConstant, Onward onward) {
        Expression read = Atoms.term(atom, Effect.column(effect));
        if (read == null || (head.repeatsParent() && Effect.isCarried(effect))) {
            return;
        }
        int slot = read instanceof Variable variable ? variable.slot() : -1;
        boolean filters = filters(new Term(Effect.column(effect), read));
        boolean movesRows = (filters || isJoined(slot)) && !head.repeatsParent() && !isConstant;
        for (int column = 0; column < head.terms.size(); column++) {
            if (head.reads(column, slot) && head.isCell(column)) {
                onward.add(Effect.isCarried(effect) ? Effect.carried(column) : Effect.written(column), BY_VALUE);
            } else {
                movesRows |= head.reads(column, slot);
            }
        }
        if (movesRows) {
            onward.add(Effect.ANYTHING, BY_ROW);
            // A filter also takes away values that came by other routes than this one.
            head.cells()
                    .filter(column -> !head.reads(column, slot))
                    .forEach(column -> onward.add(Effect.carried(column), filters && feeds(column) ? ANYHOW : BY_ROW));
        }
    }

    private boolean isJoinedByAChild() {
        return others().anyMatch(child -> child.terms().stream().anyMatch(term -> refers(child, term, atom)));
    }

    private boolean isJoined(int slot) {
        return others().anyMatch(other -> Atoms.slots(other).contains(slot));
    }

    /** Whether this column of the head is made from a column of the atom outside its key. */
    private boolean feeds(int column) {
        return atom.terms().stream()
                .anyMatch(term -> !atom.table().key().contains(term.column())
                        && term.value() instanceof Variable(int slot)
                        && head.reads(column, slot));
    }

    /** Whether a match can fail for this term of the atom. A join along a foreign key cannot. */
    boolean filters(Term term) {
        return !(term.value() instanceof Variable(int slot))
                || head.mapping.conditions().stream()
                        .anyMatch(condition -> condition.slots().contains(slot))
                || others().anyMatch(other -> other.terms().stream()
                        .anyMatch(same -> same.value().equals(term.value())
                                && !refers(atom, term, other)
                                && !refers(other, same, atom)));
    }

    @SuppressWarnings("ReferenceEquality") // A body may have the same atom twice.
    private Stream<Atom> others() {
        return head.mapping.body().stream().filter(other -> other != atom);
    }

    private static boolean refers(Atom child, Term term, Atom parent) {
        return child.table().foreignKeys().stream()
                .anyMatch(key -> key.parent().equals(parent.table().name())
                        && key.columns().contains(term.column()));
    }
}

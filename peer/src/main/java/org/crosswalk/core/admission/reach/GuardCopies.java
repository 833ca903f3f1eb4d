package org.crosswalk.core.admission.reach;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.program.Atoms;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Follows a stuck guard row along its subject's route. Ada's enrolment at a further campus is copied to all that she visits, but lets exams
 * through only at the one that sends to that campus.
 *
 * <p>The sender knows the route beyond the link if each table on it has had her from there before, and has each subject from one source.
 */
public final class GuardCopies {
    private final Plan plan;
    private final IntPredicate hasSingleSources;
    private final Value constant;
    private final Route route;
    private final Map<Value, Boolean> isSettled;
    private final Set<Integer> seen = new HashSet<>();

    /** @param isSettled for the constant of each guard row that the sender has ever had for the subject, whether that has got everywhere */
    public GuardCopies(
            Plan plan, IntPredicate hasSingleSources, Value constant, Route route, Map<Value, Boolean> isSettled) {
        this.plan = plan;
        this.hasSingleSources = hasSingleSources;
        this.constant = constant;
        this.route = route;
        this.isSettled = isSettled;
    }

    /** The atom by which a head copies every guard row of the subjects that its guard selects, whatever its constant. Else null. */
    public static @Nullable Atom copiedBy(Head head) {
        if (!(head.guard instanceof Head.Guard guard)
                || head.key.size() != 2
                || head.atom.table().key().size() != 2
                || head.subjectColumn < 0
                || head.cells().findAny().isPresent()) {
            return null;
        }
        Atom bare = guard.atoms().getFirst();
        int from = bare.terms().getLast().column();
        int to = head.key.get(1 - head.subjectPlace());
        if (!head.atom.table().key().contains(to)
                || !(head.terms.get(to) instanceof Expression.Variable copied)
                || !(guard.constant().value() instanceof Value.Text)
                || !head.mapping.conditions().isEmpty()) {
            return null;
        }
        List<Atom> readers = head.mapping.body().stream()
                .filter(atom -> Atoms.slots(atom).contains(copied.slot()))
                .toList();
        return readers.size() == 1
                        && readers.getFirst().table().equals(bare.table())
                        && Set.copyOf(readers.getFirst().terms())
                                .equals(Set.of(bare.terms().getFirst(), new Term(from, copied)))
                ? readers.getFirst()
                : null;
    }

    /** Whether the atom is the one that opens the head's mapping for a subject. */
    static boolean isGuardOf(Head head, Atom atom) {
        return head.guard != null
                && head.guard.atoms().getFirst().table().equals(atom.table())
                && atom.terms().containsAll(head.guard.atoms().getFirst().terms());
    }

    /** Whether the row opens no mapping anywhere, if this head copies it. */
    public boolean opensNothing(Head copy) {
        if (copy.guard == null || !isSettled.getOrDefault(copy.guard.constant().value(), false)) {
            return false;
        }
        return !seen.add(copy.table)
                || plan.atlas
                        .numbers
                        .mappingsOf(plan.peer(copy.mapping.target()))
                        .filter(number -> plan.mappings.get(number).source().equals(copy.mapping.target()))
                        .mapToObj(plan::heads)
                        .flatMap(Arrays::stream)
                        .allMatch(next -> staysAsItIs(next, copy));
    }

    private boolean staysAsItIs(Head next, Head copy) {
        if (!(next.guard instanceof Head.Guard guard) || GraphMaker.leavesLaptop(plan.atlas, next.mapping)) {
            return true;
        }
        Atom bare = guard.atoms().getFirst();
        if (plan.id(next.mapping.source(), bare.table()) != copy.table) {
            return true;
        }
        boolean goesOn =
                copiedBy(next) != null && isSettled.containsKey(guard.constant().value()) && !route.has(next.table);
        return hasSingleSources.test(copy.table)
                && bare.terms().getFirst().column() == copy.subjectColumn
                && guard.constant().value() instanceof Value.Text
                && !guard.constant().value().equals(constant)
                && (!goesOn || opensNothing(next));
    }
}

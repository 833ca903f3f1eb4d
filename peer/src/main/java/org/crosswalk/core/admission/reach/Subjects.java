package org.crosswalk.core.admission.reach;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Seal;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Expression.Variable;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The column of each table that guards further on take for their subject: the student, where enrolments route the
 * grades. A stuck change that keeps its subject all the way comes here only if a guard was opened for that one.
 */
final class Subjects {
    private final Plan plan;
    private final Map<Integer, Integer> columnOfTable = new HashMap<>();
    /** The tables that name their subject by an id, of which scouts know nothing. */
    private final Set<Integer> byId = new HashSet<>();

    private final Set<Integer> allGuards = new HashSet<>();
    private final Set<Integer> ownGuards = new HashSet<>();

    Subjects(Plan plan, List<Head> heads) {
        this.plan = plan;
        for (Head head : heads) {
            if (head.guard != null) {
                int tag = plan.tag(head.guard.constant().value());
                allGuards.add(tag);
                if (plan.peer(head.mapping.target()) == plan.self) {
                    ownGuards.add(tag);
                }
            }
        }
        for (int known = -1; known < columnOfTable.size() + byId.size(); ) {
            known = columnOfTable.size() + byId.size();
            heads.forEach(this::followBack);
        }
    }

    private void followBack(Head head) {
        for (Atom atom : head.mapping.body()) {
            int table = plan.id(head.mapping.source(), atom.table());
            for (Term term : atom.terms()) {
                if (isSubject(term.value(), head)) {
                    columnOfTable.putIfAbsent(table, term.column());
                    if (head.guard != null
                            ? !term.value().equals(new Variable(head.guard.subject()))
                            : byId.contains(head.table)) {
                        byId.add(table);
                    }
                }
            }
        }
    }

    /** The column of a head's table that gets the subject, or -1. */
    int column(Head head) {
        if (head.guard != null) {
            return head.subjectColumn;
        }
        return columnOfTable.get(head.table) instanceof Integer column && head.key.contains(column) ? column : -1;
    }

    boolean isSubject(@Nullable Expression term, Head head) {
        return term instanceof Variable(int slot)
                && (head.guard != null
                        ? slot == head.guard.subject() || slot == head.guard.surrogate()
                        : column(head) >= 0 && term.equals(head.terms.get(column(head))));
    }

    /** The subject of a claim, by the values that it names for delivery or else by its address; or null if it cannot be told. */
    @Nullable
    Value of(Head head, Value[] named, List<Value> address) {
        if (head.guard != null) {
            return head.subjectPlace() < 0 || head.subjectPlace() >= named.length ? null : named[head.subjectPlace()];
        }
        int place = head.atom.table().key().indexOf(column(head));
        boolean isReadable = place >= 0 && !byId.contains(head.table) && !Seal.isSealed(address);
        return isReadable && address.get(place).isReal() ? address.get(place) : null;
    }

    boolean isGuardConstant(int tag) {
        return allGuards.contains(tag);
    }

    boolean opensGuardHere(Set<Integer> tags) {
        return !Collections.disjoint(tags, ownGuards);
    }
}

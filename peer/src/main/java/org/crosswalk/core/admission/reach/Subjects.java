package org.crosswalk.core.admission.reach;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Head;
import org.crosswalk.core.meaning.HomeKeyCipher;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.model.network.Mapping.Atom;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Expression.Variable;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The column of each table that guards further on take for their subject: the student, where enrolments route the
 * grades. A stuck change that keeps its subject all the way comes here only if a guard was opened for that one.
 *
 * @param columns by table; -1 for none
 * @param byId the tables that name their subject by an id, of which scouts know nothing
 * @param constants those of all guards
 */
record Subjects(List<Integer> columns, BitSet byId, List<Value> constants) {
    static Subjects of(Atlas atlas, List<Head> heads) {
        Subjects found = new Subjects(
                new ArrayList<>(atlas.numbers.forEachTable(() -> -1)),
                new BitSet(),
                constantsOf(heads).toList());
        for (long known = -1; known < found.count(); ) {
            known = found.count();
            heads.forEach(head -> found.followBack(atlas, head));
        }
        return found;
    }

    static Stream<Value> constantsOf(List<Head> heads) {
        return heads.stream()
                .flatMap(head -> Stream.ofNullable(head.guard))
                .map(guard -> guard.constant().value())
                .distinct();
    }

    private long count() {
        return columns.stream().filter(column -> column >= 0).count() + byId.cardinality();
    }

    private void followBack(Atlas atlas, Head head) {
        for (Atom atom : head.mapping.body()) {
            int table = atlas.id(head.mapping.source(), atom.table());
            for (Term term : atom.terms()) {
                if (isSubject(term.value(), head)) {
                    if (columns.get(table) < 0) {
                        columns.set(table, term.column());
                    }
                    if (head.guard != null
                            ? !term.value().equals(new Variable(head.guard.subject()))
                            : byId.get(head.table)) {
                        byId.set(table);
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
        Integer column = columns.get(head.table);
        return head.key.contains(column) ? column : -1;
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
        boolean isReadable = place >= 0 && !byId.get(head.table) && !HomeKeyCipher.isSealed(address);
        return isReadable && address.get(place).isReal() ? address.get(place) : null;
    }
}

package org.crosswalk.host.sql.translate;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Where one SELECT's columns are read, in the order of translation, also by its subqueries. It tells which of them are
 * read outside of the aggregates and the keys, where SQLite would take their value from any row.
 */
final class Uses {
    /** @param name as the user wrote it */
    record Use(String name, Term term, boolean isAggregate) {}

    /** An expression, and the uses inside it. */
    private record Span(String sql, int from, int to) {}

    private final List<Use> uses = new ArrayList<>();
    private final List<Span> spans = new ArrayList<>();
    private final BitSet settled = new BitSet();

    /** The position of the next use. */
    int mark() {
        return uses.size();
    }

    void column(String name, Term term) {
        uses.add(new Use(name, term, false));
    }

    /** The uses since the mark are inside this aggregate. */
    void aggregate(String name, Term term, int mark) {
        settle(mark);
        uses.add(new Use(name, term, true));
    }

    /** The uses since the mark are inside this expression, which may turn out to be a key. */
    Term expression(Term term, int mark) {
        if (mark < mark()) {
            spans.add(new Span(term.peek(), mark, mark()));
        }
        return term;
    }

    /** The uses since the mark read single rows, as those in a WHERE do. */
    void settle(int mark) {
        settled.set(mark, mark());
    }

    boolean hasAggregate() {
        return outside(List.of(), 0).stream().anyMatch(Use::isAggregate);
    }

    /** The uses since the mark that are in no aggregate and in none of these keys. */
    List<Use> outside(List<Term> keys, int mark) {
        Set<String> texts = keys.stream().map(Term::peek).collect(Collectors.toSet());
        BitSet inside = (BitSet) settled.clone();
        spans.stream().filter(span -> texts.contains(span.sql())).forEach(span -> inside.set(span.from(), span.to()));
        List<Use> found = new ArrayList<>();
        for (int i = inside.nextClearBit(mark); i < mark(); i = inside.nextClearBit(i + 1)) {
            if (!texts.contains(uses.get(i).term().peek())) {
                found.add(uses.get(i));
            }
        }
        return found;
    }
}

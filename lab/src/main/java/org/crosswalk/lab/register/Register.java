package org.crosswalk.lab.register;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** One plain database, in which every foreign key cascades. It does not change. */
record Register(Map<Name, Row> rows) {
    /** {@code tracer} stays with a row through all its names. */
    record Row(int tracer, String author, Map<String, Value> cells, boolean isEnrolled, boolean isCorrected) {}

    static final Register EMPTY = new Register(Map.of());

    Row row(Name name) {
        return Objects.requireNonNull(rows.get(name));
    }

    @Nullable
    Name nameOf(int tracer) {
        return rows.keySet().stream()
                .filter(name -> row(name).tracer == tracer)
                .findAny()
                .orElse(null);
    }

    Stream<Row> childrenOf(Name parent) {
        return rows.keySet().stream()
                .filter(name -> name.parents().contains(parent))
                .map(this::row);
    }

    /** Whether SQL would take the edit, and change something. */
    boolean takes(Act act) {
        boolean isFree = !rows.containsKey(act.to())
                && rows.keySet().containsAll(act.to().parents());
        return switch (act.verb()) {
            case ENTER -> isFree;
            case RENAME -> isFree && rows.containsKey(act.row());
            case SET ->
                rows.containsKey(act.row())
                        && !row(act.row())
                                .cells
                                .entrySet()
                                .containsAll(act.cells().entrySet());
            case DELETE, ID, ENROL -> rows.containsKey(act.row());
        };
    }

    /** A new row gets this author and tracer. */
    Register after(Act act, String author, int tracer) {
        Map<Name, Row> next = new LinkedHashMap<>();
        rows.forEach((name, row) -> next.put(name.after(act.row(), act.to()), row));
        if (act.verb() == Act.Verb.DELETE) {
            next.keySet().removeIf(name -> name.isOrIsUnder(act.row()));
            return new Register(next);
        }
        Row old = next.getOrDefault(
                act.to(), new Row(tracer, author, Maps.toMap(act.row().kind().cells, _ -> Value.NULL), false, false));
        Map<String, Value> cells = new TreeMap<>(old.cells);
        cells.putAll(act.cells());
        next.put(
                act.to(),
                new Row(
                        old.tracer,
                        old.author,
                        cells,
                        old.isEnrolled != (act.verb() == Act.Verb.ENROL),
                        old.isCorrected || !author.equals(old.author)));
        return new Register(next);
    }

    /** Without the students who are not enrolled, and their exams. */
    Register visitors() {
        return new Register(new LinkedHashMap<>(Maps.filterKeys(
                rows,
                name -> name.kind() == Kind.COURSE
                        || row(Name.parse(Kind.STUDENT, name.codes().getFirst())).isEnrolled)));
    }

    /** With another author for some rows. */
    Register enteredBy(String author, Predicate<Name> test) {
        Map<Name, Row> next = new LinkedHashMap<>(rows);
        next.replaceAll(
                (name, row) -> test.test(name) ? new Row(row.tracer, author, row.cells, row.isEnrolled, true) : row);
        return new Register(next);
    }
}

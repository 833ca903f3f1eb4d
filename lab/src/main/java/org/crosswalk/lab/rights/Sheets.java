package org.crosswalk.lab.rights;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.model.value.Value;

/** What a peer shows at one moment. */
record Sheets(Map<Name, List<Value>> rows) {
    record Name(String table, List<Value> key) {}

    record Entry(Name row, int column, Value value) {}

    static final String STUDENT = "student";
    static final String EXAM = "exam";
    static final Map<String, List<String>> COLUMNS = Map.of(
            STUDENT, List.of("id", "name", "faculty", "card"),
            EXAM, List.of("student", "course", "grade", "remark", "state"));

    static Sheets of(Host host) {
        Map<Name, List<Value>> rows = new LinkedHashMap<>();
        for (String table : List.of(STUDENT, EXAM)) {
            host.tables().rows(table).entrySet().stream()
                    .sorted(Comparator.comparing(row -> row.getKey().toString()))
                    .forEach(row -> rows.put(new Name(table, row.getKey()), row.getValue()));
        }
        return new Sheets(rows);
    }

    boolean has(Name row, String column, String text) {
        return cells(row, List.of(column)).anyMatch(new Value.Text(text)::equals);
    }

    /** Of a student, or of an exam's. */
    boolean isOfLaw(Name row) {
        return has(new Name(STUDENT, row.key.subList(0, 1)), "faculty", "Law");
    }

    /** None if there is no such row. */
    Stream<Value> cells(Name row, Collection<String> columns) {
        return Stream.ofNullable(rows.get(row))
                .flatMap(values ->
                        columns.stream().map(columnsOf(row.table)::indexOf).map(values::get));
    }

    Set<Entry> entries(Name row) {
        List<Value> values = requireNonNull(rows.get(row));
        return IntStream.range(0, values.size())
                .mapToObj(column -> new Entry(row, column, values.get(column)))
                .collect(Collectors.toSet());
    }

    static List<String> columnsOf(String table) {
        return requireNonNull(COLUMNS.get(table));
    }
}

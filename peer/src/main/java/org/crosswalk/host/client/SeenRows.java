package org.crosswalk.host.client;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** The rows that a client has seen under some keys. Its commit names them by their births, since a key may pass to a row with the same values. */
public final class SeenRows {
    /** A row's values in its key, or in a UNIQUE rule. */
    public record Name(Table table, List<Integer> columns, List<Value> values) {
        public Name(Table table, List<Value> key) {
            this(table, table.key(), key);
        }

        @Override
        public String toString() {
            return table.describe(columns, values);
        }
    }

    private record Row(List<Value> key, long birth) {
        static final Row UNKNOWN = new Row(List.of(), 0);
    }

    private record Rule(Table table, List<Integer> columns) {}

    private final RemoteTables remote;

    private final Map<Name, Row> rows = new LinkedHashMap<>();

    public SeenRows(RemoteTables remote) {
        this.remote = remote;
    }

    /** Asks which rows have those of these names that it does not know yet. */
    public void note(Collection<Name> names) throws IOException {
        Map<Rule, List<List<Value>>> unknown = new LinkedHashMap<>();
        for (Name name : names) {
            if (!rows.containsKey(name)) {
                unknown.computeIfAbsent(new Rule(name.table, name.columns), _ -> new ArrayList<>())
                        .add(name.values);
            }
        }
        for (var some : unknown.entrySet()) {
            Rule rule = some.getKey();
            Map<List<Value>, List<Value>> keys = keysOf(rule, some.getValue());
            Map<List<Value>, Long> births = remote.births(rule.table, keys.values());
            for (List<Value> values : some.getValue()) {
                rows.put(
                        new Name(rule.table, rule.columns, values),
                        keys.get(values) instanceof List<Value> key
                                ? new Row(key, births.getOrDefault(key, 0L))
                                : Row.UNKNOWN);
            }
        }
    }

    private Map<List<Value>, List<Value>> keysOf(Rule rule, List<List<Value>> names) throws IOException {
        Table table = rule.table;
        if (rule.columns.equals(table.key())) {
            return Maps.toMap(names, name -> name);
        }
        List<Integer> columns =
                Stream.concat(rule.columns.stream(), table.key().stream()).toList();
        Map<List<Value>, List<Value>> keys = new HashMap<>();
        try {
            for (List<List<Value>> some : Lists.partition(names, RemoteTables.MAX_BIRTHS)) {
                String query = "SELECT %s FROM %s WHERE (%s) IN (%s)"
                        .formatted(
                                SqlText.columns(table, columns),
                                SqlText.name(table.name()),
                                SqlText.columns(table, rule.columns),
                                String.join(", ", Lists.transform(some, SqlText::row)));
                for (List<Value> found : remote.query(query).rows()) {
                    List<Value> row = Streams.zip(
                                    columns.stream(),
                                    found.stream(),
                                    (column, value) ->
                                            table.columns().get(column).type().fitOrKeep(value))
                            .toList();
                    keys.put(row.subList(0, rule.columns.size()), row.subList(rule.columns.size(), row.size()));
                }
            }
        } catch (ApiException e) {
            // A person may refer to rows that she cannot read.
            if (e.status() != 403) {
                throw e;
            }
        }
        return keys;
    }

    /** One of its names that had another row when those were seen. */
    public Optional<Name> passedOnSince(SeenRows earlier) {
        return rows.keySet().stream()
                .filter(name ->
                        birthOf(name) != 0 && earlier.birthOf(name) != 0 && birthOf(name) != earlier.birthOf(name))
                .findFirst();
    }

    private long birthOf(Name name) {
        return rows.getOrDefault(name, Row.UNKNOWN).birth;
    }

    /** With the birth in each expect of a row that it knows, and an expect for each of these others, as far as a transaction has room. */
    public List<Edit> namedIn(List<Edit> edits, Collection<Name> others) {
        Set<Name> unnamed = new LinkedHashSet<>(others);
        List<Edit> named = new ArrayList<>();
        for (Edit edit : edits) {
            if (edit instanceof Edit.Expect expect && expect.cells() != null) {
                Name name = new Name(expect.table(), expect.key());
                unnamed.remove(name);
                named.add(expect.withBirth(birthOf(name)));
            } else {
                named.add(edit);
            }
        }
        unnamed.stream()
                .filter(name -> birthOf(name) != 0)
                .limit(Math.max(
                        0,
                        RemoteTables.MAX_EDITS
                                - edits.stream()
                                        .filter(Edit.Expect.class::isInstance)
                                        .count()))
                .forEach(name -> named.add(expectOf(name)));
        return named;
    }

    private Edit expectOf(Name name) {
        Map<Integer, Value> cells = new TreeMap<>();
        Streams.forEachPair(name.columns.stream(), name.values.stream(), cells::put);
        cells.keySet().removeAll(name.table.key());
        Row row = Objects.requireNonNull(rows.get(name));
        return new Edit.Expect(name.table, row.key, cells).withBirth(row.birth);
    }
}

package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;

/** One peer's tables under a set of held units, and whom their faults blame. */
final class Faults {
    private final Site site;
    private final Outlook outlook;
    private final Set<Unit> blamed = new LinkedHashSet<>();
    private final Map<String, Map<List<Value>, List<Value>>> tables = new TreeMap<>();

    Faults(History history, Set<Unit> held) {
        site = history.site();
        outlook = new Outlook(history, held);
        for (Relation relation : site.catalogue().relationsOf(site.name())) {
            tables.putIfAbsent(relation.table().name(), new LinkedHashMap<>());
            for (View row : rows(relation)) {
                if (row.shows()) {
                    show(row);
                    blamed.addAll(blamedByValues(row));
                    site.catalogue().namingColumns(relation).stream()
                            .flatMap(column -> row.claimants(column)
                                    .sorted(standing(relation))
                                    .skip(1))
                            .forEach(blamed::add);
                    row.startersOfHeldValues().forEach(blamed::add);
                    row.editsBehindHeldDelete().forEach(blamed::add);
                    relation.table().foreignKeys().forEach(reference -> judgeReference(row, reference));
                } else {
                    row.editsOfHeldRow().forEach(blamed::add);
                }
            }
            relation.table().uniques().forEach(unique -> judgeUnique(relation, unique));
        }
    }

    Set<Unit> blamed() {
        return blamed;
    }

    Map<String, Map<List<Value>, List<Value>>> tables() {
        return tables;
    }

    private void show(View row) {
        tables.computeIfAbsent(row.relation().table().name(), _ -> new LinkedHashMap<>())
                .put(row.key(), row.values());
    }

    /** The faults {@code type}, {@code not_null} and {@code check}. */
    private static List<Unit> blamedByValues(View row) {
        List<Unit> culprits = new ArrayList<>();
        if (row.hasFailed(Relation.EXISTS)) {
            culprits.add(row.shown(Relation.EXISTS).orElseThrow().start());
        }
        Table table = row.relation().table();
        List<Value> values = row.values();
        for (int i = 0; i < values.size(); i++) {
            Table.Column column = table.columns().get(i);
            Value value = values.get(i);
            if (row.hasFailed(i)
                    || !holds(() -> column.type().fit(value).equals(value))
                    || (column.notNull() && value instanceof Value.Null)) {
                culprits.add(row.culprit(List.of(i)));
            }
        }
        for (Table.Check check : table.checks()) {
            if (!holds(() ->
                    !check.condition().evaluate(values.toArray(Value[]::new)).equals(new Value.Bool(false)))) {
                culprits.add(row.culprit(check.condition().slots()));
            }
        }
        return culprits;
    }

    private Comparator<Unit> standing(Relation relation) {
        return Comparator.comparingInt((Unit unit) -> -site.rank(relation, unit.stamp()))
                .thenComparing(Unit.byStanding(_ -> 0));
    }

    private void judgeUnique(Relation relation, List<Integer> unique) {
        rows(relation).stream()
                .filter(row -> row.shows() && !row.values(unique).contains(Value.NULL))
                .collect(Collectors.groupingBy(row -> row.values(unique)))
                .values()
                .stream()
                .filter(rivals -> rivals.size() > 1)
                .forEach(rivals -> rivals.stream()
                        .map(row -> row.culprit(unique))
                        .sorted(standing(relation))
                        .skip(1)
                        .forEach(blamed::add));
    }

    private void judgeReference(View child, Table.ForeignKey reference) {
        if (parentShows(child, reference)) {
            return;
        }
        Relation parent = parentOf(reference);
        List<Integer> referred = reference.parentColumns();
        List<Value> wanted = child.values(reference.columns());
        boolean byKey = referred.equals(parent.table().key());
        List<Unit> removers = new ArrayList<>();
        for (View row : rows(parent)) {
            if (byKey && row.key().equals(wanted) && canBeLent(row.asLent())) {
                show(row.asLent());
                return;
            }
            if (byKey ? row.key().equals(wanted) : row.hasHad(referred.getFirst(), wanted.getFirst())) {
                row.ends(Relation.EXISTS, _ -> true).forEach(removers::add);
                for (int i = 0; i < referred.size(); i++) {
                    row.ends(referred.get(i), valued(wanted.get(i))).forEach(removers::add);
                    row.coverer(referred.get(i), wanted.get(i)).ifPresent(removers::add);
                }
            }
        }
        Stream<Unit> remover = removers.stream().max(Unit.BY_TIME).stream();
        blamed.add(Stream.concat(remover, Stream.of(child.culprit(reference.columns())))
                .max(Unit.BY_BLAME)
                .orElseThrow());
    }

    private boolean parentShows(View child, Table.ForeignKey reference) {
        List<Value> wanted = child.values(reference.columns());
        return wanted.contains(Value.NULL)
                || rows(parentOf(reference)).stream()
                        .anyMatch(row -> row.shows()
                                && row.values(reference.parentColumns()).equals(wanted));
    }

    private boolean canBeLent(View lent) {
        Table table = lent.relation().table();
        List<View> others = rows(lent.relation()).stream()
                .map(row -> row.shows() ? row : row.asLent())
                .filter(row -> row.shows() && !row.key().equals(lent.key()))
                .toList();
        return lent.shows()
                && blamedByValues(lent).isEmpty()
                && table.foreignKeys().stream().allMatch(reference -> parentShows(lent, reference))
                && table.uniques().stream()
                        .filter(unique -> !lent.values(unique).contains(Value.NULL))
                        .noneMatch(unique -> others.stream()
                                .anyMatch(other -> other.values(unique).equals(lent.values(unique))));
    }

    private List<View> rows(Relation relation) {
        return outlook.rows(relation);
    }

    private Relation parentOf(Table.ForeignKey reference) {
        return site.catalogue().relation(site.name(), reference.parent());
    }

    private static Predicate<View.Part> valued(Value value) {
        return part -> part.value().equals(value);
    }

    /** What cannot be computed does not hold. */
    private static boolean holds(Supplier<Boolean> test) {
        try {
            return test.get();
        } catch (ValueException _) {
            return false;
        }
    }
}

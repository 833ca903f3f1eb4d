package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.log.Transaction;
import org.crosswalk.plan.Identifier;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/** Moves one peer's staged entries to its tables through the aliases, and binds placeholders. */
record Unification(Site site, Names names, Runnable onTry) {
    /** A value after following aliases, and the last entry on the way that was not a default. */
    private record Resolved(Value value, @Nullable Entry by) {}

    /** Makes everything arrive that follows in one step from what passes so far. */
    void step() {
        List<Fact> made = new ArrayList<>();
        for (Relation relation : site.catalogue().relationsOf(site.name())) {
            for (Row staged : site.rows(RowId.Kind.STAGED, relation)) {
                for (Entry entry : staged.carriers()) {
                    made.addAll(resolved(staged.id(), entry));
                    if (isLinked(entry) && !staged.id().key().contains(entry.value())) {
                        tableRows(staged.id()).forEach(row -> made.addAll(bindingsByCell(site.row(row), entry)));
                    }
                }
                site.plan().identifiers().stream()
                        .filter(identifier -> identifier.relation().equals(relation))
                        .forEach(identifier -> made.addAll(bindingsByIdentity(staged, identifier)));
            }
        }
        made.forEach(site::arrive);
    }

    /** The entries of one of this peer's transactions, as they now arrive in its tables without any mapping. */
    Set<Fact> inTables(Transaction transaction) {
        Set<Fact> facts = new HashSet<>();
        for (Transaction.Write write : transaction.writes()) {
            for (Entry entry : write.entries()) {
                RowId row = site.rowFor(write.row(), entry).id();
                List<Fact> moved =
                        row.kind() == RowId.Kind.STAGED ? resolved(row, entry) : List.of(new Fact(row, entry));
                moved.forEach(fact -> facts.addAll(site.withNulls(fact)));
            }
        }
        return facts;
    }

    private List<Fact> resolved(RowId staged, Entry e) {
        List<Fact> facts = new ArrayList<>();
        for (Resolved resolved : resolve(e.value(), isLinked(e), new ArrayList<>(), null)) {
            Entry moved = e;
            if (!resolved.value().equals(e.value())
                    && (e.conversions() > 0
                            || !site.isOwn(e.source())
                            || fitted(staged, e.column(), resolved.value()).isPresent())) {
                Entry from = isLinked(e) ? Objects.requireNonNull(resolved.by()) : e;
                Value value = fit(staged, e.column(), resolved.value());
                moved = new Entry(
                        e.column(),
                        e.kind(),
                        value,
                        from.source(),
                        e.target(),
                        from.conversions() + 1,
                        e.depth(),
                        e.patch(),
                        e.sharing());
            }
            for (RowId row : moved.conversions() <= Entry.MAX_CONVERSIONS ? tableRows(staged) : List.<RowId>of()) {
                facts.add(new Fact(row, moved));
            }
        }
        return facts;
    }

    private static List<Fact> bindingsByCell(Row row, Entry linked) {
        return row.carriers().stream()
                .filter(entry -> entry.column() == linked.column() && entry.kind() == Entry.Kind.VALUE)
                .filter(entry -> entry.value().isReal() || Names.isBindable(entry.value()))
                .filter(entry -> Values.compare(entry.value(), linked.value()) < 0)
                .flatMap(entry -> Fact.binding(linked.value(), entry.value(), entry).stream())
                .toList();
    }

    private List<Fact> bindingsByIdentity(Row staged, Identifier identifier) {
        Relation relation = identifier.relation();
        Value id = staged.id().key().get(relation.keyPosition(identifier.id()));
        if (!Names.isBindable(id)
                || staged.carriers().stream()
                        .noneMatch(entry -> entry.column() == Relation.EXISTS && entry.kind() == Entry.Kind.VALUE)) {
            return List.of();
        }
        List<Fact> made = new ArrayList<>();
        for (List<Value> values :
                resolveAll(staged.id(), identifier.columns(), column -> stated(staged, relation, column))) {
            Value name = names.name(Names.Sort.NAMED, identifier.role(), values);
            for (Entry entry :
                    name.equals(id) ? List.<Entry>of() : site.alias(name).bindings()) {
                if (entry.value().isReal() || Values.compare(entry.value(), id) < 0) {
                    Fact.binding(id, entry.value(), entry).ifPresent(made::add);
                }
            }
        }
        return made;
    }

    private static Stream<Value> stated(Row staged, Relation relation, int column) {
        if (relation.keyPosition(column) >= 0) {
            return Stream.of(staged.id().key().get(relation.keyPosition(column)));
        }
        return staged.carriers().stream()
                .filter(entry -> entry.column() == column && !(entry.value() instanceof Value.Null))
                .filter(entry -> entry.kind() == Entry.Kind.VALUE || entry.kind() == Entry.Kind.DEFAULT)
                .map(Entry::value);
    }

    private List<RowId> tableRows(RowId staged) {
        Relation relation = site.catalogue().relation(staged.owner());
        return resolveAll(
                        staged,
                        relation.table().key(),
                        column -> Stream.of(staged.key().get(relation.keyPosition(column))))
                .stream()
                .map(key -> RowId.of(relation, key))
                .toList();
    }

    /** Every way to take one of the given values for each column, and resolve it. */
    private List<List<Value>> resolveAll(RowId row, List<Integer> columns, IntFunction<Stream<Value>> given) {
        List<List<Value>> tuples = List.of(List.of());
        for (int column : columns) {
            List<Value> values = given.apply(column)
                    .flatMap(value -> resolve(value, false, new ArrayList<>(), null).stream())
                    .map(resolved -> fit(row, column, resolved.value()))
                    .distinct()
                    .toList();
            tuples = tuples.stream()
                    .flatMap(start -> values.stream()
                            .map(value -> Stream.concat(start.stream(), Stream.of(value))
                                    .toList()))
                    .toList();
        }
        return tuples;
    }

    /** Several entries of an alias may pass in one phase, so a value may resolve in several ways. */
    private Set<Resolved> resolve(Value value, boolean byCarriers, List<Value> way, @Nullable Entry by) {
        onTry.run();
        if (!Names.isBindable(value)) {
            return Set.of(new Resolved(value, by));
        }
        if (way.contains(value)) {
            return Set.of(
                    new Resolved(Collections.min(way.subList(way.indexOf(value), way.size()), Values::compare), by));
        }
        Set<Resolved> found = new LinkedHashSet<>();
        way.add(value);
        for (Entry next :
                byCarriers ? site.alias(value).carriers() : site.alias(value).joinable()) {
            found.addAll(resolve(next.value(), byCarriers, way, next.kind() == Entry.Kind.DEFAULT ? by : next));
        }
        way.removeLast();
        return found;
    }

    private Value fit(RowId row, int column, Value value) {
        return fitted(row, column, value).orElse(value);
    }

    private Optional<Value> fitted(RowId row, int column, Value value) {
        try {
            return Optional.of(
                    site.catalogue().relation(row.owner()).type(column).fit(value));
        } catch (ValueException _) {
            return Optional.empty();
        }
    }

    private static boolean isLinked(Entry entry) {
        return !entry.isMarker()
                && entry.value() instanceof Value.Placeholder value
                && Names.Sort.of(value) == Names.Sort.LINKED;
    }
}

package org.crosswalk.lab.reference;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.network.Trust;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** One peer's rows, of all four kinds. */
final class Site {
    private final Catalogue catalogue;
    private final String name;
    private final Plan plan;
    private final Map<RowId, Row> rows = new LinkedHashMap<>();
    private final ListMultimap<RowId, Row> byOwner = ArrayListMultimap.create();
    /** For each table in which nothing has arrived since it was last asked. */
    private final Map<Integer, Passing> passing = new HashMap<>();

    private int round;

    Site(Catalogue catalogue, String name, Plan plan) {
        this.catalogue = catalogue;
        this.name = name;
        this.plan = plan;
    }

    /** A copy, as it is between two transactions. */
    Site(Site other) {
        this(other.catalogue, other.name, other.plan);
        other.rows.values().forEach(row -> add(new Row(this, row)));
    }

    Catalogue catalogue() {
        return catalogue;
    }

    String name() {
        return name;
    }

    Plan plan() {
        return plan;
    }

    Trust trust() {
        return catalogue.network().peer(name).trust();
    }

    String originOf(Entry entry) {
        return origin(entry.source());
    }

    String origin(Stamp stamp) {
        return stamp.equals(Stamp.FIRST) ? "" : catalogue.peer(stamp.origin());
    }

    boolean isOwn(Stamp stamp) {
        return origin(stamp).equals(name);
    }

    int generalRank(Stamp stamp) {
        return trust().general().rank().getOrDefault(origin(stamp), 0);
    }

    Collection<Row> rows() {
        return rows.values();
    }

    List<Row> rows(RowId.Kind kind, Relation relation) {
        return List.copyOf(byOwner.get(new RowId(kind, relation.id(), List.of())));
    }

    Passing passing(Relation relation) {
        return passing.computeIfAbsent(relation.id(), _ -> Passing.in(rows(RowId.Kind.TABLE, relation)));
    }

    void beginPhase(int inRound, boolean beginsRound) {
        round = inRound;
        passing.clear();
        rows.values().forEach(row -> row.beginPhase(beginsRound));
    }

    int round() {
        return round;
    }

    Row row(RowId id) {
        Row row = rows.get(id);
        return row != null ? row : add(new Row(this, id));
    }

    private Row add(Row row) {
        rows.put(row.id(), row);
        byOwner.put(new RowId(row.id().kind(), row.id().owner(), List.of()), row);
        return row;
    }

    Row alias(Value placeholder) {
        return row(RowId.alias(placeholder));
    }

    /** A value, and every value that has ever arrived in the alias of one of these. */
    Set<Value> everBoundTo(Value value) {
        return ImmutableSet.copyOf(Traverser.forGraph(this::offers).breadthFirst(value));
    }

    private Set<Value> offers(Value value) {
        Row alias = Names.isBindable(value) ? rows.get(RowId.alias(value)) : null;
        return alias == null ? Set.of() : alias.everArrived();
    }

    /** The row that takes an entry which is meant for the row {@code id}. */
    Row rowFor(RowId id, Entry entry) {
        boolean staged = id.kind() == RowId.Kind.TABLE
                && !new Fact(id, entry).bindables().isEmpty();
        return row(staged ? id.as(RowId.Kind.STAGED) : id);
    }

    void send(RowId id, Entry entry) {
        arrive(new Fact(rowFor(id, entry).id(), entry));
    }

    void arrive(Fact fact) {
        if (row(fact.row()).arrive(fact.entry()) && fact.row().kind() == RowId.Kind.TABLE) {
            withNulls(fact).forEach(each -> row(each.row()).arrive(each.entry()));
            passing.remove(fact.row().owner());
        }
    }

    /** A fact, and the NULLs that arrive with it. */
    List<Fact> withNulls(Fact fact) {
        List<Fact> all = new ArrayList<>(List.of(fact));
        Entry e = fact.entry();
        if (fact.row().kind() == RowId.Kind.TABLE && e.column() == Relation.EXISTS && e.kind() == Entry.Kind.VALUE) {
            for (int column :
                    plan.nullable().getOrDefault(catalogue.relation(fact.row().owner()), Set.of())) {
                Entry copy = new Entry(
                        column,
                        Entry.Kind.DEFAULT,
                        Value.NULL,
                        e.source(),
                        e.target(),
                        e.conversions() + 1,
                        e.depth(),
                        e.patch(),
                        e.sharing());
                all.add(new Fact(fact.row(), copy));
            }
        }
        return all;
    }
}

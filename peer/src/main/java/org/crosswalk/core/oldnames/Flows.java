package org.crosswalk.core.oldnames;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Value;

/** Between which columns values went, by the columns' names. Cells that a mapping left out count, and so do placeholder parents. */
final class Flows {
    private record Head(PeerTable table, Map<Integer, Formula> formulas) {
        List<Formula> of(List<Integer> columns) {
            return columns.stream().map(formulas::get).toList();
        }

        boolean has(List<Integer> columns) {
            return formulas.keySet().containsAll(columns);
        }
    }

    private final Network network;
    private final SetMultimap<String, String> successors = HashMultimap.create();
    private final SetMultimap<String, String> sharedIds = HashMultimap.create();

    Flows(Network network) {
        this.network = network;
    }

    void add(Mapping mapping, Body body, Inventor inventor) {
        List<Head> heads = new ArrayList<>();
        for (Mapping.Atom atom : mapping.head()) {
            Map<Integer, Formula> formulas = new HashMap<>();
            atom.terms().forEach(term -> formulas.put(term.column(), inventor.formula(atom, term)));
            heads.add(filled(inventor.table(atom), formulas));
        }
        List.copyOf(heads).forEach(head -> addParents(head, List.of(), heads));
        heads.forEach(head -> head.formulas.forEach((column, formula) -> connect(body, formula, head.table, column)));
    }

    /** Whether what is put into a column can come back into a slot that it is made from. */
    boolean returns(String column, Body body, int slot) {
        List<String> sources =
                body.sources(slot).stream().map(Body.Source::name).toList();
        return reached(successors, column).anyMatch(sources::contains);
    }

    /** The key columns that copy each other's ids, this one among them. */
    Stream<String> family(String column) {
        return reached(sharedIds, column);
    }

    private static Stream<String> reached(SetMultimap<String, String> edges, String start) {
        return Streams.stream(Traverser.<String>forGraph(edges::get).breadthFirst(start));
    }

    private void connect(Body body, Formula formula, PeerTable table, int column) {
        String to = table.name(column);
        for (int slot : formula.slots()) {
            for (Body.Source from : body.sources(slot)) {
                successors.put(from.name(), to);
                if (formula.isCopy() && from.table().isId(from.column()) && table.isId(column)) {
                    sharedIds.put(from.name(), to);
                    sharedIds.put(to, from.name());
                }
            }
        }
    }

    private static Head filled(PeerTable table, Map<Integer, Formula> formulas) {
        Head head = new Head(table, formulas);
        List<Table.Column> columns = table.table().columns();
        for (int column = 0; column < columns.size(); column++) {
            Value fallback = columns.get(column).defaultValue();
            if (fallback.isReal()) {
                formulas.putIfAbsent(
                        column, new Formula.Computed(new Expression.Literal(fallback), table.type(column), 0));
            }
        }
        for (int column = 0; column < columns.size(); column++) {
            if (!formulas.containsKey(column) && columns.get(column).notNull()) {
                formulas.put(
                        column,
                        Formula.ofCell(table, column, head.of(table.table().key()), false));
            }
        }
        return head;
    }

    /** @param chain the placeholder parents that led to this row, itself included if it is one */
    private void addParents(Head child, List<Head> chain, List<Head> heads) {
        String peer = child.table.peer();
        for (Table.ForeignKey reference : child.table.table().foreignKeys()) {
            if (!child.has(reference.columns())) {
                continue;
            }
            PeerTable table = new PeerTable(
                    peer, requireNonNull(network.peer(peer).tables().get(reference.parent())));
            Predicate<Head> isInTable = head -> head.table.name().equals(table.name());
            List<Formula> values = child.of(reference.columns());
            Optional<Head> again = chain.stream().filter(isInTable).findFirst();
            if (again.isPresent()) {
                pointBack(child, reference, again.get());
            } else if (!Formula.slotsOf(values).isEmpty()
                    && heads.stream().filter(isInTable).noneMatch(head -> isParent(head, reference, values))) {
                Head parent = parent(table, reference, values);
                heads.add(parent);
                addParents(
                        parent, Stream.concat(chain.stream(), Stream.of(parent)).toList(), heads);
            }
        }
    }

    /** Foreign keys that lead in a circle would need parents without end. */
    private static void pointBack(Head child, Table.ForeignKey reference, Head parent) {
        for (int i = 0; i < reference.columns().size(); i++) {
            Formula value = parent.formulas.get(reference.parentColumns().get(i));
            if (value != null
                    && !child.table.table().key().contains(reference.columns().get(i))) {
                child.formulas.put(reference.columns().get(i), value);
            }
        }
    }

    /** An unknown cell is named by its row's key, and is no copy of that. */
    private static boolean isParent(Head head, Table.ForeignKey reference, List<Formula> values) {
        List<Formula> own = head.of(reference.parentColumns());
        return head.has(reference.parentColumns())
                && Formula.slotsOf(own).equals(Formula.slotsOf(values))
                && IntStream.range(0, values.size())
                        .allMatch(i ->
                                values.get(i) instanceof Formula.Computed == own.get(i) instanceof Formula.Computed);
    }

    private static Head parent(PeerTable table, Table.ForeignKey reference, List<Formula> values) {
        Map<Integer, Formula> formulas = new HashMap<>();
        for (int i = 0; i < values.size(); i++) {
            formulas.put(reference.parentColumns().get(i), values.get(i));
        }
        for (int column : table.table().key()) {
            formulas.putIfAbsent(
                    column,
                    new Formula.Invented(Hasher.Sort.NAMED, table.role(column, reference.parentColumns()), values));
        }
        return filled(table, formulas);
    }
}

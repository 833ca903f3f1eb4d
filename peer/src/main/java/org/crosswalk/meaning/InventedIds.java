package org.crosswalk.meaning;

import java.util.*;
import org.crosswalk.network.Mapping.Atom;
import org.crosswalk.network.Mapping.Term;
import org.crosswalk.network.Table;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Expression.Variable;

/** Which tables of the network get invented ids, what names them, and which columns can point to them. */
final class InventedIds {
    private final Atlas atlas;
    private final Map<Integer, Integer> idColumns = new HashMap<>();
    private final Map<Integer, List<List<Integer>>> namings = new HashMap<>();
    /** Tables that copy each other's ids are a family, and spell pointers alike. Each links to another, up to the first. */
    private final Map<Integer, Integer> kin = new HashMap<>();
    private final Set<List<Integer>> copies = new HashSet<>();
    /** The places that get placeholders for unknown things, each with the table that resolves those. */
    private final Map<Integer, Integer> unknowns = new HashMap<>();
    /** Likewise the places that get invented ids, which matters where no foreign key is declared. */
    private final Map<Integer, Integer> pointers = new HashMap<>();

    InventedIds(Atlas atlas, List<Descent> heads) {
        this.atlas = atlas;
        for (Descent head : heads) {
            Inventions.Id id = head.inventions.idOf(head.position);
            if (id != null && idColumns.computeIfAbsent(head.table, _ -> id.column()) == id.column()) {
                addNaming(head.table, id.naming());
            }
        }
        heads.forEach(this::findUnknowns);
        for (int known = -1; known < copies.size(); ) {
            known = copies.size();
            heads.stream().filter(head -> !head.twins.isEmpty() && idColumns.containsKey(head.anchorTable)).forEach(this::findCopy);
        }
    }

    private void addNaming(int table, List<Integer> naming) {
        if (!naming.isEmpty() && !namings(table).contains(naming)) {
            namings.computeIfAbsent(table, _ -> new ArrayList<>()).add(naming);
        }
    }

    private void findUnknowns(Descent head) {
        Inventions inventions = head.inventions;
        for (Term term : head.atom.terms()) {
            if (term.value() instanceof Variable(int slot) && inventions.ids.get(slot) instanceof Inventions.Id id) {
                pointers.putIfAbsent(Route.place(head.table, term.column()), atlas.number(inventions.mapping.target(), inventions.mapping.head().get(id.head()).table()));
            } else if (term.value() instanceof Variable(int slot) && inventions.isInvented(term)) {
                int resolver = -1;
                for (int user : inventions.users(slot).toArray()) {
                    Atom other = inventions.mapping.head().get(user);
                    int table = atlas.number(inventions.mapping.target(), other.table());
                    resolver = resolver < 0 && inventions.isUsedTwice(slot) ? table : resolver;
                    for (Term use : other.terms()) {
                        boolean refers = use.value().equals(term.value()) && Body.isReference(other.table(), use.column());
                        resolver = refers ? addUnknownParent(table, use.column()) : resolver;
                    }
                }
                if (resolver >= 0) {
                    unknowns.putIfAbsent(Route.place(head.table, term.column()), resolver);
                }
            }
        }
        addLeftOut(head.table, head.atom.terms().stream().map(Term::column).toList());
    }

    private void addLeftOut(int table, List<Integer> given) {
        for (Table.ForeignKey key : atlas.tables.get(table).foreignKeys()) {
            for (int column : key.columns()) {
                Table.Column declared = atlas.tables.get(table).columns().get(column);
                if (!given.contains(column) && declared.notNull() && !declared.defaultValue().isReal()) {
                    addUnknownParent(table, column);
                }
            }
        }
    }

    /** Returns the table whose id it is. */
    private int addUnknownParent(int table, int column) {
        int[] id = referredTo(table, column);
        idColumns.putIfAbsent(id[0], id[1]);
        Table.ForeignKey key = foreignKey(table, column);
        if (key != null && unknowns.putIfAbsent(Route.place(table, column), id[0]) == null) {
            int parent = atlas.number(atlas.owner(table), key.parent());
            addUnknownParent(parent, key.parentColumns().get(key.columns().indexOf(column)));
            addLeftOut(parent, key.parentColumns());
        }
        return id[0];
    }

    Table.ForeignKey foreignKey(int table, int column) {
        return atlas.tables.get(table).foreignKeys().stream().filter(key -> key.columns().contains(column)).findFirst().orElse(null);
    }

    /** The table and column at the end of a chain of foreign keys. */
    private int[] referredTo(int table, int column) {
        int[] at = {table, column};
        for (int steps = 0; steps < 8 && foreignKey(at[0], at[1]) instanceof Table.ForeignKey key; steps++) {
            at = new int[] {atlas.number(atlas.owner(table), key.parent()), key.parentColumns().get(key.columns().indexOf(at[1]))};
        }
        return at;
    }

    private void findCopy(Descent head) {
        Table table = head.atom.table();
        Expression id = Head.term(head.anchorAtom(), idColumn(head.anchorTable));
        for (int column : table.key()) {
            if (id instanceof Variable && id.equals(Head.term(head.atom, column)) && !Body.isReference(table, column)
                    && table.key().stream().allMatch(c -> Head.term(head.atom, c) instanceof Variable)
                    && idColumns.computeIfAbsent(head.table, _ -> column) == column && copies.add(List.of(head.anchorTable, head.table))) {
                if (family(head.table) != family(head.anchorTable)) {
                    kin.put(family(head.table), family(head.anchorTable));
                }
                for (List<Integer> naming : List.copyOf(namings(head.anchorTable))) {
                    table.uniques().stream().filter(unique -> Body.givesAll(head.atom, unique))
                            .filter(unique -> Body.slots(head.atom, unique).equals(Body.slots(head.anchorAtom(), naming)))
                            .forEach(unique -> addNaming(head.table, unique));
                }
            }
        }
    }

    int idColumn(int table) {
        return idColumns.getOrDefault(table, -1);
    }

    List<List<Integer>> namings(int table) {
        return namings.getOrDefault(table, List.of());
    }

    int family(int table) {
        int first = table;
        while (kin.containsKey(first)) {
            first = kin.get(first);
        }
        return first;
    }

    boolean copies(int from, int to) {
        return copies.contains(List.of(from, to));
    }

    /** Whether pointers that the one table resolves can travel as they are to a column that the other resolves. */
    boolean spellAlike(int from, int to) {
        return from >= 0 && (from == to || copies(from, to) || copies(to, from));
    }

    boolean sendsResolved(Head head) {
        for (Atom atom : head.mapping.body()) {
            for (Term read : atom.terms()) {
                int from = resolver(atlas.number(head.mapping.source(), atom.table()), read.column());
                if (from >= 0 && head.atom.terms().stream().anyMatch(term -> term.value().equals(read.value()) && !spellAlike(from, resolver(head.table, term.column())))) {
                    return true;
                }
            }
        }
        return false;
    }

    boolean isUnknown(int table, int column) {
        return unknowns.containsKey(Route.place(table, column));
    }

    /** The table whose directory resolves the pointers in a column, or -1. */
    int resolver(int table, int column) {
        int[] id = referredTo(table, column);
        return idColumn(id[0]) == id[1] ? id[0] : unknowns.getOrDefault(Route.place(table, column), pointers.getOrDefault(Route.place(id[0], id[1]), -1));
    }
}

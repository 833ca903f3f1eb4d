package org.crosswalk.core.program;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.network.Table;

/**
 * Where a parent's new number gets to, by the mappings in force. It renames the copies of its row. Children carry it further, to peers where it may
 * rename nothing.
 *
 * @param columns those that have a parent's number or id, in order. The other lists, and their bits, go by position in this one
 * @param renamed those that copies of its row take the number to
 * @param onlyMentioned the other columns of parents that it gets to
 */
public record KeyTravel(List<Column> columns, List<BitSet> renamed, List<BitSet> onlyMentioned) {
    public record Column(int table, int position) implements Comparable<Column> {
        @Override
        public int compareTo(Column other) {
            return table != other.table ? table - other.table : position - other.position;
        }
    }

    static KeyTravel of(Numbers numbers, List<Target> targets) {
        ImmutableSetMultimap.Builder<Column, Column> copies = ImmutableSetMultimap.builder();
        ImmutableSetMultimap.Builder<Column, Column> carries = ImmutableSetMultimap.builder();
        targets.stream()
                .filter(target -> target.rule.version.fate() == Fate.IN_FORCE)
                .forEach(target -> noteHead(target, copies, carries));
        Set<Column> names = new TreeSet<>();
        for (int table = 0; table < numbers.tableCount(); table++) {
            noteForeignKeys(numbers, table, names, carries);
        }
        ImmutableSetMultimap<Column, Column> carried = carries.build();
        List<Column> columns = new ArrayList<>();
        Traverser.<Column>forGraph(carried::get).breadthFirst(names).forEach(columns::add);
        Collections.sort(columns);
        BitSet ofParents = new BitSet();
        names.forEach(name -> ofParents.set(Collections.binarySearch(columns, name)));
        BitSet[] renamed = closure(columns, copies.build());
        BitSet[] reached = closure(columns, carried);
        Interner<BitSet> shared = Interners.newStrongInterner();
        List<BitSet> onlyMentioned = new ArrayList<>();
        for (int from = 0; from < reached.length; from++) {
            BitSet rest = (BitSet) reached[from].clone();
            rest.and(ofParents);
            rest.andNot(renamed[from]);
            rest.clear(from);
            onlyMentioned.add(shared.intern(BitSet.valueOf(rest.toLongArray())));
        }
        return new KeyTravel(columns, List.of(renamed), onlyMentioned);
    }

    private static void noteHead(
            Target target,
            ImmutableSetMultimap.Builder<Column, Column> copies,
            ImmutableSetMultimap.Builder<Column, Column> carries) {
        for (Target.Formula formula : target.formulas) {
            // An id that is made from a name goes wherever that name does.
            if (formula != null && !target.rule.isInvented(formula.term())) {
                for (Spot spot : formula.operands()) {
                    Column from = new Column(target.rule.tables[spot.atom()], spot.column());
                    Column to = new Column(target.table, formula.column());
                    carries.put(from, to);
                    if (!target.gathers && !target.combines && target.roles[spot.atom()] == Target.Role.TWIN) {
                        copies.put(from, to);
                    }
                }
            }
        }
    }

    /** A child follows its parent's number, and asks for a parent with its own. */
    private static void noteForeignKeys(
            Numbers numbers, int child, Set<Column> names, ImmutableSetMultimap.Builder<Column, Column> carries) {
        for (Table.ForeignKey reference :
                numbers.table(child) instanceof Table table ? table.foreignKeys() : List.<Table.ForeignKey>of()) {
            int parent = numbers.table(numbers.peerOfTable(child).name(), reference.parent());
            Table parents = Objects.requireNonNull(numbers.table(parent));
            Stream.concat(Stream.of(parents.key()), parents.uniques().stream())
                    .flatMap(List::stream)
                    .forEach(column -> names.add(new Column(parent, column)));
            for (int i = 0; i < reference.columns().size(); i++) {
                Column name = new Column(parent, reference.parentColumns().get(i));
                Column mention = new Column(child, reference.columns().get(i));
                carries.put(name, mention).put(mention, name);
            }
        }
    }

    private static BitSet[] closure(List<Column> columns, ImmutableSetMultimap<Column, Column> edges) {
        ImmutableSetMultimap.Builder<Integer, Integer> numbered = ImmutableSetMultimap.builder();
        for (int from = 0; from < columns.size(); from++) {
            for (Column to : edges.get(columns.get(from))) {
                numbered.put(from, Collections.binarySearch(columns, to));
            }
        }
        return Closures.closure(columns.size(), numbered.build());
    }

    /** The columns of parents that a new number in this one gets to without renaming their rows. */
    public List<Column> onlyMentionedFrom(Column name) {
        int from = Collections.binarySearch(columns, name);
        return from < 0
                ? List.of()
                : onlyMentioned.get(from).stream().mapToObj(columns::get).toList();
    }

    /** Whether rows of a table give their number to both columns, by copies or since it is their own. */
    public boolean givesToBoth(int table, Column one, Column other) {
        int first = -1 - Collections.binarySearch(columns, new Column(table, -1));
        return IntStream.range(first, columns.size())
                .takeWhile(from -> columns.get(from).table == table)
                .anyMatch(from -> gives(from, one) && gives(from, other));
    }

    private boolean gives(int from, Column to) {
        int place = Collections.binarySearch(columns, to);
        return place == from || renamed.get(from).get(place);
    }
}

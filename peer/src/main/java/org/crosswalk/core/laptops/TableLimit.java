package org.crosswalk.core.laptops;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosswalk.core.admission.holds.UnsentColumns;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.TableRights;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A laptop's rights to one table, from all editions.
 *
 * @param references the foreign keys by which the rights to a parent limit this table
 * @param unknownUniques for each UNIQUE rule, the rows in which this peer cannot test it
 * @param defaults by column, each that it has ever had at the laptop
 */
record TableLimit(
        TableRights rights,
        List<Table.ForeignKey> foreignKeys,
        List<Table.ForeignKey> references,
        Map<List<Integer>, Predicate<Value[]>> unknownUniques,
        SetMultimap<Integer, Value> defaults) {

    /** A foreign key counts only if the table had it when it came under the rights. The laptop's mappings know no later one. */
    static TableLimit of(Plan plan, String laptop, Table table) {
        List<Table.ForeignKey> foreignKeys = new ArrayList<>(table.foreignKeys());
        List<Table.ForeignKey> references = new ArrayList<>(table.foreignKeys());
        SetMultimap<Integer, Value> defaults = HashMultimap.create();
        Set<Right> rights = new LinkedHashSet<>();
        for (Network edition : plan.network.editions()) {
            if (!(may(edition, laptop) instanceof Map<String, List<Right>> may)) {
                rights.clear();
            } else if (may.get(table.name()) instanceof List<Right> named
                    && edition.peers().get(plan.peerName(plan.self)) instanceof Peer self
                    && self.tables().get(table.name()) instanceof Table then) {
                rights.addAll(named);
                foreignKeys.removeIf(key -> then.foreignKeys().stream()
                        .noneMatch(old -> old.parent().equals(key.parent())
                                && old.columns().equals(key.columns())));
                references.removeIf(key -> !may.containsKey(key.parent()) || !foreignKeys.contains(key));
                Table ofLaptop = requireNonNull(edition.peer(laptop).tables().get(table.name()));
                IntStream.range(0, ofLaptop.columns().size())
                        .forEach(c -> defaults.put(c, ofLaptop.columns().get(c).defaultValue()));
            }
        }
        return new TableLimit(
                new TableRights(table, List.copyOf(rights)),
                foreignKeys,
                references,
                Maps.toMap(table.uniques(), new UnsentColumns(plan, table)::lackingAnyOf),
                defaults);
    }

    static @Nullable Map<String, List<Right>> may(Network edition, String peer) {
        return edition.peers().get(peer) instanceof Peer found ? found.trust().may() : null;
    }

    /** A NULL that takes the place of a default has been typed. */
    boolean isLeftOut(int column, Cell cell) {
        return cell.isInsert()
                && cell.next() == null
                && cell.kind().compareTo(Cell.Kind.DEFAULT) <= 0
                && (cell.value() instanceof Value.Placeholder || defaults.containsEntry(column, cell.value()));
    }
}

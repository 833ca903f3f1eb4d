package org.crosswalk.core.upgrade;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.picture.Picture;
import org.crosswalk.core.picture.RowEdit;
import org.crosswalk.core.upgrade.StoredRow.Fact;
import org.crosswalk.core.upgrade.StoredRow.Kind;
import org.crosswalk.core.upgrade.names.OldIds;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Finds in a campus's old rows what its laptops had given, so that no upgrade waits for one. It is entered as edits with the laptop's stamps,
 * which count as what the laptop's earlier life has said. So the laptop's own repair takes them back, and brings the originals.
 */
final class StandIns {
    private final Picture picture;
    /** By their old ids. */
    private final Map<Integer, String> laptops;

    StandIns(Plan plan, Picture picture) {
        this.picture = picture;
        laptops = Maps.uniqueIndex(Picture.laptopsOf(plan), OldIds::ofPeer);
    }

    void add(Table table, List<Value> key, StoredRow row) {
        Map<OldStamp, List<Fact>> byTransaction = row.facts().stream()
                .filter(fact -> laptops.containsKey(fact.source().origin())
                        && fact.source().clock() > 1)
                .collect(Collectors.groupingBy(Fact::source, LinkedHashMap::new, Collectors.toList()));
        byTransaction.forEach((stamp, facts) -> edits(table, key, row, stamp, facts)
                .forEach(edit -> picture.addStandIn(requireNonNull(laptops.get(stamp.origin())), stamp.clock(), edit)));
    }

    void addFill(Value placeholder, Fact fill) {
        if (laptops.get(fill.source().origin()) instanceof String laptop
                && picture.isFilledIn(placeholder, fill.value())) {
            long clock = fill.source().clock();
            picture.addStandIn(
                    laptop,
                    clock,
                    new RowEdit(RowEdit.Kind.FILL, "", List.of(placeholder), Map.of(0, fill.value()), clock - 2));
        }
    }

    /** What has lost is left out, so the rest may replace all that came before it. */
    private static List<RowEdit> edits(Table table, List<Value> key, StoredRow row, OldStamp stamp, List<Fact> facts) {
        List<Value> shown = row.shown();
        boolean isInsert = shown != null && facts.stream().anyMatch(Fact::isInsert);
        long seenClock = stamp.clock() - 2;
        List<RowEdit> edits = new ArrayList<>();
        Map<Integer, Value> cells = new TreeMap<>();
        for (Fact fact : facts) {
            if (fact.column() != OldEntry.EXISTS && !table.key().contains(fact.column()) && fact.kind() != Kind.OTHER) {
                Value value = fact.kind() == Kind.ERASURE ? Value.NULL : fact.value();
                if (isInsert || (fact.isLiving() && counts(fact, value, shown))) {
                    cells.putIfAbsent(fact.column(), isInsert && shown != null ? shown.get(fact.column()) : value);
                }
            }
        }
        if (isInsert) {
            edits.add(new RowEdit(RowEdit.Kind.INSERT, table.name(), key, cells, 0));
        } else if (!cells.isEmpty()) {
            boolean isOwnRow = facts.stream().anyMatch(fact -> fact.kind() == Kind.VALUE);
            edits.add(new RowEdit(
                    isOwnRow ? RowEdit.Kind.UPDATE : RowEdit.Kind.CORRECTION, table.name(), key, cells, seenClock));
        }
        if ((shown == null
                        || row.facts().stream()
                                .noneMatch(
                                        fact -> fact.isInsert() && fact.source().clock() <= stamp.clock()))
                && facts.stream()
                        .anyMatch(fact ->
                                fact.isLiving() && fact.kind() == Kind.ERASURE && fact.column() == OldEntry.EXISTS)) {
            edits.add(new RowEdit(RowEdit.Kind.DELETE, table.name(), key, Map.of(), seenClock));
        }
        return edits;
    }

    /** A correction of a row that has left may still count at that row's origin. */
    private static boolean counts(Fact fact, Value value, @Nullable List<Value> shown) {
        return shown == null
                ? fact.kind() == Kind.CORRECTION
                : shown.get(fact.column()).equals(value);
    }
}

package org.crosswalk.core.upgrade;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Finds in the old rows what each neighbour had entered, as edits with its stamps. They count as what that neighbour's earlier life has
 * said, if the repair does without it. So its own repair takes them back, and brings the originals.
 *
 * <p>What it has only passed on gets none. A stand-in has no route, so its echo could replace the value that it came from.
 */
final class StandIns {
    private final Picture picture;
    private final List<String> laptops;
    // By old ids: the peers, and the source of each mapping to this one.
    private final Map<Integer, String> peers;
    private final Map<Integer, String> senders = new HashMap<>();

    StandIns(Plan plan, Picture picture) {
        this.picture = picture;
        laptops = Picture.laptopsOf(plan);
        peers = Maps.uniqueIndex(plan.peers, OldIds::ofPeer);
        for (Mapping mapping : plan.network.editions().getFirst().mappings()) {
            if (plan.peer(mapping.target()) == plan.self && plan.peer(mapping.source()) != plan.self) {
                senders.put(OldIds.ofMapping(mapping), mapping.source());
            }
        }
    }

    void add(Table table, List<Value> key, StoredRow row) {
        List<Fact> given = row.facts().stream().filter(this::isFromItsAuthor).toList();
        given.stream()
                .collect(Collectors.groupingBy(fact -> date(fact, given), LinkedHashMap::new, Collectors.toList()))
                .forEach((stamp, facts) -> edits(table, key, row, stamp, facts).forEach(edit -> add(stamp, edit)));
    }

    void addFill(Value placeholder, Fact fill) {
        if (isFromItsAuthor(fill) && picture.isFilledIn(placeholder, fill.value())) {
            long seenClock = fill.source().clock() - 2;
            add(
                    fill.source(),
                    new RowEdit(RowEdit.Kind.FILL, "", List.of(placeholder), Map.of(0, fill.value()), seenClock));
        }
    }

    private void add(OldStamp stamp, RowEdit edit) {
        picture.standIns().add(requireNonNull(peers.get(stamp.origin())), stamp.clock(), edit);
    }

    private boolean isFromItsAuthor(Fact fact) {
        return fact.source().clock() > 1
                && peers.get(fact.source().origin()) instanceof String author
                && (laptops.contains(author) || author.equals(senders.get(fact.mapping())));
    }

    /** A joined value may be older than its row, and then comes with that. A row that was deleted here is as old as what brought it back. */
    private static OldStamp date(Fact fact, List<Fact> given) {
        Fact first = given.stream()
                .filter(other -> other.isInsert()
                        && other.source().origin() == fact.source().origin())
                .min(Comparator.comparingLong(Fact::clock))
                .orElse(null);
        if (first == null || fact.kind() != Kind.VALUE) {
            return fact.source();
        }
        boolean hasReturned = given.stream()
                .anyMatch(other -> other.column() == OldEntry.EXISTS
                        && !other.isLiving()
                        && other.source().equals(first.source()));
        long since = hasReturned ? first.clock() : first.source().clock();
        return new OldStamp(
                Math.max(since, fact.source().clock()), fact.source().origin());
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

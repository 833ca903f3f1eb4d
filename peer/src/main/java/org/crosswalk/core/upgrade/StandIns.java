package org.crosswalk.core.upgrade;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
 * Finds in the old rows what each neighbour had given, as edits with their authors' stamps. They count as what that neighbour's earlier life
 * has said, if the repair does without it. So its own repair takes them back, and brings the originals.
 */
final class StandIns {
    private final Picture picture;
    private final String self;
    private final List<String> laptops;

    // By old ids.
    private final Map<Integer, String> peers;
    private final Map<Integer, Mapping> mappings = new HashMap<>();

    StandIns(Plan plan, Picture picture) {
        this.picture = picture;
        self = plan.peers.get(plan.self);
        laptops = Picture.laptopsOf(plan);
        peers = Maps.uniqueIndex(plan.peers, OldIds::ofPeer);
        plan.network
                .editions()
                .getFirst()
                .mappings()
                .forEach(mapping -> mappings.put(OldIds.ofMapping(mapping), mapping));
    }

    void add(Table table, List<Value> key, StoredRow row) {
        Map<String, List<Fact>> byGiver = new TreeMap<>();
        for (Fact fact : row.facts()) {
            if (giver(fact) instanceof String giver && !isEcho(fact, table)) {
                byGiver.computeIfAbsent(giver, _ -> new ArrayList<>()).add(fact);
            }
        }
        byGiver.values()
                .forEach(given -> given.stream()
                        .collect(Collectors.groupingBy(
                                fact -> date(fact, given), LinkedHashMap::new, Collectors.toList()))
                        .forEach((stamp, facts) -> edits(table, key, row, stamp, facts)
                                .forEach(edit -> add(facts.getFirst(), stamp, edit))));
    }

    void addFill(Value placeholder, Fact fill) {
        if (giver(fill) != null && picture.isFilledIn(placeholder, fill.value())) {
            long clock = fill.source().clock();
            add(
                    fill,
                    fill.source(),
                    new RowEdit(RowEdit.Kind.FILL, "", List.of(placeholder), Map.of(0, fill.value()), clock - 2));
        }
    }

    private void add(Fact fact, OldStamp stamp, RowEdit edit) {
        String giver = requireNonNull(giver(fact));
        String author = requireNonNull(peers.get(stamp.origin()));
        if (author.equals(giver)) {
            picture.standIns().add(giver, stamp.clock(), edit);
        } else {
            picture.standIns()
                    .addPassedOn(
                            giver,
                            stamp.clock(),
                            edit,
                            author,
                            route(fact)
                                    .dropWhile(mapping -> !mapping.source().equals(author))
                                    .toList());
        }
    }

    /** The neighbour that it stands in for, or null. All that a laptop has entered is that laptop's, however it came. */
    private @Nullable String giver(Fact fact) {
        if (fact.source().clock() <= 1 || !(peers.get(fact.source().origin()) instanceof String author)) {
            return null;
        } else if (laptops.contains(author)) {
            return author;
        }
        Mapping last = fact.route().isEmpty() ? null : mappings.get(fact.route().getLast());
        return last == null || last.source().equals(self) || laptops.contains(last.source()) ? null : last.source();
    }

    private boolean isEcho(Fact fact, Table table) {
        return self.equals(peers.get(fact.source().origin()))
                && route(fact)
                        .filter(mapping -> mapping.source().equals(self))
                        .flatMap(mapping -> mapping.body().stream())
                        .anyMatch(atom -> atom.table().name().equals(table.name()));
    }

    private Stream<Mapping> route(Fact fact) {
        return fact.route().stream().map(mappings::get).filter(Objects::nonNull);
    }

    /** A joined value may be older than its row, and then comes with that. A row that was deleted here is as old as what brought it back. */
    private static OldStamp date(Fact fact, List<Fact> given) {
        Fact first = given.stream()
                .filter(Fact::isInsert)
                .min(Comparator.comparingLong(Fact::clock))
                .orElse(null);
        if (first == null || fact.kind() != Kind.VALUE) {
            return fact.source();
        }
        boolean hasReturned = given.stream()
                .anyMatch(other -> other.column() == OldEntry.EXISTS
                        && !other.isLiving()
                        && other.source().equals(first.source()));
        // A correction that changes a join derives its row anew as well, and must come after that row.
        boolean isCorrected = given.stream()
                .anyMatch(other ->
                        other.kind() == Kind.CORRECTION && other.source().clock() == first.clock());
        long since =
                hasReturned && !isCorrected ? first.clock() : first.source().clock();
        return since > fact.source().clock()
                ? new OldStamp(since, first.source().origin())
                : fact.source();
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
                    cells.putIfAbsent(
                            fact.column(),
                            isInsert && shown != null && !isReplaced(fact, row) ? shown.get(fact.column()) : value);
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

    /** A later value must be news when it comes, or it would not travel on. */
    private static boolean isReplaced(Fact fact, StoredRow row) {
        return row.facts().stream()
                .anyMatch(other -> other.column() == fact.column()
                        && other.isLiving()
                        && other.kind() == Kind.CORRECTION
                        && counts(other, other.value(), row.shown()));
    }

    /** A correction of a row that has left may still count at that row's origin. */
    private static boolean counts(Fact fact, Value value, @Nullable List<Value> shown) {
        return shown == null
                ? fact.kind() == Kind.CORRECTION
                : shown.get(fact.column()).equals(value);
    }
}

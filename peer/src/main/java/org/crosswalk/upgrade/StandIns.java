package org.crosswalk.upgrade;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.oldnames.OldIds;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.StoredRow.Fact;
import org.crosswalk.upgrade.StoredRow.Kind;
import org.crosswalk.upgrade.picture.Picture;
import org.crosswalk.upgrade.picture.RowEdit;
import org.jspecify.annotations.Nullable;

/**
 * Finds in the old rows what each neighbour had given, as edits with their authors' stamps. They count as what that neighbour's earlier life
 * has said, if the repair does without it. So its own repair takes them back, and brings the originals.
 */
final class StandIns {
    private final Picture picture;
    private final String self;
    private final Set<Long> heldClocks;
    private final List<String> laptops;

    // By old ids.
    private final Map<Integer, String> peers;
    private final Map<Integer, Mapping> mappings = new HashMap<>();

    StandIns(Plan plan, Picture picture, Set<Long> heldClocks) {
        this.heldClocks = heldClocks;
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
        RowStandIns ofRow = new RowStandIns(table, key, row, heldClocks, OldIds.ofPeer(self));
        if (ofRow.takenBack() instanceof Fact insert && giver(insert) != null) {
            add(
                    insert,
                    requireNonNull(insert.endedBy()),
                    new RowEdit(RowEdit.Kind.LEAVE, table.name(), key, Map.of(), 0));
        }
        byGiver.values()
                .forEach(given -> given.stream()
                        .collect(Collectors.groupingBy(
                                fact -> date(fact, given), LinkedHashMap::new, Collectors.toList()))
                        .forEach((stamp, facts) ->
                                ofRow.edits(stamp, facts).forEach(edit -> add(facts.getFirst(), stamp, edit))));
    }

    /** The mapping that took such a row out may be gone, and with it the copy that was corrected. */
    void addCorrectionsAtHome(Table table, List<Value> key, StoredRow row) {
        for (Fact fact : row.facts()) {
            if (fact.kind() == Kind.CORRECTION
                    && fact.isLiving()
                    && fact.column() != OldEntry.EXISTS
                    && !table.key().contains(fact.column())
                    && !fact.route().isEmpty()
                    && fact.value().isReal()
                    && fact.value().equals(requireNonNull(row.shown()).get(fact.column()))
                    && peers.get(fact.source().origin()) instanceof String author) {
                long clock = fact.source().clock();
                RowEdit edit = new RowEdit(
                        RowEdit.Kind.CORRECTION, table.name(), key, Map.of(fact.column(), fact.value()), clock - 2);
                picture.standIns()
                        .addPassedOn(self, clock, edit, author, route(fact).toList());
            }
        }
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
}

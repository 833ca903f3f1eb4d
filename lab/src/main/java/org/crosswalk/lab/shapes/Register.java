package org.crosswalk.lab.shapes;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosswalk.lab.shapes.Consortium.Road;
import org.crosswalk.lab.shapes.Entity.Kind;
import org.crosswalk.lab.shapes.Entity.Reference;
import org.jspecify.annotations.Nullable;

/**
 * One plain database of all that has been entered, which says what each site should show. A row shows wherever roads lead from its origin,
 * and a cell has the latest value whose author reaches the site. A new name changes nothing else, since nothing here refers by name.
 */
final class Register {
    record Row(int number, Entity entity, String origin, String code, Map<String, Integer> parents) {}

    record Entry(
            int commit,
            String site,
            int row,
            String column,
            @Nullable Integer value) {}

    final Consortium consortium;
    private final SortedMap<Integer, Row> rows;
    private final List<Entry> entries;
    private @Nullable Map<String, Set<Integer>> shown;

    Register(Consortium consortium) {
        this(consortium, new TreeMap<>(), List.of());
    }

    private Register(Consortium consortium, SortedMap<Integer, Row> rows, List<Entry> entries) {
        this.consortium = consortium;
        this.rows = rows;
        this.entries = entries;
    }

    Register with(Row row) {
        SortedMap<Integer, Row> more = new TreeMap<>(rows);
        more.put(row.number(), row);
        return new Register(consortium, more, entries);
    }

    Register with(Entry entry) {
        return new Register(
                consortium,
                rows,
                Stream.concat(entries.stream(), Stream.of(entry)).toList());
    }

    Register without(Collection<Row> gone) {
        SortedMap<Integer, Row> fewer = new TreeMap<>(rows);
        gone.forEach(row -> fewer.remove(row.number()));
        return new Register(consortium, fewer, entries);
    }

    Register withoutEntriesOf(int commit) {
        return new Register(
                consortium,
                rows,
                entries.stream().filter(entry -> entry.commit() != commit).toList());
    }

    Collection<Row> rows() {
        return rows.values();
    }

    boolean has(int row) {
        return rows.containsKey(row);
    }

    Row row(int number) {
        return requireNonNull(rows.get(number));
    }

    Row parent(Row child, Reference reference) {
        return row(requireNonNull(child.parents().get(reference.role())));
    }

    /** The row itself comes first. */
    Stream<Row> withAncestors(Row row) {
        return Stream.concat(
                Stream.of(row), row.parents().values().stream().map(this::row).flatMap(this::withAncestors));
    }

    List<Row> withDescendants(Row top) {
        return rows().stream()
                .filter(row -> withAncestors(row).anyMatch(top::equals))
                .toList();
    }

    /** What tells a row from all others. */
    List<Object> name(Row row) {
        List<Object> name = new ArrayList<>(List.of(row.entity().name(), row.code()));
        row.entity()
                .references(Kind.NAMING)
                .forEach(each -> name.add(row.parents().get(each.role())));
        return name;
    }

    List<Row> shownAt(String site) {
        return rows().stream().filter(row -> shows(site, row.number())).toList();
    }

    boolean shows(String site, int row) {
        if (shown == null) {
            shown = spread();
        }
        return shown.getOrDefault(site, Set.of()).contains(row);
    }

    /** Whether a road carries a row, which for a gathered one takes a child. */
    boolean carries(Road road, Row row) {
        return withDescendants(row).stream()
                .anyMatch(child ->
                        shows(road.from(), child.number()) && takes(road, child) && bringsAlong(road, child, row));
    }

    private boolean bringsAlong(Road road, Row child, Row ancestor) {
        return child.equals(ancestor)
                || child.parents().values().stream()
                        .map(this::row)
                        .anyMatch(parent ->
                                consortium.isGathered(road, parent.entity()) && bringsAlong(road, parent, ancestor));
    }

    /** All that has been typed into a cell, the earliest first. */
    List<Entry> entries(int row, String column) {
        return entries.stream()
                .filter(entry -> entry.row() == row && entry.column().equals(column))
                .toList();
    }

    /** The values of a cell that get to a site. A NULL has taken those that its author saw. */
    List<Entry> values(String site, Row row, String column) {
        List<Entry> standing = new ArrayList<>();
        for (Entry entry : entries(row.number(), column)) {
            if (entry.value() == null) {
                standing.removeIf(seen -> consortium.reaches(seen.site(), entry.site(), row.entity(), column));
            } else {
                standing.add(entry);
            }
        }
        standing.removeIf(entry -> !consortium.reaches(entry.site(), site, row.entity(), column));
        return standing;
    }

    @Nullable
    Integer value(String site, Row row, String column) {
        List<Entry> values = values(site, row, column);
        return values.isEmpty() ? null : values.getLast().value();
    }

    /** An own row counts only once its parents show, so that it keeps no borrowed parent alive by its echo. */
    private Map<String, Set<Integer>> spread() {
        Map<String, Set<Integer>> at = new HashMap<>();
        consortium.sites.forEach(site -> at.put(site, new HashSet<>()));
        for (boolean hasGrown = true; hasGrown; ) {
            hasGrown = false;
            for (Row row : rows()) {
                Set<Integer> atOrigin = requireNonNull(at.get(row.origin()));
                hasGrown |= hasItsParents(row, atOrigin) && atOrigin.add(row.number());
                for (Road road : consortium.roads) {
                    if (requireNonNull(at.get(road.from())).contains(row.number()) && takes(road, row)) {
                        hasGrown |= carry(road, row, requireNonNull(at.get(road.to())));
                    }
                }
            }
        }
        return at;
    }

    private boolean hasItsParents(Row row, Set<Integer> atOrigin) {
        return atOrigin.containsAll(row.parents().values());
    }

    private boolean takes(Road road, Row row) {
        if (!road.isWhole() || row.entity().is(Entity.VISIT) || consortium.isGathered(road, row.entity())) {
            return false;
        }
        return !consortium.goesByVisits(row.entity())
                || withAncestors(row)
                        .filter(each -> each.entity().is(Entity.STUDENT))
                        .allMatch(student -> student.origin().equals(road.to())
                                || (student.origin().equals(road.from()) && visits(student, road.to())));
    }

    private boolean visits(Row student, String site) {
        return rows().stream()
                .anyMatch(row -> row.entity().is(Entity.VISIT)
                        && row.code().equals(site)
                        && row.parents().containsValue(student.number()));
    }

    private boolean carry(Road road, Row row, Set<Integer> atTarget) {
        boolean isNew = atTarget.add(row.number());
        for (int parent : row.parents().values()) {
            isNew |= consortium.isGathered(road, row(parent).entity()) && carry(road, row(parent), atTarget);
        }
        return isNew;
    }
}

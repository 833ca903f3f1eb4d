package org.crosswalk.core.laptops;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.rights.TableRights;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Says whether one change keeps to a laptop's rights, at that laptop or at its campus. A row is the laptop's if it has ever met a right, and its
 * parents are the laptop's too. So a grade still counts if its student had left the faculty, and the laptop had not heard of that.
 */
public final class LaptopRights {
    /**
     * @param references those by which the rights to a parent limit this table
     * @param defaults by column, each that it has ever had
     */
    private record Limit(
            TableRights rights,
            List<Table.ForeignKey> foreignKeys,
            List<Table.ForeignKey> references,
            List<List<Integer>> uniques,
            SetMultimap<Integer, Value> defaults) {}

    private final Plan plan;
    private final int laptop;
    private final TakenAlong takenAlong;
    private final Map<Rel, Limit> limits = new HashMap<>();

    private LaptopRights(Plan plan, int laptop) {
        this.plan = plan;
        this.laptop = laptop;
        takenAlong = new TakenAlong(plan, plan.peerName(laptop));
    }

    /** Null if that peer has no limits, or is retired. */
    static @Nullable LaptopRights of(Plan plan, int peer) {
        return may(plan.network, plan.peerName(peer)) == null ? null : new LaptopRights(plan, peer);
    }

    static @Nullable Map<String, List<Right>> may(Network edition, String peer) {
        return edition.peers().get(peer) instanceof Peer found ? found.trust().may() : null;
    }

    /** Before an own transaction is applied. Null if this peer may make it. */
    public static Outcome.@Nullable Refused check(Plan plan, Rows rows, Tau stamp, List<Change> changes) {
        if (of(plan, plan.self) instanceof LaptopRights own) {
            for (Change change : changes) {
                if (!own.allows(change, new Past(plan, rows, stamp))) {
                    Table table = change.rel.table;
                    return new Outcome.Refused(
                            ForbiddenException.CODE,
                            change.rel.isBindings()
                                    ? "this laptop may not fill in that id"
                                    : "this laptop may not make this change in " + table.title());
                }
            }
        }
        return null;
    }

    /** A constraint counts only if the table had it when it came under the rights. Neither a later one, nor a dropped column, may refuse what was accepted. */
    private Limit limit(Rel rel) {
        return limits.computeIfAbsent(rel, _ -> {
            Table table = rel.table;
            List<Table.ForeignKey> foreignKeys = new ArrayList<>(table.foreignKeys());
            List<Table.ForeignKey> references = new ArrayList<>(table.foreignKeys());
            List<List<Integer>> uniques = new ArrayList<>(table.uniques());
            SetMultimap<Integer, Value> defaults = HashMultimap.create();
            Set<Right> rights = new LinkedHashSet<>();
            for (Network edition : plan.network.editions()) {
                if (may(edition, plan.peerName(laptop)) == null) {
                    rights.clear();
                } else if (may(edition, plan.peerName(laptop)) instanceof Map<String, List<Right>> may
                        && may.get(table.name()) instanceof List<Right> named
                        && edition.peers().get(plan.peerName(plan.self)) instanceof Peer self
                        && self.tables().get(table.name()) instanceof Table then) {
                    rights.addAll(named);
                    foreignKeys.removeIf(key -> then.foreignKeys().stream()
                            .noneMatch(old -> old.parent().equals(key.parent())
                                    && old.columns().equals(key.columns())));
                    references.removeIf(key -> !may.containsKey(key.parent()) || !foreignKeys.contains(key));
                    uniques.retainAll(then.uniques());
                    Table ofLaptop = requireNonNull(
                            edition.peer(plan.peerName(laptop)).tables().get(table.name()));
                    IntStream.range(0, ofLaptop.columns().size())
                            .forEach(c ->
                                    defaults.put(c, ofLaptop.columns().get(c).defaultValue()));
                }
            }
            return new Limit(new TableRights(table, List.copyOf(rights)), foreignKeys, references, uniques, defaults);
        });
    }

    boolean allows(Change change, Past past) {
        Rel rel = change.rel;
        List<Value> key = plan.open(change.row);
        if (takesBack(change)) {
            return true;
        } else if (rel.isBindings()) {
            return Plan.valuesOf(change.body).stream()
                    .filter(Value::isReal)
                    .allMatch(value -> allowsFill(key.getFirst(), value, past));
        }
        Map<Integer, Value> cells = rel.hasRows && change.body.isForReaders() ? written(change, key, past) : Map.of();
        if (cells.isEmpty() || (limit(rel).rights.writesEverywhere(cells.keySet()) && isFreeOfOtherRows(rel))) {
            return true;
        }
        boolean isLive = !past.rows(rel, rel.table.key(), key).isEmpty();
        Iterator<Image> versions = namedBy(change, past).iterator();
        if (!versions.hasNext()
                && change.kind == State.ERASE
                && change.body.birth().origin() == laptop) {
            // It deletes a row of its own that has never come in.
            return true;
        } else if (!hasGot(rel, rel.table.key(), key, past)) {
            return false;
        }
        // An insert becomes one with whatever row has its key.
        if (isLive && (change.body.exists() || !versions.hasNext())) {
            versions = past.versions(rel, rel.table.key(), key).iterator();
        }
        if (versions.hasNext()) {
            return wasEver(versions, row -> allowsEdit(row, cells, past));
        }
        Value[] blank = new Value[rel.width];
        Arrays.setAll(
                blank, c -> rel.keyPlace[c] < 0 ? rel.table.columns().get(c).defaultValue() : key.get(rel.keyPlace[c]));
        return allowsResult(rel, blank, cells, past);
    }

    boolean findsItsRow(Change change, Past past) {
        return namedBy(change, past).findAny().isPresent();
    }

    /** The rows under its key, from the last that had its birth backwards. */
    private Stream<Image> namedBy(Change change, Past past) {
        return past.versions(change.rel, change.rel.table.key(), plan.open(change.row))
                .dropWhile(row -> !births(row).contains(change.body.birth()));
    }

    private boolean isFreeOfOtherRows(Rel rel) {
        return !dependsOnParents(rel, new HashSet<>())
                && !isOnlyTakenAlong(rel)
                && limit(rel).foreignKeys.stream().noneMatch(key -> isOnlyTakenAlong(plan.rel(key.parent())));
    }

    /** Whether its rows come only with their children. Who may add such parents may name any. */
    private boolean isOnlyTakenAlong(Rel rel) {
        return takenAlong.concerns(rel.table.name())
                && !rel.table.key().stream().allMatch(limit(rel).rights::writes);
    }

    /** False for a parent that is only taken along, and has not come. A placeholder cannot be guessed. */
    private boolean hasGot(Rel rel, List<Integer> columns, List<Value> values, Past past) {
        return !isOnlyTakenAlong(rel)
                || !values.stream().allMatch(Value::isReal)
                || takenAlong.has(rel, columns, values, past);
    }

    /** A laptop may always withdraw what it has said. The end of another's row would end all its copies. */
    private boolean takesBack(Change change) {
        Tau birth = change.body.birth();
        return change.count < 0
                || change.kind == State.UNDO
                || (change.kind == State.END && (birth.isNone() || birth.origin() == laptop));
    }

    /** An insert and a delete write the key. */
    private Map<Integer, Value> written(Change change, List<Value> key, Past past) {
        Cell[] said = change.body.cells();
        Map<Integer, Value> cells = new HashMap<>();
        if (change.kind == State.ERASE && said.length > 0) {
            return Map.of(said.length - 1, Value.NULL);
        } else if (change.kind == State.ERASE || change.body.exists()) {
            IntStream.range(0, key.size()).forEach(i -> cells.put(change.rel.key[i], key.get(i)));
        }
        for (int c = 0; c < said.length; c++) {
            if (said[c] instanceof Cell cell && !cell.equals(Cell.GONE) && !isLeftOut(change.rel, c, cell)) {
                cells.put(c, cell.value());
            }
        }
        cells.replaceAll(
                (_, value) -> Unknown.canBeBound(value) ? past.last().binding.resolve(value) : value);
        return cells;
    }

    private boolean isLeftOut(Rel rel, int column, Cell cell) {
        return cell.isInsert()
                && cell.next() == null
                && cell.kind().compareTo(Cell.Kind.DEFAULT) <= 0
                && (!cell.value().isReal() || limit(rel).defaults.containsEntry(column, cell.value()));
    }

    /** A laptop also repeats the ids that it has been told. */
    private boolean allowsFill(Value id, Value value, Past past) {
        return past.answers(tables -> List.of(tables.binding.resolve(id))).anyMatch(value::equals)
                || plan.owners.stream().allMatch(owner -> {
                    Iterator<Image> versions =
                            past.versions(owner, owner.table.key(), List.of(id)).iterator();
                    return !versions.hasNext()
                            || wasEver(versions, row -> allowsEdit(row, Map.of(owner.key[0], value), past));
                });
    }

    private boolean allowsEdit(Image row, Map<Integer, Value> cells, Past past) {
        return writes(row, cells, past) && allowsResult(row.rel(), row.values(), cells, past);
    }

    private boolean writes(Image row, Map<Integer, Value> cells, Past past) {
        return limit(row.rel())
                        .rights
                        .writes(row.values(), cells.keySet().stream().mapToInt(c -> c))
                && hasParents(row.rel(), row.values(), isOwn(row), past, Set.of());
    }

    /** A row that has the UNIQUE values already would become one with it, or could lose them. */
    private boolean allowsResult(Rel rel, Value[] before, Map<Integer, Value> cells, Past past) {
        Value[] after = before.clone();
        cells.forEach((column, value) -> after[column] = value);
        return limit(rel).rights.writes(after, cells.keySet().stream().mapToInt(c -> c))
                && hasParents(rel, after, true, past, Set.of())
                && limit(rel).foreignKeys.stream()
                        .filter(key -> !Collections.disjoint(key.columns(), cells.keySet()))
                        .allMatch(key ->
                                hasGot(plan.rel(key.parent()), key.parentColumns(), at(after, key.columns()), past))
                && limit(rel).uniques.stream()
                        .filter(unique -> !Collections.disjoint(unique, cells.keySet()))
                        .flatMap(unique -> past.rows(rel, unique, at(after, unique)).stream())
                        .allMatch(rival -> mayMeet(rival, at(before, rel.table.key()), cells, past));
    }

    /** The laptop has not named the rival's key, so a placeholder there does not show that it has got that row. */
    private boolean mayMeet(Image rival, List<Value> ownKey, Map<Integer, Value> cells, Past past) {
        Rel rel = rival.rel();
        List<Value> key = rival.at(rel.key);
        return (key.equals(ownKey) || !isOnlyTakenAlong(rel) || takenAlong.has(rel, rel.table.key(), key, past))
                && wasEver(
                        Stream.concat(Stream.of(rival), past.versions(rel, rel.table.key(), key))
                                .iterator(),
                        row -> writes(row, cells, past));
    }

    /** A row that the laptop has entered may lack a parent, which then comes with it, or for which it is held. */
    private boolean hasParents(Rel rel, Value[] row, boolean mayLack, Past past, Set<List<Object>> below) {
        List<Object> self = List.of(rel.index, at(row, rel.table.key()));
        return below.contains(self)
                || limit(rel).references.stream().allMatch(reference -> {
                    Rel parent = plan.rel(reference.parent());
                    if (isWhole(parent, new HashSet<>())) {
                        return true;
                    }
                    Iterator<Image> versions = past.versions(
                                    parent, reference.parentColumns(), at(row, reference.columns()))
                            .iterator();
                    return !versions.hasNext()
                            ? mayLack
                            : wasEver(
                                    versions,
                                    one -> limit(parent).rights.sees(one.values())
                                            && hasParents(
                                                    parent,
                                                    one.values(),
                                                    isOwn(one),
                                                    past,
                                                    Sets.union(below, Set.of(self))));
                });
    }

    private boolean isWhole(Rel rel, Set<Rel> seen) {
        return limit(rel).rights.seesByKey(List.of()) && !dependsOnParents(rel, seen);
    }

    private boolean dependsOnParents(Rel rel, Set<Rel> seen) {
        return seen.add(rel) && !limit(rel).references.stream().allMatch(key -> isWhole(plan.rel(key.parent()), seen));
    }

    /** Of the first of these rows, and its earlier versions. Another that had its key does not count, nor the laptop's own part of it. */
    private boolean wasEver(Iterator<Image> versions, Predicate<Image> test) {
        Image last = versions.next();
        Set<Tau> others = Sets.filter(births(last), birth -> birth.origin() != laptop);
        // The laptop itself knows what it has heard, and so goes by the last.
        return test.test(last)
                || Streams.stream(versions)
                        .limit(plan.self == laptop ? 0 : Long.MAX_VALUE)
                        .filter(row -> !Collections.disjoint(births(row), others.isEmpty() ? births(last) : others))
                        .anyMatch(test);
    }

    private boolean isOwn(Image row) {
        return births(row).stream().allMatch(birth -> birth.origin() == laptop);
    }

    private static Set<Tau> births(Image row) {
        return row.parts().stream()
                .flatMap(part -> Stream.concat(Stream.of(part.life().birth()), part.life().births().stream()))
                .collect(Collectors.toSet());
    }

    private static List<Value> at(Value[] row, List<Integer> columns) {
        return columns.stream().map(column -> row[column]).toList();
    }
}

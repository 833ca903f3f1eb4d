package org.crosswalk.core.laptops;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.admission.holds.UnsentColumns;
import org.crosswalk.core.edit.UndoEffects;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.replay.Change;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Trust;
import org.crosswalk.model.rights.TableRights;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Says whether one change keeps to a laptop's rights, at that laptop or at its campus. The laptop goes by its rows as they are. The campus
 * goes by each state that the laptop may have been sent last, so a grade still counts if its student had left the faculty meanwhile.
 */
final class LaptopRights {
    private final Plan plan;
    private final int laptop;
    private final TakenAlong takenAlong;
    private final Map<Rel, TableLimit> limits = new HashMap<>();
    /** Those that have had the laptop. */
    private final List<Network> editions;
    /** The clock of the last of them that has changed this peer's trust, or -1. */
    private final long lastRanking;

    private LaptopRights(Plan plan, int laptop) {
        this.plan = plan;
        this.laptop = laptop;
        takenAlong = new TakenAlong(plan, plan.peerName(laptop));
        editions = plan.network.editions().stream()
                .filter(edition -> edition.peers().containsKey(plan.peerName(laptop)))
                .toList();
        lastRanking = IntStream.range(1, editions.size())
                .filter(i -> !trustIn(editions.get(i)).equals(trustIn(editions.get(i - 1))))
                .mapToLong(i -> editions.get(i).since().clock())
                .max()
                .orElse(-1);
    }

    private Optional<Trust> trustIn(Network edition) {
        return Optional.ofNullable(edition.peers().get(plan.peerName(plan.self)))
                .map(Peer::trust);
    }

    /** Null if that peer has no limits, or is retired. */
    static @Nullable LaptopRights of(Plan plan, int peer) {
        return TableLimit.may(plan.network, plan.peerName(peer)) == null ? null : new LaptopRights(plan, peer);
    }

    boolean haveRanksChangedSince(long clock) {
        return lastRanking >= clock;
    }

    /** It was sent nothing that had ended by then. */
    long firstClock() {
        return editions.getFirst().since().clock();
    }

    /** A row that has left the laptop may be outside its rights by now, and the undo would reach it at the campus. */
    boolean allowsTurn(UndoEffects.Turn turn, Past past) {
        Rel rel = turn.rel();
        Image before = turn.before();
        Image after = turn.after();
        if (before == null || after == null) {
            Image row = before == null ? after : before;
            return row == null
                    ? limit(rel).rights().writesByKey(turn.key())
                            && !dependsOnParents(rel, new HashSet<>())
                            && !isOnlyTakenAlong(rel)
                    : writes(row, keyCells(rel, row.at(rel.key)), past);
        }
        Map<Integer, Value> cells = IntStream.range(0, rel.width)
                .filter(c -> !before.values()[c].equals(after.values()[c]))
                .boxed()
                .collect(Collectors.toMap(c -> c, c -> after.values()[c]));
        return allowsEdit(before, cells, past);
    }

    /** At the laptop: whether it has been told that a change's row, or a parent of that, is gone. Such a row still shows while its end is held. */
    boolean usesRowThatHasLeft(Change change, Past past, Tables shown) {
        Rel rel = change.rel;
        if (rel.isBindings()) {
            return false;
        }
        Map<Integer, Value> cells = written(change, past);
        if (change.kind == State.EDIT && shown.row(rel, change.row) instanceof Image row) {
            IntStream.range(0, rel.width).forEach(c -> cells.putIfAbsent(c, row.values()[c]));
        }
        return (change.kind != State.START && hasLeft(rel, rel.table.key(), change.row, past, shown))
                || limit(rel).references().stream()
                        .filter(reference ->
                                change.kind != State.ERASE && cells.keySet().containsAll(reference.columns()))
                        .anyMatch(reference -> hasLeft(
                                plan.rel(reference.parent()),
                                reference.parentColumns(),
                                reference.columns().stream().map(cells::get).toList(),
                                past,
                                shown));
    }

    /** At the laptop: whether a change ends a row of its campus that has cells which the laptop lacks, and so could not enter under a new key. */
    boolean endsUnsentCells(Change change, Tables shown) {
        Rel rel = change.rel;
        String name = plan.peerName(laptop);
        return change.kind == State.ERASE
                && shown.row(rel, change.row) instanceof Image row
                && row.own() == null
                && plan.network.neighbours(name).stream()
                        .anyMatch(campus -> plan.network.peer(campus).trust().acceptsDeletes(rel.table.name(), name))
                && rel.table.keptColumns().stream()
                        .anyMatch(c -> new UnsentColumns(plan, rel.table).has(row.values(), c));
    }

    /**
     * At the laptop: whether a change takes an own entry out of a row that others have entered too, where its rights test that row. The entry would
     * go on with values that the others' had covered, and that need not meet the test.
     */
    boolean partsATestedRow(Change change, Tables shown) {
        Rel rel = change.rel;
        return (change.kind == State.ERASE || change.kind == State.END)
                && !rel.isBindings()
                && shown.row(rel, change.row) instanceof Image row
                && row.isShared()
                && !limit(rel).rights().writesEverywhere(Set.copyOf(rel.table.key()));
    }

    private boolean hasLeft(Rel rel, List<Integer> columns, List<Value> values, Past past, Tables shown) {
        return !isWhole(rel, new HashSet<>())
                && past.rows(rel, columns, values).isEmpty()
                && !Past.find(shown, rel, columns, values).isEmpty();
    }

    private TableLimit limit(Rel rel) {
        return limits.computeIfAbsent(rel, _ -> TableLimit.of(plan, plan.peerName(laptop), rel.table));
    }

    /** Whether no row has a say in it. Rights only grow, so that stays true. */
    boolean alwaysAllows(Change change) {
        Rel rel = change.rel;
        if (change.count < 0 || change.kind == State.UNDO || (isOwnEnd(change) && !withdraws(change))) {
            return true;
        }
        if (rel.isBindings() || !rel.hasRows || !change.body.isForReaders()) {
            return !rel.isBindings();
        }
        Set<Integer> columns = Sets.union(spelled(change).keySet(), withdrawnColumns(change));
        return columns.isEmpty() || (limit(rel).rights().writesEverywhere(columns) && isFreeOfOtherRows(rel));
    }

    /** An insert spells out the defaults that it had left out, once its row has met another that has values there. */
    Change withoutDefaults(Change change) {
        Cell[] typed = change.body.cells().clone();
        for (int c = 0; !change.rel.isBindings() && change.body.exists() && c < typed.length; c++) {
            typed[c] = typed[c] instanceof Cell cell && limit(change.rel).isLeftOut(c, cell) ? null : typed[c];
        }
        return change.saying(change.body.withCells(typed));
    }

    boolean isNoNews(Change change, Past past) {
        Rel rel = change.rel;
        List<Value> key = plan.open(change.row);
        return !rel.isBindings()
                && (change.kind != State.END || isOwnEnd(change) || endsARefusedMove(change, past))
                && LaptopChange.saysNothingNew(
                        change, past.lastState(rel, key), past.last().row(rel, key));
    }

    /** A row keeps its birth under a new key, where the campus has then never had it. */
    private boolean endsARefusedMove(Change change, Past past) {
        return change.body.root().origin() == laptop && !findsItsRow(change, past);
    }

    /** For a change that it does not always allow. */
    boolean allows(Change change, Past past) {
        Rel rel = change.rel;
        List<Value> key = plan.open(change.row);
        if (rel.isBindings()) {
            return Plan.valuesOf(change.body).stream()
                    .filter(Value::isReal)
                    .allMatch(value -> allowsFill(key.getFirst(), value, past));
        }
        Map<Integer, Value> cells = written(change, past);
        return mayWithdraw(change, key, past)
                && (cells.isEmpty()
                        || isKnownPlaceholder(change, key, cells, past)
                        || (mayWrite(change, key, cells, past)
                                && mayJoinUnderItsNewKey(change, key, cells, past)
                                && mayFollowAHiddenRow(change, key, cells, past)
                                && mayBringBack(change, key, past)));
    }

    private boolean mayWrite(Change change, List<Value> key, Map<Integer, Value> cells, Past past) {
        Rel rel = change.rel;
        boolean isNamed = findsItsRow(change, past);
        if (!isNamed && change.kind == State.ERASE && change.body.birth().origin() == laptop) {
            // It deletes a row of its own that has never come in.
            return true;
        } else if (!hasGot(rel, rel.table.key(), key, past)) {
            return false;
        } else if (rivalByKey(change, key, past) instanceof Image rival) {
            // The laptop did not have that row, so what it once was does not count.
            return writes(rival, cells, past.lastMoment())
                    && allowsResult(rel, rival.values(), cells, past)
                    && (!change.body.exists() || allowsResult(rel, newRow(change, key), cells, past));
        } else if (isNamed) {
            List<Value> known = keySinceContact(change, key, past);
            return wasEver(
                    then -> versionsOf(change.body.birth(), rel, known, then),
                    past,
                    row -> allowsEdit(row, cells, past));
        } else if (!past.rows(rel, rel.table.key(), key).isEmpty()) {
            return wasEver(then -> then.versions(rel, rel.table.key(), key), past, row -> allowsEdit(row, cells, past));
        }
        return allowsResult(rel, newRow(change, key), cells, past);
    }

    /** A corrected key makes its row one with whatever row has that, as an insert does. */
    private boolean mayJoinUnderItsNewKey(Change change, List<Value> key, Map<Integer, Value> cells, Past past) {
        Rel rel = change.rel;
        List<Value> corrected = IntStream.range(0, key.size())
                .mapToObj(place -> cells.getOrDefault(rel.key[place], key.get(place)))
                .toList();
        return change.body.exists()
                || corrected.equals(key)
                || past.rows(rel, rel.table.key(), corrected).stream()
                        .filter(rival -> !births(rival).contains(change.body.birth()))
                        .allMatch(rival -> writes(rival, cells, past.lastMoment()));
    }

    /** An update under a key that its row had left before the two were last level reaches it under its present one. */
    private List<Value> keySinceContact(Change change, List<Value> key, Past past) {
        return plan.self == laptop
                        || (change.kind == State.START && change.body.exists())
                        || findsItsRow(change, past.sinceContact())
                ? key
                : past.last().heirs(change.rel, key, change.body.birth()).stream()
                        .map(heir -> heir.at(change.rel.key))
                        .findFirst()
                        .orElse(key);
    }

    /** What mappings have said of a row since it was deleted at the campus counts in the next one under its key. */
    private boolean mayFollowAHiddenRow(Change change, List<Value> key, Map<Integer, Value> cells, Past past) {
        Rel rel = change.rel;
        return change.kind != State.START
                || !change.body.exists()
                || past.last().row(rel, key) != null
                || past.last().ghosts(rel, key).stream()
                        .noneMatch(ghost -> ghost.life().isHidden())
                || !(past.after(change).row(rel, key) instanceof Image result)
                || allowsResult(
                        rel,
                        result.values(),
                        cells.keySet().stream().collect(Collectors.toMap(c -> c, c -> result.values()[c])),
                        past);
    }

    /** A new key brings back the laptop's row that the campus has deleted, whatever row has its old key by now. */
    private boolean mayBringBack(Change change, List<Value> key, Past past) {
        Rel rel = change.rel;
        Tau birth = change.body.birth();
        return change.kind != State.START
                || past.formerKeys(change).stream()
                        .filter(former -> past.last().ghosts(rel, former).stream()
                                .anyMatch(ghost -> ghost.life().isHidden()
                                        && ghost.life().births().has(birth)))
                        .allMatch(former -> {
                            Function<Past, Stream<Image>> versions = then -> versionsOf(birth, rel, former, then);
                            return versions.apply(past).findAny().isEmpty()
                                    || wasEver(versions, past, row -> writes(row, keyCells(rel, key), past));
                        });
    }

    /** An insert becomes one with whatever row has its key. It also takes the children of one whose delete is held for them. */
    private @Nullable Image rivalByKey(Change change, List<Value> key, Past past) {
        Rel rel = change.rel;
        return !change.body.exists()
                ? strangerChangedBy(change, key, past)
                : past.fromTheStart()
                        .versions(rel, rel.table.key(), key)
                        .findFirst()
                        .filter(last -> !births(last).contains(change.body.birth())
                                || (change.kind == State.START && change.body.is(Claim.MOVED) && !hasEntered(last)))
                        .filter(last -> !past.rows(rel, rel.table.key(), key).isEmpty() || hasChildren(last, past))
                        .orElse(null);
    }

    /** If the campus has deleted the laptop's row, later updates of it count in the next row under its key. */
    private static @Nullable Image strangerChangedBy(Change change, List<Value> key, Past past) {
        return change.kind == State.CHANGE
                        && past.last().row(change.rel, key) instanceof Image row
                        && !births(row).contains(change.body.birth())
                        && past.last().ghosts(change.rel, key).stream()
                                .anyMatch(ghost -> ghost.life().isHidden())
                        && past.after(change).row(change.rel, key) instanceof Image result
                        && !Arrays.equals(row.values(), result.values())
                ? row
                : null;
    }

    private boolean hasChildren(Image parent, Past past) {
        return plan.tables.stream()
                .anyMatch(child -> child.table.foreignKeys().stream()
                        .filter(key -> key.parent().equals(parent.rel().table.name()))
                        .flatMap(key ->
                                past.rows(child, key.columns(), at(parent.values(), key.parentColumns())).stream())
                        .anyMatch(row -> !isOwn(row)));
    }

    /** With the defaults that it was entered under, which need not be today's. */
    private Value[] newRow(Change change, List<Value> key) {
        Rel rel = change.rel;
        Value[] row = new Value[rel.width];
        Arrays.setAll(
                row,
                c -> change.body.cell(c) instanceof Cell cell
                        ? cell.value()
                        : plan.self == laptop
                                ? rel.firstDefault(c)
                                : rel.table.columns().get(c).defaultValue());
        keyCells(rel, key).forEach((column, value) -> row[column] = value);
        return row;
    }

    /** Of each row that has its key or its UNIQUE values, or that it refers to. */
    Stream<Set<Tau>> birthsMet(Change change, Past past) {
        Rel rel = change.rel;
        if (rel.isBindings()) {
            return Stream.of();
        }
        List<Value> key = plan.open(change.row);
        Map<Integer, Value> cells = written(change, past);
        Value[] after = namedBy(change, past)
                .findFirst()
                .map(row -> row.values().clone())
                .orElseGet(() -> newRow(change, key));
        cells.forEach((column, value) -> after[column] = value);
        Stream<Image> parents = limit(rel).foreignKeys().stream()
                .filter(reference -> !Collections.disjoint(reference.columns(), cells.keySet()))
                .flatMap(reference -> past
                        .rows(plan.rel(reference.parent()), reference.parentColumns(), at(after, reference.columns()))
                        .stream());
        return Streams.concat(
                        Stream.ofNullable(rivalByKey(change, key, past)),
                        rivalsByUnique(rel, after, cells, past),
                        parents)
                .map(LaptopRights::births);
    }

    boolean findsItsRow(Change change, Past past) {
        return namedBy(change, past).findAny().isPresent();
    }

    /** The rows under its key, from the last that had its birth backwards. */
    private Stream<Image> namedBy(Change change, Past past) {
        return versionsOf(change.body.birth(), change.rel, plan.open(change.row), past);
    }

    private static Stream<Image> versionsOf(Tau birth, Rel rel, List<Value> key, Past past) {
        return past.versionsStoredAt(rel, key, birth)
                .dropWhile(row -> !births(row).contains(birth));
    }

    private boolean isFreeOfOtherRows(Rel rel) {
        return !dependsOnParents(rel, new HashSet<>())
                && !isOnlyTakenAlong(rel)
                && limit(rel).foreignKeys().stream().noneMatch(key -> isOnlyTakenAlong(plan.rel(key.parent())));
    }

    /** Whether its rows come only with their children. Who may add such parents may name any. */
    private boolean isOnlyTakenAlong(Rel rel) {
        return takenAlong.concerns(rel.table.name())
                && !rel.table.key().stream().allMatch(limit(rel).rights()::writes);
    }

    /** False for a parent that is only taken along, and has not come. A placeholder cannot be guessed. */
    private boolean hasGot(Rel rel, List<Integer> columns, List<Value> values, Past past) {
        return !isOnlyTakenAlong(rel)
                || !values.stream().allMatch(Value::isReal)
                || takenAlong.has(rel, columns, values, past);
    }

    /** The end of another's row would end all its copies. */
    private boolean isOwnEnd(Change change) {
        Tau birth = change.body.birth();
        return change.kind == State.END && (birth.isNone() || birth.origin() == laptop);
    }

    /** Whether it may be a delete or an undo of the holder's. Else it only answers what the campus has sent, or ends some corrections. */
    private boolean withdraws(Change change) {
        return SentChanges.isOfAnEdit(laptop, change.tau) && (change.kind != State.END || change.body.exists());
    }

    private Set<Integer> withdrawnColumns(Change change) {
        return IntStream.range(0, withdraws(change) ? change.rel.width : 0)
                .filter(c -> isOwnEnd(change) ? change.rel.keyPlace[c] >= 0 : isEmptied(change, c))
                .boxed()
                .collect(Collectors.toSet());
    }

    private boolean isEmptied(Change change, int column) {
        return change.kind == State.CHANGE
                && change.body.cell(column) instanceof Cell cell
                && (cell.equals(Cell.GONE) || limit(change.rel).isLeftOut(column, cell));
    }

    /** Only a row that the laptop has entered stays on it when it leaves its rights. */
    private boolean mayWithdraw(Change change, List<Value> key, Past past) {
        Map<Integer, Value> cells = Maps.asMap(withdrawnColumns(change), _ -> Value.NULL);
        Rel rel = change.rel;
        // Also if the campus has deleted it, since it would come back under a new key.
        return cells.isEmpty()
                || past.versions(rel, rel.table.key(), key).limit(1).noneMatch(this::hasEntered)
                || wasEver(then -> then.versions(rel, rel.table.key(), key), past, row -> writes(row, cells, past));
    }

    /** Each child supports its placeholder parent, which enters nothing. */
    private static boolean isKnownPlaceholder(Change change, List<Value> key, Map<Integer, Value> cells, Past past) {
        return change.body.exists()
                && change.body.birth().equals(Binding.BIRTH)
                && change.rel.table.key().containsAll(cells.keySet())
                && past.versions(change.rel, change.rel.table.key(), key)
                        .findAny()
                        .isPresent();
    }

    private Map<Integer, Value> written(Change change, Past past) {
        Map<Integer, Value> cells = spelled(change);
        cells.replaceAll(
                (_, value) -> Unknown.canBeBound(value) ? past.last().binding.resolve(value) : value);
        return cells;
    }

    /** An insert and a delete write the key. */
    private Map<Integer, Value> spelled(Change change) {
        Cell[] said = change.body.cells();
        Map<Integer, Value> cells = new HashMap<>();
        if (change.kind == State.ERASE && said.length > 0) {
            cells.put(said.length - 1, Value.NULL);
            return cells;
        } else if (change.kind == State.ERASE || (change.body.exists() && !isOwnEnd(change))) {
            cells.putAll(keyCells(change.rel, plan.open(change.row)));
        }
        for (int c = 0; c < said.length; c++) {
            if (said[c] instanceof Cell cell
                    && !cell.equals(Cell.GONE)
                    && !limit(change.rel).isLeftOut(c, cell)) {
                cells.put(c, cell.value());
            }
        }
        return cells;
    }

    private static Map<Integer, Value> keyCells(Rel rel, List<Value> key) {
        return IntStream.range(0, key.size()).boxed().collect(Collectors.toMap(i -> rel.key[i], key::get));
    }

    /** A laptop also repeats the ids that it has been told. */
    private boolean allowsFill(Value id, Value value, Past past) {
        return past.answers(tables -> List.of(tables.binding.resolve(id))).anyMatch(value::equals)
                || plan.owners.stream().allMatch(owner -> {
                    Function<Past, Stream<Image>> versions =
                            then -> then.versions(owner, owner.table.key(), List.of(id));
                    return versions.apply(past).findAny().isEmpty()
                            || wasEver(versions, past, row -> allowsEdit(row, Map.of(owner.key[0], value), past));
                });
    }

    /** A row that has gone from its key is judged with the parents that it had, whoever has their keys now. */
    private boolean allowsEdit(Image row, Map<Integer, Value> cells, Past past) {
        boolean keepsParents = cells.keySet().stream().noneMatch(c -> row.rel().isReference[c]);
        return writes(row, cells, past)
                && allowsResult(row.rel(), row.values(), cells, past, keepsParents ? past.whileThere(row) : past);
    }

    private TableRights rightsTo(Image row, Past past) {
        return limit(row.rel())
                .rights()
                .without(right -> plan.self == laptop && plan.unmetRights.isUnmet(row, right, past.last()));
    }

    private boolean writes(Image row, Map<Integer, Value> cells, Past past) {
        return rightsTo(row, past).writes(row.values(), cells.keySet().stream().mapToInt(c -> c))
                && hasParents(row.rel(), row.values(), isOwn(row), past.whileThere(row), Set.of());
    }

    /** A row that has the UNIQUE values already would become one with it, or could lose them. */
    private boolean allowsResult(Rel rel, Value[] before, Map<Integer, Value> cells, Past past) {
        return allowsResult(rel, before, cells, past, past);
    }

    private boolean allowsResult(Rel rel, Value[] before, Map<Integer, Value> cells, Past past, Past ofParents) {
        Value[] after = before.clone();
        cells.forEach((column, value) -> after[column] = value);
        return limit(rel).rights().writes(after, cells.keySet().stream().mapToInt(c -> c))
                && hasParents(rel, after, true, ofParents, Set.of())
                && limit(rel).foreignKeys().stream()
                        .filter(key -> !Collections.disjoint(key.columns(), cells.keySet()))
                        .allMatch(key ->
                                hasGot(plan.rel(key.parent()), key.parentColumns(), at(after, key.columns()), past))
                && rivalsByUnique(rel, after, cells, past)
                        .allMatch(rival -> mayMeet(rival, at(before, rel.table.key()), cells, past));
    }

    private Stream<Image> rivalsByUnique(Rel rel, Value[] row, Map<Integer, Value> cells, Past past) {
        return limit(rel).unknownUniques().entrySet().stream()
                .filter(rule -> !Collections.disjoint(rule.getKey(), cells.keySet())
                        && !rule.getValue().test(row))
                .flatMap(rule -> past.rows(rel, rule.getKey(), at(row, rule.getKey())).stream()
                        .filter(rival -> !rule.getValue().test(rival.values())));
    }

    /**
     * The laptop has not named the rival's key, so a placeholder there does not show that it has got that row. It can have had the
     * rival only if the same transaction frees its value, as a new key or a swap does.
     */
    private boolean mayMeet(Image rival, List<Value> ownKey, Map<Integer, Value> cells, Past past) {
        Rel rel = rival.rel();
        List<Value> key = rival.at(rel.key);
        Past known = key.equals(ownKey) || past.isEditedAtTheEnd(rival) ? past : past.lastMoment();
        return (key.equals(ownKey) || !isOnlyTakenAlong(rel) || takenAlong.has(rel, rel.table.key(), key, past))
                && wasEver(
                        then -> Stream.concat(Stream.of(rival), then.versions(rel, rel.table.key(), key)),
                        known,
                        row -> writes(row, cells, known));
    }

    /** A row that the laptop has entered may lack a parent, which then comes with it, or for which it is held. */
    private boolean hasParents(Rel rel, Value[] row, boolean mayLack, Past past, Set<List<Object>> below) {
        List<Object> self = List.of(rel.index, at(row, rel.table.key()));
        return below.contains(self)
                || limit(rel).references().stream().allMatch(reference -> {
                    Rel parent = plan.rel(reference.parent());
                    if (isWhole(parent, new HashSet<>())) {
                        return true;
                    }
                    if (at(row, reference.columns()).contains(Value.NULL)) {
                        return mayLack || plan.self == laptop || takenAlong.isSelected(rel, row, past);
                    }
                    Function<Past, Stream<Image>> versions =
                            then -> then.versions(parent, reference.parentColumns(), at(row, reference.columns()));
                    return versions.apply(past).findAny().isEmpty()
                            ? mayLack
                            : wasEver(
                                    versions,
                                    past,
                                    one -> rightsTo(one, past).sees(one.values())
                                            && hasParents(
                                                    parent,
                                                    one.values(),
                                                    isOwn(one),
                                                    past,
                                                    Sets.union(below, Set.of(self))));
                });
    }

    private boolean isWhole(Rel rel, Set<Rel> seen) {
        return limit(rel).rights().seesByKey(List.of()) && !dependsOnParents(rel, seen);
    }

    private boolean dependsOnParents(Rel rel, Set<Rel> seen) {
        return seen.add(rel)
                && !limit(rel).references().stream().allMatch(key -> isWhole(plan.rel(key.parent()), seen));
    }

    /** Of the first of these rows, and the versions that the laptop may still have had. Another that had its key does not count, nor the laptop's own part of it. */
    private boolean wasEver(Function<Past, Stream<Image>> versions, Past past, Predicate<Image> test) {
        Image last = versions.apply(past).findFirst().orElseThrow();
        if (test.test(last)) {
            return true;
        } else if (plan.self == laptop) {
            return false;
        }
        Set<Tau> others = Sets.filter(births(last), birth -> birth.origin() != laptop);
        Stream<Image> known = versions.apply(
                        !hasEntered(last) && past.hasAnotherRowAs(laptop, last, births(last))
                                ? past.lastMoment()
                                : past.sinceContact())
                .flatMap(row -> Stream.concat(Stream.of(row), byEarlierRanks(row, past)));
        return known.skip(1)
                .filter(row -> !Collections.disjoint(births(row), others.isEmpty() ? births(last) : others))
                .anyMatch(test);
    }

    /** The past is read by today's ranks. By others, the laptop may have been sent a value that loses now. */
    private Stream<Image> byEarlierRanks(Image row, Past past) {
        return IntStream.range(0, past.mayHaveHadOtherRanks() ? row.rel().width : 0)
                .boxed()
                .flatMap(column -> row.cells().get(column).stream()
                        .skip(1)
                        .filter(cell -> cell.kind() == Cell.Kind.ENTERED)
                        .map(cell -> {
                            Value[] values = row.values().clone();
                            values[column] = cell.value();
                            return new Image(row.rel(), row.parts(), row.witnesses(), row.cells(), values);
                        }));
    }

    private boolean hasEntered(Image row) {
        return row.witnesses().stream()
                .map(Image.Witness::claim)
                .anyMatch(support ->
                        support.root().origin() == laptop && !support.birth().equals(Binding.BIRTH));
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

package org.crosswalk.core.admission.waiting;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.SpillMap;
import org.crosswalk.core.admission.reach.Effect;
import org.crosswalk.core.delivery.AcceptedDeletes;
import org.crosswalk.core.delivery.Notice;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The rows that have yet to hear of a stuck change, and that later waves must not rely on. There are four kinds.
 *
 * <ul>
 *   <li>A row of another peer, whose mappings test the change. What later waves bring from there may be taken back. It is known by its table
 *       and the tag of its key.
 *   <li>A row here whose end is stuck. If its key were entered again and deleted, it would show once more. It is known by its birth.
 *   <li>A row whose delete is stuck just before the origin that accepts it. Other peers still show it, and what they enter for it must not show
 *       with its key's next owner.
 *   <li>A row here of which a support's end may be stuck. That support lacks later values, and those that came by a shorter route, so the
 *       row must not be left to it. It is known by its subject, or else by the tag of its key. Such a support can also bring a
 *       deleted row back, since the delete has nothing for a route that has ended.
 * </ul>
 */
final class StaleRows {
    /** Of one stuck wave: its rows, and the waves that wait for it. */
    private record Stuck(Set<Long> rows, Set<Tau> waiters) {
        void write(Encoder out) {
            out.list(rows, out::fixed64).list(waiters, out::tau);
        }

        static Stuck read(Decoder in) {
            return new Stuck(new HashSet<>(in.list(in::fixed64)), new TreeSet<>(in.list(in::tau)));
        }
    }

    private record Address(Rel rel, List<Value> key) {}

    private static final int MOST_IN_HEAP = 1_024;
    private static final int NO_TABLE = -1;
    private static final int REVIVED = -2;
    private static final int MARKER = -3;

    private final Plan plan;
    private final Constants constants;
    private final Rows rows;
    /** The origins that have had an end stuck since nothing last was. */
    private final BitSet enders = new BitSet();
    /** The other peers' tables that have had a stale row since then. */
    private final BitSet testedTables = new BitSet();
    /** Whether a delete has been stuck before its row's origin since then. */
    private boolean hasUnaccepted;

    /** By row: the stuck waves that change it. */
    private final SpillMap<Long, NavigableMap<Tau, Absence>> byRow;

    private final SpillMap<Tau, Stuck> byWave;

    StaleRows(Plan plan, Rows rows, Constants constants) {
        Batch batch = rows.batch;
        this.rows = rows;
        this.plan = plan;
        this.constants = constants;
        byRow = new SpillMap<>(
                batch,
                SpillMap.Name.STALE_ROWS,
                MOST_IN_HEAP,
                new SpillMap.Codec<>((row, out) -> out.fixed64(row), StaleRows::writeWaves, StaleRows::readWaves));
        byWave = new SpillMap<>(
                batch,
                SpillMap.Name.STALE_WAVES,
                MOST_IN_HEAP,
                new SpillMap.Codec<>((wave, out) -> out.tau(wave), Stuck::write, Stuck::read));
    }

    private static void writeWaves(Map<Tau, Absence> waves, Encoder out) {
        waves.forEach((wave, absence) -> absence.write(out.tau(wave)));
    }

    private static NavigableMap<Tau, Absence> readWaves(Decoder in) {
        NavigableMap<Tau, Absence> waves = new TreeMap<>();
        while (in.hasMore()) {
            waves.put(in.tau(), Absence.read(in));
        }
        return waves;
    }

    /** A tag is odd. */
    private static long row(int table, int tag) {
        return (long) table << 32 | Integer.toUnsignedLong(tag);
    }

    /** For an odd number: a value that is no row. */
    static long marker(int number) {
        return row(MARKER, number);
    }

    private static long rowHere(Tau birth) {
        return Rel.hash(new Encoder().tau(birth).toBytes()) >>> 2 << 1;
    }

    private static long unaccepted(Tau birth) {
        return rowHere(birth) | Long.MIN_VALUE;
    }

    private static long losingSupport(int subject, int key) {
        return row(NO_TABLE, subject != 0 ? subject : key);
    }

    private long losingSupport(Change change) {
        Value subject = constants.reach().subject(change.head, change.key, change.row);
        return losingSupport(subject == null ? 0 : plan.tag(subject), NoticeWriter.tagOfKey(plan, change));
    }

    private static boolean isLosingSupport(long row) {
        return !isHere(row) && row >> Integer.SIZE == NO_TABLE;
    }

    private static boolean isHere(long row) {
        return row % 2 == 0;
    }

    void trim() {
        byRow.trim();
        byWave.trim();
    }

    /** Whether a stuck wave has stale rows here, or waves that wait for it. */
    boolean knows(Tau wave) {
        return byWave.get(wave) != null;
    }

    /** Takes what is now stuck of a wave, and returns the waves that are to be judged again. */
    Set<Tau> noticed(Tau wave, List<Notice> notices) {
        Stuck before = Objects.requireNonNullElse(byWave.remove(wave), new Stuck(Set.of(), Set.of()));
        for (long row : before.rows) {
            if (byRow.get(row) instanceof Map<Tau, Absence> waves && waves.remove(wave) != null && waves.isEmpty()) {
                byRow.remove(row);
            }
        }
        if (byRow.isEmpty()) {
            enders.clear();
            testedTables.clear();
            hasUnaccepted = false;
        }
        Map<Long, Absence> rows = new HashMap<>();
        for (Notice notice : notices) {
            if (notice.isTested() && notice.to() != plan.self) {
                int table = constants.reach().tableOf(notice.head());
                rows.put(row(table, notice.key()), Absence.of(notice));
                testedTables.set(Math.max(table, 0));
            }
            if (has(notice, Effect.ENDS) || isUnaccepted(wave, notice)) {
                rows.put(rowHere(notice.birth()), Absence.of(notice));
                enders.set(wave.origin());
            }
            if (has(notice, Effect.ENDS) && notice.birth().isNone()) {
                rows.put(losingSupport(notice.subject(), notice.key()), Absence.of(notice));
            }
            if (isUnaccepted(wave, notice)) {
                rows.put(unaccepted(notice.birth()), Absence.of(notice));
                hasUnaccepted = true;
            }
        }
        rows.forEach((row, absence) -> {
            NavigableMap<Tau, Absence> waves = Objects.requireNonNullElseGet(byRow.get(row), TreeMap::new);
            waves.put(wave, absence);
            byRow.put(row, waves);
        });
        if (!rows.isEmpty()) {
            byWave.put(wave, new Stuck(new HashSet<>(rows.keySet()), new TreeSet<>()));
        }
        return before.waiters;
    }

    private static boolean has(Notice notice, int kind) {
        List<Notice.Effect> effects = notice.effects();
        for (int i = 0; i < effects.size(); i++) {
            if (effects.get(i).kind() == kind) {
                return true;
            }
        }
        return false;
    }

    private boolean isUnaccepted(Tau wave, Notice notice) {
        return notice.birth().isSome()
                && notice.to() == notice.birth().origin()
                && has(notice, Effect.ERASES)
                && AcceptedDeletes.accepts(plan, notice.to(), wave.origin());
    }

    /** The waves before this one of which the end of a support with this subject or key may be stuck. */
    Set<Tau> endersOf(int tag, Tau before) {
        return byRow.get(row(NO_TABLE, tag)) instanceof NavigableMap<Tau, Absence> ends
                ? ends.headMap(before).keySet()
                : Set.of();
    }

    /** Has a wave judged again when there is news of a stuck one. */
    void await(Tau stuck, Tau waiter) {
        Stuck known = Objects.requireNonNullElseGet(byWave.get(stuck), () -> new Stuck(Set.of(), new TreeSet<>()));
        known.waiters.add(waiter);
        byWave.put(stuck, known);
    }

    /** Adds the rows of other peers that a change has come through, and the rows here whose key it takes. */
    void addPassed(Row target, Change change, Set<Long> passed) {
        if (change.count > 0 && change.kind == State.END && change.head != Plan.SCOUT && mayFallBack(target, change)) {
            passed.add(losingSupport(change));
        }
        if (change.count < 0 || change.kind == State.END) {
            return;
        }
        if (change.head != Plan.SCOUT
                && SetbackFinder.deletesBefore(target, change).findAny().isPresent()) {
            passed.add(row(REVIVED, (int) losingSupport(change)));
        }
        if (change.kind == State.START && change.body.exists() && mayHaveHadOther(target, change.body.birth())) {
            target.state().inputs().stream()
                    .map(input -> input.claim())
                    .filter(claim -> claim.exists() && !claim.birth().equals(change.body.birth()))
                    .forEach(claim -> passed.add(rowHere(claim.birth())));
        }
        if (!testedTables.isEmpty() && mayHavePassed(change.body)) {
            addPassedElsewhere(change, passed);
        }
    }

    /** Whether a support ends, short of a delete, and another lacks one of its values. */
    private static boolean mayFallBack(Row row, Change end) {
        List<Statement> inputs = end.body.root().isSome()
                ? List.of()
                : row.stateAt(end.tau.previous()).inputs();
        return inputs.stream()
                .filter(input -> SetbackFinder.isOfSameStatement(input.source(), end))
                .map(Statement::claim)
                .anyMatch(ended -> inputs.stream()
                        .map(Statement::claim)
                        .anyMatch(other -> other.exists()
                                && IntStream.range(0, ended.cells().length)
                                        .anyMatch(column -> lacks(other.cell(column), ended.cell(column)))));
    }

    private static boolean lacks(@Nullable Cell cell, @Nullable Cell given) {
        return given != null && (cell == null || cell.age().isBefore(given.age()));
    }

    private static boolean mayHaveHadOther(Row row, Tau birth) {
        for (Event event : row.events) {
            if (!event.body.birth().equals(birth)) {
                return true;
            }
        }
        return row.baseTau.isSome();
    }

    private boolean mayHavePassed(Claim body) {
        for (Cell cell : body.cells()) {
            if (cell != null && cell.route().anyTable(testedTables::get)) {
                return true;
            }
        }
        return body.exists() && body.route().anyTable(testedTables::get);
    }

    private void addPassedElsewhere(Change change, Set<Long> passed) {
        int tag = NoticeWriter.tagOfKey(plan, change);
        Stream.concat(
                        Arrays.stream(change.body.cells()),
                        Stream.of(change.body.exists() ? change.body.support() : null))
                .filter(Objects::nonNull)
                .flatMapToInt(cell -> cell.route().tables())
                .distinct()
                .mapToLong(table -> row(table, tag))
                .filter(row -> byRow.get(row) != null)
                .forEach(passed::add);
    }

    <T> Set<T> collect(PendingWrite write, Function<Row, Stream<T>> ofRow) {
        Set<T> found = new HashSet<>();
        write.parts(rows.batch).stream()
                .flatMap(part -> part.rows().stream())
                .forEach(id -> rows.glance(() -> {
                    ofRow.apply(rows.get(id)).forEach(found::add);
                    return false;
                }));
        return found;
    }

    /** The key of a live row, and those to which a wave has made it refer. */
    private Stream<Address> withParents(Row row, Tau wave) {
        if (row.rel.isBindings() || !(new Tables(plan, rows.present()).row(row.rel, row.key) instanceof Image child)) {
            return Stream.empty();
        }
        return Stream.concat(
                Stream.of(new Address(row.rel, row.key)),
                row.rel.table.foreignKeys().stream()
                        .filter(key -> key.parentColumns()
                                        .equals(plan.rel(key.parent()).table.key())
                                && key.columns().stream()
                                        .anyMatch(column ->
                                                child.winner(column).age().equals(wave)))
                        .map(key -> new Address(plan.rel(key.parent()), child.at(Rel.ints(key.columns())))));
    }

    /** One whose end is stuck may have left its key to a row that is stuck too. */
    private Stream<Long> liveParents(Row row, Tau wave) {
        return withParents(row, wave)
                .skip(1)
                .flatMap(place -> Stream.ofNullable(new Tables(plan, rows.present()).row(place.rel, place.key)))
                .map(found -> rowHere(found.life().birth()));
    }

    /** The rows that have left here, and that a wave may have meant by this one or its parents. */
    private Stream<Long> formerOwners(Row row, Tau wave) {
        return withParents(row, wave).flatMap(this::ghostsAt).map(ghost -> unaccepted(ghost.birth()));
    }

    /** Those that have had its key, or under another id its name. */
    private Stream<Life> ghostsAt(Address place) {
        Tables tables = new Tables(plan, rows.present());
        Stream<Life> ofKey = tables.ghosts(place.rel, place.key).stream().map(Image.Piece::life);
        if (!(place.rel.naming() instanceof int[] naming && tables.row(place.rel, place.key) instanceof Image owner)) {
            return ofKey;
        }
        Access byName = place.rel.access(Ints.asList(naming));
        return Stream.concat(
                ofKey,
                rows.find(byName, owner.at(byName.columns()), null, Integer.MAX_VALUE).stream()
                        .flatMap(item -> item.state().lives(place.rel).stream())
                        .filter(life -> !life.isLive() || owner.parts().size() > 1));
    }

    /** The peer that has deleted a row cannot have meant it. */
    private @Nullable Absence absenceOfAcceptance(PendingWrite write) {
        for (long row : hasUnaccepted ? collect(write, each -> formerOwners(each, write.wave())) : Set.<Long>of()) {
            if (byRow.get(row) instanceof NavigableMap<Tau, Absence> deletes
                    && deletes.keySet().stream()
                            .noneMatch(delete -> delete.origin() == write.wave().origin())) {
                await(deletes.firstKey(), write.wave());
                return deletes.firstEntry().getValue();
            }
        }
        return null;
    }

    /** Where the end of a support is stuck that may be the one by which this wave brings a deleted row back, or null. */
    @Nullable
    Absence absenceOfRevival(OpenWave wave) {
        for (PendingWrite write : wave.writes) {
            for (long row : write.staleRows()) {
                if (row >> Integer.SIZE == REVIVED
                        && byRow.get(row(NO_TABLE, (int) row)) instanceof NavigableMap<Tau, Absence> ends) {
                    wave.stuckNeeds.addAll(ends.keySet());
                    await(ends.firstKey(), wave.stamp);
                    return ends.firstEntry().getValue();
                }
            }
        }
        return null;
    }

    /** Where an earlier wave's change of another peer's row that this one came through is stuck, or null. It also has the wave need those of
     * its origin that end a row whose key it takes, or refers to. */
    @Nullable
    Absence absence(OpenWave wave) {
        for (PendingWrite write : wave.writes) {
            if (absenceOfAcceptance(write) instanceof Absence absence) {
                return absence;
            }
            for (long row : enders.get(wave.stamp.origin())
                    ? Sets.union(write.staleRows(), collect(write, each -> liveParents(each, wave.stamp)))
                    : write.staleRows()) {
                if (!(byRow.get(row) instanceof NavigableMap<Tau, Absence> stuck)) {
                    continue;
                }
                if (isLosingSupport(row)) {
                    wave.stuckNeeds.addAll(stuck.headMap(wave.stamp).keySet());
                } else if (isHere(row)) {
                    stuck.headMap(wave.stamp).keySet().stream()
                            .filter(ender -> ender.origin() == wave.stamp.origin())
                            .forEach(wave.stuckNeeds::add);
                } else if (stuck.firstKey().isBefore(wave.stamp)) {
                    await(stuck.firstKey(), wave.stamp);
                    return stuck.firstEntry().getValue();
                }
            }
        }
        return null;
    }
}

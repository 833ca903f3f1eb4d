package org.crosswalk.exchange;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.crosswalk.plan.Distinctions;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the passes of tested facts, and the ends of erased ones, in line with what has come. These are the only results that a
 * peer may have to revise. It does so in the order of their time, or a wrong guess could run ahead of its correction.
 */
public final class Verdicts {
    /** Beyond this phase of a transaction no verdict changes. */
    public static final int MAX_PHASE = 1000;

    /** Beyond this one nothing is stopped, so a wrong guess cannot go round a cycle ahead of its correction for long. */
    public static final int LAST_STOP = 32;

    /** A counter that must not go back, even with a lost disk. */
    public static final String VERSION = "verdict version";

    /** In place of a column: what erasures do to the row's own facts. */
    private static final int ERASURES = -2;

    private record Cell(RowId row, int column) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Cell cell && column == cell.column && row.equals(cell.row);
        }

        @Override
        public int hashCode() {
            return 31 * row.hashCode() + column;
        }
    }

    /** A token is to stop at another time than was said, or is to be made. It has been wrong from {@code time} on. */
    private record Revision(Time time, long token, @Nullable Pass made, Time stop, Time stated) {
        /** A later stop is only a guess, since what comes of the pass meanwhile is not there yet. */
        Revision upTo(Time now) {
            return now.isBefore(stop) && made != null ? new Revision(time, token, made, Time.NEVER, stated) : this;
        }
    }

    private final Exchange.Parts parts;
    private final Rows rows;
    private final Distinctions distinctions;
    private final HashFunction secret;
    private final boolean hasLocalRules;
    private final Map<Integer, BitSet> tested = new HashMap<>();
    private final Map<Integer, BitSet> read = new HashMap<>();
    private final Map<Cell, Stamp> dirty = new LinkedHashMap<>();
    private final NavigableMap<Time, Map<Cell, Stamp>> due = new TreeMap<>();

    Verdicts(Exchange.Parts parts, List<Program> programs, Distinctions distinctions, byte[] peerKey) {
        this.parts = parts;
        this.distinctions = distinctions;
        rows = parts.rows();
        // A pass's token covers a value, so no other peer may be able to work it out.
        ByteBuffer key = ByteBuffer.wrap(
                Hashing.hmacSha256(peerKey).hashUnencodedChars("passes").asBytes());
        secret = Hashing.sipHash24(key.getLong(), key.getLong());
        hasLocalRules = programs.stream()
                .anyMatch(program -> program.target == parts.policy().self() && program.mapping != 0);
        for (Program program : programs) {
            Arrays.stream(program.heads)
                    .flatMap(head -> Arrays.stream(head.cells))
                    .flatMap(cell -> Arrays.stream(cell.reads))
                    .filter(each -> each.slot() >= 0)
                    .forEach(each -> (each.tests() ? tested : read)
                            .computeIfAbsent(
                                    program.body
                                            .atoms()
                                            .get(each.atom())
                                            .relation()
                                            .id(),
                                    _ -> new BitSet())
                            .set(each.column()));
        }
    }

    /** Takes note that a picked derivation is new, or has a new end. */
    void changed(Row row, Derivation derivation, Stamp since) {
        int column = derivation.fact.column();
        if (!row.id.isOfTable()) {
            if (column == Fact.BINDING) {
                dirty.merge(new Cell(row.id, column), since, Stamp::min);
            }
        } else if (derivation.fact.is(Fact.ERASURE)) {
            if (parts.policy().acceptsDeletes(row.id.owner(), derivation.fact.source())) {
                dirty.merge(new Cell(row.id, ERASURES), since, Stamp::min);
            }
        } else {
            if (column != Relation.EXISTS) {
                note(row, column, since);
            }
            long noted = 0;
            for (int i = 0; i < row.derivations.size() && (column == Relation.EXISTS || derivation.isLogged()); i++) {
                Derivation other = row.derivations.get(i);
                if (other.parent == null && other.fact.is(Fact.ERASURE) && derivation.isLogged()) {
                    dirty.merge(new Cell(row.id, ERASURES), since, Stamp::min);
                } else if (column == Relation.EXISTS
                        && other.parent == null
                        && other.fact.column() != Relation.EXISTS
                        && !other.fact.is(Fact.ERASURE)
                        && other.fact.is(Fact.PATCH | Fact.STOPGAP)
                        && (other.fact.column() >= Long.SIZE || (noted & 1L << other.fact.column()) == 0)) {
                    noted |= other.fact.column() < Long.SIZE ? 1L << other.fact.column() : 0;
                    note(row, other.fact.column(), since);
                }
            }
        }
    }

    /** Has all verdicts on a row given again, since the rules or the policy have changed. */
    void reconsider(Row row) {
        for (Derivation next : row.derivations) {
            if (next.isPickedFor(next.fact.column())) {
                changed(row, next, Stamp.FIRST);
            }
            if (row.id.isOfTable() && (next.fact.is(Fact.ERASURE) || NewColumns.isLate(next))) {
                dirty.put(new Cell(row.id, ERASURES), Stamp.FIRST);
            }
        }
    }

    /** Returns whether anything was wrong. */
    boolean reviseEarliest(Work work) {
        boolean hasRevised = false;
        for (Map.Entry<Cell, Stamp> cell : dirty.entrySet()) {
            List<Revision> revisions = judge(cell.getKey(), cell.getValue(), work);
            if (revisions.isEmpty()) {
                continue;
            }
            if (isIsolated(cell.getKey())) {
                revisions.forEach(revision -> apply(cell.getKey(), revision, work));
                hasRevised = true;
            } else {
                due.computeIfAbsent(earliest(revisions), _ -> new LinkedHashMap<>())
                        .merge(cell.getKey(), cell.getValue(), Stamp::min);
            }
        }
        dirty.clear();
        Map.Entry<Time, Map<Cell, Stamp>> first = hasRevised ? null : due.pollFirstEntry();
        if (first != null) {
            first.getValue()
                    .forEach((cell, since) -> judge(cell, since, work).stream()
                            .filter(revision -> !first.getKey().isBefore(revision.time()))
                            .forEach(revision -> apply(cell, revision.upTo(first.getKey()), work)));
            // A fact that had no verdict is judged from its birth, which may be before the change.
            first.getValue()
                    .forEach((cell, since) ->
                            dirty.put(cell, since.min(first.getKey().stamp())));
        }
        return hasRevised || first != null;
    }

    private void note(Row row, int column, Stamp since) {
        boolean isNeeded = has(tested, row.id, column);
        for (int i = 0; i < row.derivations.size() && !isNeeded; i++) {
            Derivation other = row.derivations.get(i);
            isNeeded = other.isPickedFor(column)
                    && (Policy.isLinked(other.fact.value())
                            || (other.fact.is(Fact.STOPGAP) && has(read, row.id, column)));
        }
        for (int i = 0; i < row.passes.size() && !isNeeded; i++) {
            isNeeded = row.passes.get(i).fact.column() == column;
        }
        // A row that is placed here may have a pass for the sake of another row that it is placed in.
        RowId last = null;
        for (int i = 0; i < row.derivations.size() && (isNeeded || !row.members.isEmpty()); i++) {
            Derivation other = row.derivations.get(i);
            RowId home = other.spelt == null ? row.id : other.spelt;
            if (other.isPickedFor(column) && (isNeeded || other.spelt != null) && !home.equals(last)) {
                last = home;
                dirty.merge(new Cell(home, column), since, Stamp::min);
            }
        }
    }

    private static boolean has(Map<Integer, BitSet> columns, RowId row, int column) {
        BitSet ofTable = columns.get(row.owner());
        return ofTable != null && ofTable.get(column);
    }

    /** Whether nothing that this peer makes of the verdict can come back to the cell. */
    private boolean isIsolated(Cell cell) {
        Row row = rows.get(cell.row());
        return !hasLocalRules
                && cell.column() != ERASURES
                && cell.row().isOfTable()
                && cell.row().key().stream().noneMatch(Names::isBindable)
                && row.members.isEmpty()
                && row.derivations.stream().noneMatch(derivation -> Names.isBindable(derivation.fact.value()));
    }

    private static Time earliest(List<Revision> revisions) {
        return revisions.stream().map(Revision::time).reduce(Time.NEVER, Time::min);
    }

    private void apply(Cell cell, Revision revision, Work work) {
        Row row = rows.get(cell.row());
        Pass made = revision.made();
        if (made != null) {
            made.addedAt = work.next();
            row.passes = Row.plus(row.passes, made);
            rows.touch(row);
        }
        if (!revision.stop().equals(revision.stated())) {
            Stamp from = revision.stop().min(revision.stated()).stamp();
            work.add(
                    row,
                    End.issue(revision.token(), revision.stop(), from, work.needsOfDecision(row.id), parts.batch()));
        }
        if (cell.column() != ERASURES) {
            stir(row, cell.column(), revision.time().stamp(), rows, work);
        }
    }

    /** Has a cell read again wherever its facts are placed, since a pass of one has changed. */
    static void stir(Row row, int column, Stamp since, Rows rows, Work work) {
        work.stir(row, Change.bit(column), since);
        for (RowId place : row.id.isOfTable() ? row.places : List.<RowId>of()) {
            work.stir(rows.get(place), Change.bit(column), since);
        }
    }

    private List<Revision> judge(Cell cell, Stamp since, Work work) {
        Row home = rows.get(cell.row());
        rows.thaw(home, since);
        if (cell.column() == ERASURES) {
            return judgeErasures(home, work);
        }
        List<Timeline.Life> lives = new ArrayList<>();
        Stamp floor = addLives(home, cell.column(), lives);
        for (RowId id : cell.row().isOfTable() ? home.places : List.<RowId>of()) {
            Row place = rows.get(id);
            rows.thaw(place, since);
            floor = floor.max(addLives(place, cell.column(), lives));
        }
        boolean testsAll = !cell.row().isOfTable() || has(tested, cell.row(), cell.column());
        for (Timeline.Life life : lives) {
            testsAll |= Policy.isLinked(life.fact().value());
        }
        if (testsAll && isNewlyTested(home, cell.column(), lives, floor)) {
            return judge(cell, Stamp.FIRST, work);
        }
        List<Revision> revisions = new ArrayList<>();
        List<Fact> judged = new ArrayList<>();
        for (Timeline.Life life : lives) {
            Fact fact = life.fact();
            if (fact.column() == cell.column()
                    && life.derivation().spelt == null
                    && life.row().equals(home.id)
                    && (testsAll
                            || (fact.is(Fact.STOPGAP) && has(read, cell.row(), cell.column()))
                            || hasPass(home, fact))
                    && !life.died().stamp().isBefore(since)
                    && judged.stream().noneMatch(fact::saysSame)) {
                judged.add(fact);
                judge(home, life, lives, floor, since, revisions, work);
            }
        }
        return revisions;
    }

    /** Whether the cell had no verdicts when the row's past was archived, so that none can be taken for granted. */
    private static boolean isNewlyTested(Row home, int column, List<Timeline.Life> lives, Stamp floor) {
        return !floor.equals(Stamp.FIRST)
                && home.passes.stream().noneMatch(pass -> pass.fact.column() == column)
                && lives.stream()
                        .anyMatch(life -> life.fact().column() == column
                                && !floor.isBefore(life.born().stamp()));
    }

    private static boolean hasPass(Row row, Fact fact) {
        return row.passes.stream().anyMatch(pass -> pass.fact.saysSame(fact));
    }

    private static Stamp addLives(Row row, int column, List<Timeline.Life> lives) {
        for (Derivation next : row.derivations) {
            if ((next.isPickedFor(column) || next.isPickedFor(Relation.EXISTS)) && !next.fact.is(Fact.ERASURE)) {
                List<End> ends = row.endsOf(next);
                lives.add(new Timeline.Life(
                        next, row.id, next.spelt == null ? row.id : next.spelt, next.born, row.death(next), ends));
            }
        }
        return row.archived.horizon();
    }

    private void judge(
            Row home,
            Timeline.Life own,
            List<Timeline.Life> lives,
            Stamp horizon,
            Stamp since,
            List<Revision> revisions,
            Work work) {
        Fact fact = own.fact();
        Relation table = home.id.isOfTable() ? parts.catalogue().relation(home.id.owner()) : null;
        Timeline timeline = new Timeline(
                own, parts.policy(), (a, b) -> table != null && !distinctions.tellApart(table, fact.column(), a, b));
        List<Pass> passes = new ArrayList<>(1);
        boolean isContested = false;
        for (Pass pass : home.passes) {
            if (pass.fact.saysSame(fact)) {
                passes.add(pass);
                isContested |= !home.endsOf(pass.token).isEmpty();
            }
        }
        int derivations = 0;
        Time born = Time.NEVER;
        Time died = Time.ALWAYS;
        for (Timeline.Life life : lives) {
            isContested |= timeline.isRival(life);
            if (timeline.isOwn(life)) {
                derivations += life.derivation().spelt == null ? 1 : 0;
                born = born.min(life.born());
                died = died.max(life.died());
            }
        }
        boolean isFirst = horizon.equals(Stamp.FIRST);
        if (!isContested && (timeline.waits() ? derivations == 1 && horizon.isBefore(born.stamp()) : isFirst)) {
            Time start = timeline.waits() ? born.next() : Time.ALWAYS;
            if (passes.stream().allMatch(pass -> start.isBefore(pass.start))) {
                Pass pass = new Pass(fact, token(home, fact, start), start, Marks.NO_NEEDS);
                revisions.add(new Revision(born, pass.token, pass, Time.NEVER, Time.NEVER));
            }
            return;
        }
        if (isContested || timeline.waits()) {
            relyOnAll(home, timeline, lives, passes, work);
        }
        // What has been judged before stays as it is up to the change.
        Stamp floor = passes.isEmpty() ? horizon : horizon.max(new Stamp(since.clock() - 1, 0));
        Time from = born.max(Time.of(floor));
        Time until = died;
        List<Timeline.Life> near = lives.stream()
                .filter(life ->
                        !until.isBefore(life.born()) && !life.died().stamp().isBefore(from.stamp()))
                .toList();
        Time atFloor = new Time(floor, Integer.MAX_VALUE);
        boolean passedThen = passes.stream()
                .anyMatch(pass -> pass.start.isBefore(atFloor) && atFloor.isBefore(End.death(home.endsOf(pass.token))));
        List<Timeline.Moment> moments = timeline.play(
                near, floor, passedThen, passes.stream().map(pass -> pass.start).toList());
        List<Time[]> stretches = new ArrayList<>();
        passes.sort(Comparator.comparing(pass -> pass.start));
        for (Pass pass : passes) {
            Time stated = End.death(home.endsOf(pass.token));
            Time due = stated.isBefore(atFloor) ? stated : stop(moments, pass.start);
            // One that an earlier pass has grown over stays stopped, or all that rests on either would be there twice.
            boolean isSpare = stated.isBefore(due) && stretches.stream().anyMatch(each -> !each[1].isBefore(due));
            Time stop = isSpare ? stated : due;
            stretches.add(new Time[] {pass.start, stop});
            // A stop that the fact no longer lives to see does no harm, and taking it back would keep it from the
            // archive.
            if (!stop.equals(stated) && (stated.isBefore(died) || !stop.equals(Time.NEVER))) {
                revisions.add(new Revision(stop.min(stated), pass.token, null, stop, stated));
            }
        }
        for (int i = 0; i < moments.size(); i++) {
            Time time = moments.get(i).time();
            if (moments.get(i).passes()
                    && stretches.stream().noneMatch(each -> !time.isBefore(each[0]) && time.isBefore(each[1]))) {
                Time start = i == 0 && isFirst && floor.isBefore(born.stamp()) ? Time.ALWAYS : time;
                Pass pass = new Pass(fact, token(home, fact, start), start, work.needsOfDecision(home.id));
                stretches.add(new Time[] {start, stop(moments, start)});
                revisions.add(new Revision(time, pass.token, pass, stop(moments, start), Time.NEVER));
            }
        }
    }

    /** A verdict relies on everything that it has weighed, and on the verdicts before it. */
    private static void relyOnAll(
            Row home, Timeline timeline, List<Timeline.Life> lives, List<Pass> passes, Work work) {
        boolean weighsExistence = lives.stream()
                .anyMatch(life -> life.fact().is(Fact.PATCH)
                        || (life.fact().column() == Relation.EXISTS && timeline.isRival(life)));
        Stamp[] needs = work.needs;
        for (Timeline.Life life : lives) {
            if (weighsExistence || life.fact().column() != Relation.EXISTS) {
                needs = work.marks.union(needs, life.derivation().needs);
                for (End end : life.ends()) {
                    needs = work.marks.union(needs, end.needs);
                }
            }
        }
        work.rely(needs, home.id);
        for (Pass pass : passes) {
            work.rely(pass.needs, home.id);
            home.endsOf(pass.token).forEach(end -> work.rely(end.needs, home.id));
        }
    }

    private static Time stop(List<Timeline.Moment> moments, Time start) {
        for (Timeline.Moment moment : moments) {
            if (!moment.passes() && !moment.time().isBefore(start)) {
                return moment.time();
            }
        }
        return Time.NEVER;
    }

    private long token(Row home, Fact fact, Time start) {
        Encoder out = home.id.write(new Encoder()).number(fact.column()).value(fact.value());
        start.stamp().write(fact.reference().write(fact.source().write(out)));
        out.number(start.phase())
                .number(fact.flags())
                .number(fact.conversions())
                .fixed64(fact.row());
        return secret.hashBytes(out.toBytes()).asLong() | Tokens.COLUMN_MASK;
    }

    private List<Revision> judgeErasures(Row row, Work work) {
        List<Derivation> erasures = row.derivations.stream()
                .filter(next -> next.isPickedFor(next.fact.column()) && next.fact.is(Fact.ERASURE))
                .filter(next -> parts.policy().acceptsDeletes(row.id.owner(), next.fact.source()))
                .toList();
        // The insert that an erasure is aimed at may have ended long ago.
        erasures.stream()
                .filter(next ->
                        next.fact.column() == Relation.EXISTS && parts.policy().isOwn(next.fact.reference()))
                .forEach(next -> rows.thaw(row, next.fact.reference()));
        List<Derivation> own = row.derivations.stream()
                .filter(next -> next.isLogged() && !next.fact.is(Fact.ERASURE))
                .toList();
        List<Revision> revisions = new ArrayList<>();
        for (Derivation erased : own) {
            List<End> ends = row.endsOf(erased.token).stream()
                    .filter(end -> end.version != 0)
                    .toList();
            boolean isOutdated = NewColumns.isOutdated(parts.catalogue().relation(row.id.owner()), erased);
            Time stop = isOutdated ? erased.born : Time.NEVER;
            for (Derivation erasure : erasures) {
                boolean takesRow = erasure.fact.column() == Relation.EXISTS
                        && erased.fact.source().isBefore(erasure.fact.source())
                        && own.stream().anyMatch(any -> isAimedAt(erasure, any));
                if (takesRow || isAimedAt(erasure, erased)) {
                    work.rely(erasure.needs, row.id);
                    row.endsOf(erasure).forEach(end -> work.rely(end.needs, row.id));
                    stop = erasure.born.isBefore(row.death(erasure)) ? stop.min(erasure.born.next()) : stop;
                }
            }
            ends.forEach(end -> work.rely(end.needs, row.id));
            Time stated = End.death(ends);
            if (!stop.equals(stated) && row.archived.horizon().isBefore(stated.stamp())) {
                revisions.add(new Revision(stop.min(stated), erased.token, null, stop, stated));
            }
        }
        return revisions;
    }

    private static boolean isAimedAt(Derivation erasure, Derivation own) {
        return erasure.fact.column() == own.fact.column()
                && erasure.fact.reference().equals(own.fact.source())
                && !OriginRow.areRivals(erasure.fact.row(), own.fact.row());
    }
}

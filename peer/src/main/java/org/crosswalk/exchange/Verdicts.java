package org.crosswalk.exchange;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.crosswalk.plan.Distinctions;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Offer;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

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

    /** In a row with more derivations, it works out what a change concerns only once for each column. */
    private static final int FEW = 16;

    /** Verdicts are revised in the order of their time, so one that comes back to the same stop this often depends on itself. */
    private static final int MOST_LAPS = 100;

    private final Exchange.Parts parts;
    private final Rows rows;
    private final Tested tested;
    private final Passes passes;
    private final Erasures erasures;
    private final boolean hasLocalRules;
    private final Map<Cell, Stamp> changed = new LinkedHashMap<>();
    private final Map<Cell, Stamp> dirty = new LinkedHashMap<>();
    private final NavigableMap<Time, Map<Cell, Stamp>> due = new TreeMap<>();

    Verdicts(Exchange.Parts parts, List<Program> programs, Distinctions distinctions, byte[] peerKey) {
        this.parts = parts;
        rows = parts.rows();
        tested = new Tested(programs);
        passes = new Passes(parts, tested, distinctions, peerKey);
        erasures = new Erasures(parts);
        hasLocalRules = programs.stream()
                .anyMatch(program -> program.target == parts.policy().self() && program.mapping != 0);
    }

    /** Takes note that a picked derivation is new, or has a new end. */
    void changed(Row row, Derivation derivation, Stamp since) {
        int column = derivation.fact.column();
        if (!row.id.isOfTable()) {
            if (column == Fact.BINDING || Offer.isBid(column)) {
                dirty.merge(new Cell(row.id, column), since, Stamp::min);
            }
            if (Erasures.isFillOfRow(derivation)) {
                dirty.merge(new Cell(row.id, ERASURES), since, Stamp::min);
            }
        } else if (derivation.fact.is(Fact.ERASURE)) {
            if (parts.policy().acceptsDeletes(row.id.owner(), derivation.fact.source())
                    || Erasures.isUndone(row, derivation)) {
                dirty.merge(new Cell(row.id, ERASURES), since, Stamp::min);
            }
        } else {
            for (int i = 0; derivation.isLogged() && i < row.derivations.size(); i++) {
                Derivation other = row.derivations.get(i);
                if (other.parent == null && other.fact.is(Fact.ERASURE)) {
                    dirty.merge(new Cell(row.id, ERASURES), since, Stamp::min);
                }
            }
            if (column == Relation.EXISTS && OriginRow.isKnown(derivation.fact.row())) {
                row.id.key().forEach(value -> noteFills(row.id, value, since));
            }
            if (row.derivations.size() > FEW) {
                changed.merge(new Cell(row.id, column), since, Stamp::min);
            } else {
                noteChange(row, column, since);
            }
        }
    }

    private void noteFills(RowId row, Value value, Stamp since) {
        if (Policy.isLinked(value) && erasures.isIdOf(row, value)) {
            Row alias = rows.get(RowId.alias(value));
            if (alias.archived.segments() > 0 || alias.derivations.stream().anyMatch(Erasures::isFillOfRow)) {
                dirty.merge(new Cell(alias.id, ERASURES), since, Stamp::min);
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
        changed.forEach((cell, since) -> noteChange(rows.get(cell.row()), cell.column(), since));
        changed.clear();
        boolean hasRevised = false;
        Map<Cell, List<Amendment>> justFound = new HashMap<>();
        for (Map.Entry<Cell, Stamp> cell : dirty.entrySet()) {
            List<Amendment> amendments = judge(cell.getKey(), cell.getValue(), work);
            if (amendments.isEmpty()) {
                continue;
            }
            if (isIsolated(cell.getKey())) {
                amendments.forEach(amendment -> apply(cell.getKey(), amendment, work));
                hasRevised = true;
            } else {
                Stamp since = due.computeIfAbsent(earliest(amendments), _ -> new LinkedHashMap<>())
                        .merge(cell.getKey(), cell.getValue(), Stamp::min);
                if (since.equals(cell.getValue())) {
                    justFound.put(cell.getKey(), amendments);
                }
            }
        }
        dirty.clear();
        Map.Entry<Time, Map<Cell, Stamp>> first = hasRevised ? null : due.pollFirstEntry();
        if (first != null) {
            Time now = first.getKey();
            first.getValue().forEach((cell, since) -> {
                List<Amendment> found = justFound.get(cell);
                for (Amendment next : found != null && earliest(found).equals(now) ? found : judge(cell, since, work)) {
                    if (!now.isBefore(next.time())) {
                        apply(cell, next.upTo(now), work);
                    }
                }
            });
            // A fact that had no verdict is judged from its birth, which may be before the change.
            first.getValue()
                    .forEach((cell, since) ->
                            dirty.put(cell, since.min(first.getKey().stamp())));
        }
        return hasRevised || first != null;
    }

    /** An existence decides whether patches are stale, and whether stopgaps stand. */
    private void noteChange(Row row, int column, Stamp since) {
        if (column != Relation.EXISTS) {
            note(row, column, since);
        }
        long noted = 0;
        for (int i = 0; column == Relation.EXISTS && i < row.derivations.size(); i++) {
            Derivation other = row.derivations.get(i);
            int itsColumn = other.fact.column();
            if (other.parent == null
                    && itsColumn != Relation.EXISTS
                    && !other.fact.is(Fact.ERASURE)
                    && other.fact.is(Fact.TIED | Fact.STOPGAP)
                    && (itsColumn >= Long.SIZE || (noted & 1L << itsColumn) == 0)) {
                noted |= itsColumn < Long.SIZE ? 1L << itsColumn : 0;
                note(row, itsColumn, since);
            }
        }
    }

    private void note(Row row, int column, Stamp since) {
        boolean isNeeded = tested.isTested(row.id, column);
        for (int i = 0; i < row.derivations.size() && !isNeeded; i++) {
            Derivation other = row.derivations.get(i);
            isNeeded = other.isPickedFor(column)
                    && (Policy.isLinked(other.fact.value()) || tested.testsStopgap(row.id, other.fact));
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

    private static Time earliest(List<Amendment> amendments) {
        return amendments.stream().map(Amendment::time).reduce(Time.NEVER, Time::min);
    }

    private void apply(Cell cell, Amendment amendment, Work work) {
        Row row = rows.get(cell.row());
        Pass made = amendment.made();
        if (made != null) {
            made.addedAt = work.next();
            row.passes = Row.plus(row.passes, made);
            rows.touch(row);
        }
        if (!amendment.stop().equals(amendment.stated())) {
            if (!amendment.stop().equals(Time.NEVER)
                    && work.stops.add(List.of(amendment.token(), amendment.stop()), 1) > MOST_LAPS) {
                throw new IllegalStateException("the verdict on column %d of %s does not settle at %s"
                        .formatted(
                                cell.column(),
                                row.id.isOfTable()
                                        ? parts.catalogue()
                                                .relation(row.id.owner())
                                                .table()
                                                .name()
                                        : "a placeholder",
                                amendment.stop()));
            }
            Stamp from = amendment.stop().min(amendment.stated()).stamp();
            work.add(
                    row,
                    End.issue(
                            amendment.token(),
                            amendment.stop(),
                            from,
                            work.needsOfDecision(row.id, amendment.stop()),
                            parts.batch()));
        }
        if (cell.column() != ERASURES) {
            stir(row, cell.column(), amendment.time().stamp(), rows, work);
        }
    }

    /** Has a cell read again wherever its facts are placed, since a pass of one has changed. */
    static void stir(Row row, int column, Stamp since, Rows rows, Work work) {
        work.stir(row, Change.bit(column), since);
        for (RowId place : row.id.isOfTable() ? row.places : List.<RowId>of()) {
            Row other = rows.get(place);
            if (!other.derivations.isEmpty() || other.archived.segments() > 0) {
                work.stir(other, Change.bit(column), since);
            }
        }
    }

    private List<Amendment> judge(Cell cell, Stamp since, Work work) {
        Row home = rows.get(cell.row());
        if (cell.column() != ERASURES) {
            return passes.judge(home, cell.column(), since, work);
        }
        rows.thaw(home, since);
        return erasures.judge(home, work);
    }
}

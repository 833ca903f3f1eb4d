package org.crosswalk.exchange;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One piece of work for one transaction, its <em>carrier</em>: what it has changed, what it sends, and what it has relied on.
 *
 * <p>Reads are right because of one rule. Whatever leaves something out, or decides something, because of an unstable
 * transaction says so with {@link #rely}. The carrier then shows only with that transaction.
 */
final class Work {
    final Stamp carrier;
    final Marks marks;

    /** The carrier unless it is stable, and a repair that it takes for granted. */
    final Stamp[] needs;

    /** What was picked or added after this count is new to the neighbours. */
    final long startedAt;

    /** An own edit shows at once and a repair is waited for by all, so they send what they could leave out. */
    final boolean avoidsReliance;

    /** Whether it is for an own transaction that a neighbour has sent back. */
    boolean isReturn;

    /** Whether it leaves out no derivation for another, since it has to make again whichever were sent before. */
    boolean isExhaustive;

    /** What it makes and reads again, whatever covers that. */
    Supports supports = Supports.NONE;

    /** Whether the board has the first transaction show only with the second. Only a supply needs to know. */
    BiPredicate<Stamp, Stamp> isAfter = (_, _) -> false;

    /** What is born after this clock has come since the fresh items did, and has met them then. */
    long horizon = Long.MAX_VALUE;

    final Quota quota;
    /** The fan-out that it goes on with. */
    @Nullable
    FanOut fanOut;

    final Mail mail = new Mail();
    final List<Change> changes = new ArrayList<>();
    final Queue<Change> unsettled = new ArrayDeque<>();
    final List<Change> stirred = new ArrayList<>();
    final Set<Exchange.Reliance> reliances = new LinkedHashSet<>(2);

    /** The derivations that remember how this work has read them. */
    final List<Derivation> remembered = new ArrayList<>(0);

    final Set<Stamp> earlier = new LinkedHashSet<>(2);

    /** How often it has stopped each token at each time. */
    final Multiset<List<Object>> stops = HashMultiset.create(0);

    private final Rows rows;
    private List<Stamp> relied = List.of();
    private long count;

    Work(Stamp carrier, Stamp[] needs, boolean avoidsReliance, long startedAt, Marks marks, Rows rows, Quota quota) {
        this.quota = quota;
        this.carrier = carrier;
        this.avoidsReliance = avoidsReliance;
        this.startedAt = startedAt;
        this.marks = marks;
        this.rows = rows;
        this.needs = needs;
        count = startedAt;
        rows.work = this;
    }

    long count() {
        return count;
    }

    long next() {
        return ++count;
    }

    /** These needs and the carrier. */
    Stamp[] with(Stamp[] others) {
        return marks.union(needs, others);
    }

    void rely(Stamp[] others, RowId row) {
        rely(others, row, false);
    }

    void rely(Stamp[] others, RowId row, boolean isRestated) {
        for (Stamp other : others) {
            if (!other.equals(carrier) && !marks.isStable(other)) {
                reliances.add(new Exchange.Reliance(other, row, isRestated));
                relied = relied.contains(other) ? relied : Row.plus(relied, other);
            }
        }
    }

    /**
     * What a decision about a row needs. Without a carrier that could show after all that it has relied on, it needs
     * those itself, but for the transactions after its time, which cannot have swayed it.
     */
    Stamp[] needsOfDecision(RowId row, Time time) {
        return needs.length > 0
                ? needs
                : reliances.stream()
                        .filter(each -> each.row().equals(row))
                        .map(Exchange.Reliance::on)
                        .filter(on -> on.isRepair() || !time.stamp().isBefore(on))
                        .distinct()
                        .toArray(Stamp[]::new);
    }

    /** Whether it has no carrier that could rely on anything, and so gives whatever some reader may show. */
    boolean isSupply() {
        return isExhaustive && needs.length == 0;
    }

    /** Whether a supply may leave out what has these needs for an end that kills it at birth. */
    boolean mayLeaveOut(Stamp[] given, End killer) {
        return Arrays.stream(marks.without(killer.needs, given))
                .allMatch(need -> Arrays.stream(given).anyMatch(other -> isAfter.test(other, need)));
    }

    /** Those on which it has relied already, for whatever row. */
    Stamp[] reliedAmong(Stamp[] others) {
        return Arrays.stream(others).filter(relied::contains).toArray(Stamp[]::new);
    }

    /** Takes note of what an item for the reader needs. */
    void note(Stamp[] others) {
        for (Stamp other : others) {
            boolean isEarlier = other.origin() == carrier.origin() && other.clock() < carrier.clock();
            if ((isEarlier || (other.isRepair() && !other.equals(carrier))) && !marks.isStable(other)) {
                earlier.add(other);
            }
        }
    }

    Change change(Row row) {
        Change change = row.change;
        if (change == null) {
            change = new Change(row, startedAt);
            row.change = change;
            changes.add(change);
        }
        return change;
    }

    /** Notes that a row has a new item, for the picker and for the reader. */
    void arrived(Row row) {
        Change change = change(row);
        rows.touch(row);
        change.hasArrivals = true;
        if (!change.isUnsettled) {
            change.isUnsettled = true;
            unsettled.add(change);
        }
    }

    /** Has these columns read again, with effect from a transaction on. */
    void stir(Row row, long columns, Stamp since) {
        Change change = change(row);
        if (change.forLocal == 0) {
            stirred.add(change);
        }
        change.forLocal |= columns;
        change.forRemote |= columns;
        change.since = change.since.min(since);
    }

    /** Adds an end to a row, unless that has it, and returns the one that it has then. */
    End add(Row row, End end) {
        rows.thaw(row, end.from);
        if (end.time.stamp().isBefore(end.lastBirth)) {
            catchUp(row, end);
        }
        for (End known : row.endsOf(end.token)) {
            if (known.saysSame(end) && marks.areAmong(known.needs, end.needs)) {
                return known;
            }
        }
        end.state = row.id.kind() == RowId.Kind.HOLDER ? End.VISIBLE : isReturn ? End.RETURNED : 0;
        note(end.needs);
        end.addedAt = next();
        row.ends = Row.plus(row.ends, end);
        arrived(row);
        change(row).hasRevisableEnd |= end.version != 0;
        for (int i = 0; i < row.derivations.size(); i++) {
            Derivation met = row.derivations.get(i);
            if (end.lastBirth.isBefore(met.bornIn()) && met.restsOn(end.token)) {
                end.lastBirth = met.bornIn();
            }
        }
        return end;
    }

    /** What was born after an end that the row had archived has been read without it, so that end is news again. */
    private void catchUp(Row row, End again) {
        Stamp met = Stamp.LAST;
        for (End known : row.endsOf(again.token)) {
            if (known.saysSame(again) && known.lastBirth.isBefore(again.lastBirth)) {
                met = met.min(known.lastBirth);
                known.lastBirth = again.lastBirth;
                rows.touch(row);
            }
        }
        for (int i = 0; !met.equals(Stamp.LAST) && i < row.derivations.size(); i++) {
            Derivation late = row.derivations.get(i);
            if (late.is(Derivation.PICKED) && met.isBefore(late.bornIn()) && late.restsOn(again.token)) {
                row.endsOf(late).forEach(end -> end.addedAt = next());
                row.renewEnds();
                arrived(row);
            }
        }
    }

    /** Drops the ends that no reader will see without another that says the same, or has revised them. */
    private void dropNeedless(Row row) {
        Map<Long, List<End>> byToken = new HashMap<>();
        row.ends.forEach(end ->
                byToken.computeIfAbsent(end.token, _ -> new ArrayList<>(2)).add(end));
        Set<End> needless = new HashSet<>();
        for (List<End> ofToken : byToken.values()) {
            for (End old : ofToken) {
                for (End other : ofToken) {
                    if (!other.equals(old)
                            && !needless.contains(other)
                            && (other.revises(old) || other.saysSame(old))
                            && other.state == old.state
                            && marks.areAmong(other.needs, old.needs)) {
                        needless.add(old);
                    }
                }
            }
        }
        if (!needless.isEmpty()) {
            row.remove(needless);
        }
    }

    void close() {
        for (Change change : changes) {
            change.row.change = null;
            if (needs.length > 1) {
                rely(needs, change.row.id);
            }
            if (change.hasRevisableEnd) {
                dropNeedless(change.row);
            }
            Archive.Top top = change.row.archived;
            if (top.needs().length > 1 && needs.length > 0 && change.row.isDirty) {
                // The carrier is after them all, so it can stand for them.
                rely(top.needs(), change.row.id);
                change.row.archived = top.needing(needs);
            }
        }
        for (Derivation next : remembered) {
            next.carried = null;
            next.tested = List.of();
        }
        rows.work = null;
    }
}

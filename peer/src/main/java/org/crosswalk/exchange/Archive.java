package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;

/**
 * Moves the finished part of a long history out of its row, so that a row costs the same however often it was updated. The
 * parts form a stack, each with the horizon that the row had before. A late transaction brings back as many as it needs.
 */
final class Archive {
    private record Cell(int column, Stamp source) {}

    private record Twins(Cell cell, Stamp target) {}

    private static final int MIN_ADVERTS = 16;
    /** Finished adverts that stay in the row, so that a transaction which is only a little late finds them there. */
    private static final int KEPT = 4;

    private final Batch batch;
    private final Seals seals;
    private final int self;

    Archive(Batch batch, Seals seals, int self) {
        this.self = self;
        this.batch = batch;
        this.seals = seals;
    }

    /** Brings back parts until the row is whole from this transaction on, and has every marker that names it or later ones. */
    void thaw(Row row, Stamp since, Stamp marked) {
        while (row.isArchived(since, marked)) {
            Encoder key = key(row);
            Row part = new Reader(new Decoder(requireNonNull(batch.get(key)))).row(row.id);
            batch.delete(key);
            row.prepend(part);
        }
    }

    /** From which transaction on an arriving advert needs the row's history. Archived news may have ended it before its birth. */
    Stamp neededFrom(Row row, Advert advert) {
        Stamp since = advert.entry.needsHistoryFrom(advert.born.stamp(), self);
        for (long token : advert.witness) {
            since = closedBy(row, token, since);
        }
        return since;
    }

    private Stamp closedBy(Row row, long token, Stamp atLatest) {
        byte[] closed = batch.get(key(row, token));
        return closed == null ? atLatest : Comparators.min(atLatest, Stamp.read(new Decoder(closed)));
    }

    void freeze(Row row) {
        if (row.id.kind() != RowId.Kind.TABLE || row.adverts.size() < row.advertsWhenFrozen + MIN_ADVERTS) {
            return;
        }
        Map<Advert, Stamp> finished = finished(row);
        List<Stamp> ends = finished.values().stream().sorted().toList();
        if (ends.size() > 2 * KEPT) {
            // Picking starts at the horizon, so it is the start of a real transaction, all of which stays in the row.
            Stamp horizon = earliestUnsettled(row, ends.get(ends.size() - KEPT));
            finished.values().removeIf(end -> !end.isBefore(horizon));
            keepErasures(row, finished);
            keepTwins(row, finished);
            keepRivalsOfLate(row, finished);
            if (!finished.isEmpty()) {
                split(row, finished.keySet(), horizon);
            }
        }
        row.advertsWhenFrozen = row.adverts.size();
    }

    /** What is unsettled may yet be picked in another company, which needs the history around it. */
    private Stamp earliestUnsettled(Row row, Stamp atLatest) {
        List<Stamp> times = new ArrayList<>(List.of(atLatest));
        row.adverts.stream().filter(advert -> !isSettled(advert.gate)).forEach(advert -> times.add(advert.bornIn()));
        row.news.stream()
                .filter(news -> !isSettled(news.gate()))
                .forEach(news -> times.add(news.at().stamp()));
        row.passes.stream().filter(pass -> !pass.gate.isSealed(seals)).forEach(pass -> times.add(pass.born.stamp()));
        return Collections.min(times);
    }

    /** An erasure of this peer's row cuts all its earlier cells for good, as long as the existence that it names is there. */
    private void keepErasures(Row row, Map<Advert, Stamp> finished) {
        Set<Stamp> erased = new HashSet<>();
        for (Advert advert : row.adverts) {
            if (advert.entry.erasesRowOf(self)) {
                erased.add(advert.entry.target());
                finished.remove(advert);
            }
        }
        finished.keySet()
                .removeIf(advert -> advert.entry.column() == Relation.EXISTS && erased.contains(advert.entry.source()));
    }

    /** Whether an entry passes depends on how its spell began: among which twins, and how late. Where that may matter, they go together. */
    private static void keepTwins(Row row, Map<Advert, Stamp> finished) {
        Map<Twins, List<Advert>> cells = row.adverts.stream()
                .filter(advert -> !advert.entry.kind().staysHere())
                .collect(Collectors.groupingBy(advert -> new Twins(cell(advert), advert.entry.target())));
        for (List<Advert> twins : cells.values()) {
            Entry first = twins.getFirst().entry;
            if (!finished.keySet().containsAll(twins)
                    && twins.stream().anyMatch(twin -> !twin.entry.equals(first) || isLate(twin))) {
                twins.forEach(finished::remove);
            }
        }
    }

    /** A late entry yields for as long as worse ones follow each other, so all of them stay with it. */
    private static void keepRivalsOfLate(Row row, Map<Advert, Stamp> finished) {
        Set<Integer> columns = row.adverts.stream()
                .filter(advert -> isLate(advert) && !finished.containsKey(advert))
                .map(advert -> advert.entry.column())
                .collect(Collectors.toSet());
        finished.keySet().removeIf(advert -> columns.contains(advert.entry.column()));
    }

    private static boolean isLate(Advert advert) {
        return advert.born.round() >= Passing.TIMELY_ROUNDS;
    }

    /** The adverts that are over for everybody, with their passes, and the transactions by which they were. */
    private Map<Advert, Stamp> finished(Row row) {
        Map<Long, Time> closed = new HashMap<>();
        row.news.stream()
                .filter(news -> isSettled(news.gate()))
                .forEach(news -> closed.merge(news.token(), news.at(), Time::min));
        Map<Cell, Time> overridden = new HashMap<>();
        Set<Cell> undone = new HashSet<>();
        row.adverts.stream()
                .filter(advert -> advert.entry.kind() == Entry.Kind.UNDO)
                .forEach(undo -> undone.add(new Cell(undo.entry.column(), undo.entry.target())));
        row.adverts.stream()
                .filter(marker -> isOverride(marker) && !undone.contains(cell(marker)))
                .forEach(marker -> overridden.merge(
                        new Cell(marker.entry.column(), marker.entry.target()), marker.born, Time::min));
        Map<Advert, Time> ends = new HashMap<>();
        for (Advert advert : row.adverts) {
            boolean canBeCut = !advert.entry.isMarker() && !(advert.entry.value() instanceof Value.Null);
            Time cut = canBeCut ? overridden.getOrDefault(cell(advert), Time.NEVER) : Time.NEVER;
            // An undo acts for good, on markers that may stay.
            boolean mayEnd = isSettled(advert.gate) && advert.entry.kind() != Entry.Kind.UNDO;
            ends.put(advert, mayEnd ? advert.end(closed).min(cut) : Time.NEVER);
        }
        for (Pass pass : row.passes) {
            Time end = pass.gate.isSealed(seals)
                    ? (pass.has(Pass.ANCHORS) ? Time.NEVER : pass.advert.end(closed))
                            .min(closed.getOrDefault(pass.token, Time.NEVER))
                    : Time.NEVER;
            ends.merge(pass.advert, end, Time::max);
        }
        Map<Advert, Stamp> finished = new HashMap<>();
        ends.forEach((advert, end) -> {
            if (end.isBefore(Time.NEVER)) {
                finished.put(advert, end.stamp());
            }
        });
        return finished;
    }

    private void split(Row row, Set<Advert> finished, Stamp horizon) {
        Row part = new Row(row.id);
        part.horizon = row.horizon;
        part.lastMarked = row.lastMarked;
        part.parts = row.parts++;
        Set<Advert> cold = new HashSet<>(finished);
        Set<Cell> kept = new HashSet<>();
        row.adverts.stream()
                .filter(advert -> !cold.contains(advert) && !advert.entry.isMarker())
                .forEach(advert -> kept.add(cell(advert)));
        for (Advert marker : Iterables.filter(row.adverts, advert -> advert.entry.isMarker())) {
            Stamp target = marker.entry.target();
            if (kept.contains(new Cell(marker.entry.column(), target))) {
                // It cuts for good, even if it has ended itself.
                cold.remove(marker);
            } else if (cold.contains(marker)
                    || (isOverride(marker) && marker.bornIn().isBefore(horizon))) {
                cold.add(marker);
                row.lastMarked = row.lastMarked.isBefore(target) ? target : row.lastMarked;
            }
        }
        row.adverts.stream().filter(cold::contains).forEach(part.adverts::add);
        row.passes.stream().filter(pass -> cold.contains(pass.advert)).forEach(part.passes::add);
        row.adverts.removeIf(cold::contains);
        row.passes.removeIf(pass -> cold.contains(pass.advert));
        Set<Long> needed = new HashSet<>();
        row.passes.forEach(pass -> needed.add(pass.token));
        row.adverts.forEach(advert -> Arrays.stream(advert.witness).forEach(needed::add));
        List<News> all = new ArrayList<>(row.news);
        all.removeIf(news -> needed.contains(news.token())
                || !isSettled(news.gate())
                || !news.at().stamp().isBefore(horizon));
        part.news.addAll(all);
        for (News news : all) {
            Stamp closed = closedBy(row, news.token(), news.at().stamp());
            batch.put(key(row, news.token()), closed.write(new Encoder()));
        }
        row.forget(new HashSet<>(all)::contains);
        row.horizon = row.horizon.isBefore(horizon) ? horizon : row.horizon;
        Encoder out = new Encoder();
        new Writer(out).row(part, seals);
        batch.put(key(row), out);
    }

    /** A marker that was logged here and is not passed on. */
    private boolean isOverride(Advert advert) {
        return advert.entry.kind() == Entry.Kind.REJECT && advert.witness.length == 0 && isSettled(advert.gate);
    }

    private boolean isSettled(Gate gate) {
        return gate.visible() && gate.isSealed(seals);
    }

    private static Cell cell(Advert advert) {
        return new Cell(advert.entry.column(), advert.entry.source());
    }

    private static Encoder key(Row row, long token) {
        return row.id.write(Space.ARCHIVED_NEWS.key()).fixed64(token);
    }

    private static Encoder key(Row row) {
        return row.id.write(Space.ARCHIVE.key()).number(row.parts);
    }
}

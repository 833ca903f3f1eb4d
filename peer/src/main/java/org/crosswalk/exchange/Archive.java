package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * What has ended leaves a row's record for a stack of segments, so that no cost grows with the row's history. Only a late
 * transaction, an undo or a hold takes segments back.
 */
final class Archive {
    /**
     * The top of a row's stack.
     *
     * @param horizon all that is archived had ended by the end of this transaction
     * @param latestCut the latest source that an archived marker cuts
     * @param needs what a reader must show for it all to have ended. Work that reads the row without it relies on that
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Top(Stamp horizon, Stamp latestCut, int segments, Stamp[] needs) {
        static final Top EMPTY = new Top(Stamp.FIRST, Stamp.FIRST, 0, Marks.NO_NEEDS);

        Top needing(Stamp[] others) {
            return new Top(horizon, latestCut, segments, others);
        }
    }

    /** Fewer are not worth a record of their own. */
    private static final int FEWEST_ENDS = 6;

    private final Batch batch;
    private final Marks marks;

    Archive(Batch batch, Marks marks) {
        this.batch = batch;
        this.marks = marks;
    }

    /** Takes back the top segment. */
    void pop(Row row) {
        Encoder key = key(row);
        Row segment = new Reader(new Decoder(requireNonNull(batch.get(key)))).row(row.id);
        batch.delete(key);
        row.ends = joined(segment.ends, row.ends);
        segment.passes.forEach(pass -> endBeforeReturn(row, pass));
        row.derivations.addAll(0, segment.derivations);
        row.passes = joined(segment.passes, row.passes);
        row.markers = joined(segment.markers, row.markers);
        row.archived = segment.archived;
    }

    /** A pass needs no end once its fact has gone. If that has come again since, it was read and judged without this pass. */
    private void endBeforeReturn(Row row, Pass pass) {
        if (row.endsOf(pass.token).isEmpty() && hasDerivation(row, pass.fact)) {
            Stamp horizon = row.archived.horizon();
            Time time = new Time(horizon, 2 * Verdicts.MAX_PHASE);
            End end = End.issue(pass.token, time, horizon, row.archived.needs(), batch);
            end.state = End.VISIBLE;
            row.ends = Row.plus(row.ends, end);
        }
    }

    /** Moves out what has ended for this peer's reader, if that is worth it. */
    void push(Row row) {
        if (row.ends.size() < FEWEST_ENDS) {
            return;
        }
        EndsByToken unsettled = EndsByToken.of(row.ends.stream()
                .filter(end -> end.state != End.VISIBLE || end.time.equals(Time.NEVER))
                .toList());
        List<End> settled =
                row.ends.stream().filter(end -> !unsettled.has(end.token)).toList();
        if (settled.stream().mapToLong(End::token).distinct().limit(FEWEST_ENDS).count() < FEWEST_ENDS) {
            return;
        }
        Row segment = new Row(row.id);
        List<Derivation> kept = new ArrayList<>();
        Set<End> used = new HashSet<>();
        for (Derivation derivation : row.derivations) {
            Ends ends = row.endsOf(derivation);
            boolean hasEnded = derivation.isVisible() && !ends.isEmpty();
            for (int i = 0; hasEnded && i < ends.size(); i++) {
                hasEnded = !unsettled.has(ends.get(i).token);
            }
            if (hasEnded) {
                segment.derivations.add(derivation);
            } else {
                kept.add(derivation);
                used.addAll(ends);
            }
        }
        row.derivations.clear();
        row.derivations.addAll(kept);
        segment.passes = row.passes.stream()
                .filter(pass -> !row.endsOf(pass.token).isEmpty() || !hasDerivation(row, pass.fact))
                .filter(pass -> !unsettled.has(pass.token))
                .toList();
        row.passes = without(row.passes, segment.passes);
        segment.ends = settled.stream().filter(end -> !used.contains(end)).toList();
        Stamp horizon = Stream.concat(
                        settled.stream().map(end -> end.lastBirth),
                        segment.derivations.stream().map(Derivation::bornIn))
                .reduce(row.archived.horizon(), Stamp::max);
        row.ends = without(row.ends, segment.ends);
        // A marker stays with what it cuts, and with an undo, which may have to be told from a later one.
        segment.markers = row.markers.stream()
                .filter(marker -> !horizon.isBefore(marker.at())
                        && !marker.isUndo()
                        && marker.liftedAt(row.markers).equals(Stamp.LAST)
                        && row.derivations.stream().noneMatch(derivation -> marker.cuts(derivation.fact)))
                .toList();
        row.markers = without(row.markers, segment.markers);
        if (!segment.derivations.isEmpty()
                || !segment.ends.isEmpty()
                || !segment.passes.isEmpty()
                || !segment.markers.isEmpty()) {
            segment.archived = row.archived;
            Stamp latestCut =
                    segment.markers.stream().map(Marker::latestCut).reduce(row.archived.latestCut(), Stamp::max);
            Stamp[] needs = Stream.concat(
                            settled.stream().map(end -> end.needs),
                            segment.derivations.stream().map(derivation -> derivation.needs))
                    .reduce(marks.union(Marks.NO_NEEDS, row.archived.needs()), marks::union);
            row.archived = new Top(horizon, latestCut, row.archived.segments() + 1, needs);
            Encoder out = new Encoder();
            new Writer(out, marks).row(segment);
            batch.put(key(row), out);
        }
    }

    private static boolean hasDerivation(Row row, Fact fact) {
        return row.derivations.stream().anyMatch(derivation -> derivation.fact.saysSame(fact));
    }

    private static <T> List<T> without(List<T> items, List<T> gone) {
        List<T> left = new ArrayList<>(items);
        left.removeAll(new HashSet<>(gone));
        return left;
    }

    private static <T> List<T> joined(List<T> first, List<T> second) {
        List<T> all = new ArrayList<>(first);
        all.addAll(second);
        return all;
    }

    private static Encoder key(Row row) {
        return row.id.write(Space.ARCHIVE.key()).number(row.archived.segments());
    }
}

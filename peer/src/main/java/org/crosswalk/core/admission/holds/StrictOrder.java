package org.crosswalk.core.admission.holds;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.value.Tau;

/** Under {@code strict_order}, finds the transactions that show although an earlier one of their origin is held. */
final class StrictOrder {
    private final Batch batch;
    private final Rows rows;
    private final Visibility visibility;
    private final StandingHolds standing;
    private final Trial trial;

    StrictOrder(Batch batch, Rows rows, Visibility visibility, StandingHolds standing, Trial trial) {
        this.batch = batch;
        this.rows = rows;
        this.visibility = visibility;
        this.standing = standing;
        this.trial = trial;
    }

    /** By origin under {@code strict_order}: the first of these writers, or the first standing hold if that is earlier. */
    Map<Integer, Tau> firstHeld(Collection<Tau> tried) {
        Map<Integer, Tau> first = new TreeMap<>();
        tried.stream()
                .filter(visibility::isStrict)
                .forEach(writer ->
                        first.merge(writer.origin(), Tau.min(writer, standing.firstOf(writer.origin())), Tau::min));
        return first;
    }

    /**
     * Behind a standing hold, only what the trial has uncovered can show, so a new one costs the same however many there are.
     *
     * @param tried the writers that the trial holds
     * @param uncovered the transactions that have come in the trial, or whose holds it has lifted
     */
    List<Fault> overtakers(Collection<Tau> tried, Collection<Tau> uncovered) {
        Set<Tau> later = new TreeSet<>();
        uncovered.stream()
                .filter(txn -> txn.txn().isAfter(standing.firstOf(txn.origin())))
                .forEach(later::add);
        firstHeld(tried).forEach((origin, first) -> {
            if (first.isBefore(standing.firstOf(origin))) {
                later.addAll(Part.laterOfOrigin(batch, first));
            }
        });
        List<Fault> faults = new ArrayList<>();
        for (Tau txn : later) {
            if (!visibility.isHeld(txn)) {
                itemsWrittenBy(txn)
                        .min(Comparator.comparing(Key::bytes, Arrays::compare))
                        .ifPresent(id -> faults.add(Fault.overtaker(id, txn)));
            }
        }
        return faults;
    }

    /** What it has brought and taken back again depends on arrival, and does not count. */
    private Stream<Key> itemsWrittenBy(Tau txn) {
        List<Part> shown = trial.parts(txn).stream()
                .filter(part -> !visibility.isPending(part.serial()))
                .toList();
        List<Part.Count> counts =
                shown.stream().flatMap(part -> part.counts().stream()).toList();
        Map<Long, Integer> net =
                counts.stream().collect(Collectors.toMap(Part.Count::tally, Part.Count::more, Integer::sum));
        return Stream.concat(
                shown.stream().flatMap(part -> part.rows().stream()).filter(id -> showsEventOf(txn, trial.read(id))),
                counts.stream()
                        .filter(count -> net.getOrDefault(count.tally(), 0) != 0)
                        .map(Part.Count::row));
    }

    private boolean showsEventOf(Tau txn, Row row) {
        rows.reach(row, txn);
        return row.events.stream()
                .anyMatch(event -> !event.counted
                        && (event.txn.equals(txn) || txn.equals(visibility.strictInsert(event.kind, event.body)))
                        && visibility.shows(event));
    }
}

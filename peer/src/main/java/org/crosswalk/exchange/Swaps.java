package org.crosswalk.exchange;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges rows in which a repair swaps old adverts for their <em>twins</em>, which say the same and rest on new tokens. A
 * reader must not notice that, so nothing may show sooner, vanish or come back because of it.
 */
public final class Swaps {
    /** An advert's mappings, and what must show before it is taken back. */
    public record Survivor(List<Integer> route, List<Stamp> retractedBy) {}

    private final Rows rows;

    public Swaps(Rows rows) {
        this.rows = rows;
    }

    /** Whether a repair that may take something back has a part in it. */
    public static boolean needsRepair(Gate gate) {
        return isSwap(gate.carrier()) || Iterables.any(gate.needs(), Swaps::isSwap);
    }

    /** The same, or it supplies a recovering peer. */
    public static boolean isResent(Gate gate) {
        return needsRepair(gate)
                || (gate.carrier().isRepair() && !gate.carrier().equals(Stamp.FIRST));
    }

    private static boolean isSwap(Stamp stamp) {
        return stamp.isRepair() && stamp.clock() != 0;
    }

    /** Puts what a repair has brought behind the gate of the transaction that did it, if that is hidden. Returns those. */
    public Set<Stamp> attribute(RowId id, Predicate<Stamp> isHidden) {
        Row row = rows.get(id);
        Set<Stamp> doers = new LinkedHashSet<>(0);
        for (Advert advert : row.adverts) {
            Stamp doer = doer(advert.gate, isHidden, advert.bornIn(), advert.entry.source());
            if (doer != null && twins(row, advert).noneMatch(twin -> twin.gate.visible())) {
                advert.gate = carriedBy(doer, advert.gate);
                doers.add(doer);
            }
        }
        for (int i = 0; i < row.news.size(); i++) {
            News item = row.news.get(i);
            Stamp doer = doer(item.gate(), isHidden, item.at().stamp());
            if (doer != null && twins(row, item).noneMatch(twin -> twin.gate().visible())) {
                row.news.set(i, item.behind(carriedBy(doer, item.gate())));
                doers.add(doer);
            }
        }
        if (!doers.isEmpty()) {
            rows.change(id);
        }
        return doers;
    }

    /** The reverse, for a recovering peer: what transactions that count as shown have brought opens with all the rest. */
    public void adopt(RowId id, Predicate<Stamp> isShown, Stamp supply) {
        Row row = rows.change(id);
        UnaryOperator<Gate> adopted =
                gate -> gate.visible() || gate.carrier().isRepair() || !isShown.test(gate.carrier())
                        ? gate
                        : new Gate(supply, gate.needs(), List.of(), gate.returned(), false);
        row.adverts.forEach(advert -> advert.gate = adopted.apply(advert.gate));
        row.news.replaceAll(item -> item.behind(adopted.apply(item.gate())));
    }

    /**
     * For a recovering peer, which lacks the old adverts that a repair would leave in place while it is stuck: the twins and their
     * histories count as supplied. Only what takes something back still needs the repair.
     */
    public void adoptTwins(RowId id, Stamp supply) {
        Row row = rows.change(id);
        UnaryOperator<Gate> adopted = gate -> !needsRepair(gate)
                ? gate
                : new Gate(
                        isSwap(gate.carrier()) ? supply : gate.carrier(),
                        gate.needs().stream().filter(need -> !isSwap(need)).toList(),
                        gate.edits(),
                        gate.returned(),
                        gate.visible(),
                        gate.crowded());
        row.adverts.stream()
                .filter(advert -> !isVoid(row, advert, Swaps::needsRepair))
                .forEach(twin -> twin.gate = adopted.apply(twin.gate));
        row.news.replaceAll(item -> takesBack(row, item) ? item : item.behind(adopted.apply(item.gate())));
    }

    /** The repairs without which a transaction would lack something in this row. */
    public Stream<Stamp> neededBy(Stamp transaction, RowId id) {
        Row row = rows.get(id);
        BiPredicate<Gate, Stamp> isItsShare = (gate, source) -> !gate.visible()
                && needsRepair(gate)
                && (gate.carrier().equals(transaction) || source.equals(transaction));
        Predicate<Gate> isEnough = gate -> gate.visible() || !needsRepair(gate);
        return Stream.concat(
                        row.adverts.stream()
                                .filter(advert -> isItsShare.test(advert.gate, advert.entry.source())
                                        && twins(row, advert).noneMatch(twin -> isEnough.test(twin.gate)))
                                .map(Advert::gate),
                        row.news.stream()
                                .filter(item ->
                                        isItsShare.test(item.gate(), item.at().stamp())
                                                && twins(row, item).noneMatch(twin -> isEnough.test(twin.gate())))
                                .map(News::gate))
                .flatMap(gate -> gate.needs().stream())
                .filter(Stamp::isRepair);
    }

    /**
     * Lets what only repeats something that shows open with the repair, whichever transaction has brought it. That one may stay
     * hidden while the repair takes back the old copy. Returns how to undo that.
     */
    public List<Runnable> freeTwins(RowId id) {
        Row row = rows.get(id);
        List<Runnable> undoing = new ArrayList<>(0);
        for (Advert advert : row.adverts) {
            if (needsRepairAndMore(advert.gate) && twins(row, advert).anyMatch(old -> isRepeatedBy(row, old, advert))) {
                rows.change(id);
                Gate bound = advert.gate;
                undoing.add(() -> advert.gate = bound);
                advert.gate = repairsOf(bound);
            }
        }
        for (int i = 0; i < row.news.size(); i++) {
            News item = row.news.get(i);
            if (needsRepairAndMore(item.gate())
                    && !item.at().equals(Time.FIRST)
                    && twins(row, item).anyMatch(old -> old.gate().visible())) {
                undoing.add(rows.change(id).putBehind(i, repairsOf(item.gate())));
            }
        }
        return undoing;
    }

    private static boolean isRepeatedBy(Row row, Advert old, Advert twin) {
        return old.gate.visible()
                && old.entry.agreesWith(twin.entry)
                && !old.bornIn().isBefore(twin.bornIn())
                && !row.end(old, Gate::visible).equals(Time.FIRST);
    }

    private static boolean needsRepairAndMore(Gate gate) {
        return !gate.visible() && needsRepair(gate) && !stamps(gate).allMatch(Stamp::isRepair);
    }

    private static Gate repairsOf(Gate gate) {
        List<Stamp> repairs = stamps(gate).filter(Swaps::isSwap).distinct().toList();
        return new Gate(repairs.getFirst(), repairs, List.of(), gate.returned(), false);
    }

    private static Stream<Stamp> stamps(Gate gate) {
        return Stream.concat(Stream.of(gate.carrier()), gate.needs().stream());
    }

    /** Whether only this repair is shut in the row, and the same entries live with it as without it. */
    public boolean changesNothing(Stamp repair, RowId id) {
        Row row = rows.get(id);
        return isSwap(repair)
                && rows.closedGates(id).allMatch(gate -> stamps(gate).allMatch(repair::equals))
                && living(row, Gate::visible).equals(living(row, _ -> true));
    }

    private static Set<Entry> living(Row row, Predicate<Gate> counts) {
        return row.adverts.stream()
                .filter(advert -> counts.test(advert.gate) && lives(row, advert, counts))
                .map(Advert::entry)
                .collect(Collectors.toSet());
    }

    /** Whether a repair has yet to end something in this row, and does not just add to it. */
    public boolean isSwapping(RowId id) {
        return rows.get(id).news.stream().anyMatch(item -> !item.gate().visible() && needsRepair(item.gate()));
    }

    public boolean isUnopened(RowId id) {
        return rows.closedGates(id).anyMatch(Swaps::needsRepair);
    }

    /** Whether opening would take back an advert whose twin has not come, or show a twin whose end has not. */
    public boolean isHalfDone(RowId id, Predicate<Gate> mayOpen) {
        if (!isUnopened(id)) {
            return false;
        }
        Row row = rows.get(id);
        Predicate<Gate> after = gate -> gate.visible() || mayOpen.test(gate);
        // What a rebuild has brought back was there before, although it is not open yet.
        Predicate<Gate> before =
                gate -> gate.visible() || (gate.carrier().clock() == 0 && !needsRepair(gate) && mayOpen.test(gate));
        return row.adverts.stream()
                .anyMatch(old -> wouldVanish(row, old, before, after) || wouldReturn(row, old, before, after));
    }

    private static boolean wouldVanish(Row row, Advert old, Predicate<Gate> before, Predicate<Gate> after) {
        // A twin by another route may have ended long ago. An end that a transaction brings now is no flicker.
        Predicate<Gate> isHistory = gate -> gate.visible() || (gate.carrier().isRepair() && after.test(gate));
        // While the swap passes through a peer, that may end its old pass at any time, and under any transaction.
        boolean isTakenBack =
                row.end(old, after).equals(Time.FIRST) || isVoid(row, old, isHistory.or(after.and(Swaps::needsRepair)));
        boolean goes = before.test(old.gate)
                ? isTakenBack || !lives(row, old, isHistory)
                : isTakenBack && !old.gate.carrier().isRepair();
        return goes
                && lives(row, old, before)
                && twins(row, old)
                        .filter(twin -> !before.test(old.gate) || after.test(twin.gate))
                        // One that takes over with a hidden transaction is no support yet.
                        .filter(twin ->
                                !old.bornIn().isBefore(twin.bornIn()) || after.test(Gate.of(twin.bornIn(), List.of())))
                        .noneMatch(twin -> isAsGood(twin.entry, old.entry) && lives(row, twin, isHistory));
    }

    private static boolean wouldReturn(Row row, Advert old, Predicate<Gate> before, Predicate<Gate> after) {
        Time end = row.end(old, before);
        return !end.equals(Time.NEVER)
                && before.test(old.gate)
                && twins(row, old)
                        .anyMatch(twin -> !twin.gate.visible()
                                && needsRepair(twin.gate)
                                && after.test(twin.gate)
                                && !end.stamp().isBefore(twin.bornIn())
                                && lives(row, twin, after))
                && twins(row, old).noneMatch(twin -> before.test(twin.gate) && lives(row, twin, before));
    }

    private static boolean takesBack(Row row, News item) {
        return item.at().equals(Time.FIRST)
                || row.adverts.stream()
                        .anyMatch(advert -> advert.restsOn(item.token())
                                && !advert.bornIn().isBefore(item.at().stamp()));
    }

    /** Whether it does not outlast the transaction in which it was born. */
    private static boolean isVoid(Row row, Advert advert, Predicate<Gate> counts) {
        return !advert.bornIn().isBefore(row.end(advert, counts).stamp());
    }

    private static boolean lives(Row row, Advert advert, Predicate<Gate> counts) {
        return row.end(advert, counts).equals(Time.NEVER);
    }

    /** The twins that would live on although a transaction ends their entry, if only these other gates open with it. */
    public Stream<Survivor> survivors(Stamp transaction, RowId id, Predicate<Gate> mayOpen) {
        Row row = rows.get(id);
        Predicate<Gate> isIts = gate -> gate.carrier().equals(transaction);
        Predicate<Gate> after = gate -> gate.visible() || isIts.test(gate) || mayOpen.test(gate);
        return row.adverts.stream()
                .filter(advert -> row.end(advert, isIts).stamp().equals(transaction))
                .filter(advert -> row.adverts.stream().noneMatch(later -> replaces(later, advert)))
                .flatMap(advert -> twins(row, advert))
                .filter(twin -> lives(row, twin, after))
                .map(twin -> new Survivor(
                        twin.route,
                        row.news.stream()
                                .filter(item -> item.at().equals(Time.FIRST) && twin.restsOn(item.token()))
                                .flatMap(item -> item.gate().needs().stream())
                                .toList()));
    }

    /** A correction's route brings the same source with placeholders in other cells, and an echo brings it rounded. */
    private static boolean isAsGood(Entry twin, Entry old) {
        return twin.agreesWith(old)
                || !old.value().isReal()
                || (twin.value().isReal() && twin.kind() == old.kind() && twin.conversions() <= old.conversions());
    }

    private static boolean replaces(Advert later, Advert earlier) {
        return Policy.contest(later.entry, earlier.entry) == 0
                && later.entry.kind() == Entry.Kind.VALUE
                && later.entry.value().isReal()
                && earlier.entry.source().isBefore(later.entry.source());
    }

    private static @Nullable Stamp doer(Gate gate, Predicate<Stamp> isHidden, Stamp... candidates) {
        return gate.visible() || !isResent(gate)
                ? null
                : Stream.of(candidates)
                        .filter(stamp ->
                                gate.carrier().isRepair() || gate.carrier().isBefore(stamp))
                        .filter(stamp -> !stamp.isRepair() && isHidden.test(stamp))
                        .findFirst()
                        .orElse(null);
    }

    private static Gate carriedBy(Stamp transaction, Gate gate) {
        List<Stamp> needs = new ArrayList<>(gate.needs());
        needs.remove(gate.carrier());
        if (gate.carrier().isRepair()) {
            needs.add(gate.carrier());
        }
        return new Gate(transaction, needs, List.of(), gate.returned(), false);
    }

    /** An advert is its own twin. The value may differ, since a mapping may have changed. */
    private static Stream<Advert> twins(Row row, Advert advert) {
        return row.adverts.stream()
                .filter(other -> other.entry.source().equals(advert.entry.source())
                        && Policy.contest(other.entry, advert.entry) == 0);
    }

    private static Stream<News> twins(Row row, News item) {
        return row.news.stream()
                .filter(other -> other.at().stamp().equals(item.at().stamp()));
    }
}

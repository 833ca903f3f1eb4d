package org.crosswalk.admission;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.NewColumns;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;

/**
 * Decides from scratch what to hold, around some rows. First every fault holds whom it blames, all at once, until there
 * is none. Then each held unit appeals, in order of standing, and only own edits may displace others. The result depends on the histories alone.
 */
final class Trial {
    /** What every trial works with. */
    record Court(Exchange.Parts parts, Tables tables, Touched touched, NewColumns newColumns) {
        Policy policy() {
            return parts.policy();
        }
    }

    final Scene scene;
    private final Court court;
    private final NavigableMap<Unit, Fault> held = new TreeMap<>();
    /** Every unit that was ever blamed, with the rows of the faults that it had a part in. */
    private final Map<Unit, Set<RowId>> accused = new TreeMap<>();

    private final Map<Stamp, NavigableMap<Stamp, Set<RowId>>> touched = new HashMap<>();
    private final Set<RowId> borrowers = new LinkedHashSet<>();

    @SuppressWarnings("NullAway") // The scene calls back only once the trial is complete.
    Trial(Court court, Histories histories) {
        this.court = court;
        scene = new Scene(histories, this::isHeld);
    }

    /** Returns each row that it has looked at, as that is to show. */
    Map<RowId, View> run(Set<RowId> rows) {
        holdBlamed(inspect(rows), UnaryOperator.identity());
        boolean hasLifted = !held.isEmpty();
        while (hasLifted) {
            hasLifted = false;
            for (Unit unit : byStanding()) {
                hasLifted |= appeal(unit);
            }
        }
        rows.forEach(row -> scene.actor(row).isAtStake = true);
        accused.keySet().forEach(unit -> rowsOf(unit.stamp()).forEach(row -> scene.actor(row).isAtStake = true));
        Map<RowId, View> lent = new Inspector(scene, court.policy(), borrowers).lent();
        Map<RowId, View> views = new LinkedHashMap<>();
        scene.actors().forEach((row, actor) -> views.put(row, lent.getOrDefault(row, actor.view)));
        return views;
    }

    Map<Unit, Fault> held() {
        return held;
    }

    Map<Unit, Set<RowId>> accused() {
        return accused;
    }

    Set<RowId> borrowers() {
        return borrowers;
    }

    /** The rows of a transaction, by transaction, and under strict order those of all that are held with it. */
    NavigableMap<Stamp, Set<RowId>> touchedBy(Stamp stamp) {
        return touched.computeIfAbsent(
                stamp, _ -> court.touched().from(stamp, court.policy().isStrict(stamp)));
    }

    Set<RowId> rowsOf(Stamp stamp) {
        Set<RowId> rows = new LinkedHashSet<>();
        for (Set<RowId> some : touchedBy(stamp).values()) {
            scene.histories.addAffected(some, rows);
            // Its spells in aliases count too, even in one that no row resolves by, so their past has to be thawed.
            some.forEach(scene.histories::of);
        }
        return rows;
    }

    boolean isHeld(Unit unit) {
        return !held.isEmpty() && (held.containsKey(unit) || isBehindHold(unit));
    }

    private boolean isBehindHold(Unit unit) {
        return court.policy().isStrict(unit.stamp())
                && held.headMap(unit).keySet().stream()
                        .anyMatch(
                                other -> other.stamp().origin() == unit.stamp().origin());
    }

    private List<Unit> byStanding() {
        List<Unit> units = new ArrayList<>(held.keySet());
        units.sort(Comparator.<Unit>comparingInt(unit -> Inspector.closeness(court.policy(), unit))
                .thenComparingLong(unit -> -(long) court.policy().rank(unit.stamp())));
        return units;
    }

    private boolean appeal(Unit unit) {
        if (isBehindHold(unit)) {
            return false;
        }
        Set<RowId> rows = rowsOf(unit.stamp());
        held.remove(unit);
        List<Fault> faults = inspect(rows);
        if (faults.isEmpty()) {
            return true;
        }
        accuse(unit, faults);
        Fault fault = faults.stream()
                .min(Comparator.comparing(each -> each.violation().reason()))
                .orElseThrow();
        if (unit.isDirect() && displaces(unit, faults, rows)) {
            return true;
        }
        held.put(unit, fault);
        scene.refresh(rows);
        return false;
    }

    /** An own edit has been acknowledged, so it shows if holding anything but other own edits makes room for it. */
    private boolean displaces(Unit unit, List<Fault> faults, Set<RowId> rows) {
        Set<Unit> before = new HashSet<>(held.keySet());
        // What it derives was hidden with its edits, so that may never have been blamed itself.
        Unit derived = new Unit(unit.stamp(), false);
        List<Fault> left = holdBlamed(faults, blamed -> blamed.isDirect() ? derived : blamed);
        if (!left.isEmpty()) {
            accuse(unit, left);
            for (Unit displaced : List.copyOf(Sets.difference(held.keySet(), before))) {
                held.remove(displaced);
                rows.addAll(rowsOf(displaced.stamp()));
            }
        }
        return left.isEmpty();
    }

    /** Holds whom the faults blame, or the unit that stands in for them, until that holds no more. Returns the faults that are left. */
    private List<Fault> holdBlamed(List<Fault> first, UnaryOperator<Unit> standIn) {
        List<Fault> faults = first;
        while (!faults.isEmpty()) {
            int count = held.size();
            Set<RowId> changed = new LinkedHashSet<>();
            for (Fault fault : faults) {
                Unit unit = standIn.apply(fault.blamed());
                changed.addAll(fault.involved());
                accuse(unit, List.of(fault));
                if (held.putIfAbsent(unit, fault) == null) {
                    changed.addAll(rowsOf(unit.stamp()));
                }
            }
            if (held.size() == count) {
                break;
            }
            faults = inspect(changed);
        }
        return faults;
    }

    private void accuse(Unit unit, List<Fault> faults) {
        Set<RowId> involved = accused.computeIfAbsent(unit, _ -> new LinkedHashSet<>());
        faults.forEach(fault -> involved.addAll(fault.involved()));
    }

    /** A loan depends on much, so every row that has ever needed one is inspected each time. */
    private List<Fault> inspect(Collection<RowId> changed) {
        scene.refresh(changed);
        Collection<RowId> rows = changed;
        if (!borrowers.isEmpty()) {
            rows = new LinkedHashSet<>(rows);
            rows.addAll(borrowers);
        }
        Inspector inspector = new Inspector(scene, court.policy(), rows);
        borrowers.addAll(inspector.borrowers());
        return inspector.faults();
    }
}

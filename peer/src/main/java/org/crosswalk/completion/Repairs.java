package org.crosswalk.completion;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Gate;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Swaps;
import org.crosswalk.plan.Catalogue;
import org.jspecify.annotations.Nullable;

/**
 * Decides when repairs show. One that is stuck on its way here is not held as a whole, or one absent peer would stop all edits
 * of old rows. It shows row by row wherever its swap is complete, and only transactions on the other rows wait.
 */
final class Repairs {
    private final Catalogue catalogue;
    private final Swaps swaps;
    private final Gates gates;
    private final Formalities formalities;

    /** Those that have come and are not yet judged. */
    private final Set<Stamp> pending = new HashSet<>();

    /** One for each open claim on a repair that may come here. */
    private final Multiset<Reach.Cut> cuts = HashMultiset.create();

    /** The repairs that have rows left, and the transactions that wait. */
    private final Set<Stamp> postponed = new LinkedHashSet<>();

    Repairs(Exchange.Parts parts, Gates gates) {
        this.gates = gates;
        catalogue = parts.catalogue();
        swaps = new Swaps(parts.rows());
        formalities = new Formalities(parts.batch());
    }

    Set<Stamp> attribute(RowId row, Predicate<Stamp> isHidden) {
        return swaps.attribute(row, isHidden);
    }

    Formalities formalities() {
        return formalities;
    }

    /** Takes the {@link Formalities} out of the rows in which more of a repair has come. */
    void sort(Stamp repair, Set<RowId> rows) {
        rows.removeIf(row -> {
            boolean isFormality = swaps.changesNothing(repair, row);
            if (isFormality) {
                formalities.add(repair, row);
            } else {
                formalities.remove(repair, row);
            }
            return isFormality;
        });
    }

    void expect(Stamp repair) {
        pending.add(repair);
    }

    void claimed(Claim claim) {
        cuts.add(Reach.Cut.of(claim));
    }

    /** Returns what must be judged again. */
    List<Stamp> closed(Claim claim) {
        Reach.Cut cut = Reach.Cut.of(claim);
        return cuts.remove(cut, 1) == 1 ? release(_ -> true) : List.of();
    }

    /** Notes that a repair has had its turn, and returns the transactions that must be judged again. */
    List<Stamp> judged(Stamp repair) {
        pending.remove(repair);
        return release(stamp -> !stamp.isRepair());
    }

    /** Those rows of a repair to look at again. Which of them stay shut is known only once all that is due has opened. */
    List<RowId> postpone(Stamp repair, Collection<RowId> rows) {
        List<RowId> left = cuts.isEmpty()
                ? List.of()
                : rows.stream().filter(swaps::isUnopened).toList();
        if (!left.isEmpty()) {
            postponed.add(repair);
        }
        return left;
    }

    boolean isAnyStuck() {
        return !cuts.isEmpty();
    }

    /** Why a transaction must wait for a repair, or null. */
    @Nullable
    String delay(Stamp transaction, Collection<RowId> rows) {
        if (pending.isEmpty() && cuts.isEmpty()) {
            return null;
        }
        for (RowId row : rows) {
            String reason = delay(transaction, row);
            if (reason != null) {
                postponed.add(transaction);
                return reason;
            }
        }
        return null;
    }

    private @Nullable String delay(Stamp transaction, RowId row) {
        List<Swaps.Survivor> survivors =
                swaps.survivors(transaction, row, gates::mayOpen).toList();
        for (Reach.Cut cut : cuts.elementSet()) {
            if (survivors.stream().anyMatch(survivor -> crosses(survivor.route(), cut))) {
                return stuckAt(cut);
            }
        }
        // It may be waiting now, but the row is judged as it would be opened.
        Predicate<Gate> opensWithIt = gate -> Stream.concat(Stream.of(gate.carrier()), gate.needs().stream())
                .allMatch(need -> need.equals(transaction) || gates.isShown(need, gate));
        if (isAnyStuck() && swaps.isHalfDone(row, opensWithIt)) {
            return stuckAt(cuts.iterator().next());
        }
        return Stream.concat(
                        swaps.neededBy(transaction, row),
                        survivors.stream().flatMap(survivor -> survivor.retractedBy().stream()))
                .filter(pending::contains)
                .findAny()
                .map(repair -> "a part of it comes again from " + catalogue.peer(repair.origin()))
                .orElse(null);
    }

    private String stuckAt(Reach.Cut cut) {
        return "a row that it changes is being sent again, and is waiting to get from %s to %s"
                .formatted(catalogue.peer(cut.sender()), catalogue.peer(cut.addressee()));
    }

    private boolean crosses(List<Integer> route, Reach.Cut cut) {
        return route.stream().map(catalogue::mapping).map(Reach.Cut::of).anyMatch(cut::equals);
    }

    private List<Stamp> release(Predicate<Stamp> isDue) {
        List<Stamp> due = new ArrayList<>(postponed.stream().filter(isDue).toList());
        due.forEach(postponed::remove);
        return due;
    }
}

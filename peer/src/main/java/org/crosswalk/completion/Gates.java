package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.crosswalk.admission.Screening;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Gate;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Rows;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Swaps;

/** Opens in some rows the gates whose transactions are all shown here. This changes only the rows and their batch. */
public final class Gates {
    /**
     * What admission is to look at.
     *
     * @param rows those whose history has grown, and the transactions that this is due to
     * @param released the transactions that had waited
     * @param closed what has stayed behind its gate in the rows that were tried
     * @param tried the rows of the transactions that now show, changed or not
     */
    public record Opening(
            Map<RowId, Rows.Opened> rows, List<Stamp> released, Set<Exchange.Arrival> closed, Set<RowId> tried) {
        Opening() {
            this(new LinkedHashMap<>(), new ArrayList<>(), new LinkedHashSet<>(), new LinkedHashSet<>());
        }
    }

    private final Exchange.Parts parts;
    private final Waiting waiting;
    private final Docket docket;
    private final Parcels parcels;
    private final Parking parking;
    private final Swaps swaps;
    private final Predicate<Stamp> isUnjudged;
    private final BooleanSupplier isRepairStuck;

    /** {@code isUnjudged} tells what the {@link Gatekeeper} has yet to judge. */
    Gates(Exchange.Parts parts, Waiting waiting, Predicate<Stamp> isUnjudged, BooleanSupplier isRepairStuck) {
        this.isRepairStuck = isRepairStuck;
        parcels = new Parcels(parts.batch());
        parking = new Parking(parts.batch());
        swaps = new Swaps(parts.rows());
        this.parts = parts;
        this.waiting = waiting;
        this.isUnjudged = isUnjudged;
        docket = new Docket(parts.batch(), waiting);
    }

    public Docket docket() {
        return docket;
    }

    public boolean isWaiting(Stamp transaction) {
        return waiting.has(transaction)
                || (docket.hides(transaction) && !parts.policy().isOwn(transaction));
    }

    /** Opens what an own transaction has brought, as far as that needs no other. */
    public Opening openOwn(Stamp transaction, Set<Exchange.Arrival> arrivals) {
        Opening opening = new Opening();
        arrivals.forEach(arrival -> open(arrival.row(), transaction, opening));
        opening.closed().retainAll(arrivals);
        return opening;
    }

    /**
     * Opens what is cleared, and whatever may by now be opened of what an earlier opening has left closed. What cannot show
     * without something that waits is parked instead.
     */
    public Opening open(List<Cleared> cleared, Set<Exchange.Arrival> left, Screening screening) {
        Map<Stamp, Cleared> opened = new LinkedHashMap<>();
        for (Cleared each : cleared) {
            if (waiting.has(each.transaction())) {
                // What came of it earlier has been parked since.
                parcels.add(each.transaction(), each.rows(), List.of());
            } else {
                opened.merge(each.transaction(), each, Cleared::with);
            }
        }
        Opening opening = open(opened, left);
        while (isScreening() && park(opened, opening, screening)) {
            opening = open(opened, left);
        }
        return opening;
    }

    /** Drops what it has in memory of its batch. */
    public void forget() {
        waiting.forget();
        docket.forget();
    }

    /** An outage lasts, for admission, until what it has parked has had its last turn. */
    public boolean isScreening() {
        return isInOutage() || !parking.isEmpty();
    }

    boolean isInOutage() {
        return waiting.count() > parking.waiting() || Obstacles.areAny(parts.batch()) || docket.keepsAnyWaiting();
    }

    boolean isShown(Stamp transaction, Gate gate) {
        return (parts.policy().isOwn(transaction) && !gate.returned())
                || (isJudged(transaction) && !waiting.has(transaction) && !docket.hides(transaction));
    }

    boolean mayOpen(Gate gate) {
        return isShown(gate.carrier(), gate)
                && gate.needs().stream().allMatch(need -> isShown(need, gate) || (gate.crowded() && isJudged(need)));
    }

    private boolean isJudged(Stamp transaction) {
        return parts.seals().has(transaction) && !isUnjudged.test(transaction);
    }

    /** Whether a stuck repair has brought only a part of its swap in this row. */
    boolean isHalfDone(RowId row) {
        return isRepairStuck.getAsBoolean() && swaps.isHalfDone(row, this::mayOpen);
    }

    private Opening open(Map<Stamp, Cleared> cleared, Set<Exchange.Arrival> left) {
        Opening opening = new Opening();
        cleared.forEach((transaction, each) -> {
            each.rows().forEach(row -> open(row, transaction, opening));
            opening.released().addAll(each.hasWaited() ? List.of(transaction) : List.of());
            opening.tried().addAll(each.rows());
        });
        left.stream()
                .filter(arrival -> mayOpen(arrival.gate()))
                .forEach(arrival -> open(arrival.row(), arrival.gate().carrier(), opening));
        return opening;
    }

    /** Takes out of the step what cannot show without something that waits. If there is any, all gates are closed again. */
    private boolean park(Map<Stamp, Cleared> cleared, Opening opening, Screening screening) {
        Map<Stamp, Screening.Objection> objections = screening.objections(
                Maps.transformValues(cleared, Cleared::rows),
                opening.rows(),
                opening.released(),
                stamp -> requireNonNull(cleared.get(stamp)).isLate());
        // Under strict order, later transactions would wait behind it as if for a peer.
        objections
                .keySet()
                .removeIf(stamp -> (!stamp.isRepair() && parts.policy().isStrict(stamp))
                        || !requireNonNull(cleared.get(stamp)).mayPark());
        if (objections.isEmpty()) {
            return false;
        }
        opening.rows().values().forEach(row -> row.closing().forEach(Runnable::run));
        objections.forEach((transaction, objection) -> {
            if (transaction.isRepair()) {
                cleared.put(transaction, putOff(requireNonNull(cleared.get(transaction)), objection.involved()));
                return;
            }
            Cleared parked = requireNonNull(cleared.remove(transaction));
            boolean isLate = parked.isLate() || parts.policy().isOwn(transaction);
            parcels.add(transaction, parked.rows(), List.of());
            parking.remove(transaction);
            parking.add(transaction, !isLate, objection.involved());
            if (!isLate) {
                waiting.add(transaction, objection.code(), objection.message(), objection.row());
            }
        });
        return true;
    }

    /** Returns a repair without those of these rows in which it swaps. They stay as they are until the outage is over. */
    private Cleared putOff(Cleared repair, Set<RowId> involved) {
        List<RowId> swapping = involved.stream()
                .filter(repair.rows()::contains)
                .filter(swaps::isSwapping)
                .toList();
        if (!swapping.isEmpty()) {
            tryAgainLater(swapping);
        }
        return repair.without(swapping);
    }

    private void tryAgainLater(List<RowId> rows) {
        Stamp later = Stamp.sealedRepair(parts.policy().self());
        parcels.add(later, rows, List.of());
        parking.withhold(later);
    }

    /** A gate that needs nothing but its carrier and repairs is opened with that carrier, even if it has come late. */
    private boolean isWithheld(Gate gate) {
        Stamp carrier = gate.carrier();
        return (gate.returned() || !parts.policy().isOwn(carrier))
                && (parking.has(carrier) || docket.hasLate(carrier))
                && gate.needs().stream().allMatch(need -> need.equals(carrier) || need.isRepair());
    }

    private void open(RowId row, Stamp transaction, Opening opening) {
        List<Runnable> binding = swaps.freeTwins(row);
        boolean isHalfDone = isHalfDone(row);
        if (isHalfDone && !transaction.isRepair()) {
            // No repair may have anything more for this row.
            tryAgainLater(List.of(row));
        }
        Rows.Opened more = parts.rows().open(row, gate -> {
            if (!gate.carrier().equals(transaction) && isWithheld(gate)) {
                return false;
            }
            boolean opens = !(isHalfDone && Swaps.needsRepair(gate)) && mayOpen(gate);
            if (!opens) {
                opening.closed().add(new Exchange.Arrival(row, gate));
            }
            return opens;
        });
        if (!more.carriers().isEmpty()) {
            more.carriers().add(transaction);
        }
        // The old copy of a twin may show only by this opening, which may yet be taken back.
        more.closing().addAll(binding);
        if (!more.closing().isEmpty()) {
            opening.rows().merge(row, more, Rows.Opened::with);
        }
    }
}

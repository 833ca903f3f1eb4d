package org.crosswalk.completion;

import com.google.common.base.Suppliers;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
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
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Renewals;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Seals;
import org.crosswalk.exchange.Sightings;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Swaps;
import org.crosswalk.plan.Ways;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** Clears a transaction to be shown once it is sealed, in its origin's order, unless a part that may come here is stuck. */
public final class Gatekeeper {
    /** A transaction that has something behind its gate, or a claim on it, and has yet to be judged. */
    private static final class Pending {
        final List<Long> parcels = new ArrayList<>(2);

        @Nullable
        Link cameBy;

        long lastNewsMs;
        boolean isListed;
        /** It has been shown, and is pending only because more of it has come late. */
        boolean isLate;
    }

    /** A repair does not say which edits of a transaction it brings, so this stands for none in particular. */
    private static final List<Long> SOME_EDIT = List.of(0L);

    private static final int ROWS_PER_STEP = 5_000;
    /** After this long without its seal or any more of it, a transaction is listed as held. */
    private static final long OVERDUE_MS = 8_000;

    private final String self;
    private final Exchange.Parts parts;
    private final Parcels parcels;
    private final Obstacles obstacles;
    private final Sequels sequels;
    private final Waiting waiting;
    private final Parking parking;
    private final Reviews reviews;
    private final Gates gates;
    private final Map<Integer, NavigableMap<Stamp, Pending>> pending = new HashMap<>();
    /** The first pending transaction of each origin, if it is sealed. Repairs go first, since they may bring parts of others. */
    private final TreeSet<Stamp> due = new TreeSet<>(
            Comparator.comparing((Stamp stamp) -> !stamp.isRepair()).thenComparing(stamp -> stamp));

    /** The seals that are stored. They go no further than what has been judged, so a restart can tell what that is. */
    private final Seals judged = new Seals();

    private final Repairs repairs;
    private final Crowds crowds;
    private final Lull lull = new Lull();

    /** For each neighbour, the transactions that would not wait if it fell silent. */
    private final SetMultimap<Integer, Stamp> awaitingBacklog = LinkedHashMultimap.create();

    private final Set<Stamp> unparkedForGood = new LinkedHashSet<>();
    private IntPredicate isTalking = _ -> true;
    private final List<Stamp> excused = new ArrayList<>();

    private boolean isPaused;
    private long nowMs;

    public Gatekeeper(String self, Exchange.Parts parts, Sightings sightings, Waiting waiting) {
        parking = new Parking(parts.batch());
        this.self = self;
        this.parts = parts;
        this.waiting = waiting;
        parcels = new Parcels(parts.batch());
        reviews = new Reviews(parking, parcels);
        gates = new Gates(parts, waiting, this::isUnjudged, this::isRepairStuck);
        crowds = new Crowds(parts.seals());
        repairs = new Repairs(parts, gates);
        // A network without an outage never needs them.
        Supplier<Ways> ways = Suppliers.memoize(() -> new Ways(parts.catalogue(), self));
        obstacles = new Obstacles(
                parts.batch(),
                parts.rows(),
                new Reach(parts.catalogue(), ways),
                new Prospects(parts.catalogue(), ways, sightings),
                parts.policy()::isOwn);
        sequels = new Sequels(parts, waiting, obstacles);
        parts.batch().forEach(Space.SEAL.key(), (_, value) -> judged.advance(Stamp.read(new Decoder(value))));
        judged.all().forEach(parts.seals()::advance);
        parcels.forEach((transaction, serial) -> pend(transaction).parcels.add(serial));
        Set<Stamp> claimed = new LinkedHashSet<>();
        obstacles.forEachTransaction(claimed::add);
        claimed.forEach(carrier -> obstacles.of(carrier).forEach(this::note));
    }

    /** Notes what an own transaction has put behind other gates. */
    public void commit(Stamp transaction, Set<Exchange.Arrival> arrivals) {
        arrive(transaction, arrivals, List.of(), List.of(), null);
    }

    public Gates gates() {
        return gates;
    }

    /** Notes what is pending now, and returns how to make gates that go by that, for a branch of the store. */
    public BiFunction<Exchange.Parts, Waiting, Gates> freeze() {
        Set<Stamp> all = new HashSet<>();
        pending.values()
                .forEach(ofOrigin ->
                        ofOrigin.keySet().stream().filter(this::isUnjudged).forEach(all::add));
        boolean isRepairStuck = isRepairStuck();
        return (branch, waitingThere) -> new Gates(branch, waitingThere, all::contains, () -> isRepairStuck);
    }

    /** Judges the transactions that are due, the oldest first, until that makes a large step. */
    public List<Cleared> next() {
        if (due.isEmpty() && !isPaused) {
            postpone(repairs.formalities().take(this::hasBeenShown));
        }
        List<Cleared> cleared = new ArrayList<>();
        boolean isCrowd = false;
        for (int rows = 0; !due.isEmpty() && (rows < ROWS_PER_STEP || isCrowd || !unparkedForGood.isEmpty()); ) {
            Stamp transaction = due.removeFirst();
            isCrowd |= crowds.judged(transaction);
            boolean hasWaited = waiting.has(transaction);
            boolean wasParked = parking.remove(transaction);
            boolean isLate = hasBeenShown(transaction);
            boolean mayPark = !unparkedForGood.remove(transaction);
            Set<RowId> behind = judge(transaction, hasWaited || wasParked);
            rows += behind == null ? 1 : behind.size() + 1;
            if (behind != null) {
                cleared.add(new Cleared(transaction, behind, hasWaited, isLate, mayPark));
                changed(wasParked ? Set.of() : behind);
            } else if (!waiting.has(transaction)) {
                parking.withhold(transaction);
            }
            sealed(transaction.origin());
        }
        return cleared;
    }

    /** Gives what is parked on these rows another turn. */
    public void changed(Collection<RowId> rows) {
        if (!parking.isEmpty()) {
            rows.forEach(row -> parking.watching(row).forEach(this::pend));
        }
    }

    /** Has some of what is parked shown in one step, as far as it can be, if {@linkplain Reviews it is time} and nothing else is due. */
    public void review(Consumer<List<Cleared>> show) {
        if (due.isEmpty() && !isPaused) {
            reviews.take(nowMs).forEach(this::pend);
            if (!due.isEmpty()) {
                show.accept(next());
                reviews.end();
            }
        }
    }

    /** Gives all that is parked a last turn together, if nothing is left to wait for: it may need each other. */
    public void unpark() {
        if (due.isEmpty() && !gates.isInOutage()) {
            unparkedForGood.addAll(parking.all());
            unparkedForGood.forEach(this::pend);
        }
    }

    /** Judges all that waits again, since a change of definition may have removed what it waited for. */
    public void reconsider() {
        waiting.all().forEach(this::pend);
        // These were listed for want of a seal that can no longer come.
        pending.values().stream()
                .flatMap(ofOrigin -> ofOrigin.keySet().stream())
                .filter(transaction -> hasBeenShown(transaction) && !judged.has(transaction))
                .forEach(waiting::unlist);
    }

    /** A peer that is gathering lacks the scouts that tell which stuck rows may come here, so it judges nothing. */
    public void setPaused(boolean paused) {
        isPaused = paused;
        due.clear();
        pending.keySet().forEach(this::sealed);
    }

    /** What has been shown in spite of open claims since the last call. See {@link Excuses}. */
    public List<Stamp> takeExcused() {
        List<Stamp> taken = List.copyOf(excused);
        excused.clear();
        return taken;
    }

    /** Notes that a transaction had been shown before this peer lost its disk. */
    public void excuse(Stamp transaction) {
        if (isUnjudged(transaction)) {
            pend(transaction).isLate = true;
            waiting.remove(transaction);
        }
    }

    /** Has rows that a stuck repair keeps shut opened once it is complete. */
    public void postpone(Collection<RowId> rows) {
        if (!rows.isEmpty()) {
            Stamp repair = Stamp.sealedRepair(parts.policy().self());
            pend(repair).parcels.add(parcels.add(repair, rows, List.of()));
        }
    }

    /** Whether nothing is stuck, or of what came before a stamp nothing has lately come free. To be asked until it is so. */
    public boolean hasCaughtUp(Stamp before) {
        return lull.hasCome(before, gates.isInOutage(), nowMs);
    }

    public boolean hasDue() {
        return !due.isEmpty();
    }

    /** Whether a seal is awaited that is not yet overdue, or something else that only time brings. */
    boolean isExpecting() {
        return !awaitingBacklog.isEmpty()
                || reviews.isWanted()
                || crowds.keepsAnyBack()
                || lull.isAwaited()
                || repairs.formalities().areAnyOf(this::hasBeenShown)
                || pending.values().stream()
                        .anyMatch(ofOrigin -> !ofOrigin.lastEntry().getValue().isListed);
    }

    void arrive(
            Stamp carrier,
            Set<Exchange.Arrival> arrivals,
            Collection<Long> edits,
            List<Claim> sequels,
            @Nullable Link link) {
        Map<Stamp, Set<RowId>> rows = new LinkedHashMap<>();
        if (!parts.policy().isOwn(carrier)) {
            rows.put(carrier, new LinkedHashSet<>());
        }
        Set<Stamp> doers = new HashSet<>(0);
        arrivals.stream()
                .filter(arrival -> Swaps.isResent(arrival.gate()))
                .map(Exchange.Arrival::row)
                .distinct()
                .forEach(row -> repairs.attribute(
                                row, doer -> isHidden(doer) || gates.docket().hides(doer))
                        .forEach(doer -> {
                            doers.add(doer);
                            rows.computeIfAbsent(doer, _ -> new LinkedHashSet<>())
                                    .add(row);
                        }));
        for (Exchange.Arrival arrival : arrivals) {
            if (arrival.gate().crowded() && isHidden(arrival.gate().carrier())) {
                crowds.note(Meeting.of(arrival.gate()), nowMs);
            }
            for (Stamp need : arrival.gate().needs()) {
                if ((link == null || !need.equals(carrier)) && !gates.isShown(need, arrival.gate())) {
                    rows.computeIfAbsent(need, _ -> new LinkedHashSet<>()).add(arrival.row());
                }
            }
            if (link != null) {
                rows.computeIfAbsent(carrier, _ -> new LinkedHashSet<>()).add(arrival.row());
            }
        }
        if (link != null && gates.isInOutage()) {
            arrivals.forEach(arrival -> hiddenAuthors(arrival.row())
                    .forEach(source -> rows.computeIfAbsent(source, _ -> new LinkedHashSet<>())
                            .add(arrival.row())));
        }
        rows.forEach((transaction, behind) -> {
            if (transaction.isRepair()) {
                repairs.sort(transaction, behind);
            }
            long serial = parcels.add(
                    transaction,
                    behind,
                    transaction.equals(carrier) ? edits : doers.contains(transaction) ? SOME_EDIT : List.of(),
                    transaction.equals(carrier) ? sequels : List.of());
            // More may be right behind this, so what has been judged is judged again only when a claim is closed.
            if (transaction.isRepair()
                    || (hasBeenShown(transaction) ? obstacles.of(transaction).isEmpty() : !waiting.has(transaction))) {
                Pending entry = pend(transaction);
                entry.parcels.add(serial);
                entry.cameBy = transaction.equals(carrier) ? link : entry.cameBy;
            } else if (!waiting.has(transaction) && !behind.isEmpty()) {
                parking.withhold(transaction);
            }
        });
        if (carrier.isRepair()) {
            noteAllThatIsShown();
        }
    }

    /** A message that comes late can bring what another transaction has done, and no gate names one that is sealed. */
    private Stream<Stamp> hiddenAuthors(RowId row) {
        return Renewals.authorsOfHidden(parts.rows().get(row))
                .filter(source -> !source.isRepair() && parts.seals().has(source) && isHidden(source));
    }

    /** A newcomer may be sealed already: what was stuck of it can meet the backlog of the peer that returns. */
    void met(Meeting meeting) {
        if (!meeting.crowd().stream().allMatch(parts.seals()::has)) {
            crowds.note(meeting, nowMs);
        }
    }

    Meetings meetings() {
        return crowds.meetings();
    }

    /** A transaction that has been shown stays shown, whatever is claimed afterwards. */
    void claimed(Claim claim) {
        Stamp carrier = claim.carrier();
        boolean matters = carrier.isRepair()
                || ((!hasBeenShown(carrier) || !obstacles.of(carrier).isEmpty())
                        && !parts.policy().distrusts(self, carrier));
        if (matters && obstacles.add(claim)) {
            note(claim);
        }
    }

    private void note(Claim open) {
        if (open.carrier().isRepair()) {
            repairs.claimed(open);
        } else if (!hasBeenShown(open.carrier())) {
            pend(open.carrier());
        }
    }

    private boolean isHidden(Stamp transaction) {
        return !parts.policy().isOwn(transaction) && !hasBeenShown(transaction);
    }

    void closed(Claim claim) {
        if (obstacles.remove(claim)) {
            lull.closed(claim, nowMs);
            awaitingBacklog.remove(claim.sender(), claim.carrier());
            (claim.carrier().isRepair() ? repairs.closed(claim) : List.of(claim.carrier())).forEach(this::pend);
        }
    }

    /** To be called when an origin's seal has advanced. */
    void sealed(int origin) {
        NavigableMap<Stamp, Pending> ofOrigin = pending.get(origin);
        if (!isPaused
                && ofOrigin != null
                && parts.seals().has(ofOrigin.firstKey())
                && !crowds.keepsBack(ofOrigin.firstKey(), this::hasNewsLately)) {
            due.add(ofOrigin.firstKey());
        }
    }

    private boolean hasNewsLately(Stamp transaction) {
        NavigableMap<Stamp, Pending> ofOrigin = pending.get(transaction.origin());
        Pending entry = ofOrigin == null ? null : ofOrigin.get(transaction);
        return entry != null && nowMs - entry.lastNewsMs < OVERDUE_MS;
    }

    /** Must come first in a turn, or what arrives after a long sleep would be overdue at once. */
    void setTime(long now) {
        nowMs = now;
    }

    /** Lists as held what came by a link that is now down, or has long had no seal. */
    void tick(IntPredicate talking) {
        isTalking = talking;
        crowds.prune(nowMs, OVERDUE_MS);
        crowds.takeKeptBack().forEach(this::sealed);
        for (int neighbour : List.copyOf(awaitingBacklog.keySet())) {
            if (!talking.test(neighbour)) {
                awaitingBacklog.removeAll(neighbour).forEach(this::pend);
            }
        }
        for (NavigableMap<Stamp, Pending> ofOrigin : pending.values()) {
            Pending last = ofOrigin.lastEntry().getValue();
            Link link = last.cameBy;
            long patienceMs = link != null && link.isAbsent(nowMs) ? 3 * Link.GRACE_MS : OVERDUE_MS;
            if (!last.isListed && nowMs - last.lastNewsMs >= patienceMs) {
                ofOrigin.forEach(this::listOverdue);
            }
        }
    }

    private void listOverdue(Stamp transaction, Pending entry) {
        if (!entry.isListed
                && !transaction.isRepair()
                && !parts.policy().isOwn(transaction)
                && !parts.seals().has(transaction)) {
            Link link = entry.cameBy;
            String peer = link != null && !link.isConnected
                    ? link.name
                    : parts.catalogue().peer(transaction.origin());
            parcels.open(transaction, entry.parcels).rows().stream()
                    .findFirst()
                    .ifPresent(row -> waiting.list(
                            transaction, "waiting for word from " + peer + " that all of it has arrived", row));
        }
        entry.isListed = true;
    }

    /** Returns the rows behind the gate of a sealed transaction if it may be shown; else holds it. */
    private @Nullable Set<RowId> judge(Stamp transaction, boolean hasWaited) {
        NavigableMap<Stamp, Pending> ofOrigin = pending.getOrDefault(transaction.origin(), new TreeMap<>());
        Pending entry = ofOrigin.remove(transaction);
        if (ofOrigin.isEmpty()) {
            pending.remove(transaction.origin());
        }
        noteJudged(transaction);
        if (transaction.isRepair()) {
            return judgeRepair(transaction);
        }
        List<Claim> claims = obstacles.of(transaction);
        boolean isLate = entry == null
                ? !waiting.has(transaction)
                : (entry.isLate && !waiting.has(transaction)) || parts.policy().isOwn(transaction);
        List<Long> serials = entry == null || hasWaited || entry.isLate ? parcels.serials(transaction) : entry.parcels;
        Parcels.Contents contents = parcels.open(transaction, serials);
        List<Claim> all = isLate ? claims : sequels.addedTo(claims, contents.sequels());
        Obstacles.Block block =
                isLate && contents.rows().isEmpty() ? null : obstacles.block(all, contents, this::isAboutToDeliver);
        if (hasWaited && (block == null || claims.isEmpty())) {
            sequels.release(transaction).forEach(this::pend);
        }
        if (block != null && isAboutToDeliver(block.claim())) {
            awaitingBacklog.put(block.claim().sender(), transaction);
        }
        Stamp ahead = parts.policy().isStrict(transaction) ? waiting.first(transaction.origin(), _ -> true) : null;
        if (isLate ? block != null : hold(transaction, contents.rows(), block, ahead)) {
            return null;
        }
        parcels.remove(transaction, serials);
        if (!claims.isEmpty()) {
            // What comes when the claims are closed is judged together with what has come already.
            parcels.add(transaction, List.of(), contents.edits());
            excused.addAll(isLate ? List.of() : List.of(transaction));
        }
        if (!isLate || waiting.has(transaction)) {
            // Otherwise it may be listed because it is on the docket.
            waiting.remove(transaction);
        }
        Stamp next = transaction.equals(ahead) ? waiting.first(transaction.origin(), _ -> true) : null;
        if (next != null) {
            pend(next);
        }
        return contents.rows();
    }

    private void noteJudged(Stamp last) {
        if (judged.advance(last)) {
            parts.batch().put(Space.SEAL.key().fixed32(last.origin()), last.write(new Encoder()));
        }
    }

    /** What a repair brings shows on the strength of seals for which nothing was judged. A restart must not forget those. */
    private void noteAllThatIsShown() {
        for (Stamp seal : parts.seals().all()) {
            NavigableMap<Stamp, Pending> ofOrigin = pending.get(seal.origin());
            long untilClock =
                    ofOrigin == null ? seal.clock() : ofOrigin.firstKey().clock() - 1;
            noteJudged(new Stamp(Math.min(seal.clock(), untilClock), seal.origin()));
        }
    }

    /** Lists a transaction as waiting, and returns true, if there is a reason to. */
    private boolean hold(Stamp transaction, Set<RowId> rows, Obstacles.@Nullable Block block, @Nullable Stamp ahead) {
        if (block != null) {
            String message = sequels.describe(block.claim());
            waiting.add(transaction, message, rows.stream().findFirst().orElse(RowId.of(block.table(), List.of())));
            return true;
        }
        String reason = rows.isEmpty()
                ? null
                : ahead != null && ahead.isBefore(transaction)
                        ? "strict_order names its origin, and an earlier transaction of that waits for a peer"
                        : repairs.delay(transaction, rows);
        if (reason != null) {
            waiting.add(transaction, reason, rows.iterator().next());
        }
        return reason != null;
    }

    /** A neighbour that is sending its backlog is not unreachable, so no live route stands in for it. */
    private boolean isAboutToDeliver(Claim claim) {
        return claim.addressee() == parts.policy().self() && isTalking.test(claim.sender());
    }

    private Set<RowId> judgeRepair(Stamp repair) {
        List<Long> serials = parcels.serials(repair);
        Set<RowId> rows = parcels.open(repair, serials).rows();
        parcels.remove(repair, serials);
        rows.removeIf(row -> repairs.formalities().has(repair, row));
        List<RowId> left = repairs.postpone(repair, rows);
        if (!left.isEmpty()) {
            parcels.add(repair, left, List.of());
        }
        repairs.judged(repair).forEach(this::pend);
        return rows;
    }

    private boolean isRepairStuck() {
        return repairs.isAnyStuck();
    }

    private boolean isUnjudged(Stamp transaction) {
        NavigableMap<Stamp, Pending> ofOrigin = pending.get(transaction.origin());
        Pending entry = ofOrigin == null ? null : ofOrigin.get(transaction);
        return entry != null && !entry.isLate;
    }

    /** Whether a transaction has had its turn here, even if it brought nothing or is still on the {@link Docket}. */
    public boolean hasBeenShown(Stamp transaction) {
        NavigableMap<Stamp, Pending> ofOrigin = pending.get(transaction.origin());
        Pending entry = ofOrigin == null ? null : ofOrigin.get(transaction);
        // One that was on the docket when it became pending may have been parked since.
        return (entry != null ? entry.isLate : parts.seals().has(transaction)) && !waiting.has(transaction);
    }

    private Pending pend(Stamp transaction) {
        boolean wasShown = hasBeenShown(transaction);
        Pending entry = pending.computeIfAbsent(transaction.origin(), _ -> new TreeMap<>())
                .computeIfAbsent(transaction, _ -> new Pending());
        entry.isLate = wasShown;
        if (transaction.isRepair() && !wasShown) {
            repairs.expect(transaction);
        }
        entry.lastNewsMs = nowMs;
        sealed(transaction.origin());
        return entry;
    }
}

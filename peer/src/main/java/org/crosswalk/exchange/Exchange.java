package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;

/**
 * One peer's exchange. It runs ahead on all that has arrived, and says which transactions its results have relied on. Whether
 * they show is decided elsewhere.
 */
public final class Exchange {
    /** What a peer's core works with. */
    public record Parts(
            Catalogue catalogue,
            Batch batch,
            Rows rows,
            Index index,
            Policy policy,
            Marks marks,
            Predicate<Stamp> isHeld) {}

    /**
     * The carrier may show only with this other transaction, because of what was done for that row.
     *
     * @param isRestated whether all that was left out is a parent's copy of what a child has brought and keeps
     */
    public record Reliance(Stamp on, RowId row, boolean isRestated) {}

    /**
     * What has come of one piece of work.
     *
     * @param outgoing by the id of the neighbour
     * @param arrivals the rows that have something new for the reader
     * @param earlier the earlier transactions of the carrier's origin that those need
     * @param unfinished what has more for the neighbours, through {@link #goOn}
     */
    public record Result(
            Map<Integer, List<Delivery>> outgoing,
            Set<Reliance> reliances,
            List<RowId> arrivals,
            Set<Stamp> earlier,
            List<FanOut> unfinished) {}

    /** The writes of a transaction from one position up to another. */
    public record Slice(Transaction transaction, int from, int to) {}

    private final Parts parts;
    private final Rows rows;
    private final int self;
    private final Picker picker;
    private final Verdicts verdicts;
    private final Cuts cuts;
    private final Bindings bindings;
    private final Following following;
    private final Stops stops;
    private final MappingStarts starts;
    private final Lives lives;
    private final Sightings sightings;
    private final Parents parents;
    private final Scouts scouts;
    private final List<Program> programs;
    private final List<Firing> firings;
    private final Triggers local;
    private final Triggers remote;
    private final int rowsPerSlice;

    /** For each origin, the latest repair that it has worked for and that did not follow another at once. */
    private final Map<Integer, Stamp> firstRepairs = new HashMap<>();

    private long count;
    private boolean isMuted;
    private Predicate<Stamp> isAwaited = _ -> false;
    private Consumer<RowId> watcher = _ -> {};

    public Exchange(String name, Parts parts, Plan plan, Names names, byte[] peerKey, int rowsPerSlice) {
        this.rowsPerSlice = rowsPerSlice;
        this.parts = parts;
        rows = parts.rows();
        self = parts.policy().self();
        programs = Program.of(plan, parts.catalogue(), name);
        verdicts = new Verdicts(parts, programs, plan.distinctions(), peerKey);
        picker = new Picker(rows, parts.index(), verdicts::changed);
        cuts = new Cuts(parts, picker);
        bindings = new Bindings(parts, plan, cuts);
        following = new Following(parts, picker, bindings);
        stops = new Stops(parts.batch());
        starts = new MappingStarts(parts.batch());
        lives = new Lives(parts);
        sightings = new Sightings(parts.batch(), names);
        parents = new Parents(parts.catalogue(), name, parts.batch(), names);
        scouts = new Scouts(name, parts, plan.identifiers(), sightings);
        Conclusions.Context context =
                new Conclusions.Context(parts.catalogue(), names, parts.policy(), stops, following);
        firings = programs.stream()
                .map(program -> new Firing(program, parts, starts, context))
                .toList();
        local = triggers(target -> target == self);
        remote = triggers(target -> target != self);
    }

    /** Tells it of each row in which something has arrived from a neighbour, hidden or not. */
    public void watch(Consumer<RowId> arrivals) {
        watcher = arrivals;
    }

    public Sightings sightings() {
        return sightings;
    }

    public Parents parents() {
        return parents;
    }

    /** The mappings at which the chase was stopped. */
    public List<String> stopped() {
        return stops.mappings().isEmpty()
                ? List.of()
                : stops.mappings().stream()
                        .filter(parts.catalogue()::hasMapping)
                        .map(id -> parts.catalogue().mapping(id).name())
                        .sorted()
                        .toList();
    }

    /** For a mapping whose rules have changed. */
    public void forgetStop(int mapping) {
        stops.remove(mapping);
    }

    /** Takes note of what another has stored, on a branch that is merged. */
    public void adopt(Exchange other) {
        stops.mappings().addAll(other.stops.mappings());
    }

    /** While a peer gathers its rows again it makes nothing for its neighbours, who get it all in an {@link Inventory}. */
    public void setMuted(boolean muted) {
        isMuted = muted;
    }

    /**
     * Runs an action in which no own transaction may rely on these. It would show at once without what it has left out for their sake.
     *
     * @throws TooEarlyException if one does
     */
    public <T> T awaiting(Predicate<Stamp> hidden, Supplier<T> action) {
        isAwaited = hidden;
        try {
            return action.get();
        } finally {
            isAwaited = _ -> false;
        }
    }

    /** Takes in an own transaction. The carrier is that transaction, unless its log is being read again. */
    public Result commit(Transaction transaction, Stamp carrier) {
        Work work = begin(carrier, true);
        for (int position = 0; position < transaction.writes().size(); position++) {
            commit(transaction, position, work);
        }
        Result result = finish(work);
        requireInTime(result);
        return result;
    }

    /** Throws if an own transaction has relied on one that is {@linkplain #awaiting awaited}. */
    public void requireInTime(Result result) {
        List<Stamp> awaited = result.reliances().stream()
                .map(Reliance::on)
                .filter(isAwaited)
                .distinct()
                .toList();
        if (!awaited.isEmpty()) {
            throw new TooEarlyException(awaited);
        }
    }

    /** Takes in again the writes that insert or delete a row, which have more entries once a column has a new default. */
    public Result commit(List<Slice> slices, Stamp repair) {
        Work work = begin(repair, true);
        for (Slice slice : slices) {
            for (int position = slice.from(); position < slice.to(); position++) {
                Transaction.Write write = slice.transaction().writes().get(position);
                if (write.entries().stream().anyMatch(entry -> entry.column() == Relation.EXISTS)) {
                    rows.thaw(rows.get(write.row()));
                    commit(slice.transaction(), position, work);
                }
            }
        }
        return finish(work);
    }

    /** Takes in a neighbour's items. They may have come before, and in any order. */
    public Result receive(Stamp carrier, int sender, int inventory, List<Delivery> deliveries) {
        Work work = begin(carrier, carrier.isRepair() || isMuted);
        work.isExhaustive = isMuted;
        work.isReturn = parts.policy().isOwn(carrier);
        for (Delivery delivery : deliveries) {
            for (Derivation next : delivery.derivations) {
                next.sender = sender;
                next.inventory = inventory;
                next.state = 0;
                next.needs = work.with(next.needs);
            }
            delivery.ends.forEach(end -> end.needs = work.with(end.needs));
            parents.note(delivery);
            deliver(delivery, work);
        }
        Result result = finish(work);
        result.arrivals().forEach(watcher);
        return result;
    }

    /** Fires the next slice of matches. {@code horizon} is this peer's clock when that was cut off. */
    public Result goOn(FanOut fanOut, Stamp carrier, long horizon) {
        Work work = begin(carrier, false);
        work.horizon = horizon;
        work.fanOut = fanOut;
        work.quota.beginRow(true);
        Firing.Run run = new Firing.Run(work, work.startedAt, false);
        while (!fanOut.isDone() && !work.quota.isSpent()) {
            Matcher.Rest rest = fanOut.rests.poll();
            if (rest != null) {
                firings.get(programs.indexOf(rest.program())).goOn(rest, run);
            } else {
                FanOut.Changed next = fanOut.unbegun.remove();
                remote.fire(rows.get(next.row()), next.columns(), next.since(), run);
            }
        }
        work.quota.rests.reversed().forEach(fanOut.rests::addFirst);
        work.quota.rests.clear();
        work.fanOut = null;
        return finish(work);
    }

    public Inventory inventory() {
        return new Inventory(this, parts, following, scouts, verdicts);
    }

    public Tracer tracer() {
        return new Tracer(this, parts, programs);
    }

    Triggers triggers(IntPredicate isTarget) {
        return new Triggers(
                firings.stream()
                        .filter(firing -> isTarget.test(firing.program.target))
                        .toList(),
                rows);
    }

    Work begin(Stamp carrier, boolean avoidsReliance) {
        return new Work(carrier, needsOf(carrier), avoidsReliance, count, parts.marks(), rows, new Quota(rowsPerSlice));
    }

    /** A recovery's two repairs are drawn together. The second relies on the first, and so sends nothing for readers who lack that. */
    private Stamp[] needsOf(Stamp carrier) {
        if (parts.marks().isStable(carrier)) {
            return Marks.NO_NEEDS;
        }
        if (carrier.isRepair()) {
            Stamp first = carrier.previousRepair();
            if (first.equals(firstRepairs.get(carrier.origin()))) {
                return parts.marks().union(new Stamp[] {carrier}, new Stamp[] {first});
            }
            firstRepairs.merge(carrier.origin(), carrier, Stamp::max);
        }
        return new Stamp[] {carrier};
    }

    /** Ends work whose results are only looked at. */
    Map<Integer, List<Delivery>> abandon(Work work) {
        following.forget();
        work.close();
        return lives.sign(work.mail.takeAll());
    }

    /** Takes all steps at this peer until nothing changes, and only then makes what goes to the neighbours. */
    Result finish(Work work) {
        long since = work.startedAt;
        do {
            for (settle(work); !work.stirred.isEmpty(); settle(work)) {
                Firing.Run run = new Firing.Run(work, since, true);
                since = work.count();
                takeLocalSteps(run);
            }
        } while (verdicts.reviseEarliest(work));
        Firing.Run run = new Firing.Run(work, work.startedAt, false);
        List<RowId> arrivals = new ArrayList<>(work.changes.size());
        // Only a wave that is awaited can be kept open for the rest of a fan-out.
        for (int i = 0; work.needs.length > 0 && !work.carrier.isRepair() && i < work.changes.size(); i++) {
            work.changes.get(i).mayWait = FanOut.canWait(work.changes.get(i).row, work.startedAt);
        }
        for (Change change : work.changes) {
            Row row = change.row;
            if (change.forRemote != 0 && row.id.isOfTable()) {
                scouts.follow(row, work.startedAt, work.mail);
                if (!isMuted) {
                    fireRemote(change, run);
                }
            } else if (change.forRemote != 0 && !isMuted) {
                following.send(row, run, _ -> true);
            }
            if (change.hasArrivals) {
                Inherited.supersede(row, parts.batch(), work);
                if (work.carrier.isRepair() && !isMuted) {
                    Inventory.relyOnOtherRepairs(row, work);
                }
                arrivals.add(row.id);
            }
        }
        List<FanOut> unfinished = work.quota.rests.isEmpty() ? List.of() : List.of(FanOut.of(work));
        following.introduce(work);
        work.close();
        count = work.count();
        if (isMuted && work.needs.length == 0) {
            new Arrears(parts.batch()).keep(work.reliances);
        }
        Map<Integer, List<Delivery>> outgoing = lives.sign(work.mail.takeAll());
        return new Result(isMuted ? Map.of() : outgoing, work.reliances, arrivals, work.earlier, unfinished);
    }

    private void fireRemote(Change change, Firing.Run run) {
        Quota quota = run.work().quota;
        int before = quota.rests.size();
        quota.beginRow(change.mayWait);
        remote.fire(change.row, change.forRemote, change.since, run);
        change.isCutOff = quota.rests.size() > before;
    }

    private void commit(Transaction transaction, int position, Work work) {
        Stamp stamp = transaction.stamp();
        Stamp[] needs = stamp.equals(work.carrier) ? work.needs : work.with(new Stamp[] {stamp});
        Transaction.Write write = transaction.writes().get(position);
        Row row = rows.get(write.row());
        List<Marker> markers = List.of();
        if (work.carrier.equals(stamp) && !row.derivations.isEmpty()) {
            relyOnEarlier(row, write, work);
        }
        for (Entry entry : write.entries()) {
            long edit = Tokens.ofEdit(stamp, position, write.hint(), entry.column());
            if (entry.isMarker()) {
                markers = Row.plus(markers, entry.marker(stamp, edit));
            }
            if (entry.travels()) {
                // One edit may have several erasures in a cell, and a late default changes with the definition.
                boolean isLate = entry.kind() == Entry.Kind.LATE_DEFAULT;
                long token = entry.isMarker() || isLate
                        ? Tokens.of(
                                Tokens.mix(
                                        Tokens.mix(edit, entry.reference()),
                                        isLate
                                                ? entry.value().hashCode()
                                                : write.entries().indexOf(entry)),
                                entry.column())
                        : edit;
                Fact fact = entry.fact(transaction, position);
                Derivation logged = new Derivation(
                        fact, token, Time.ofEntry(fact), Tokens.NONE, isLate ? new long[] {edit} : Tokens.NONE, needs);
                logged.state = Derivation.LOGGED | Derivation.LOCAL;
                accept(row, logged, work);
            }
        }
        if (!markers.isEmpty()) {
            cuts.add(row, markers, work);
            row.members.forEach(member -> cuts.extend(row, rows.get(member), work));
        }
    }

    private void settle(Work work) {
        for (Change change = work.unsettled.poll(); change != null; change = work.unsettled.poll()) {
            parts.batch().pace();
            following.settle(change, work);
            picker.settle(change, work);
        }
    }

    private void takeLocalSteps(Firing.Run run) {
        Work work = run.work();
        List<Change> round = new ArrayList<>(work.stirred);
        work.stirred.clear();
        for (Change change : round) {
            change.inRound = change.forLocal;
            change.forLocal = 0;
        }
        for (Change change : round) {
            parts.batch().pace();
            bindings.follow(change, run);
            if (change.row.id.kind() == RowId.Kind.ALIAS) {
                following.accept(change.row, run);
            } else if (change.row.id.isOfTable() && !local.isEmpty()) {
                local.fire(change.row, change.inRound, change.since, run);
            }
        }
        for (Change change : round) {
            change.inRound = 0;
        }
        deliverLocal(work);
    }

    /** Takes the steps at this peer that a row drives, whatever has come of them before. */
    void repeatLocalSteps(Row row, Firing.Run run) {
        Change change = new Change(row, count);
        change.since = Stamp.FIRST;
        change.inRound = Change.ALL;
        bindings.follow(change, run);
        if (row.id.kind() == RowId.Kind.ALIAS) {
            following.accept(row, run);
        } else if (row.id.isOfTable()) {
            local.fireDrivers(row, run);
        }
    }

    void deliverLocal(Work work) {
        for (Delivery delivery : work.mail.take(self)) {
            for (Derivation next : delivery.derivations) {
                next.state |= Derivation.LOCAL;
                next.inventory = (int) parts.batch().counter(Inventory.HERE);
            }
            deliver(delivery, work);
        }
    }

    private void deliver(Delivery delivery, Work work) {
        if (delivery.row.kind() == RowId.Kind.SCOUT) {
            scouts.hear(delivery.row, work.mail);
            return;
        }
        Row row = rows.get(delivery.row);
        long before = work.count();
        for (End end : delivery.ends) {
            if (!isOutdated(row, end)) {
                work.add(row, end);
            }
            for (RowId id : delivery.parents) {
                Row parent = rows.get(id);
                rows.thaw(parent, end.from);
                if (parent.derivations.stream().anyMatch(any -> any.restsOn(end.token)) && !isOutdated(parent, end)) {
                    work.add(parent, end.needing(end.needs));
                }
            }
        }
        starts.reachBack(row, delivery.ends, parts.catalogue());
        lives.liftForgotten(row, delivery, before, work);
        for (int i = 0; i < delivery.derivations.size(); i++) {
            accept(row, delivery.derivations.get(i), work);
        }
    }

    /**
     * Whether the row has a revision that hides this end from every reader. Rows drop such ends, so one that was news each time
     * would go round a cycle for ever. It is news only if it reaches back to an archived version that the revision has not met.
     */
    private boolean isOutdated(Row row, End end) {
        if (end.version == 0) {
            return false;
        }
        boolean mayReachBack = isHidden(row, end) && !end.revisesAny(row.endsOf(end.token));
        rows.thaw(row, end.from);
        return isHidden(row, end) && !(mayReachBack && end.revisesAny(row.endsOf(end.token)));
    }

    private boolean isHidden(Row row, End end) {
        for (End other : row.endsOf(end.token)) {
            if (other.revises(end) && parts.marks().areAmong(other.needs, end.needs)) {
                return true;
            }
        }
        return false;
    }

    private void accept(Row row, Derivation next, Work work) {
        rows.thaw(row, next.born.stamp());
        Derivation known = row.find(next.token, next.parent);
        if (known == null) {
            next.isNew = true;
            picker.add(row, next, work);
        } else {
            // Many wait for a repair, so it relies only where this may take the place of what it ends.
            if (!work.carrier.isRepair()
                    || (!isMuted && !row.endsSince(work.startedAt).isEmpty())) {
                work.rely(work.marks.without(known.needs, next.needs), row.id);
            }
            Inventory.tick(row, known, next.inventory, parts, work);
        }
        cuts.apply(next.parent == null ? row : rows.get(next.parent), row, known == null ? next : known, work);
    }

    /** An origin's transactions keep their order in each cell, and come after the insert of the row. */
    private void relyOnEarlier(Row row, Transaction.Write write, Work work) {
        Map<Integer, Stamp> latest = new HashMap<>();
        for (Derivation earlier : row.derivations) {
            if (earlier.isLogged()) {
                latest.merge(earlier.fact.column(), earlier.born.stamp(), Stamp::max);
            }
        }
        row.markers.forEach(marker -> latest.merge(marker.column(), marker.at(), Stamp::max));
        latest.forEach((column, stamp) -> {
            if (column == Relation.EXISTS || write.entries().stream().anyMatch(entry -> entry.column() == column)) {
                work.rely(new Stamp[] {stamp}, row.id);
            }
        });
    }
}

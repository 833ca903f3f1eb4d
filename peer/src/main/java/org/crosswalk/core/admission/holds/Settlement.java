package org.crosswalk.core.admission.holds;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Brings a trial to its end: holds and lifts until the rows have no fault, and stores the holds that are left. */
final class Settlement {
    private static final Comparator<Fault> BY_TEXT =
            Comparator.comparing(Fault::reason).thenComparing(Fault::message);

    private final Rows rows;
    private final Visibility visibility;
    private final Constraints constraints;
    private final RelatedRows related;
    private final StandingHolds standing;
    private final Trial trial;
    private final StrictOrder strictOrder;
    private final Function<FaultFinder.Purpose, FaultFinder> finders;

    /** The writers that the trial holds, each with its faults. */
    private final Map<Tau, List<Fault>> tried = new LinkedHashMap<>();
    /** Those that it has held and then lifted, since other holds made that needless. */
    private final Map<Tau, List<Fault>> needless = new HashMap<>();

    /** What has last kept each of the others from being lifted. */
    private final Map<Tau, Fault> kept = new HashMap<>();
    /** The writers whose standing holds it has removed. */
    private Set<Tau> released = new HashSet<>();

    Settlement(
            Rows rows,
            Visibility visibility,
            Constraints constraints,
            RelatedRows related,
            StandingHolds standing,
            Trial trial,
            StrictOrder strictOrder,
            Function<FaultFinder.Purpose, FaultFinder> finders) {
        this.rows = rows;
        this.visibility = visibility;
        this.constraints = constraints;
        this.related = related;
        this.standing = standing;
        this.trial = trial;
        this.strictOrder = strictOrder;
        this.finders = finders;
    }

    /**
     * Returns the writers whose standing holds are lifted.
     *
     * @param putOffSome leaves some of the disturbed holds for later steps
     */
    Set<Tau> settle(List<PendingWrite> writes, Runnable putOffSome) {
        decide(writes, putOffSome);
        return conclude();
    }

    /** Holds and lifts. {@link #conclude} or {@link #takeBack} must follow. */
    void decide(List<PendingWrite> writes, Runnable putOffSome) {
        Set<Tau> uncovered = new HashSet<>();
        writes.forEach(write ->
                write.transactions().stream().filter(visibility::isStrict).forEach(uncovered::add));
        trial.refresh();
        putOffSome.run();
        for (boolean isSettled = false; !isSettled; ) {
            trial.refresh();
            if (standing.isDisturbed()) {
                List<Tau> removed = standing.removeDisturbed();
                released.addAll(removed);
                uncovered.addAll(removed);
                startOver(removed);
                continue;
            }
            List<Fault> faults = strictOrder.overtakers(tried.keySet(), uncovered);
            faults = faults.isEmpty() ? finders.apply(FaultFinder.Purpose.HOLD).first(trial.rows()) : faults;
            if (faults.isEmpty()) {
                while (tried.size() + needless.size() > 1 && liftNeedless()) {}
                trial.disturbance()
                        .disturbForMatches(writer ->
                                tried.getOrDefault(writer, List.of()).stream().anyMatch(Fault::isOfFollower));
                released.stream().filter(writer -> !tried.containsKey(writer)).forEach(this::disturbThoseWhoLacked);
                putOffSome.run();
                isSettled = !standing.isDisturbed();
            } else if (faults.getFirst().isOfFollower()) {
                holdFollowers(faults);
            } else {
                hold(faults);
            }
        }
    }

    /** A row with a value of this writer's could not show. If only held transactions give it, it still does not, and so disturbs nobody. */
    private void disturbThoseWhoLacked(Tau lifted) {
        rows.needing(lifted).forEach(id -> standing.disturbReaders(Footprint.slot(id)));
    }

    /** Why it has decided to hold a writer, or null. */
    @Nullable
    Fault faultOf(Tau writer) {
        return tried.get(writer) instanceof List<Fault> faults ? faults.getFirst() : null;
    }

    /** Stores the holds, and returns the writers whose standing ones are lifted. */
    Set<Tau> conclude() {
        store();
        Set<Tau> lifted = released;
        lifted.removeAll(tried.keySet());
        released = new HashSet<>();
        forgetTried();
        return lifted;
    }

    /** The caller takes back the batch. */
    void takeBack() {
        trial.setHeld(List.copyOf(tried.keySet()), false);
        trial.setHeld(released, true);
        released = new HashSet<>();
        forgetTried();
    }

    private void forgetTried() {
        tried.clear();
        kept.clear();
        needless.clear();
    }

    /** The rule begins with nothing held, so all that can bear on each other are tried together. */
    private void startOver(List<Tau> removed) {
        List<Tau> all = new ArrayList<>(tried.keySet());
        all.addAll(removed);
        forgetTried();
        trial.setHeld(all, false);
    }

    /** One at a time, own ones first and then the oldest, since holding one may spare another. */
    private void holdFollowers(List<Fault> faults) {
        PriorityQueue<Fault> next =
                new PriorityQueue<>(Comparator.comparing((Fault fault) -> visibility.isRemote(fault.culprit()))
                        .thenComparing(Fault::culprit)
                        .thenComparing(fault -> fault.row().bytes(), Arrays::compare));
        next.addAll(faults);
        while (next.poll() instanceof Fault fault) {
            if (trial.take(trial.read(fault.row())).follower.equals(fault.culprit())) {
                hold(new ArrayList<>(List.of(fault)));
                trial.refresh().stream()
                        .filter(item -> item.follower.isSome())
                        .forEach(item -> next.add(Fault.follower(item.id(), item.follower)));
            }
        }
    }

    private void hold(List<Fault> faults) {
        faults.sort(BY_TEXT);
        List<Tau> culprits = new ArrayList<>();
        for (Fault fault : faults) {
            checkState(fault.culprit().isSome(), "nobody to hold for: %s", fault.message());
            weigh(fault.row());
            fault.weighed().forEach(this::weigh);
            Tau first = standing.firstOf(fault.culprit().origin());
            if (fault.culprit().isBefore(first)) {
                standing.disturb(first);
            }
            tried.computeIfAbsent(fault.culprit(), culprit -> {
                        culprits.add(culprit);
                        return new ArrayList<>();
                    })
                    .add(fault);
        }
        trial.setHeld(culprits, true);
    }

    /** A standing hold may hide a writer of this row who would be the culprit instead. */
    private void weigh(Key id) {
        Row row = trial.read(id);
        standing.disturbWriters(Footprint.slot(row.id));
        standing.disturbReaders(Footprint.matchesSlot(row.id));
        visibility.matches().missingClaims(row).forEach(standing::disturbReaders);
    }

    /** A later hold may have made an earlier one needless. Returns whether it has lifted any. */
    private boolean liftNeedless() {
        int before = tried.size();
        Set<Integer> blockedOrigins = new HashSet<>();
        for (Tau writer : new TreeSet<>(tried.keySet())) {
            boolean isBehind = blockedOrigins.contains(writer.origin())
                    || standing.firstOf(writer.origin()).isBefore(writer);
            if ((isBehind || !tryToLift(writer)) && visibility.isStrict(writer)) {
                blockedOrigins.add(writer.origin());
            }
        }
        return tried.size() < before;
    }

    private boolean tryToLift(Tau writer) {
        trial.setHeld(List.of(writer), false);
        List<Fault> faults = finders.apply(FaultFinder.Purpose.LIFT).first(trial.refresh());
        if (faults.isEmpty()) {
            needless.put(writer, tried.remove(writer));
            return true;
        } else if (faults.getFirst().culprit().equals(writer)) {
            requireNonNull(tried.get(writer)).addFirst(faults.getFirst());
        }
        kept.put(writer, Collections.min(faults, BY_TEXT));
        trial.setHeld(List.of(writer), true);
        trial.refresh();
        return false;
    }

    private void store() {
        // An echo is held with its transaction anyway.
        for (Tau writer : List.copyOf(tried.keySet())) {
            if (!writer.equals(writer.txn()) && visibility.isHeld(writer.txn())) {
                visibility.setHeld(writer, false, trial.parts(writer));
                tried.remove(writer);
            }
        }
        List<Footprint> ofNeedless = needless.entrySet().stream()
                .map(each -> footprint(each.getKey(), each.getValue()))
                .toList();
        Map<Integer, Tau> firstHeld = strictOrder.firstHeld(tried.keySet());
        Map<Tau, Footprint> causesOfFirst = new HashMap<>();
        tried.forEach((writer, faults) -> {
            // The hold that it followed may have been lifted since.
            if ((faults.getFirst().isOfFollower() || faults.getFirst().isOfOrder())
                    && kept.get(writer) instanceof Fault now
                    && !now.isOfFollower()) {
                faults.addFirst(now);
            }
            boolean isBehind = writer.isAfter(firstHeld.getOrDefault(writer.origin(), Tau.NEVER));
            // One that is only behind another is tried again with that.
            Footprint footprint = isBehind && faults.stream().allMatch(Fault::isOfOrder) && needless.isEmpty()
                    ? new Footprint()
                    : footprint(writer, faults);
            // Under strict_order, a later one that was held sooner may be what keeps back the first one's correction.
            if (firstHeld.get(writer.origin()) instanceof Tau first
                    && !faults.getLast().isOfOrder()) {
                Footprint causes = causesOfFirst.computeIfAbsent(first, _ -> new Footprint());
                if (writer.equals(first)) {
                    footprint.addAll(causes);
                } else {
                    causes.addAll(footprint);
                }
            }
            // Whoever disturbs what made another hold needless must try that one again too.
            ofNeedless.stream().filter(footprint::writesInto).toList().forEach(footprint::addAll);
            // Which of its own faults a later one is found to have would depend on when it came.
            Fault fault = isBehind ? Fault.overtaker(faults.getFirst().row(), writer) : faults.getFirst();
            Row faulty = trial.read(fault.row());
            standing.add(
                    writer,
                    fault,
                    faulty.rel,
                    faulty.key.stream()
                            .map(visibility.tables().binding::resolve)
                            .toList(),
                    footprint);
        });
    }

    private Footprint footprint(Tau writer, List<Fault> faults) {
        Footprint footprint = new Footprint();

        Set<Key> gathered = new HashSet<>();
        for (Part part : trial.parts(writer)) {
            part.rows().stream()
                    .map(trial::read)
                    .filter(row -> row.segments > 0
                            || row.events.isEmpty()
                            || row.events.stream().anyMatch(event -> event.body.canBeHeld()))
                    .forEach(row -> addWithRelated(row, footprint));
            part.counts().forEach(count -> addMatches(count, faults, footprint, gathered));
        }
        for (Fault fault : faults) {
            if (!gathered.contains(fault.row())) {
                add(trial.read(fault.row()), footprint);
            }
            fault.weighed().forEach(id -> footprint.reads().add(Footprint.slot(id)));
        }
        rows.needing(writer).forEach(id -> footprint.writes().add(Footprint.slot(id)));
        return footprint;
    }

    /** Further matches only read their row, or all holds of one course would be one. If it is at fault, it is added to {@code gathered}. */
    private void addMatches(Part.Count count, List<Fault> faults, Footprint footprint, Set<Key> gathered) {
        Row row = trial.read(count.row());
        List<Row> spellings = related.spellings(row);
        boolean adds = count.more() > 0 && !row.rel.isBindings();
        boolean isAtFault =
                adds && faults.stream().anyMatch(fault -> fault.row().equals(row.id));
        footprint.reads().add(isAtFault ? count.tally() : Footprint.matchesSlot(row.id));
        if (isAtFault) {
            gathered.add(row.id);
            footprint.reads().add(Footprint.slot(row.id));
        }
        boolean mayDecide =
                row.rel.isBindings() || spellings.stream().map(trial::take).anyMatch(TrialRow::hasEverChanged);
        if (adds && (isAtFault || mayDecide)) {
            spellings.forEach(spelling -> footprint.addNeeds(trial.take(spelling), constraints.of(row.rel)));
        } else if (mayDecide) {
            addWithRelated(row, footprint);
        }
    }

    private void addWithRelated(Row row, Footprint footprint) {
        add(row, footprint);
        related.mentioning(row, new HashSet<>()).forEach(id -> add(trial.read(id), footprint));
        related.forEachMerged(rows.get(row.id), other -> add(other, footprint));
    }

    private void add(Row row, Footprint footprint) {
        footprint.add(trial.take(row), constraints.of(row.rel));
    }
}

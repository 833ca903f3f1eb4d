package org.crosswalk.core.admission.holds;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Constraints.Columns;
import org.crosswalk.core.admission.holds.Constraints.Reference;
import org.crosswalk.core.admission.holds.Constraints.Rules;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Tells the standing holds which rows and values one trial has changed. */
final class Disturbance {
    /** Those that one arrival has brought of one writer, and the slots that they disturb if they do not end as they began. */
    private record Matches(Tau writer, boolean wereHidden, boolean end, Set<TrialRow> gathered, Set<Long> slots) {}

    /** Matches that are being hidden or uncovered: by serial and writer, since each part is pending or held as a whole. */
    private Map<List<Object>, Matches> matches = new LinkedHashMap<>();

    /** By tally: the transactions of those. */
    private SetMultimap<Long, Tau> counters = HashMultimap.create();

    private final Visibility visibility;
    private final Constraints constraints;
    private final StandingHolds standing;
    private final Runnable betweenRows;

    Disturbance(Visibility visibility, Constraints constraints, StandingHolds standing, Runnable betweenRows) {
        this.visibility = visibility;
        this.constraints = constraints;
        this.standing = standing;
        this.betweenRows = betweenRows;
    }

    /** The transactions whose matches of a claim it has been told of. */
    Set<Tau> countersOf(long tally) {
        return counters.get(tally);
    }

    /** Before they are hidden or uncovered. {@code gathered} are the spellings of their row. */
    void noteMatches(Part part, Part.Count count, List<TrialRow> gathered, boolean isToBeHidden) {
        Tau writer = visibility.writer(part.txn(), count.feed());
        Matches noted = matches.computeIfAbsent(
                List.of(part.serial(), writer, count.more() < 0),
                _ -> new Matches(
                        writer,
                        visibility.isPending(part.serial()) || visibility.isHeld(writer),
                        count.more() < 0,
                        new LinkedHashSet<>(),
                        new LinkedHashSet<>()));
        gathered.forEach(item -> item.isGathered = true);
        noted.gathered.addAll(gathered);
        counters.put(count.tally(), part.txn());
        noted.slots.add(Footprint.slot(count.row()));
        if (standing.mayBeRead(Footprint.matchesSlot(count.row()))
                && visibility.matches().mayTip(count, isToBeHidden)) {
            noted.slots.add(Footprint.matchesSlot(count.row()));
        }
    }

    /**
     * For a trial that has no fault left. New matches that were only tried, and are hidden again, disturb nobody. Else each held exam
     * would have all others of its course tried again.
     */
    void disturbForMatches(Predicate<Tau> isFollower) {
        Set<TrialRow> gathered = new LinkedHashSet<>();
        Set<Long> slots = new LinkedHashSet<>();
        Set<TrialRow> offered = new LinkedHashSet<>();
        for (Matches each : matches.values()) {
            boolean areMoved = each.end || each.wereHidden != visibility.isHeld(each.writer);
            if (visibility.isStrict(each.writer) || isFollower.test(each.writer)) {
                offered.addAll(each.gathered);
            }
            each.gathered.stream()
                    .filter(item -> beginsWithAHeldValue(item, each.writer))
                    .forEach(offered::add);
            each.gathered.stream().filter(item -> areMoved || item.isChanged()).forEach(gathered::add);
            each.gathered.removeIf(gathered::contains);
            if (areMoved) {
                slots.addAll(each.slots);
                each.slots.clear();
            }
        }
        gathered.stream().filter(TrialRow::isOnlyGathered).forEach(item -> disturbFor(item, item.before));
        slots.forEach(standing::disturbReaders);
        offered.forEach(this::disturbThoseHeldFor);
    }

    /** A row that a writer is the first to give cannot show while one of its values is held. Yet it may be what that hold lacks. */
    private boolean beginsWithAHeldValue(TrialRow item, Tau writer) {
        return visibility.hasHolds()
                && item.now() == null
                && item.row().events.stream()
                        .anyMatch(event -> event.counted
                                && event.txn.equals(writer.txn())
                                && event.body.needs(event.txn).any(visibility::isHeld));
    }

    /** A transaction that follows a hold, as all do under {@code strict_order}, is held untried. Yet its match may be what that hold lacks. */
    private void disturbThoseHeldFor(TrialRow item) {
        betweenRows.run();
        standing.disturbReaders(Footprint.slot(item.id()));
        for (Reference reference : constraints.of(item.rel()).children()) {
            if (!reference.parent().access().isKey()) {
                item.allStates().forEach(state -> disturbReaders(reference.parent(), state));
            }
        }
    }

    void disturbFor(TrialRow item, Value @Nullable [] was) {
        betweenRows.run();
        standing.disturbWriters(Footprint.slot(item.id()));
        visibility.matches().missingClaims(item.row()).forEach(standing::disturbReaders);
        disturbForGhosts(item.row());
        Rules rules = constraints.of(item.rel());
        for (Columns columns : rules.all()) {
            if (columns.differ(was, item.now())) {
                disturbReaders(columns, was);
                disturbReaders(columns, item.now());
            }
        }
        for (Reference reference : rules.parents()) {
            if (reference.child().differ(was, item.now())
                    && reference.child().of(item.now()) instanceof Value[] parent) {
                standing.disturbWriters(Footprint.slot(reference.parent(), parent));
            }
        }
    }

    /** A parent that has come and gone in one step may be the one to be kept for a child. */
    private void disturbForGhosts(Row row) {
        List<Columns> uniques = constraints.of(row.rel).uniques();
        for (Life life :
                uniques.isEmpty() ? List.<Life>of() : visibility.state(row).lives(row.rel)) {
            if (!life.isLive()) {
                Value[] values = visibility
                        .tables()
                        .ghost(row.rel, new Image.Piece(row.key, life))
                        .values();
                uniques.forEach(unique -> disturbReaders(unique, values));
            }
        }
    }

    private void disturbReaders(Columns columns, Value @Nullable [] row) {
        if (columns.of(row) instanceof Value[] values) {
            standing.disturbReaders(Footprint.slot(columns, values));
        }
    }
}

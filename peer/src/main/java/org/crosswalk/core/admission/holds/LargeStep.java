package org.crosswalk.core.admission.holds;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Preview;
import org.crosswalk.core.admission.StepParts;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Works out the step of some pending writes a page of rows at a time, and over any number of turns. Each page is looked at twice: as it
 * shows, and as it would. Other steps are taken meanwhile, and their rows are then looked at again, so nothing ever begins anew.
 *
 * <p>After {@link #add}, the draft has just the rows that differ between the two, and each broken constraint has one of its rows among the
 * faulty ones. It decides nothing, so it can be dropped at any time.
 */
final class LargeStep {
    /** What an address has in the draft, and what it would show. */
    private record Outlook(
            StepParts.@Nullable Entry drafted, @Nullable ShownRow row) {}

    /** An item with more events is looked at once for all the writes that are added together. */
    private static final int FEW_EVENTS = 16;

    private final Checks checks;
    private final Rows rows;
    private final Visibility visibility;
    private final Trial trial;
    private final int pageWeight;
    private final Preview preview;
    private final PreparedStep prepared;

    /** The items that other steps have touched since the last look, each with the row that it showed then. */
    private final Map<Key, Value @Nullable []> touched = new LinkedHashMap<>();

    /** Mostly what they lack is still to come. */
    private final SequencedSet<Key> faulty = new LinkedHashSet<>();

    /** The items that mention a placeholder which a page has bound, and that had no room in it. */
    private final SequencedSet<Key> leftOut = new LinkedHashSet<>();

    /** What the page has of the writes, a row to each. */
    private final List<Part> pieces = new ArrayList<>();

    private int writes;
    private long weight;
    private long othersRows;

    LargeStep(Checks checks, PreparedStep prepared, int pageWeight) {
        this.checks = checks;
        this.prepared = prepared;
        this.pageWeight = pageWeight;
        rows = checks.rows();
        visibility = checks.visibility();
        trial = checks.trial();
        preview = visibility.openPreview();
    }

    PreparedStep prepared() {
        return prepared;
    }

    boolean has(PendingWrite write) {
        return preview.has(write.id());
    }

    boolean hasAnyOf(List<PendingWrite> some) {
        return some.stream().anyMatch(this::has);
    }

    /** Whether it has none but these. */
    boolean isAmong(List<PendingWrite> all) {
        return all.stream().filter(this::has).count() == writes;
    }

    /** Keeping it up to date has cost more than making it anew would. */
    boolean isOutworn() {
        return othersRows > weight + 4L * pageWeight;
    }

    void noteOtherStep(Collection<TrialRow> items) {
        othersRows += items.size();
        for (TrialRow item : items) {
            if (!touched.containsKey(item.id())) {
                touched.put(item.id(), item.before);
            }
        }
    }

    void add(List<PendingWrite> more) {
        lookAgain(List.copyOf(touched.keySet()));
        touched.clear();
        for (PendingWrite write : more) {
            preview.add(write, rows.batch);
            write.dropParts();
            writes++;
            weight += write.weight();
        }
        Set<Key> seen = new HashSet<>();
        for (PendingWrite write : more) {
            write.parts(rows.batch).stream().flatMap(Part::pieces).forEach(piece -> take(piece, seen));
            write.dropParts();
        }
        endPage(false);
        lookAtLeftOut(false);
        while (!more.isEmpty() && !faulty.isEmpty() && clearsSomeFaults()) {}
    }

    /** Whether it can be taken as it is. */
    boolean isSound() {
        while (!faulty.isEmpty() && clearsSomeFaults()) {}
        return faulty.isEmpty();
    }

    void close() {
        visibility.close(preview);
    }

    private void take(Part piece, Set<Key> seen) {
        Row row = rows.get(piece.items().findFirst().orElseThrow());
        if (row.segments == 0 && row.events.size() > FEW_EVENTS && !seen.add(row.id) && !visibility.hasHolds()) {
            prepared.noteChanged(piece);
            return;
        }
        trial.takeWithin(pageWeight, leftOut, () -> trial.beforeUncovering(piece));
        pieces.add(piece);
        if (trial.weight() >= pageWeight) {
            endPage(false);
        }
    }

    /** Returns whether the oldest page of the faulty items is so no more. Mostly the first of them tells. */
    private boolean clearsSomeFaults() {
        return clearsOldest(1) && clearsOldest(pageWeight);
    }

    private boolean clearsOldest(int count) {
        List<Key> oldest = faulty.stream().limit(count).toList();
        oldest.forEach(faulty::remove);
        int others = faulty.size();
        lookAgain(oldest);
        return faulty.size() == others;
    }

    private void lookAgain(List<Key> items) {
        for (Key item : items) {
            trial.takeWithin(pageWeight, leftOut, () -> trial.takeWithRelated(rows.get(item)));
            if (trial.weight() >= pageWeight) {
                endPage(true);
            }
        }
        endPage(true);
        lookAtLeftOut(true);
    }

    private void lookAtLeftOut(boolean checksAll) {
        while (!leftOut.isEmpty()) {
            trial.lookAgain(rows.get(leftOut.removeFirst()));
            if (trial.weight() >= pageWeight || leftOut.isEmpty()) {
                endPage(checksAll);
            }
        }
    }

    /** Without {@code checksAll}, what a row has in common with the one that shows is taken to be sound, unless the draft has changed it. */
    private void endPage(boolean checksAll) {
        if (trial.rows().isEmpty()) {
            return;
        }
        Map<RowAddress, Outlook> outlooks = new LinkedHashMap<>();
        trial.announce(preview::has);
        visibility.with(preview, () -> {
            trial.refresh();
            trial.observer.shown();
            Map<RowAddress, ShownRow> known = byAddress(item -> item.shownNow);
            List<TrialRow> toCheck = new ArrayList<>(trial.rows());
            for (TrialRow item : trial.rows()) {
                item.isUntested = checksAll;
                addFormer(item, touched.get(item.id()), toCheck);
                for (RowAddress address : addresses(item)) {
                    StepParts.Entry drafted = prepared.draft().get(address.rel(), address.key());
                    outlooks.put(address, new Outlook(drafted, rowAt(address, known)));
                    item.isUntested |= drafted != null;
                    if (drafted != null && drafted.change().row() instanceof List<Value> former) {
                        addFormer(item, former.toArray(Value[]::new), toCheck);
                    }
                }
            }
            checks.allFaults(toCheck).forEach(fault -> faulty.add(fault.row()));
            checks.noteCollisions(prepared);
        });
        Map<RowAddress, ShownRow> known = byAddress(item -> item.shownBefore);
        outlooks.forEach(
                (address, outlook) -> prepared.set(address, outlook.drafted, rowAt(address, known), outlook.row));
        checks.conclude(pieces, prepared);
        pieces.clear();
        rows.flush();
    }

    /** Children may have been checked against a row that the item would then have shown. */
    private static void addFormer(TrialRow item, Value @Nullable [] former, List<TrialRow> toCheck) {
        if (former != null && !Arrays.equals(former, item.now())) {
            TrialRow gone = new TrialRow(item.row(), former);
            gone.see(null);
            toCheck.add(gone);
        }
    }

    private Map<RowAddress, ShownRow> byAddress(Function<TrialRow, @Nullable ShownRow> shown) {
        Map<RowAddress, ShownRow> known = new HashMap<>();
        for (TrialRow item : trial.rows()) {
            if (shown.apply(item) instanceof ShownRow row) {
                known.put(RowAddress.of(item.rel(), row.values()), row);
            }
        }
        return known;
    }

    private @Nullable ShownRow rowAt(RowAddress address, Map<RowAddress, ShownRow> known) {
        return known.get(address) instanceof ShownRow row ? row : address.find(visibility);
    }

    /** All under which the item shows, would show, or has been seen to do either. */
    private List<RowAddress> addresses(TrialRow item) {
        Row row = item.row();
        if (row.rel.isBindings()) {
            return List.of();
        }
        Set<List<Value>> others = new LinkedHashSet<>(prepared.draft().otherKeys(row.id));
        boolean hasMore = false;
        for (Value[] values : Arrays.asList(item.before, item.now())) {
            List<Value> key =
                    values == null ? row.key : RowAddress.of(row.rel, values).key();
            hasMore |= !key.equals(row.key) && others.add(key);
        }
        if (hasMore) {
            prepared.draft().setOtherKeys(row.id, others);
        }
        others.add(row.key);
        return others.stream().map(key -> new RowAddress(row.rel, key)).toList();
    }
}

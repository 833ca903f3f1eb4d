package org.crosswalk.core.admission.holds;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Constraints.Reference;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Drafts what becomes of many rows when their placeholders come to stand for other values. It reads each once, as it shows now, and puts the
 * new values in. So it needs neither the transaction nor its stamp, and a step that comes meanwhile only takes its own rows out of the draft.
 *
 * <p>Only <i>plain</i> rows are drafted: those of one part, with no rival for a cell that changes. Within a column they trade their values one
 * for one, so no two of them merge or clash. {@link Rebindings} tries all others, and all that a plain row could meet.
 *
 * <p>Invariant: the draft takes each item of {@link #plain} from the row that it shows now to the same row with the new values.
 */
final class Rebinding {
    /** What a placeholder stands for before the step, and after it. They differ. */
    record Shift(Value was, Value is) {}

    /** A value that plain rows give up or get in a column. */
    record Place(Rel rel, int column, Value value) {}

    /** The parent that plain rows refer to before the step, and after it. */
    record Parents(Reference reference, List<Value> was, List<Value> is) {}

    private static final int PAGE = 256;

    final Map<Value, Shift> shifts;
    final PreparedStep prepared;
    final Map<Place, Shift> places = new LinkedHashMap<>();
    final Set<Parents> parents = new LinkedHashSet<>();

    /** The items that are not plain. */
    final Set<Key> others = new LinkedHashSet<>();

    private final Checks checks;
    private final Rows rows;
    private final Visibility visibility;

    /** Each with the addresses at which the draft changes it. */
    private final Map<Key, List<RowAddress>> plain = new LinkedHashMap<>();

    private final Set<RowAddress> addresses = new HashSet<>();
    private final Deque<Key> left = new ArrayDeque<>();

    /** Another one, which is to be taken later. */
    private final @Nullable Rebinding later;

    Rebinding(Checks checks, Map<Value, Shift> shifts, PreparedStep prepared, @Nullable Rebinding later) {
        this.checks = checks;
        this.shifts = shifts;
        this.prepared = prepared;
        this.later = later;
        rows = checks.rows();
        visibility = checks.visibility();
    }

    /** These are all items that mention its placeholders. */
    void list(Collection<Key> items) {
        left.clear();
        items.stream().filter(this::isUnread).forEach(left::add);
    }

    List<Key> items() {
        return Stream.of(plain.keySet(), others, left)
                .flatMap(Collection::stream)
                .toList();
    }

    private boolean isUnread(Key id) {
        return !plain.containsKey(id) && !others.contains(id);
    }

    /** Reads rows of about this weight, and returns whether none is left. They do not stay in the heap. */
    boolean advance(long most) {
        for (long weight = 0; weight < most && !left.isEmpty(); ) {
            int inHand = rows.inHand();
            Tables shown = visibility.tables();
            for (long end = Math.min(most, weight + PAGE); weight < end && !left.isEmpty(); ) {
                Row row = rows.get(left.remove());
                weight += row.weight();
                if (draft(row, shown)) {
                    plain.putIfAbsent(row.id, List.of());
                } else {
                    others.add(row.id);
                }
            }
            rows.dropAllBut(inHand);
        }
        prepared.holdsToTry().addAll(checks.standing().takeDisturbed());
        return left.isEmpty();
    }

    /** Returns whether the item is plain. */
    private boolean draft(Row row, Tables shown) {
        Rel rel = row.rel;
        for (int place = 0; place < rel.key.length; place++) {
            if (rel.mayBeUnknown[rel.key[place]]
                    && shifts.get(row.key.get(place)) instanceof Shift shift
                    && (checks.plan().owners.contains(rel) || !takePlaces(rel, rel.key[place], shift))) {
                return false;
            }
        }
        List<Life> lives = visibility.state(row).lives(rel);
        if (rel.isBindings() || lives.isEmpty() || !lives.getFirst().isLive()) {
            disturbHolds(row, null, null);
            // A hidden row is one with a live one that has its name.
            return rel.naming() == null || lives.stream().noneMatch(Life::isHidden);
        }
        if (!(shown.row(rel, row.key) instanceof Image image
                && image.parts().size() == 1
                && shifted(image) instanceof Value[] after)) {
            return false;
        }
        Value[] before = image.values();
        if (!Arrays.equals(before, after)) {
            if (Constraints.flaw(rel.table, after) != null
                    || mayLeaveChildren(rel, before, after)
                    || !put(row.id, image, new Image(rel, image.parts(), image.witnesses(), image.cells(), after))) {
                return false;
            }
            noteParents(rel, before, after);
            if (later != null) {
                later.forget(row.id);
            }
        }
        disturbHolds(row, before, after);
        return true;
    }

    /** Null if which value wins a cell may depend on what they stand for. */
    private Value @Nullable [] shifted(Image image) {
        Rel rel = image.rel();
        Value[] after = image.values().clone();
        for (int column = 0; column < after.length; column++) {
            Shift shift =
                    rel.mayBeUnknown[column] ? shifts.get(image.winner(column).value()) : null;
            for (Cell rival : rel.mayBeUnknown[column] ? image.cells().get(column) : List.<Cell>of()) {
                if (!Objects.equals(shift, shifts.get(rival.value()))) {
                    return null;
                }
            }
            if (shift != null) {
                if (!after[column].equals(shift.was) || !takePlaces(rel, column, shift)) {
                    return null;
                }
                after[column] = shift.is;
            }
        }
        return after;
    }

    /** Whether no other plain rows give up or get either value in this column, which must take the new one as it is. */
    private boolean takePlaces(Rel rel, int column, Shift shift) {
        return rel.table.columns().get(column).type().fitOrKeep(shift.is).equals(shift.is)
                && places.computeIfAbsent(new Place(rel, column, shift.was), _ -> shift)
                        .equals(shift)
                && places.computeIfAbsent(new Place(rel, column, shift.is), _ -> shift)
                        .equals(shift);
    }

    /** All children go along only if no row shows the former values any more. */
    private boolean mayLeaveChildren(Rel rel, Value[] before, Value[] after) {
        for (Reference reference : checks.constraints().of(rel).children()) {
            for (int column : reference.parent().columns()) {
                if (!before[column].equals(after[column]) && !shifts.containsKey(before[column])) {
                    return true;
                }
            }
        }
        return false;
    }

    private void noteParents(Rel rel, Value[] before, Value[] after) {
        for (Reference reference : checks.constraints().of(rel).parents()) {
            if (reference.child().differ(before, after)
                    && reference.child().of(before) instanceof Value[] was
                    && reference.child().of(after) instanceof Value[] is) {
                parents.add(new Parents(reference, List.of(was), List.of(is)));
            }
        }
    }

    /** Returns false if another row is drafted at one of its addresses. The two have different spellings in another column. */
    private boolean put(Key id, Image before, Image after) {
        RowAddress from = RowAddress.of(before.rel(), before.values());
        RowAddress to = RowAddress.of(after.rel(), after.values());
        if (addresses.contains(from) || addresses.contains(to)) {
            return false;
        } else if (from.equals(to)) {
            prepared.set(from, null, ShownRow.of(before), ShownRow.of(after));
            plain.put(id, List.of(from));
        } else {
            prepared.set(from, null, ShownRow.of(before), null);
            prepared.set(to, null, null, ShownRow.of(after));
            plain.put(id, List.of(from, to));
        }
        addresses.add(from);
        addresses.add(to);
        return true;
    }

    private void disturbHolds(Row row, Value @Nullable [] before, Value @Nullable [] after) {
        if (!checks.standing().isEmpty()) {
            TrialRow item = new TrialRow(row, before);
            item.see(after);
            checks.trial().disturbance().disturbFor(item, before);
        }
    }

    /** Takes the rows of a trial out of the draft. */
    void forget(Collection<TrialRow> items) {
        items.forEach(item -> forget(item.id()));
    }

    private void forget(Key id) {
        for (RowAddress address : Objects.requireNonNullElse(plain.remove(id), List.<RowAddress>of())) {
            addresses.remove(address);
            prepared.set(address, prepared.draft().get(address.rel(), address.key()), null, null);
        }
    }
}

package org.crosswalk.core.admission.holds;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** What readers have seen, and would see, of one item in the course of a trial. A null array is no row. Once it has been let go, all arrays are {@linkplain TrialRoom#outline outlines}. */
final class TrialRow {
    /** What stands for the item once it has left the heap. */
    private record Absent(TrialRoom room, Key id, Rel rel) {}

    private @Nullable Row row;
    private @Nullable Absent absent;
    Value @Nullable [] before;

    /** The rows that have the values before, and now. */
    @Nullable
    ShownRow shownBefore, shownNow;

    private Value @Nullable [] previous;
    private Value @Nullable [] now;
    private List<Value @Nullable []> between = List.of();

    /** The first transaction in it that cannot do without a held one. */
    Tau follower = Tau.NONE;
    /** The related rows are in the trial, to be looked at with it. */
    boolean hasRelated;
    /** Other items' rows can change with it. */
    boolean movesOthers;
    /** It was uncovered without a trial, and may have had a fault before. */
    boolean isUntested;
    /** Whether events of it, or matches that it is gathered from, are being hidden or uncovered. */
    boolean isWritten;

    boolean isGathered;
    /** The observer has been told so. */
    boolean mayLoseLastMatch;

    /** The children that an own transaction leaves without a parent here, and is not refused for. */
    List<Row> leftToHolds = List.of();

    TrialRow(Row row, Value @Nullable [] before) {
        this.row = row;
        this.before = before;
        now = before;
    }

    Row row() {
        return absent == null ? requireNonNull(row) : absent.room.read(absent.id);
    }

    Key id() {
        return absent == null ? row().id : absent.id;
    }

    Rel rel() {
        return absent == null ? row().rel : absent.rel;
    }

    boolean isLetGo() {
        return absent != null;
    }

    void letGo(TrialRoom room) {
        Rel rel = rel();
        boolean isChanged = isChanged();
        boolean wasAsBefore = Arrays.equals(previous, before);
        absent = new Absent(room, id(), rel);
        row = null;
        before = room.outline(rel, before);
        now = isChanged ? room.outline(rel, now) : before;
        previous = wasAsBefore ? before : room.outline(rel, previous);
        if (!between.isEmpty()) {
            between.replaceAll(values -> room.outline(rel, values));
        }
        dropValues(shownBefore);
        dropValues(shownNow);
    }

    private void dropValues(@Nullable ShownRow shown) {
        if (shown != null && isLetGo()) {
            shown.dropValues();
        }
    }

    /** Never an outline. */
    Value @Nullable [] wholeNow(Visibility visibility) {
        return isLetGo() ? visibility.view(row()) : now;
    }

    Value @Nullable [] now() {
        return now;
    }

    /** Before it was last looked at. */
    Value @Nullable [] previous() {
        return previous;
    }

    /** Values that are known to have had no fault. */
    Value @Nullable [] sound() {
        return isUntested ? null : before;
    }

    void seeRow(@Nullable Image image) {
        see(image == null ? null : image.values());
        shownNow = ShownRow.of(image);
        dropValues(shownNow);
    }

    void see(Value @Nullable [] whole) {
        Value[] values = absent == null ? whole : absent.room.outline(absent.rel, whole);
        previous = now;

        if (Arrays.equals(now, values)) {
            return;
        }
        if (!Arrays.equals(now, before)) {
            between = new ArrayList<>(between);
            between.add(now);
        }
        now = values;
    }

    void leaveToHolds(Row child) {
        leftToHolds = leftToHolds.isEmpty() ? new ArrayList<>() : leftToHolds;
        leftToHolds.add(child);
    }

    boolean isOnlyGathered() {
        return isGathered && !isWritten;
    }

    boolean isChanged() {
        return !Arrays.equals(before, now);
    }

    boolean hasEverChanged() {
        return isChanged() || !between.isEmpty();
    }

    List<Value @Nullable []> allStates() {
        List<Value @Nullable []> states = new ArrayList<>(between);
        states.add(before);
        states.add(now);
        return states;
    }
}

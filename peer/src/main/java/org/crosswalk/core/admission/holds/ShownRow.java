package org.crosswalk.core.admission.holds;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.RowBirth;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** What a step needs to know of a row that readers see: its values, and which row it is. It keeps none of the item's events in the heap. */
final class ShownRow {
    private record LivePart(Tau birth, Stamps births) {}

    final Tau birth;
    final int placeholders;
    final boolean isMoved;
    private final List<LivePart> parts = new ArrayList<>(1);
    private final long identity;

    /** Also if that was on its way here. */
    private final boolean isGathered;

    private Value @Nullable [] values;
    private long hashOfValues;

    private ShownRow(Image image) {
        birth = image.life().birth();
        values = image.values();
        placeholders = StepMaker.placeholders(values);

        for (Image.Piece part : image.parts()) {
            if (part.life().isLive()) {
                parts.add(new LivePart(part.life().birth(), part.life().births()));
            }
        }
        identity = RowBirth.of(image);
        Claim support = image.support();
        isMoved = support.is(Claim.MOVED);
        isGathered = support.member().isSome() || !support.support().value().isReal();
    }

    /** Null is no row. */
    static @Nullable ShownRow of(@Nullable Image image) {
        return image == null ? null : new ShownRow(image);
    }

    Value[] values() {
        return requireNonNull(values);
    }

    static Value @Nullable [] valuesOf(@Nullable ShownRow row) {
        return row == null ? null : row.values();
    }

    /** It can then only be the row that a step replaces. */
    void dropValues() {
        hashOfValues = hash();
        values = null;
    }

    long hash() {
        return values == null
                ? hashOfValues
                : Rel.hash(new Encoder().tuple(Arrays.asList(values)).toBytes());
    }

    static boolean haveSameValues(@Nullable ShownRow before, @Nullable ShownRow after) {
        if (before == null || after == null) {
            return before == null && after == null;
        }
        return before.values == null ? before.hash() == after.hash() : Arrays.equals(before.values, after.values);
    }

    /** Whether a row has moved into or out of the place of another, or been entered there, which readers are told even if the two have the same values. */
    static boolean isPassedOn(@Nullable ShownRow before, @Nullable ShownRow after) {
        return before != null
                && after != null
                && (before.isMoved || after.isMoved || isEnteredAgain(before, after))
                && !isOneRow(before, after);
    }

    /** A row that many give, as exams give their course, stays the same while they come and go. */
    private static boolean isEnteredAgain(ShownRow before, ShownRow after) {
        return after.birth.isAfter(before.birth)
                && after.birth.origin() == before.birth.origin()
                && !after.birth.isEdition()
                && !after.birth.isOld()
                && !before.isGathered
                && !after.isGathered;
    }

    /** A ghost among its parts may only have left it an id. */
    static boolean isOneRow(@Nullable ShownRow before, @Nullable ShownRow after) {
        if (before == null || after == null) {
            return false;
        }
        return before.birth.equals(after.birth)
                || after.parts.stream()
                        .anyMatch(part -> before.parts.stream()
                                .anyMatch(old -> part.births.has(old.birth) || old.births.has(part.birth)));
    }

    /** By which readers follow it from key to key. Never 0 for a row. */
    static long identity(@Nullable ShownRow row) {
        return row == null ? 0 : row.identity;
    }
}

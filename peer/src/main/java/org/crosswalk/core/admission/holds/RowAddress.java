package org.crosswalk.core.admission.holds;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** A row as readers know it. One item may take the place of another under that key. */
record RowAddress(Rel rel, List<Value> key) {
    static RowAddress of(Rel rel, Value[] row) {
        Value[] key = new Value[rel.key.length];
        Arrays.setAll(key, place -> row[rel.key[place]]);
        return new RowAddress(rel, List.of(key));
    }

    /** Null is no row. */
    Step.Change change(@Nullable Image before, @Nullable Image after) {
        boolean stays = isOneRow(before, after);
        return new Step.Change(
                rel.table,
                key,
                after == null ? null : List.of(after.values()),
                stays ? 0 : birth(before),
                stays ? 0 : birth(after));
    }

    /** Whether a row has moved into or out of the place of another, or been entered there, which readers are told even if the two have the same values. */
    static boolean isPassedOn(@Nullable Image before, @Nullable Image after) {
        return before != null
                && after != null
                && (before.support().is(Claim.MOVED)
                        || after.support().is(Claim.MOVED)
                        || isEnteredAgain(before, after))
                && !isOneRow(before, after);
    }

    /** A row that many give, as exams give their course, stays the same while they come and go. */
    private static boolean isEnteredAgain(Image before, Image after) {
        Tau old = before.life().birth();
        Tau now = after.life().birth();
        return now.isAfter(old)
                && now.origin() == old.origin()
                && !now.isEdition()
                && !now.isOld()
                && !isGathered(before)
                && !isGathered(after);
    }

    /** Also if that was on its way here. */
    private static boolean isGathered(Image row) {
        return row.support().member().isSome()
                || !row.support().support().value().isReal();
    }

    /** A ghost among its parts may only have left it an id. */
    private static boolean isOneRow(@Nullable Image before, @Nullable Image after) {
        if (before == null || after == null) {
            return false;
        }
        return before.life().birth().equals(after.life().birth())
                || after.parts().stream()
                        .map(Image.Piece::life)
                        .filter(life -> life.isLive())
                        .anyMatch(life -> before.parts().stream()
                                .map(Image.Piece::life)
                                .anyMatch(old -> old.isLive()
                                        && (life.births().has(old.birth())
                                                || old.births().has(life.birth()))));
    }

    /** Never 0 for a row. */
    private static long birth(@Nullable Image row) {
        if (row == null) {
            return 0;
        }
        Life oldest = row.life();
        for (Image.Piece part : row.parts()) {
            oldest = part.life().isLive() && part.life().birth().isBefore(oldest.birth()) ? part.life() : oldest;
        }
        return ((Value.Int) oldest.identity()).value() | 1;
    }

    static Value @Nullable [] values(@Nullable Image row) {
        return row == null ? null : row.values();
    }

    /** The row that shows here, or null. */
    @Nullable
    Image find(Visibility visibility) {
        return visibility.tables().row(rel, key) instanceof Image image && equals(of(rel, image.values()))
                ? image
                : null;
    }
}

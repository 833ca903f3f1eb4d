package org.crosswalk.core.meaning;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.model.value.Tau;

/**
 * Which values an own edit replaces. Without ranks one stamp says that, since an older value loses whether it was seen or not. With ranks
 * it may win, so the edit also keeps the latest age that it saw of each origin.
 */
public final class Seen {
    private Seen() {}

    /** The edit, typed over these values. */
    public static Cell typedOver(Cell edit, List<Cell> values, Atlas atlas) {
        // What a NULL has hidden is not among the values, so only that NULL can say what it was.
        if (!atlas.trusts.hasRanks()
                || values.stream()
                        .anyMatch(old -> old.kind() == Cell.Kind.NULL
                                && old.saw().isSome()
                                && old.seen().size() == 0)
                || (edit.saw().isNone()
                        && values.stream().allMatch(old -> old.seen().size() == 0))) {
            return edit;
        }
        Map<Integer, Long> latest = new HashMap<>();
        for (Cell value : values) {
            latest.merge(value.author().origin(), value.age().clock(), Math::max);
            value.seen().stream().forEach(earlier -> latest.merge(earlier.origin(), earlier.clock(), Math::max));
        }
        return edit.having(latest.entrySet().stream()
                .map(each -> Stamps.of(Tau.stamp(each.getValue(), each.getKey())))
                .reduce(Stamps.NONE, Stamps::with));
    }

    /** A value that a later transaction only repeats has seen no more than before. */
    public static Cell asBefore(Cell repeated, Cell old) {
        return repeated.saw().equals(old.saw()) ? repeated.having(old.seen()) : repeated;
    }

    public static boolean isReplacedBy(Cell value, Cell edit, Atlas atlas) {
        int origin = value.author().origin();
        return value.age().isAtMost(edit.saw())
                && (edit.seen().size() == 0
                        || origin == edit.author().origin()
                        || !(atlas.isRanked(origin)
                                || (atlas.isRanked(edit.author().origin()) && edit.kind() != Cell.Kind.NULL))
                        || edit.seen()
                                .any(latest -> latest.origin() == origin
                                        && latest.clock() >= value.age().clock()));
    }
}

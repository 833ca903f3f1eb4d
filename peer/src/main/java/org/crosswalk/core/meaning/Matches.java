package org.crosswalk.core.meaning;

import com.google.common.primitives.Ints;
import java.util.List;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds a driver's matches, also while one of its references has no parent. */
final class Matches {
    private final Rel rel;
    private final List<Value> key;
    /** So many earlier values of a reference are tried. */
    private static final int MOST_REFERENCES = 4;

    Matches(Speaker speaker) {
        rel = speaker.rel;
        key = speaker.key;
    }

    /** A reference that finds no parent is held here, and is read as the last one that did. So its row does not vanish further on. */
    List<Match> of(Join join, Image driver, Tables now) {
        List<Match> matches = Match.all(join, driver, now, null);
        Image read = driver;
        for (int i = 0;
                matches.isEmpty()
                        && i < MOST_REFERENCES
                        && withEarlierReference(join, read, now) instanceof Image earlier;
                i++) {
            read = earlier;
            matches = Match.all(join, read, now, null);
        }
        return matches;
    }

    /** Null if each parent that the rule joins is there, or the row has never had another. */
    private @Nullable Image withEarlierReference(Join join, Image row, Tables now) {
        for (int i = 0; !join.rule.deduces && i < join.references.size(); i++) {
            Table.ForeignKey reference = join.references.get(i);
            int[] columns = Ints.toArray(reference.columns());
            Tau changed = Tau.NONE;
            for (int column : columns) {
                changed = Tau.max(changed, row.winner(column).age());
            }
            if (changed.isAfter(row.life().since)
                    && !row.at(columns).contains(Value.NULL)
                    && !now.hasParent(row, reference)
                    && now.before(changed).row(rel, key, true) instanceof Image earlier
                    && !earlier.at(columns).equals(row.at(columns))) {
                return now.resolved(
                        row.withCellsOf(earlier.asRespelledIn(now.row(rel, key, true), columns[0]), columns));
            }
        }
        return null;
    }
}

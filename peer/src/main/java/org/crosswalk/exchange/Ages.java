package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.plan.Groups;
import org.crosswalk.plan.Rule;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/**
 * The ages that an existence has beside its own date, if any is older than that. An exam that says something new, or is its student's first, is dated anew,
 * while its course has been there all along and keeps its edits.
 *
 * @param ofRow since when its origin has stated this gathered row without a break; the last stamp if only its source says that
 * @param ofGroups the same for the rows of its table that agree with it in some columns, which a later rule may gather
 */
public record Ages(Stamp ofRow, Map<List<Integer>, Stamp> ofGroups) {
    public static final Ages NONE = new Ages(Stamp.LAST, Map.of());

    /** The widest that fits counts: a narrower group may have the date of a common run, which is earlier than its start. */
    private static final Comparator<List<Integer>> WIDEST_FIRST = Comparator.<List<Integer>>comparingInt(List::size)
            .thenComparing(Comparators.lexicographical(Comparator.<Integer>naturalOrder()));

    public static Ages of(Stamp ofRow, Map<List<Integer>, Stamp> ofGroups) {
        return ofRow.equals(Stamp.LAST) && ofGroups.isEmpty()
                ? NONE
                : new Ages(ofRow, ImmutableSortedMap.copyOf(ofGroups, WIDEST_FIRST));
    }

    public boolean isEmpty() {
        return equals(NONE);
    }

    /** Those of the existence that a rule makes from one with these. A gathered row keeps only what all its matches share. */
    public Ages after(Rule rule, Rule.Cell existence) {
        if (isEmpty()) {
            return this;
        }
        Groups groups = new Groups(rule.body(), existence.carrier());
        boolean gathers = existence.sharing() == Rule.Sharing.ANY_SOURCE;
        List<Integer> gathered = groups.behind(rule.key());
        Stamp row = null;
        Map<List<Integer>, Stamp> kept = new HashMap<>();
        for (Map.Entry<List<Integer>, Stamp> group : ofGroups.entrySet()) {
            if (gathers && group.getKey().containsAll(gathered)) {
                row = row == null ? group.getValue() : row;
            } else if (!gathers || gathered.containsAll(group.getKey())) {
                List<Integer> columns = groups.ahead(rule, requireNonNull(rule.target()), group.getKey());
                if (columns != null) {
                    kept.putIfAbsent(columns, group.getValue());
                }
            }
        }
        return of(row == null ? ofRow : row, kept);
    }

    /** Whether these say all that the others do. */
    public boolean cover(Ages others) {
        return others.isEmpty() || equals(others);
    }

    static Ages read(Decoder in) {
        return of(
                in.flag() ? Stamp.read(in) : Stamp.LAST,
                ImmutableMap.copyOf(in.list(() -> Map.entry(in.list(in::integer), Stamp.read(in)))));
    }

    void write(Encoder out) {
        boolean isKnown = !ofRow.equals(Stamp.LAST);
        out.flag(isKnown);
        if (isKnown) {
            ofRow.write(out);
        }
        out.list(
                ofGroups.entrySet(),
                group -> group.getValue().write(out.list(group.getKey(), column -> out.number(column))));
    }

    // Most are the one empty object.
    @Override
    public boolean equals(Object other) {
        return this == other
                || (other instanceof Ages those && ofRow.equals(those.ofRow) && ofGroups.equals(those.ofGroups));
    }

    @Override
    public int hashCode() {
        return 31 * ofRow.hashCode() + ofGroups.hashCode();
    }
}

package org.crosswalk.core.replay;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.IdColumns;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.model.value.Value;

/**
 * Finds the fills that only give a row's id another name. Placeholders travel as they are spelled, so a speaker that only compares ids says
 * the same with such a fill as without it, and is not run for it.
 */
final class Renamings {
    private final Plan plan;
    private final Rows rows;
    private final IdColumns columns;

    Renamings(Plan plan, Rows rows) {
        this.plan = plan;
        this.rows = rows;
        columns = new IdColumns(plan);
    }

    /**
     * Whether a placeholder stands for itself or a real value in all these states of its binding, and meets no other row by that. So it must be
     * only in the columns of one table's ids, in which that value has never been, and no other placeholder has been offered the value.
     */
    boolean onlyRenames(Row binding, List<State> states) {
        Value placeholder = binding.key.getFirst();
        Set<Value> ids = new LinkedHashSet<>();
        for (State state : states) {
            if (!IdColumns.isOnlyOffered(state)) {
                return false;
            }
            plan.byBoundValue.entries(binding.key, state).forEach(ids::addAll);
        }
        if (!Unknown.NAMED.is(placeholder) || !ids.stream().allMatch(id -> id.isReal() || id instanceof Value.Null)) {
            return false;
        }
        ids.remove(Value.NULL);
        List<Value> spellings = everBoundTo(placeholder);
        for (Rel owner : plan.owners) {
            if (columns.areOnlyJoined(owner) && hasAny(owner.byKey, spellings)) {
                return ids.stream().allMatch(id -> isOnlyFor(id, owner, spellings))
                        && meetsNothing(owner, spellings, List.copyOf(ids));
            }
        }
        return false;
    }

    private boolean isOnlyFor(Value id, Rel owner, List<Value> spellings) {
        return owner.table.columns().get(owner.key[0]).type().fitOrKeep(id).equals(id)
                && everBoundTo(id).stream().allMatch(other -> other.equals(id) || spellings.contains(other));
    }

    private boolean meetsNothing(Rel owner, List<Value> spellings, List<Value> ids) {
        for (Rel rel : plan.tables) {
            for (int column = 0; column < rel.width; column++) {
                if (rel.mayBeUnknown[column]
                        && hasAny(
                                rel.access(List.of(column)),
                                owner.equals(columns.ownerOf(rel, column)) ? ids : spellings)) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean hasAny(Access access, List<Value> values) {
        return values.stream()
                .anyMatch(value ->
                        rows.find(access, List.of(value), null, 1).stream().anyMatch(item -> item.isStored));
    }

    /** The value, and all placeholders that have ever been offered it, also by way of others. */
    List<Value> everBoundTo(Value value) {
        return Binding.everBoundTo(
                value,
                bound -> rows.find(plan.byBoundValue, bound, null, Integer.MAX_VALUE).stream()
                        .map(item -> item.key)
                        .toList());
    }

    /** The other entries under which a speaker that has not been run for a fill may look for the items of this one. */
    List<List<Value>> underPlaceholders(Access access, List<Value> values) {
        Rel rel = access.rel();
        List<List<Value>> entries = List.of();
        for (int at = 0; at < values.size(); at++) {
            Value id = values.get(at);
            if (id.isReal() && mayHoldIds(access, at) && rows.mayBeBound(id)) {
                List<Value> placeholders = everBoundTo(id);
                placeholders = placeholders.subList(1, placeholders.size());
                // Other tables' ids may be the same numbers.
                if (rel.isBindings()
                        || hasAny(requireNonNull(columns.ownerOf(rel, access.columns()[at])).byKey, placeholders)) {
                    entries = withEach(entries.isEmpty() ? List.of(values) : entries, at, placeholders);
                }
            }
        }
        return entries.isEmpty() ? entries : entries.subList(1, entries.size());
    }

    private boolean mayHoldIds(Access access, int at) {
        return access.rel().isBindings()
                || (at < access.columns().length && columns.ownerOf(access.rel(), access.columns()[at]) != null);
    }

    private static List<List<Value>> withEach(List<List<Value>> entries, int at, List<Value> placeholders) {
        List<List<Value>> more = new ArrayList<>(entries);
        for (List<Value> entry : entries) {
            for (Value placeholder : placeholders) {
                Value[] other = entry.toArray(Value[]::new);
                other[at] = placeholder;
                more.add(List.of(other));
            }
        }
        return more;
    }
}

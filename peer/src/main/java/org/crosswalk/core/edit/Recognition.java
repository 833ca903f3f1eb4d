package org.crosswalk.core.edit;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Tells whether the row that shows under a key is the one that an author saw a while ago, or a later one that has taken its key. */
record Recognition(Rows rows, Tables shown) {
    /** If the key has had an earlier row, this one must at some time have had each value that was seen. */
    boolean isSame(Image row, Map<Integer, Value> seen) {
        Map<Integer, Value> unknown =
                new HashMap<>(Maps.filterEntries(seen, cell -> !cell.getValue().equals(row.values()[cell.getKey()])));
        Tau freed = unknown.isEmpty() ? Tau.NONE : endOfEarlierRow(row);
        if (freed.isNone()) {
            return true;
        }
        Rel rel = row.rel();
        unknown.entrySet()
                .removeIf(cell -> row.cells().get(cell.getKey()).stream().anyMatch(had -> has(had, cell.getValue())));
        for (List<Value> key : shown.spellings(rel, rel.key, row.at(rel.key))) {
            Row item = rows.get(rel, key);
            rows.reach(item, freed);
            for (Event event : item.events) {
                if (event.tau.isAtLeast(freed) && event.kind != State.END) {
                    unknown.entrySet().removeIf(cell -> gives(rel, event, cell.getKey(), cell.getValue()));
                }
            }
        }
        return unknown.isEmpty();
    }

    /** None if there was no such row. */
    private Tau endOfEarlierRow(Image row) {
        return shown.ghosts(row.rel(), row.at(row.rel().key)).stream()
                .map(ghost -> ghost.life().left())
                .filter(left -> row.parts().stream()
                        .allMatch(part ->
                                !part.life().isLive() || part.life().since().isAtLeast(left)))
                .reduce(Tau.NONE, Tau::max);
    }

    private boolean gives(Rel rel, Event event, int column, Value value) {
        Cell chain = event.body.cell(column);
        return (chain == null && event.kind == State.START && event.body.exists())
                ? value instanceof Value.Null
                        || value.equals(rel.table.columns().get(column).defaultValue())
                : has(chain, value);
    }

    /** A NULL may have stood in for a placeholder. */
    private boolean has(@Nullable Cell chain, Value value) {
        return chain != null
                && ((value.isReal()
                                ? shown.binding.resolve(chain.value()).equals(value)
                                : !chain.value().isReal())
                        || has(chain.next(), value));
    }
}

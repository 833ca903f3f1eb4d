package org.crosswalk.core.engine;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.program.Ways;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.api.Dependents;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Counts what readers see in a table that may have come only by way of some mappings, here or further up. It is used between turns. */
final class DependentRows {
    private record Source(int author, Route route) {}

    private static final int STRETCH = 2_000;

    private final Core core;
    private final Rel rel;
    private final Set<String> mappings;
    private final Map<Source, Boolean> known = new HashMap<>();

    DependentRows(Core core, Rel rel, Set<String> mappings) {
        this.core = core;
        this.rel = rel;
        this.mappings = mappings;
    }

    /** A cursor is a stored key without its table, so none leads out of that. */
    Dependents after(@Nullable String cursor) {
        Encoder table = Space.ROW.key().number(rel.index);
        int prefix = table.size();
        List<Row> stretch = core.rows.page(
                rel,
                cursor == null
                        ? null
                        : new Key(table.raw(HexFormat.of().parseHex(cursor)).toBytes()),
                STRETCH);
        int rows = 0;
        int values = 0;
        SetMultimap<Integer, Value> held = LinkedHashMultimap.create();
        for (Row row : stretch) {
            addHeldUpdates(row, held);
            if (core.visibility.view(row) != null
                    && core.visibility.tables().row(rel, row.key) instanceof Image image) {
                if (image.witnesses().stream()
                        .allMatch(witness -> depends(witness.claim().support()))) {
                    rows++;
                } else {
                    values += (int) IntStream.range(0, rel.width)
                            .filter(column -> !rel.table.key().contains(column)
                                    && image.winner(column).kind() == Cell.Kind.ENTERED
                                    && depends(image.winner(column)))
                            .count();
                }
            }
        }
        core.rows.trim();
        return new Dependents(
                rows,
                values,
                held,
                stretch.isEmpty()
                        ? null
                        : HexFormat.of().formatHex(stretch.getLast().id.bytes()).substring(2 * prefix));
    }

    private void addHeldUpdates(Row row, SetMultimap<Integer, Value> held) {
        if (row.shownBase != row.base) {
            core.rows.reach(row, Tau.NONE);
        }
        for (Event event : List.copyOf(row.events)) {
            if (event.kind == State.CHANGE
                    && event.stands()
                    && core.visibility.isHeld(event)
                    && core.visibility.state(row).statementOf(event.source) != null) {
                for (int column = 0; column < rel.width; column++) {
                    if (event.body.cell(column) instanceof Cell cell
                            && (!cell.value().isReal() || depends(cell))) {
                        held.put(column, cell.value().isReal() ? cell.value() : Value.NULL);
                    }
                }
            }
        }
    }

    private boolean depends(Cell cell) {
        return known.computeIfAbsent(new Source(cell.author().origin(), cell.route()), source -> {
            List<Integer> route = source.route.tables().boxed().toList();
            Ways ways = core.plan.atlas.ways;
            return ways.leadWithout(Set.of(), source.author, route, rel.id)
                    && !ways.leadWithout(mappings, source.author, route, rel.id);
        });
    }
}

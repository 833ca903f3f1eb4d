package org.crosswalk.host.process;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.recovery.EnteredValues;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** A peer's own held transactions. What they have entered is in none of its tables. */
record HeldEdits(List<Hold> holds) {
    static final List<String> COLUMNS = List.of("transaction", "held because", "table", "row", "column", "value");

    private static final int PAGE = 1_000;

    static HeldEdits of(Engine engine, String peer) {
        List<Hold> own = new ArrayList<>();
        for (List<Hold> page = engine.held(null, PAGE);
                !page.isEmpty();
                page = engine.held(page.getLast().cursor(), PAGE)) {
            page.stream()
                    .filter(hold -> hold.transaction().startsWith(peer + ":"))
                    .forEach(own::add);
        }
        return new HeldEdits(own);
    }

    /** One for each value. */
    List<List<Value>> lines(EnteredValues log) {
        return holds.stream()
                .flatMap(hold -> log.of(Tau.parse(hold.cursor())).stream().map(entered -> line(hold, entered)))
                .toList();
    }

    private static List<Value> line(Hold hold, EnteredValues.Entered entered) {
        Table table = entered.table();
        return List.of(
                new Value.Text(hold.transaction()),
                new Value.Text(hold.message()),
                new Value.Text(table.title()),
                new Value.Text(table.describe(table.key(), entered.key())),
                entered.column() instanceof Table.Column column ? new Value.Text(column.name()) : Value.NULL,
                entered.value());
    }
}

package org.crosswalk.process;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.crosswalk.engine.Engine;
import org.crosswalk.engine.SecondEngine;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.protocol.Hold;
import org.crosswalk.value.Value;

/** What a peer's own held transactions have entered, which is in none of its tables. */
final class HeldEdits {
    static final List<String> COLUMNS = List.of("transaction", "held because", "table", "row", "column", "value");

    private static final int PAGE = 1_000;

    private HeldEdits() {}

    /** One line for each value. */
    static List<List<Value>> of(Engine engine, Network network, String peer) {
        Catalogue catalogue = new Catalogue(network);
        List<List<Value>> lines = new ArrayList<>();
        for (List<Hold> page = engine.held(null, PAGE);
                !page.isEmpty();
                page = engine.held(page.getLast().cursor(), PAGE)) {
            for (Hold hold : page) {
                if (hold.transaction().startsWith(peer + ":")) {
                    Stamp stamp = Objects.requireNonNull(Stamp.named(hold.transaction(), network));
                    ((SecondEngine) engine)
                            .log(stamp.clock() - 1, 1).stream()
                                    .filter(transaction -> transaction.stamp().equals(stamp))
                                    .flatMap(transaction -> transaction.writes().stream())
                                    .filter(write -> write.row().isOfTable() && !write.isRecollection())
                                    .forEach(write -> add(
                                            hold,
                                            catalogue
                                                    .relation(write.row().owner())
                                                    .table(),
                                            write,
                                            lines));
                }
            }
        }
        return lines;
    }

    private static void add(Hold hold, Table table, Transaction.Write write, List<List<Value>> lines) {
        for (Entry entry : write.entries()) {
            if (!entry.isMarker()) {
                boolean isRow = entry.column() == Relation.EXISTS;
                lines.add(List.of(
                        new Value.Text(hold.transaction()),
                        new Value.Text(hold.message()),
                        new Value.Text(table.name()),
                        new Value.Text(table.describe(table.key(), write.row().key())),
                        isRow
                                ? Value.NULL
                                : new Value.Text(
                                        table.columns().get(entry.column()).name()),
                        isRow ? Value.NULL : entry.value()));
            }
        }
    }
}

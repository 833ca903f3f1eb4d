package org.crosswalk.lab.properties;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;

/**
 * Draws moves from what the peers show. Columns that are {@code NOT NULL} name things and have two values, so rows meet often.
 * The others mostly get a value that nobody has typed before.
 */
final class Registrar {
    private final Network network;
    private final SplittableRandom random;
    private final boolean hasTracers;
    private int typed;
    private String lastPeer = "";

    Registrar(Network network, SplittableRandom random) {
        this.network = network;
        this.random = random;
        hasTracers = Tracers.areIn(network);
    }

    /** With tracers, rows are also renamed, and a peer often goes on. */
    Move next(Reading reading) {
        Move move = draw(reading);
        for (int tries = 0; hasTracers && tries < 2 && !move.row().peer().equals(lastPeer); tries++) {
            move = draw(reading);
        }
        lastPeer = move.row().peer();
        return move;
    }

    private Move draw(Reading reading) {
        while (true) {
            int dice = random.nextInt(100);
            List<RowName> rows = List.copyOf(reading.rows().keySet());
            Move move = rows.size() < 3 || dice < 35 ? insert() : edit(pick(rows), dice);
            if (move.fits(reading)) {
                return move;
            }
        }
    }

    private Move insert() {
        Peer peer = pick(List.copyOf(network.peers().values()));
        Table table = pick(List.copyOf(peer.tables().values()));
        List<Value> row = new ArrayList<>();
        for (int column = 0; column < table.columns().size(); column++) {
            row.add(value(peer, table, column));
        }
        if (RowName.hasSurrogate(table)) {
            row.set(0, row.get(RowName.codeColumn(table)));
            row.add(freshId());
        }
        Map<Integer, Value> cells = new TreeMap<>();
        IntStream.range(0, row.size())
                .filter(column -> row.get(column).isReal())
                .forEach(column -> cells.put(column, row.get(column)));
        return new Move(Move.Kind.INSERT, RowName.of(peer.name(), table, row), cells);
    }

    private Move edit(RowName row, int dice) {
        Table table = row.table();
        if (hasTracers && dice >= 82) {
            return new Move(
                    Move.Kind.RENAME,
                    row,
                    Map.of(pick(RowName.naming(table)), new Value.Text(pick(List.of("A", "B", "C")))));
        }
        if (dice < 45) {
            return new Move(Move.Kind.UNDO, row, Map.of());
        }
        int column = random.nextInt(table.columns().size());
        if (dice < 60) {
            return new Move(Move.Kind.DELETE, row, Map.of());
        }
        if (RowName.hasSurrogate(table) && (column == 0 || column == RowName.codeColumn(table))) {
            return new Move(Move.Kind.UPDATE, row, Map.of(table.columns().size(), freshId()));
        }
        List<Integer> others = IntStream.range(0, table.columns().size())
                .filter(next -> !table.key().contains(next)
                        && !RowName.naming(table).contains(next)
                        && next != table.position(Tracers.COLUMN))
                .boxed()
                .toList();
        if (others.isEmpty()) {
            return insert();
        }
        column = pick(others);
        return new Move(Move.Kind.UPDATE, row, Map.of(column, value(network.peer(row.peer()), table, column)));
    }

    private Value value(Peer peer, Table table, int position) {
        Table.Column column = table.columns().get(position);
        boolean isText = column.type().kind() == Type.Kind.TEXT
                || table.foreignKeys().stream()
                        .filter(key -> key.columns().contains(position))
                        .map(key -> peer.tables().get(key.parent()))
                        .anyMatch(parent -> parent != null && RowName.hasSurrogate(parent));
        if (column.notNull()) {
            return isText ? new Value.Text(pick(List.of("A", "B"))) : new Value.Int(1 + random.nextInt(2));
        }
        int dice = random.nextInt(100);
        if (dice < 15 && !column.name().equals(Tracers.COLUMN)) {
            return Value.NULL;
        }
        int serial = dice < 30 && typed > 0 && !hasTracers ? 1 + random.nextInt(typed) : ++typed;
        return isText ? new Value.Text("t" + serial) : new Value.Int(serial * 37L % 101 + 101L * serial);
    }

    private Value freshId() {
        return new Value.Int(7000 + ++typed);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}

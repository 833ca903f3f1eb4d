package org.crosswalk.lab.simulation.script;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.lab.sim.Constraints;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/** Draws a transaction from what a peer shows. Values are few, so that they often meet, and some edits are refused. */
public final class RandomEdits {
    private final Dice dice;
    private final Tables shown;

    private RandomEdits(Dice dice, Tables shown) {
        this.dice = dice;
        this.shown = shown.copy();
    }

    /** A transaction for a peer of a network that was drawn with the same features. */
    public static List<Change> drawn(Dice dice, Network network, Tables shown) {
        return dice.has(Feature.CAMPUSES) ? CampusEdits.drawn(dice, network, shown) : drawn(dice, shown);
    }

    public static List<Change> drawn(Dice dice, Tables shown) {
        RandomEdits edits = new RandomEdits(dice, shown);
        List<Table> tables = editableTables(shown);
        List<Change> changes = new ArrayList<>();
        for (int left = dice.among(1, 1, 1, 2, 2, 3, 4); left > 0; left--) {
            changes.add(edits.next(dice.oneOf(tables)));
        }
        return changes;
    }

    /** All but those of marks. */
    static List<Table> editableTables(Tables shown) {
        return shown.peer().tables().values().stream()
                .filter(table -> !Mark.SIDES.contains(table.name()))
                .toList();
    }

    /** A few tries for an edit that keeps the constraints, since a refused one tests little. */
    private Change next(Table table) {
        for (int tries = 1; ; tries++) {
            Change change = draw(table);
            List<Step.Change> effect = change.effectOn(shown);
            Tables after = shown.copy();
            after.apply(effect);
            if (tries == 6 || dice.chance(5) || Constraints.broken(after).isEmpty()) {
                shown.apply(effect);
                return change;
            }
        }
    }

    private Change draw(Table table) {
        List<List<Value>> keys = List.copyOf(shown.rows(table.name()).keySet());
        boolean isNew = keys.isEmpty() || dice.chance(dice.has(Feature.HOT_ROWS) ? 5 : 40);
        List<Value> key =
                isNew ? table.key().stream().map(column -> value(table, column)).toList() : dice.oneOf(keys);
        if (!isNew && dice.chance(dice.has(Feature.HOT_ROWS) ? 15 : 35)) {
            return new Change(Change.Op.DELETE, table.name(), key, Map.of());
        }
        Map<String, Value> cells = new TreeMap<>();
        while (cells.isEmpty() && !(isNew && key.size() == table.columns().size())) {
            for (int column = 0; column < table.columns().size(); column++) {
                boolean isKey = table.key().contains(column);
                if (dice.chance(isKey ? (isNew ? 0 : 8) : (isNew ? 85 : 60))) {
                    cells.put(
                            table.columns().get(column).name(),
                            !isKey && dice.uses(Feature.NULLS, 20) ? Value.NULL : value(table, column));
                }
            }
        }
        Change.Op op =
                !isNew ? Change.Op.UPDATE : keys.contains(key) || dice.chance(20) ? Change.Op.UPSERT : Change.Op.INSERT;
        return new Change(op, table.name(), key, cells);
    }

    private Value value(Table table, int column) {
        Type type = table.columns().get(column).type();
        if (dice.uses(Feature.PLACEHOLDER_EDITS, 25)) {
            List<Value> placeholders = shown.peer().tables().keySet().stream()
                    .flatMap(name -> shown.rows(name).values().stream())
                    .flatMap(List::stream)
                    .filter(Value.Placeholder.class::isInstance)
                    .toList();
            if (!placeholders.isEmpty()) {
                return dice.oneOf(placeholders);
            }
        }
        return realValue(dice, type);
    }

    static Value realValue(Dice dice, Type type) {
        return switch (type.kind()) {
            case TEXT -> new Value.Text(dice.among("1", "2", "x"));
            case DECIMAL -> type.fit(Values.number(dice.among("1", "1.5", "2.4")));
            default -> new Value.Int(dice.between(1, 3));
        };
    }
}

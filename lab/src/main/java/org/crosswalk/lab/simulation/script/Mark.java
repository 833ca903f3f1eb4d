package org.crosswalk.lab.simulation.script;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.value.Value;

/**
 * Edits by which a transaction can be recognised at any peer, under any fault. Every peer has two more tables, the
 * sides, which are copied along routes of their own. On each of its sides a marked transaction inserts a ticket, which
 * nobody touches again, and writes its serial number to its origin's dial, or deletes that.
 */
public record Mark(int serial, List<String> sides, boolean deletes) {
    public static final List<String> SIDES = List.of("mark_left", "mark_right");

    public List<Value> ticket() {
        return List.of(new Value.Text("ticket " + serial));
    }

    public static List<Value> dial(String origin) {
        return List.of(new Value.Text("dial of " + origin));
    }

    /** A dial that does not show is written and not deleted. */
    public List<Change> changes(Tables shown) {
        List<Change> changes = new ArrayList<>();
        List<Value> dial = dial(shown.peer().name());
        Map<String, Value> cells = Map.of("serial", new Value.Int(serial));
        for (String side : sides) {
            changes.add(new Change(Change.Op.INSERT, side, ticket(), Map.of()));
            changes.add(
                    deletes && shown.rows(side).containsKey(dial)
                            ? new Change(Change.Op.DELETE, side, dial, Map.of())
                            : new Change(Change.Op.UPSERT, side, dial, cells));
        }
        return changes;
    }

    static Mark drawn(Dice dice, int serial) {
        return new Mark(serial, dice.chance(60) ? SIDES : List.of(dice.oneOf(SIDES)), dice.chance(40));
    }

    static List<Text> schema() {
        return SIDES.stream()
                .map(side -> Text.of("CREATE TABLE " + side + " (id TEXT PRIMARY KEY, serial INTEGER);"))
                .toList();
    }

    /** Each side is copied along some of these routes, which are pairs of peers. */
    static List<Text> mappings(Dice dice, List<List<String>> routes, int percent) {
        List<Text> mappings = new ArrayList<>();
        for (String side : SIDES) {
            for (List<String> route : routes) {
                if (dice.uses(Feature.MARKS, percent)) {
                    mappings.add(Text.of(
                            "mapping %3$s_%1$s_%2$s: %1$s.%3$s(id: i, serial: n) -> %2$s.%3$s(id: i, serial: n)."
                                    .formatted(route.getFirst(), route.getLast(), side)));
                }
            }
        }
        return mappings;
    }

    @Override
    public String toString() {
        return "mark " + serial + (deletes ? " deleting the dial" : "") + " on " + String.join(" and ", sides);
    }
}

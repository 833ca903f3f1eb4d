package org.crosswalk.lab.simulation.script;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A random table's name and columns. A column's name gives its type: {@code t} is a text, {@code d} a decimal, and all
 * others are integers.
 *
 * @param unique the columns of its UNIQUE rule, if it has one
 */
record Shape(String peer, String name, List<String> key, List<String> others, List<String> unique) {
    static Shape drawn(Dice dice, String peer, String name) {
        List<String> key = dice.uses(Feature.COMPOSITES, 40) ? List.of("k", "j") : List.of("k");
        List<String> others = new ArrayList<>(dice.chance(50) ? List.of("a") : List.of("a", "b"));
        List<String> unique = List.of();
        if (dice.uses(Feature.UNIQUES, 50)) {
            unique = dice.uses(Feature.COMPOSITES, 40)
                    ? List.of("a", others.contains("b") ? "b" : key.getLast())
                    : List.of("a");
        }
        if (dice.uses(Feature.FAILING_CASTS, 40)) {
            others.add("t");
        }
        if (dice.uses(Feature.CONVERSIONS, 25)) {
            others.add("d");
        }
        return new Shape(peer, name, key, others, unique);
    }

    static boolean isInteger(String column) {
        return !column.startsWith("t") && !column.startsWith("d");
    }

    List<String> columns() {
        return Stream.concat(key.stream(), others.stream()).toList();
    }

    /** Its {@code CREATE TABLE}, whose foreign keys may refer to any of the peer's tables. */
    Text schema(Dice dice, List<Shape> tables) {
        List<Text> parts = new ArrayList<>();
        for (String column : columns()) {
            List<String> rules = new ArrayList<>();
            if (others.contains(column) && dice.uses(Feature.NOT_NULLS, 35)) {
                rules.add(" NOT NULL");
            }
            if (others.contains(column) && dice.uses(Feature.DEFAULTS, 35)) {
                rules.add(column.equals("t") ? " DEFAULT '2'" : " DEFAULT 2");
            }
            String type = isInteger(column) ? " INTEGER" : column.equals("t") ? " VARCHAR(2)" : " DECIMAL(2,1)";
            parts.add(Text.listing(column + type, rules, "", ""));
        }
        parts.add(Text.of("PRIMARY KEY " + list(key)));
        if (!unique.isEmpty()) {
            parts.add(Text.of("UNIQUE " + list(unique)));
        }
        if (dice.uses(Feature.CHECKS, 45)) {
            parts.add(Text.of("CHECK ("
                    + dice.among("a < 3", "a <> 2", "k < 3", "a <> k", others.contains("b") ? "a <= b" : "a > 1")
                    + ")"));
        }
        for (Shape parent : tables) {
            boolean isEarlier = tables.indexOf(parent) < tables.indexOf(this);
            if (dice.uses(Feature.FOREIGN_KEYS, isEarlier ? 60 : 10)) {
                parts.add(foreignKey(dice, parent));
            }
        }
        return new Text("CREATE TABLE " + name + " (", parts, ", ", ");");
    }

    private Text foreignKey(Dice dice, Shape parent) {
        List<String> referred = !parent.unique.isEmpty() && dice.chance(30) ? parent.unique : parent.key;
        List<String> free =
                new ArrayList<>(columns().stream().filter(Shape::isInteger).toList());
        List<String> referring = new ArrayList<>();
        while (referring.size() < referred.size()) {
            String column = free.contains("a") && dice.chance(50) ? "a" : dice.oneOf(free);
            free.remove(column);
            referring.add(column);
        }
        List<String> actions =
                dice.chance(30) ? List.of(dice.among(" ON DELETE CASCADE", " ON UPDATE CASCADE")) : List.of();
        return Text.listing(
                "FOREIGN KEY " + list(referring) + " REFERENCES " + parent.name + " " + list(referred),
                actions,
                "",
                "");
    }

    private static String list(List<String> columns) {
        return "(" + String.join(", ", columns) + ")";
    }
}

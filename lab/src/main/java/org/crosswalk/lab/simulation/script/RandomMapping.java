package org.crosswalk.lab.simulation.script;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Draws one mapping. A variable is named by the column and the atom that first bind it, as in {@code a0}. */
final class RandomMapping {
    private final Dice dice;
    private final List<Text> body = new ArrayList<>();
    private final List<String> variables = new ArrayList<>();
    private final List<String> lookedUp = new ArrayList<>();
    private final List<String> invented = new ArrayList<>();

    private RandomMapping(Dice dice) {
        this.dice = dice;
    }

    /** It mainly copies {@code from} to {@code to}, and may also use the other tables of their peers. */
    static Text drawn(Dice dice, String name, Shape from, List<Shape> sources, Shape to, List<Shape> targets) {
        RandomMapping mapping = new RandomMapping(dice);
        mapping.drawBody(from, sources);
        List<Text> head = new ArrayList<>(List.of(mapping.headAtom(to)));
        if (dice.uses(Feature.SEVERAL_HEADS, 50)) {
            head.add(mapping.headAtom(dice.oneOf(targets)));
        }
        return Text.mapping(name, mapping.body, head);
    }

    private void drawBody(Shape from, List<Shape> sources) {
        bodyAtom(from, Map.of());
        List<Shape> others =
                sources.stream().filter(table -> !table.equals(from)).toList();
        if (!others.isEmpty() && dice.uses(Feature.JOINS, 50)) {
            bodyAtom(dice.oneOf(others), Map.of(dice.uses(Feature.MANY_TO_ONE, 40) ? "a" : "k", "k0"));
        }
        if (!others.isEmpty() && dice.uses(Feature.LOOK_UPS, 40)) {
            String answer = "a" + body.size();
            bodyAtom(dice.oneOf(others), Map.of("k", "a0"));
            variables.stream().filter(answer::equals).forEach(lookedUp::add);
        }
        if (dice.uses(Feature.SELF_JOINS, 35)) {
            bodyAtom(from, Map.of(dice.among("k", "k", "a"), "a0"));
        }
        if (dice.uses(Feature.FILTERS, 50)) {
            body.add(
                    Text.of(dice.among("%s > 1", "%s < 3", "%s <> 2", "%s IN (1, 3)", "%s <= %s", "coalesce(%s, 1) = 1")
                            .formatted(integer(), integer())));
        }
        if (dice.uses(Feature.FAILING_CONDITIONS, 40)) {
            body.add(Text.of(
                    variables.contains("t0") && dice.chance(50)
                            ? "CAST(t0 AS INTEGER) > 1"
                            : "2 / (%s - 1) > 1".formatted(integer())));
        }
    }

    private void bodyAtom(Shape table, Map<String, String> joins) {
        Map<String, String> terms = new LinkedHashMap<>();
        for (String column : table.columns()) {
            String fresh = column + body.size();
            if (joins.containsKey(column)) {
                terms.put(column, joins.get(column));
            } else if (!fresh.equals("k0")
                    && !fresh.equals("a0")
                    && Shape.isInteger(column)
                    && dice.uses(Feature.CONSTANTS, 25)) {
                terms.put(column, constant());
            } else {
                terms.put(column, fresh);
                variables.add(fresh);
            }
        }
        body.add(atom(table, terms));
    }

    private Text headAtom(Shape table) {
        Map<String, String> terms = new LinkedHashMap<>();
        table.key().forEach(column -> terms.put(column, keyTerm(column)));
        for (String column : table.others()) {
            if (!dice.chance(dice.has(Feature.DEFAULTS) || dice.has(Feature.NOT_NULLS) ? 25 : 5)) {
                terms.put(
                        column,
                        Shape.isInteger(column)
                                ? integerTerm(column)
                                : column.equals("t") ? textTerm() : decimalTerm());
            }
        }
        return atom(table, terms);
    }

    private String keyTerm(String column) {
        if (dice.uses(Feature.INVENTED_IDS, 35)) {
            return invention();
        } else if (dice.uses(Feature.MANY_TO_ONE, 30)) {
            return integer();
        } else if (dice.uses(Feature.COMPUTED_KEYS, 30)) {
            return (dice.chance(5) ? "%s + 1" : dice.among("%s %% 3 + 1", "%s / 2 + 1", "4 - %s"))
                    .formatted(like(column));
        } else if (dice.uses(Feature.FAILING_CASTS, 5)) {
            return failing();
        }
        return dice.uses(Feature.CONSTANTS, 10) ? constant() : like(column);
    }

    private String integerTerm(String column) {
        String variable = !lookedUp.isEmpty() && dice.chance(60)
                ? dice.oneOf(lookedUp)
                : dice.chance(75) ? like(column) : integer();
        if (dice.uses(Feature.EXPRESSIONS, 50)) {
            return expression();
        } else if (dice.uses(Feature.INVENTED_IDS, invented.isEmpty() ? 15 : 40)) {
            return invention();
        } else if (dice.uses(Feature.FAILING_CASTS, 30)) {
            return failing();
        } else if (dice.uses(Feature.CONVERSIONS, 45)) {
            return variables.contains("d0") && dice.chance(50)
                    ? "round(d0)"
                    : dice.among(
                                    "%s + 1",
                                    "4 - %s",
                                    "%s / 2 * 2",
                                    "%s + %s",
                                    "coalesce(%s, %s)",
                                    "CASE WHEN %s > 1 THEN 3 ELSE 1 END")
                            .formatted(variable, integer());
        }
        return dice.uses(Feature.CONSTANTS, 15) ? constant() : variable;
    }

    /** Its operands are mostly cells, since a key column is no input. Its values stay small, also on a cycle. */
    private String expression() {
        List<String> cells = variables.stream()
                .filter(variable -> Shape.isInteger(variable) && !variable.startsWith("k"))
                .toList();
        return dice.among(
                        "(%s + %s) %% 3 + 1",
                        "(%s + %s + %s) / 3",
                        "coalesce(%s, %s)",
                        "CASE WHEN %s > 1 THEN %s ELSE %s END",
                        "CASE WHEN %s > 1 THEN %s END",
                        "CASE WHEN %s < 3 THEN 2 END")
                .formatted(dice.oneOf(cells), dice.oneOf(cells), integer());
    }

    private String textTerm() {
        return variables.contains("t0") ? dice.among("t0", "t0", "t0 || '1'") : "CAST(" + integer() + " AS TEXT)";
    }

    private String decimalTerm() {
        return variables.contains("d0") ? "d0" : integer() + dice.among("", " / 3.0");
    }

    /** An integer term that cannot be computed, or does not fit, for some values. */
    private String failing() {
        if (variables.contains("t0") && dice.chance(70)) {
            return "CAST(t0 AS INTEGER)";
        }
        return dice.among("2 / (%1$s - 1)", "CASE WHEN %1$s = 3 THEN 1.5 ELSE %1$s END")
                .formatted(integer());
    }

    private String invention() {
        if (invented.isEmpty() || dice.chance(25)) {
            invented.add("x" + invented.size());
        }
        return invented.getLast();
    }

    private String like(String column) {
        return variables.contains(column + "0") ? column + "0" : "a0";
    }

    private String integer() {
        return dice.oneOf(variables.stream().filter(Shape::isInteger).toList());
    }

    private String constant() {
        return String.valueOf(dice.between(1, 2));
    }

    private static Text atom(Shape table, Map<String, String> terms) {
        List<String> parts = new ArrayList<>();
        terms.forEach((column, term) -> parts.add(column + ": " + term));
        return Text.listing(table.peer() + "." + table.name() + "(", parts, ", ", ")");
    }
}

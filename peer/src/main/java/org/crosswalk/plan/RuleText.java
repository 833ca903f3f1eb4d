package org.crosswalk.plan;

import java.util.List;
import java.util.TreeSet;

/**
 * The text from which a rule's tokens are hashed, so stored data depends on every character of it. It has what decides which fact
 * comes of given premises. It leaves out what only decides whether one does, such as conditions: the facts that remain after such a change keep their tokens.
 */
public final class RuleText {
    private RuleText() {}

    public static String of(Rule whole) {
        Rule rule = whole.unconditional();
        if (rule.isRepetition()) {
            return rule.toString();
        }
        List<String> cells = rule.cells().stream().map(RuleText::of).toList();
        return ("Rule[id=%s, mapping=%s, body=%s, target=%s, key=%s, cells=%s, structural=%s, ifPlaceholder=%s, group=%s,"
                        + " erases=%s, toll=%s, echoes=%s]")
                .formatted(
                        rule.id(),
                        rule.mapping(),
                        rule.body(),
                        rule.target(),
                        rule.key(),
                        cells,
                        rule.structural(),
                        rule.ifPlaceholder(),
                        rule.group(),
                        rule.erases(),
                        rule.toll(),
                        rule.echoes());
    }

    private static String of(Rule.Cell cell) {
        Carriers.Cycle cycle = cell.carriers().cycle();
        String guesses = cycle.combines() || !cycle.withParts().isEmpty()
                ? " " + cycle.combines() + new TreeSet<>(cycle.withParts())
                : "";
        return "Cell[column=%s, term=%s, reads=%s, isDefault=%s, isStopgap=%s, converts=%s, sharing=%s]"
                        .formatted(
                                cell.column(),
                                cell.term(),
                                cell.reads(),
                                cell.isDefault(),
                                cell.isStopgap(),
                                cell.converts(),
                                cell.sharing())
                + guesses;
    }
}

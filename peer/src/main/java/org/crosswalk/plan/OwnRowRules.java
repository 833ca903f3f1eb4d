package org.crosswalk.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Makes the rules by which a row that was entered under a derived parent stays at the other peers when that parent ends. The row
 * keeps the parent in the tables, where rules do not look. So it travels without it, or with what was logged of it.
 */
final class OwnRowRules {
    private OwnRowRules() {}

    static List<Rule> of(Rule rule) {
        if (rule.group() != null || !rule.ifPlaceholder().isEmpty()) {
            return List.of();
        }
        Relation target = Objects.requireNonNull(rule.target());
        List<Rule.Cell> cells = new ArrayList<>(rule.cells().stream()
                .filter(cell -> !rule.isJoinedIn(cell) && roleOf(cell) != Carriers.Role.CHOOSER)
                .toList());
        List<Integer> required = new ArrayList<>();
        for (Rule.Cell cell : rule.cells()) {
            if (cells.stream().noneMatch(own -> own.column() == cell.column() && roleOf(own) == Carriers.Role.ALWAYS)) {
                cells.add(withRow(cell, rule.cells().getFirst()));
                // Without this value the row would be held wherever it comes, and with it the end of its parent.
                required.addAll(
                        target.table().columns().get(cell.column()).notNull()
                                ? cell.term().slots()
                                : List.of());
            }
        }
        boolean leaves =
                !target.peer().equals(rule.body().atoms().getFirst().relation().peer());
        Stream<Rule> flagged = Narrowing.of(rule, Rule.Carries.OWN_ROWS, cells, required).stream()
                .flatMap(narrowing -> Stream.concat(
                        narrowing.withoutIdleParents(),
                        narrowing.recalling(cell -> leaves && !cell.recalled().isEmpty())));
        return Stream.concat(flagged, leaves ? ofUnflaggedRows(rule, cells, required) : Stream.of())
                .toList();
    }

    /** Entries that were logged without the flag go in the same way once their row's first key column has been recalled. */
    private static Stream<Rule> ofUnflaggedRows(Rule rule, List<Rule.Cell> cells, List<Integer> required) {
        int slot = rule.body().constants().size();
        Rule reading = rule.with(rule.body().withKeyCell(rule.driver()));
        List<Integer> withKey =
                Stream.concat(required.stream(), Stream.of(slot)).toList();
        return Narrowing.of(reading, Rule.Carries.OWN_ROWS, cells, withKey).stream()
                .flatMap(narrowing -> narrowing.withoutIdleParents(slot));
    }

    /** A value that only parents give comes with the row's existence. It is a default, which any value that was entered beats. */
    private static Rule.Cell withRow(Rule.Cell cell, Rule.Cell existence) {
        return new Rule.Cell(
                cell.column(),
                cell.term(),
                existence.reads(),
                existence.carriers(),
                List.of(),
                List.of(),
                false,
                true,
                false,
                true,
                existence.sharing());
    }

    private static Carriers.Role roleOf(Rule.Cell cell) {
        return cell.carriers().roleOf(cell.carrier());
    }
}

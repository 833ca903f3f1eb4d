package org.crosswalk.plan;

import java.util.List;
import java.util.stream.Stream;

/**
 * Makes the rules by which a patch stays at home when the rows that led it there have gone. It travels without the parents that
 * give it nothing. Where it does need something of its row or its parents, it takes that from what was logged with it.
 */
final class PatchRules {
    private PatchRules() {}

    /** {@code all} are the rules of its peer. */
    static List<Rule> of(Rule rule, List<Rule> all) {
        if (!rule.ifPlaceholder().isEmpty()) {
            return List.of();
        }
        List<Rule.Cell> cells = rule.cells().stream()
                .filter(cell ->
                        cell.carrier().atom() == rule.driver() && cell.carrier().slot() >= 0)
                .toList();
        return Stream.concat(
                        rule.group() == null ? ofRows(rule, cells) : ofParents(rule, cells), withChildren(rule, all))
                .toList();
    }

    private static Stream<Rule> ofRows(Rule rule, List<Rule.Cell> cells) {
        return Narrowing.of(rule, Rule.Carries.PATCHES, cells, List.of()).stream()
                .flatMap(narrowing -> Stream.concat(
                        narrowing.withoutIdleParents(),
                        narrowing.recalling(
                                cell -> leadsHome(cell) && !cell.recalled().isEmpty())));
    }

    /**
     * A name that is corrected in one of a student's results is the student's, who outlives that result. So the patch goes there as
     * it is, and counts in a row that was entered there before it was made. In one that is only gathered it is stale.
     */
    private static Stream<Rule> ofParents(Rule rule, List<Rule.Cell> cells) {
        List<Integer> key = Term.slotsOf(rule.key());
        List<Rule.Cell> gathered = cells.stream()
                .filter(cell -> cell.sharing() == Rule.Sharing.ANY_SOURCE && leadsHome(cell))
                .toList();
        // A key that is read from the row as it is now could be that of another parent.
        return Narrowing.of(rule, Rule.Carries.PATCHES_OF_PARENTS, gathered, List.of()).stream()
                .flatMap(narrowing -> narrowing.recalling(cell -> cell.reads().stream()
                        .allMatch(read ->
                                !key.contains(read.slot()) || cell.recalled().contains(read))));
    }

    /**
     * A course's title goes home with its exams, or in them. It must stay there when they leave this peer. A child that the mapping
     * does not send is a guard, and takes back what it has let through.
     */
    private static Stream<Rule> withChildren(Rule rule, List<Rule> all) {
        List<Rule.Cell> cells = rule.cells().stream()
                .filter(cell ->
                        cell.carrier().slot() >= 0 && cell.sharing() != Rule.Sharing.ANY_SOURCE && leadsHome(cell))
                .filter(cell -> rule.group() == null || cell.carrier().atom() == rule.driver())
                .toList();
        return (rule.group() == null ? Stream.of(rule) : all.stream())
                .filter(other -> other.mapping() == rule.mapping()
                        && other.group() == null
                        && other.ifPlaceholder().isEmpty())
                .map(Rule::driver)
                .distinct()
                .flatMap(child -> Narrowing.of(rule, Rule.Carries.PATCHES_WITH_CHILDREN, cells, List.of()).stream()
                        .flatMap(narrowing -> narrowing.recallingChild(child)));
    }

    private static boolean leadsHome(Rule.Cell cell) {
        return cell.carriers().cycle().exists();
    }
}

package org.crosswalk.plan;

import java.util.Collection;
import java.util.List;

/**
 * The ways in which mappings gather one cell, as exams are gathered both by student and by course.
 *
 * @param each for each way, the columns of the cell's table in which the rows of one group agree
 * @param common the columns that all of those have
 */
public record Gatherings(List<List<Integer>> each, List<Integer> common) {
    static Gatherings of(Collection<List<Integer>> each) {
        List<Integer> common = each.iterator().next().stream()
                .filter(column -> each.stream().allMatch(columns -> columns.contains(column)))
                .toList();
        return new Gatherings(List.copyOf(each), common);
    }
}

package org.crosswalk.plan;

import java.util.ArrayList;
import java.util.List;

/** A mapping makes one key column from another by a look-up table, or by rounding. Columns are {@code peer.table.column}. */
public record Translation(String mapping, String from, String to) {
    public static List<Translation> all(Catalogue catalogue) {
        Drafts drafts = catalogue.drafts();
        Lineage lineage = new Lineage(drafts.byBody, drafts.flows);
        List<Translation> all = new ArrayList<>();
        for (Drafts.Draft draft : drafts.all) {
            for (Head head : draft.heads()) {
                lineage.translations(draft.body(), Rules.driver(draft.body(), head), head)
                        .forEach(step -> all.add(
                                new Translation(draft.mapping().name(), name(step.getKey()), name(step.getValue()))));
            }
        }
        return all;
    }

    private static String name(Flows.Column column) {
        return column.relation().name(column.column());
    }
}

package org.crosswalk.plan;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import org.jspecify.annotations.Nullable;

/**
 * A mapping takes one column to another, in rows whose key it looks up, rounds or shortens. Columns are {@code peer.table.column}.
 *
 * @param dropped the key column that it leaves out, if that is what it does
 */
public record Translation(String from, String to, @Nullable String dropped) {
    /** Those on cycles, by the name of their mapping. */
    public static ListMultimap<String, Translation> onCycles(Catalogue catalogue) {
        Drafts drafts = catalogue.drafts();
        Lineage lineage = new Lineage(drafts.byBody, drafts.flows);
        ListMultimap<String, Translation> all = ArrayListMultimap.create();
        for (Drafts.Draft draft : drafts.all) {
            draft.heads().stream()
                    .filter(head -> lineage.translatesOnCycle(draft.body(), head))
                    .forEach(head -> all.putAll(draft.mapping().name(), lineage.translations(draft.body(), head)));
        }
        return all;
    }
}

package org.crosswalk.core.edit;

import com.google.common.primitives.Ints;
import java.util.List;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.program.Fate;

/**
 * A row that several peers have entered gets a new number only from those, and each gives it to its own entry. One correction for all of them would have to
 * be split whenever they part later.
 *
 * @param all the rows as mappings read them, without an entry whose delete is only held
 */
record SharedEntries(Plan plan, Tables all) {
    void requireOwnNumbers(List<Draft> drafts) {
        for (Draft draft : drafts) {
            if (draft.rel.isParent
                    && draft.choosesANewNumber()
                    && draft.base instanceof Image base
                    && base.own() == null
                    && all.current(base) instanceof Image row) {
                List<String> entrants = entrantsOf(row);
                Rel rel = draft.rel;
                int[] name = rel.naming() instanceof int[] naming ? naming : rel.key;
                Editor.require(
                        entrants.size() < 2,
                        "kept_elsewhere",
                        () -> "%s have each entered %s; change it at each of them"
                                .formatted(
                                        String.join(" and ", entrants),
                                        rel.table.describe(Ints.asList(name), base.at(name))));
            }
        }
    }

    /** A retired peer can change nothing, so it does not count. */
    private List<String> entrantsOf(Image row) {
        return row.witnesses().stream()
                .map(Image.Witness::statement)
                .filter(Statement::isEntry)
                .map(entry -> entry.claim().birth().origin())
                .filter(peer -> plan.atlas.numbers.fate(peer) == Fate.IN_FORCE)
                .map(plan::peerName)
                .distinct()
                .sorted()
                .toList();
    }
}

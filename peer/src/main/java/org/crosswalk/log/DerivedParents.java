package org.crosswalk.log;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.admission.Slot;
import org.crosswalk.admission.Tables;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Rows;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;

/** Finds the rows of one transaction whose parent was not entered here, and so can end while they keep it in the tables. */
final class DerivedParents {
    private final Set<Relation> children;
    private final Tables tables;
    private final Rows rows;
    private final Editor editor;
    private final Map<Slot, Boolean> known = new HashMap<>();

    DerivedParents(Set<Relation> children, Tables tables, Rows rows, Editor editor) {
        this.children = children;
        this.tables = tables;
        this.rows = rows;
        this.editor = editor;
    }

    /** The tables whose rows some rule can send without a parent. */
    static Set<Relation> childrenIn(Plan plan) {
        return plan.rules().stream()
                .filter(rule -> rule.carries() == Rule.Carries.OWN_ROWS)
                .map(rule -> rule.body()
                        .atoms()
                        .get(rule.cells().getFirst().carrier().atom())
                        .relation())
                .collect(Collectors.toUnmodifiableSet());
    }

    boolean hasOne(Draft draft) {
        return children.contains(draft.relation)
                && tables.toParents(draft.relation).stream()
                        .map(reference -> reference.parentOf(draft.after))
                        .filter(Objects::nonNull)
                        .anyMatch(parent -> known.computeIfAbsent(parent, this::isDerived));
    }

    private boolean isDerived(Slot parent) {
        return editor.overlay.find(parent).stream().noneMatch(this::isEnteredHere);
    }

    private boolean isEnteredHere(RowId id) {
        Draft draft = editor.drafts.get(id);
        Row row = rows.get(id);
        return (draft != null && draft.isInserted)
                || row.derivations().stream()
                        .anyMatch(next -> next.isLogged()
                                && next.fact().column() == Relation.EXISTS
                                && !next.fact().is(Fact.ERASURE)
                                && row.isLiving(next));
    }
}

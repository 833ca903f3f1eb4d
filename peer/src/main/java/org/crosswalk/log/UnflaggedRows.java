package org.crosswalk.log;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Overlay;
import org.crosswalk.admission.Spell;
import org.crosswalk.admission.Tables;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Rows;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;

/**
 * Finds the own rows under a derived parent whose entries do not say so: they are older than the rule that asks, or the row has moved
 * there. A log is never rewritten, so the row's first key column is recalled in place of {@link Fact#UNDER_DERIVED_PARENT}.
 */
final class UnflaggedRows {
    private final Rows rows;
    private final Tables tables;
    private final Admission admission;

    /** The tables whose rules read that. */
    private final Set<Relation> concerned;

    UnflaggedRows(Plan plan, Rows rows, Tables tables, Admission admission) {
        this.rows = rows;
        this.tables = tables;
        this.admission = admission;
        concerned = plan.rules().stream()
                .filter(Rule::recallsOwnRow)
                .map(rule -> rule.body().atoms().get(rule.driver()).relation())
                .collect(Collectors.toUnmodifiableSet());
    }

    boolean concerns(Relation table) {
        return concerned.contains(table);
    }

    /** What a row lacks as it shows. */
    Optional<Transaction.Write> write(RowId id) {
        return concerns(tables.relation(id)) && hasDerivedParent(id) ? underDerivedParent(id) : Optional.empty();
    }

    /** What a row lacks as an update leaves it. */
    Optional<Transaction.Write> write(RowId id, Draft draft) {
        return concerns(draft.relation) && draft.isUnderDerivedParent && !draft.isInserted
                ? underDerivedParent(id)
                : Optional.empty();
    }

    private boolean hasDerivedParent(RowId id) {
        return tables.toParents(tables.relation(id)).stream()
                .map(reference -> reference.parentOf(tables.get(id)))
                .filter(Objects::nonNull)
                .flatMap(slot -> new Overlay(tables, tables::get).find(slot).stream())
                .anyMatch(parent -> !admission.inspect(parent).isEnteredHere());
    }

    /** It goes where the row is spelt, since the parent may take the binding of a placeholder with it. */
    private Optional<Transaction.Write> underDerivedParent(RowId id) {
        int column = tables.relation(id).table().key().getFirst();
        return admission.inspect(id).seen().stream()
                .filter(spell -> spell.isEnteredHere() && !spell.fact().is(Fact.PATCH | Fact.UNDER_DERIVED_PARENT))
                .filter(spell -> !isRecalled(spell, column))
                .findFirst()
                .map(spell -> new Transaction.Write(
                        spell.spelt(),
                        List.of(Entry.recalling(
                                column,
                                spell.spelt().key().getFirst(),
                                spell.fact().source(),
                                OriginRow.NONE))));
    }

    private boolean isRecalled(Spell spell, int column) {
        return rows.get(spell.spelt()).derivations().stream()
                .anyMatch(next ->
                        next.fact().isRecalledWhileCurrent() && next.fact().column() == column);
    }
}

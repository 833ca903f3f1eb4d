package org.crosswalk.recovery;

import java.util.List;
import org.crosswalk.admission.Admission;
import org.crosswalk.completion.Handover;
import org.crosswalk.exchange.Fillings;
import org.crosswalk.exchange.RowId;
import org.crosswalk.log.Log;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Space;

/** What changes of definition have left to do. A chore may be done twice, so one that is interrupted starts again. */
public record Chores(Batch batch) {
    public enum Chore {
        /** Close the claims that are void, and ask neighbours for what is no longer under embargo. */
        TAKE_OVER,
        /** Pick again between rival values. */
        BACKFILL,
        /** And do in each row what new rules need. */
        FOLLOW_PLAN,
        /** Take back what is under embargo. */
        WITHDRAW,
        /** Admit all rows again, under new constraints. */
        READMIT
    }

    public boolean has(Chore chore) {
        return batch.counter(name(chore)) != 0;
    }

    public void remove(Chore chore) {
        batch.setCounter(name(chore), 0);
    }

    public boolean needsDefaults(Relation table) {
        return batch.counter(defaults(table.id())) != 0;
    }

    public void gaveDefaults(Relation table) {
        batch.setCounter(defaults(table.id()), 0);
    }

    /**
     * Notes the chores of a change, and drops from a store that is not opened what would be misread. The chores make up for that
     * under either definition, so a crash does no harm.
     */
    void plan(Definition old, Footing before, Footing after, Catalogue catalogue, String self) {
        add(Chore.TAKE_OVER);
        add(Chore.BACKFILL);
        add(Chore.WITHDRAW);
        before.differences(after.narrowedTo(old, catalogue, self)).forEach(fact -> note(fact, before.has(fact)));
        noteColumns(old, catalogue, self);
        batch.commit();
        before.differences(after).stream()
                .filter(fact -> fact.kind() == Footing.Kind.EXPORT)
                .forEach(fact -> Chunks.clear(batch, RowId.prefix(Space.ROW, RowId.Kind.EXPORT, fact.subject())));
        new Handover(batch, catalogue, self).amendMessages();
    }

    /** New defaults are entered in the background, unless a mapping writes their column or all rows are admitted again anyway. */
    private void noteColumns(Definition old, Catalogue catalogue, String self) {
        Fillings fillings = new Fillings(batch);
        List<Relation> tables = catalogue.relationsOf(self);
        for (Relation relation : tables) {
            Table table = relation.table();
            Definition.defaulted(table, old.widthOf(table))
                    .forEach(column -> fillings.begin(relation, column, Log.lastIn(batch)));
            fillings.columnsOf(relation)
                    .forEach(column ->
                            add(Chore.READMIT, Definition.isWritten(catalogue.network(), self, table, column)));
        }
        if (has(Chore.READMIT)) {
            tables.forEach(table ->
                    batch.count(defaults(table.id()), fillings.columnsOf(table).size()));
            fillings.end(tables);
        }
    }

    private void note(Footing.Fact fact, boolean isOld) {
        switch (fact.kind()) {
            case FEED -> {
                Revision.owe(batch, fact.peer(), fact.subject());
                add(Chore.FOLLOW_PLAN);
            }
            case EXPORT, READING -> add(Chore.FOLLOW_PLAN);
            case CONSTRAINTS -> add(Chore.READMIT, isOld);
            case DEFAULTS -> batch.count(defaults(fact.subject()), isOld ? 1 : 0);
            case TRUST -> batch.setCounter(Admission.HAS_NEW_TRUST, 1);
        }
    }

    private void add(Chore chore) {
        add(chore, true);
    }

    private void add(Chore chore, boolean isDue) {
        batch.count(name(chore), isDue ? 1 : 0);
    }

    private static String name(Chore chore) {
        return "chore " + chore;
    }

    private static String defaults(int table) {
        return "chore: defaults of " + table;
    }
}

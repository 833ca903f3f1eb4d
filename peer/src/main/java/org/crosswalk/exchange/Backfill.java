package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** One walk that does in the rows that are there what a new definition would have done in them, apart from firing its rules. */
public final class Backfill {
    private final Exchange.Parts parts;
    private final Refit refit;
    private @Nullable RowId last;

    Backfill(Refit refit) {
        parts = refit.parts;
        this.refit = refit;
    }

    /**
     * Has the next rows with rival values picked again, since trust and the rules decide between those. Null at the end.
     *
     * @param hasNewPlan whether to bring up to date all that the rules read, too
     */
    public Exchange.@Nullable Result next(boolean hasNewPlan, Stamp repair) {
        List<RowId> ids = RowWalk.after(last, parts.rows(), parts.batch());
        Mail mail = new Mail();
        for (RowId id : ids) {
            last = id;
            if (id.kind() == RowId.Kind.EXPORT) {
                continue;
            }
            parts.rows().thaw(id);
            Row row = parts.rows().get(id);
            if (hasNewPlan && id.kind() != RowId.Kind.ALIAS) {
                note(row);
            }
            if (hasNewPlan && id.kind() == RowId.Kind.TABLE) {
                list(row);
                addNulls(row, repair, mail);
            }
            if (refit.defaults().fill(row)
                    || (id.kind() != RowId.Kind.STAGED && (isContested(row) || lacksAnchors(row)))) {
                nudge(id, repair, mail);
            }
        }
        return ids.isEmpty() ? null : refit.run(repair, mail);
    }

    /** Has these rows picked and admitted again. */
    public Exchange.Result nudge(Collection<RowId> ids, Stamp repair) {
        Mail mail = new Mail();
        ids.forEach(id -> nudge(id, repair, mail));
        return refit.run(repair, mail);
    }

    /** News of a token that nothing rests on changes nothing but that the row is looked at. */
    private void nudge(RowId id, Stamp repair, Mail mail) {
        mail.to(refit.self, id).news().add(new News(refit.picker.draw(), Time.FIRST, Gate.of(repair, List.of())));
    }

    private void list(Row row) {
        Relation table = parts.catalogue().relation(row.id.owner());
        if (!row.passes.isEmpty()) {
            row.passes.forEach(pass -> pass.isNew = true);
            refit.indexes.add(table, row);
            row.endRound();
        }
        refit.scouts.follow(table, row, 0, new Mail());
    }

    /** What tells, in an outage, whom a stuck row concerns. */
    private void note(Row row) {
        Delivery received = new Delivery(row.id);
        Map<Stamp, List<Entry>> edits = new LinkedHashMap<>();
        for (Advert advert : row.adverts) {
            if (advert.way == Advert.Way.RECEIVED) {
                received.adverts().add(advert);
            } else if (advert.witness.length == 0 && !advert.isAddedNull()) {
                edits.computeIfAbsent(advert.entry.source(), _ -> new ArrayList<>())
                        .add(advert.entry);
            }
        }
        refit.sightings.noteParents(received);
        edits.values().forEach(entries -> refit.restatements.note(row.id, entries));
    }

    private void addNulls(Row row, Stamp repair, Mail mail) {
        for (int column : refit.plan.nullable().getOrDefault(parts.catalogue().relation(row.id.owner()), Set.of())) {
            for (Advert advert : row.everLiving()) {
                Advert added = advert.defaulting(column, Value.NULL);
                if (advert.isExistence() && row.adverts.stream().noneMatch(added::repeats)) {
                    added.gate = Gate.of(repair, List.of()).and(advert.gate, parts.seals());
                    mail.to(refit.self, row.id).adverts().add(added);
                }
            }
        }
    }

    /** Its table has become a parent. */
    private boolean lacksAnchors(Row row) {
        return !parts.policy().kinship().identifying(row.id.owner()).isEmpty()
                && row.passes.stream().noneMatch(pass -> pass.has(Pass.ANCHORS));
    }

    private static boolean isContested(Row row) {
        Map<Integer, Integer> origins = new HashMap<>();
        return row.everLiving().stream()
                .map(Advert::entry)
                .filter(entry ->
                        !entry.source().equals(Stamp.FIRST) && !entry.kind().staysHere())
                .anyMatch(entry -> origins.computeIfAbsent(
                                entry.column(), _ -> entry.source().origin())
                        != entry.source().origin());
    }
}

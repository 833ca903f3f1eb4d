package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.plan.Join;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.jspecify.annotations.Nullable;

/** Does for the rows that are there what new rules would have done for them, so that a {@link Resender} can send it. */
public final class Backfill {
    /** {@code last} is the row to go on after, or null if there are no more. {@code nudges} are for {@link Exchange#receive}. */
    public record Chunk(List<Delivery> nudges, @Nullable RowId last) {}

    private final Exchange.Parts parts;
    private final List<Rule> rules;
    private final Indexes indexes;
    private final Conclusions conclusions;
    private final Exports exports;
    private final Scouts scouts;
    private final Picker picker;

    Backfill(
            Exchange.Parts parts,
            List<Rule> rules,
            Indexes indexes,
            Conclusions conclusions,
            Exports exports,
            Scouts scouts,
            Picker picker) {
        this.parts = parts;
        this.rules = rules;
        this.indexes = indexes;
        this.conclusions = conclusions;
        this.exports = exports;
        this.scouts = scouts;
        this.picker = picker;
    }

    /** Finds the next rows that must pick again, since the rules may now tell rival values apart. New rules also need them listed. */
    public Chunk survey(@Nullable RowId last, boolean hasNewRules, Stamp repair) {
        List<RowId> ids = RowWalk.after(last, parts.rows(), parts.batch());
        List<Delivery> nudges = new ArrayList<>();
        for (RowId id : ids) {
            if (id.kind() == RowId.Kind.TABLE) {
                parts.rows().thaw(id);
                Row row = parts.rows().get(id);
                if (hasNewRules && !row.passes.isEmpty()) {
                    list(row);
                }
                if (isContested(row)) {
                    nudges.add(nudge(id, repair));
                }
            }
        }
        return new Chunk(nudges, ids.isEmpty() ? null : ids.getLast());
    }

    /** Fills the exports to some neighbours from the next rows, once all are listed. Returns the last, or null at the end. */
    public @Nullable RowId export(@Nullable RowId last, Set<String> neighbours, Stamp repair) {
        Gate gate = Gate.of(repair, List.of());
        Derivation round = new Derivation(parts.seals(), gate, Time.FIRST);
        List<Rule> grouped = rules.stream()
                .filter(rule -> rule.group() != null
                        && rule.target() != null
                        && neighbours.contains(rule.target().peer()))
                .toList();
        List<RowId> ids = grouped.isEmpty() ? List.of() : RowWalk.after(last, parts.rows(), parts.batch());
        for (Rule rule : grouped) {
            Matcher matcher = new Matcher(rule, parts.rows(), indexes);
            Join join = Join.from(rule, 0);
            int table = rule.body().atoms().getFirst().relation().id();
            for (RowId id : ids) {
                if (id.kind() == RowId.Kind.TABLE && id.owner() == table) {
                    Firing.Post post = (_, slots) -> exports.offer(rule, slots);
                    Firing firing = new Firing(rule, matcher, conclusions, round, Firing.AFRESH, post);
                    matcher.from(parts.rows().get(id), 0, join, round, firing);
                    exports.settle(gate, round, new Mail());
                }
            }
        }
        return ids.isEmpty() ? null : ids.getLast();
    }

    private void list(Row row) {
        Relation table = parts.catalogue().relation(row.id.owner());
        row.passes.forEach(pass -> pass.isNew = true);
        indexes.add(table, row);
        row.endRound();
        scouts.follow(table, row, 0, new Mail());
    }

    /** News of a token that nothing rests on changes nothing but that the row is looked at. */
    private Delivery nudge(RowId id, Stamp repair) {
        Delivery delivery = new Delivery(id);
        delivery.news().add(new News(picker.draw(), Time.FIRST, Gate.of(repair, List.of())));
        return delivery;
    }

    private static boolean isContested(Row row) {
        Map<Integer, Integer> origins = new HashMap<>();
        return row.adverts.stream()
                .map(Advert::entry)
                .filter(entry -> entry.column() != Relation.EXISTS && !entry.isMarker())
                .anyMatch(entry -> origins.computeIfAbsent(
                                entry.column(), _ -> entry.source().origin())
                        != entry.source().origin());
    }
}

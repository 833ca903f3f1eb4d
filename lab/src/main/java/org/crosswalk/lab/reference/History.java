package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Relation;
import org.jspecify.annotations.Nullable;

/** The spells in which entries stood in one row of a table, as they were at the ends of transactions. */
final class History {
    /** {@code end} is null while it lasts. */
    record Spell(
            Entry entry, Unit source, Unit start, @Nullable Unit end) {}

    private final Site site;
    private final RowId row;
    private final Cuts cuts;
    private final List<Spell> spells = new ArrayList<>();

    History(Site site, RowId row, Cuts cuts) {
        this.site = site;
        this.row = row;
        this.cuts = cuts;
    }

    List<Spell> spells() {
        return spells;
    }

    /** The spells of the other rows whose keys the placeholders in this one's have ever been bound to. */
    Stream<Spell> sequel(Relation relation) {
        return site.rows(RowId.Kind.TABLE, relation).stream()
                .filter(other -> !other.id().equals(row))
                .filter(other -> IntStream.range(0, row.key().size())
                        .allMatch(i -> site.everBoundTo(row.key().get(i)).stream()
                                .map(relation.type(relation.table().key().get(i))::fitOrKeep)
                                .anyMatch(other.id().key().get(i)::equals)))
                .flatMap(other -> other.history().spells().stream());
    }

    /** The direct units of the own markers that cut this entry. */
    Stream<Unit> ownCutters(Entry entry) {
        return cuts.editsOf(entry).stream().filter(site::isOwn).map(stamp -> Unit.of(site, stamp, true));
    }

    void record(Stamp now, List<Entry> standing, Set<Fact> direct) {
        spells.replaceAll(spell -> {
            if (spell.end() != null || standing.contains(spell.entry())) {
                return spell;
            }
            Unit end = Unit.of(site, now, cuts.editsOf(spell.entry()).contains(now));
            return new Spell(spell.entry(), spell.source(), spell.start(), end);
        });
        for (Entry entry : standing) {
            if (!entry.isMarker()
                    && spells.stream()
                            .noneMatch(spell ->
                                    spell.end() == null && spell.entry().equals(entry))) {
                Unit start = Unit.of(site, now, entry.source().equals(now) && direct.contains(new Fact(row, entry)));
                spells.add(new Spell(entry, Unit.of(site, entry.source(), true), start, null));
            }
        }
    }
}

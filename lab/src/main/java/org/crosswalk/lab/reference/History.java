package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.jspecify.annotations.Nullable;

/** One peer's spells after some transactions, and the markers that it has logged in them. It never changes. */
final class History {
    private final Site site;
    private final Cuts cuts;
    private final Facts facts;

    /** By the row in which they are spelt. */
    private final Map<RowId, List<Spell>> spells;

    private @Nullable Meaning meaning;

    /** Before the first transaction. */
    History(Site site, Cuts cuts) {
        this(site, cuts, new Facts(), Map.of());
    }

    private History(Site site, Cuts cuts, Facts facts, Map<RowId, List<Spell>> spells) {
        this.site = site;
        this.cuts = cuts;
        this.facts = facts;
        this.spells = spells;
    }

    Site site() {
        return site;
    }

    Cuts cuts() {
        return cuts;
    }

    Set<RowId> rows() {
        return spells.keySet();
    }

    List<Spell> speltIn(RowId row) {
        return spells.getOrDefault(row, List.of());
    }

    Meaning meaning() {
        if (meaning == null) {
            meaning = new Holds(this).settle();
        }
        return meaning;
    }

    /** The history after a transaction that ends with these facts, cuts and logged facts. */
    History after(Stamp now, Facts present, Cuts cutsNow, List<Statement> logged) {
        if (present == facts && !site.isOwn(now)) {
            return this;
        }
        Set<Statement> standing = standing(present);
        Map<RowId, List<Spell>> next = new LinkedHashMap<>();
        spells.forEach((row, earlier) -> {
            List<Spell> later = new ArrayList<>(earlier);
            later.replaceAll(spell -> {
                if (spell.end() != null || standing.remove(spell.statement())) {
                    return spell;
                }
                boolean isDirect = cutsNow.markersThatCut(spell.statement()).contains(now);
                return new Spell(spell.statement(), spell.source(), spell.start(), Unit.of(site, now, isDirect));
            });
            next.put(row, later);
        });
        Set<Statement> direct = logged.stream()
                .filter(statement -> statement.fact().source().equals(now))
                .flatMap(statement -> site.withNulls(statement).stream())
                .collect(Collectors.toSet());
        for (Statement statement : standing) {
            Unit source = Unit.of(site, statement.fact().source(), true);
            boolean hasStrayed = site.isOwn(now)
                    && !site.isOwn(source.stamp())
                    && statement.fact().hasStrayedTo(statement.row().owner());
            Unit start = hasStrayed ? source : Unit.of(site, now, direct.contains(statement));
            next.computeIfAbsent(statement.row(), _ -> new ArrayList<>())
                    .add(new Spell(statement, source, start, null));
        }
        return new History(site, cutsNow, present, next);
    }

    private static Set<Statement> standing(Facts facts) {
        Set<Statement> standing = new LinkedHashSet<>();
        Map<RowId, List<Placement>> rows = new HashMap<>();
        for (Statement statement : facts.statements()) {
            if (!statement.fact().is(Fact.ERASURE | Fact.RECALLED)
                    && !statement.isBid()
                    && Winners.stands(statement, rows.computeIfAbsent(statement.row(), facts::speltIn))) {
                standing.add(new Statement(statement.row(), statement.fact().withoutSuspects()));
            }
        }
        return standing;
    }
}

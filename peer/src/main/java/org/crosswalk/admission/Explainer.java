package org.crosswalk.admission;

import static org.crosswalk.plan.Relation.EXISTS;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.exchange.Advert;
import org.crosswalk.exchange.Candidate;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.protocol.Explanation.Fate;
import org.crosswalk.protocol.Explanation.State;
import org.crosswalk.protocol.Hold;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Says what has become of each value that reached a row, and why.
 *
 * @param witness of something that was made from this row; the values that it rests on are marked
 */
record Explainer(View view, Row row, Catalogue catalogue, Policy policy, Holds holds, Set<Long> witness) {
    Explanation explain() {
        Relation relation = view.history.relation();
        List<Explanation.Cell> cells = new ArrayList<>();
        for (int column = 0; column < relation.table().columns().size(); column++) {
            if (relation.keyPosition(column) < 0) {
                cells.add(new Explanation.Cell(
                        relation.table().columns().get(column).name(), sources(column)));
            }
        }
        return new Explanation(
                relation.table(), row.id().key(), relation.table().widen(row.shown()), sources(EXISTS), cells);
    }

    private List<Explanation.Source> sources(int column) {
        Map<Entry, Explanation.Source> sources = new LinkedHashMap<>();
        for (Spell spell : view.history.spells()) {
            Fate fate = spell.column() == column ? fate(spell) : null;
            if (fate != null) {
                sources.put(
                        spell.entry(), source(spell.entry(), spell.candidate().lastAdvert(), fate));
            }
        }
        for (Advert advert : row.adverts()) {
            if (advert.entry().column() == column
                    && !advert.entry().isMarker()
                    && !advert.gate().visible()) {
                Fate fate = held(Stream.concat(Stream.of(advert.gate().carrier()), advert.gate().needs().stream()));
                sources.putIfAbsent(advert.entry(), source(advert.entry(), advert, fate));
            }
        }
        if (column == EXISTS && view.values() == null) {
            addStagedDeletes(sources);
        }
        sources.keySet().removeIf(entry -> entry.value() instanceof Value.Null);
        return List.copyOf(sources.values());
    }

    /**
     * A delete under a placeholder cuts the existence before it gets to this row. Only the marker comes, and the cells that
     * the mappings still give.
     */
    private void addStagedDeletes(Map<Entry, Explanation.Source> sources) {
        Spell cell = view.history.spells().stream()
                .filter(spell -> view.isOn(spell)
                        && !spell.entry().patch()
                        && !spell.candidate().isEnteredHere())
                .findFirst()
                .orElse(null);
        List<Advert> markers = row.adverts().stream()
                .filter(advert ->
                        advert.entry().column() == EXISTS && advert.entry().isMarker())
                .filter(advert -> policy.isOwn(advert.entry().source())
                        && !advert.witness().isEmpty())
                .toList();
        for (Advert advert : markers) {
            Entry marker = advert.entry();
            if (cell != null
                    && marker.kind() != Entry.Kind.UNDO
                    && markers.stream().noneMatch(undo -> undo.entry().target().equals(marker.source()))) {
                Entry cut = Entry.own(EXISTS, Entry.Kind.VALUE, Entry.TRUE, marker.target(), false);
                String editor = name(marker.source());
                sources.keySet().removeIf(entry -> entry.source().equals(marker.target()));
                sources.put(
                        cut,
                        source(
                                cut,
                                cell.candidate().lastAdvert(),
                                new Fate(State.OVERRIDDEN, editor, editor + " deleted it")));
            }
        }
    }

    /** Null for a spell that is simply over. */
    private @Nullable Fate fate(Spell spell) {
        Spell shown = view.shown(spell.column());
        if (shown != null && view.isOn(spell)) {
            if (shown.equals(spell)) {
                return new Fate(view.values() == null ? State.HIDDEN : State.SHOWN, null, null);
            }
            return shown.entry().value().equals(spell.entry().value())
                    ? new Fate(State.AGREES, null, null)
                    : new Fate(
                            spell.isStopgap() ? State.FILLED : State.LOST,
                            name(shown.entry().source()),
                            whyBetter(shown.entry(), spell.entry()));
        }
        Unit end = spell.end();
        if (end == null) {
            return held(Stream.of(spell.start().stamp(), spell.source().stamp()));
        }
        Candidate candidate = spell.candidate();
        boolean isRow = spell.column() == EXISTS;
        if (!candidate.overriders().isEmpty() && !candidate.isEnteredHere() && (!isRow || candidate.stillArrives())) {
            String editor = name(candidate.overriders().getFirst());
            State state = spell.isStopgap() ? State.FILLED : State.OVERRIDDEN;
            return new Fate(state, editor, editor + (isRow ? " deleted it" : " replaced it"));
        }
        String by = name(end.stamp());
        String how = end.isDirect() ? " deleted it" : " deleted or changed what it was made from";
        return isRow && view.values() == null ? new Fate(State.REMOVED, by, by + how) : null;
    }

    /** The fate of what does not show until all these transactions do. */
    private Fate held(Stream<Stamp> needed) {
        Hold hold = needed.map(holds::find)
                .filter(found -> found != null)
                .findFirst()
                .orElse(null);
        return hold == null
                ? new Fate(State.ARRIVING, null, null)
                : new Fate(State.HELD, hold.transaction(), hold.message());
    }

    /** The first step of {@link Policy}'s order that tells the two apart. */
    private String whyBetter(Entry winner, Entry loser) {
        if (loser.value() instanceof Value.Placeholder) {
            return winner.value().isReal() ? "a real value beats a placeholder" : "one placeholder stands for both";
        }
        if (loser.kind() == Entry.Kind.DEFAULT && winner.kind() != Entry.Kind.DEFAULT) {
            return "an entered value beats a default";
        }
        int higher = policy.rank(row.id().owner(), winner.source());
        int lower = policy.rank(row.id().owner(), loser.source());
        return higher == lower
                ? name(winner.source()) + " is later, and the ranks are equal"
                : "%s ranks %s (%d) above %s (%d)"
                        .formatted(catalogue.peer(policy.self()), origin(winner), higher, origin(loser), lower);
    }

    private Explanation.Source source(Entry entry, Advert advert, Fate fate) {
        return new Explanation.Source(
                entry.value(),
                origin(entry),
                name(entry.source()),
                entry.source().toString(),
                Instant.EPOCH.plus(entry.source().clock(), ChronoUnit.MICROS).truncatedTo(ChronoUnit.SECONDS),
                advert.route().stream().map(id -> catalogue.mapping(id).name()).toList(),
                advert.witness(),
                fate,
                row.passedInto(witness).anyMatch(entry::equals));
    }

    private String origin(Entry entry) {
        return catalogue.peer(entry.source().origin());
    }

    private String name(Stamp stamp) {
        return stamp.name(catalogue);
    }
}

package org.crosswalk.admission;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.exchange.Advert;
import org.crosswalk.exchange.Candidate;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Row;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Relation;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** What lies behind one row of the visible tables. */
public final class Inspection {
    private final View view;
    private final Row row;
    private final Catalogue catalogue;

    Inspection(View view, Row row, Catalogue catalogue) {
        this.view = view;
        this.row = row;
        this.catalogue = catalogue;
    }

    /** The entries that an editor of the row overrides: those that show, and those that would show without them. */
    public List<Candidate> seen() {
        return view.history.spells().stream()
                .filter(spell -> view.isOn(spell) && !(spell.entry().value() instanceof Value.Null))
                .map(Spell::candidate)
                .distinct()
                .toList();
    }

    public boolean awaitsOwnDelete() {
        return view.awaitsOwnDelete();
    }

    public Explanation explain() {
        Relation relation = view.history.relation();
        List<Explanation.Cell> cells = new ArrayList<>();
        for (int column = 0; column < relation.table().columns().size(); column++) {
            if (relation.keyPosition(column) < 0) {
                cells.add(new Explanation.Cell(
                        relation.table().columns().get(column).name(), sources(column)));
            }
        }
        return new Explanation(row.shown(), sources(Relation.EXISTS), cells);
    }

    private List<Explanation.Source> sources(int column) {
        Map<Entry, Explanation.Source> sources = new LinkedHashMap<>();
        for (Spell spell : view.history.spells()) {
            String state = spell.column() == column ? state(spell) : null;
            if (state != null) {
                sources.put(
                        spell.entry(), source(spell.entry(), spell.candidate().route(), state));
            }
        }
        for (Advert advert : row.adverts()) {
            if (advert.entry().column() == column
                    && !advert.entry().isMarker()
                    && !advert.gate().visible()) {
                sources.putIfAbsent(advert.entry(), source(advert.entry(), advert.route(), "arriving"));
            }
        }
        sources.keySet().removeIf(entry -> entry.value() instanceof Value.Null);
        return List.copyOf(sources.values());
    }

    /** Null for a spell that is simply over. */
    private @Nullable String state(Spell spell) {
        Spell shown = view.shown(spell.column());
        if (shown != null && view.isOn(spell)) {
            return shown.equals(spell)
                    ? "shown"
                    : shown.entry().value().equals(spell.entry().value()) ? "agrees" : "lost";
        }
        if (!spell.candidate().overriders().isEmpty()) {
            return spell.start().isDirect() ? null : "overridden";
        }
        return spell.end() == null ? "held" : null;
    }

    private Explanation.Source source(Entry entry, List<Integer> route, String state) {
        return new Explanation.Source(
                entry.value(),
                catalogue.peer(entry.source().origin()),
                entry.source().name(catalogue),
                entry.source().toString(),
                route.stream().map(mapping -> catalogue.mapping(mapping).name()).toList(),
                state);
    }
}

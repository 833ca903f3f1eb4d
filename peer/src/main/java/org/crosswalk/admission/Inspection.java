package org.crosswalk.admission;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** What lies behind one row of the visible tables. */
public final class Inspection {
    private final View view;

    Inspection(View view) {
        this.view = view;
    }

    /**
     * The spells that an editor of the row overrides: those that show, those that would show without them, and this peer's
     * own that are held, which may well show elsewhere.
     */
    public List<Spell> seen() {
        List<Spell> seen = new ArrayList<>(view.spells.size());
        for (Spell spell : view.spells) {
            boolean isNull =
                    spell.value() instanceof Value.Null && !spell.fact().is(Fact.FAILED);
            if (!isNull && (view.isOn(spell) || (spell.end() == null && spell.isEnteredHere()))) {
                seen.add(spell);
            }
        }
        return seen;
    }

    /** What a cell shows, or would if the row did. */
    public @Nullable Spell shown(int column) {
        return view.shown(column);
    }

    public boolean isChangedBy(Stamp transaction) {
        return view.sources.stream().anyMatch(history -> history.isChangedBy(transaction));
    }

    public boolean awaitsOwnDelete() {
        return view.awaitsOwnDelete();
    }
}

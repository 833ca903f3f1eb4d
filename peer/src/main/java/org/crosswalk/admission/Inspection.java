package org.crosswalk.admission;

import java.util.List;
import org.crosswalk.exchange.Candidate;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.value.Value;

/** What lies behind one row of the visible tables. */
public final class Inspection {
    private final View view;

    Inspection(View view) {
        this.view = view;
    }

    /**
     * The entries that an editor of the row overrides: those that show, those that would show without them, and this peer's
     * own that are held, which may well show elsewhere.
     */
    public List<Candidate> seen() {
        return view.history.spells().stream()
                .filter(spell -> view.isOn(spell)
                        || (spell.end() == null && spell.candidate().isEnteredHere()))
                .filter(spell -> !(spell.entry().value() instanceof Value.Null))
                .map(Spell::candidate)
                .distinct()
                .toList();
    }

    public boolean isChangedBy(Stamp transaction) {
        return view.history.isChangedBy(transaction);
    }

    public boolean awaitsOwnDelete() {
        return view.awaitsOwnDelete();
    }
}

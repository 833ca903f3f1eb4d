package org.crosswalk.admission;

import java.util.List;
import org.crosswalk.exchange.Candidate;
import org.crosswalk.value.Value;

/** What lies behind one row of the visible tables. */
public final class Inspection {
    private final View view;

    Inspection(View view) {
        this.view = view;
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
}

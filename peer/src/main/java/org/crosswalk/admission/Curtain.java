package org.crosswalk.admission;

import java.util.*;
import org.crosswalk.meaning.*;
import org.crosswalk.replay.*;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Value;

/** What readers see of a row: the same fold as for mappings, without the events of pending serials and of held transactions. */
public final class Curtain implements Rows.Hiding {
    private static final class Hidden {
        long source;
        Claim claim;
        long matches;
        long ended;
        int parts;
    }

    /** The wave of each pending serial. */
    final Map<Long, Long> pending = new HashMap<>();
    final Set<Long> held = new HashSet<>();
    /** Left by the last fold: a shown transaction that changes a row whose start is hidden, or 0. */
    long stranded;
    private final Map<Key, Map<Long, Hidden>> hiddenCounts = new HashMap<>();
    private final Batch batch;

    public Curtain(Batch batch) {
        this.batch = batch;
    }

    @Override
    public boolean isPending(long serial) {
        return !pending.isEmpty() && pending.containsKey(serial);
    }

    @Override
    public boolean isHeld(long txn) {
        return !held.isEmpty() && held.contains(txn);
    }

    boolean shows(Event event) {
        return !event.isAnti() && !isPending(event.born) && (event.died == 0 || isPending(event.died)) && !isHeld(Tau.txn(event.tau));
    }

    /** Hides some matches of a gathered claim, or with -1 uncovers them. */
    void hide(Part.Count count, int sign) {
        Map<Long, Hidden> ofRow = hiddenCounts.computeIfAbsent(count.row(), _ -> new HashMap<>(4));
        Hidden hidden = ofRow.computeIfAbsent(count.tally(), _ -> new Hidden());
        hidden.source = Tally.source(count.feed(), count.tally());
        hidden.claim = count.claim() != null ? count.claim() : hidden.claim;
        hidden.matches += (long) sign * count.more();
        hidden.ended += (long) sign * Math.max(0, -count.more());
        if ((hidden.parts += sign) == 0 && ofRow.remove(count.tally()) != null && ofRow.isEmpty()) {
            hiddenCounts.remove(count.row());
        }
    }

    /** Whether some choice of holds may leave the claim without a match, before or after this count is hidden or uncovered. */
    boolean mayTip(Part.Count count, boolean isToBeHidden) {
        Hidden hidden = hiddenCounts.getOrDefault(count.row(), Map.of()).get(count.tally());
        return new Tally(batch, count.tally()).total() <= (hidden == null ? 0 : hidden.matches + hidden.ended) + (isToBeHidden ? Math.max(0, count.more()) : 0);
    }

    public State state(Row row) {
        stranded = 0;
        boolean isPlain = row.shownBase == row.base;
        for (int i = 0; i < row.events.size() && isPlain; i++) {
            Event event = row.events.get(i);
            isPlain = event.counted || shows(event) == event.stoodAt(Long.MAX_VALUE);
        }
        State state = isPlain ? row.state() : row.shownBase;
        for (int i = 0; i < row.events.size() && !isPlain; i++) {
            Event event = row.events.get(i);
            if (event.counted ? event.stoodAt(Long.MAX_VALUE) : shows(event)) {
                if (event.kind == State.CHANGE && event.source != State.OWN && state.latestRoot() == 0) {
                    Claim whole = row.state().claimOf(event.source);
                    stranded = whole != null && whole.exists() ? Tau.txn(event.tau) : stranded;
                }
                state = state.next(row.rel, event.source, event.kind, event.body);
            }
        }
        Map<Long, Hidden> ofRow = hiddenCounts.isEmpty() ? null : hiddenCounts.get(row.id);
        if (ofRow != null) {
            for (Map.Entry<Long, Hidden> entry : ofRow.entrySet()) {
                Hidden hidden = entry.getValue();
                long total = hidden.matches == 0 ? 0 : new Tally(batch, entry.getKey()).total();
                if (total > 0 != total > hidden.matches) {
                    state = state.with(hidden.source, total > 0 ? null : hidden.claim);
                }
            }
        }
        return state;
    }

    public Claim image(Row row) {
        State state = state(row);
        return state == row.state() ? row.line(Long.MAX_VALUE).image() : state.image(row.rel, row.key);
    }

    /** The visible row, or null. */
    public Value[] view(Row row) {
        if (!row.isShownKnown) {
            Claim image = image(row);
            row.shown = image == null ? null : new Value[row.rel.width];
            for (int c = 0; image != null && c < row.rel.width; c++) {
                row.shown[c] = image.cells()[c] == null ? Value.NULL : image.cells()[c].value();
            }
            row.isShownKnown = true;
        }
        return row.shown;
    }
}

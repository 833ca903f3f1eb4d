package org.crosswalk.core.admission;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.World;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.replay.Tally;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;

/** What readers see: the same folds and the same merge as for mappings, without the events of pending serials and of held transactions. */
public final class Visibility implements Rows.Hiding, World {
    /** As the round of an own transaction's stamp, it names what comes back of that from others, which can be held by itself. */
    public static final int ECHO = 1;

    private static final class Hidden {
        long source;
        long matches;
        long ended;
        int parts;
    }

    /** The wave of each pending serial. */
    public final Map<Long, Tau> pending = new HashMap<>();

    public final Set<Tau> held = new HashSet<>();

    private final Map<Key, Map<Long, Hidden>> hiddenCounts = new HashMap<>();
    private final Plan plan;
    private final Batch batch;
    private final Rows rows;

    public Visibility(Plan plan, Batch batch, Rows rows) {
        this.plan = plan;
        this.batch = batch;
        this.rows = rows;
    }

    @Override
    public boolean isPending(long serial) {
        return !pending.isEmpty() && pending.containsKey(serial);
    }

    public boolean isHeld(Tau writer) {
        return !held.isEmpty() && (held.contains(writer) || held.contains(writer.txn()));
    }

    /** Who is to be held if this event is. */
    public Tau writer(Event event) {
        return writer(event.txn, event.feed());
    }

    public Tau writer(Tau txn, int feed) {
        return txn.inRound(feed > 1 && txn.origin() == plan.self ? ECHO : 0);
    }

    @Override
    public boolean shows(Event event) {
        return !event.isAnti()
                && !isPending(event.born)
                && (event.died == 0 || isPending(event.died))
                && (held.isEmpty() || !isHeld(writer(event)));
    }

    /** Hides some matches of a counted claim, or with -1 uncovers them. */
    public void hide(Part.Count count, int sign) {
        Map<Long, Hidden> ofRow = hiddenCounts.computeIfAbsent(count.row(), _ -> new HashMap<>(4));
        Hidden hidden = ofRow.computeIfAbsent(count.tally(), _ -> new Hidden());
        hidden.source = Tally.source(count.feed(), count.tally());
        hidden.matches += (long) sign * count.more();
        hidden.ended += (long) sign * Math.max(0, -count.more());
        if ((hidden.parts += sign) == 0 && ofRow.remove(count.tally()) != null && ofRow.isEmpty()) {
            hiddenCounts.remove(count.row());
        }
    }

    /** Whether some choice of holds may leave the claim without a match, before or after this count is hidden or uncovered. */
    public boolean mayTip(Part.Count count, boolean isToBeHidden) {
        Hidden hidden = hiddenCounts.getOrDefault(count.row(), Map.of()).get(count.tally());
        return new Tally(batch, count.tally()).total()
                <= (hidden == null ? 0 : hidden.matches + hidden.ended)
                        + (isToBeHidden ? Math.max(0, count.more()) : 0);
    }

    public State state(Row row) {
        return row.shownState != null ? row.shownState : (row.shownState = fold(row, null));
    }

    /** Tells the observer, if there is one, of each event that shows, with the state before it. */
    public State fold(Row row, BiConsumer<State, Event> observer) {
        Set<Event> flipped = new HashSet<>(0);
        for (Map.Entry<Long, Hidden> entry :
                hiddenCounts.getOrDefault(row.id, Map.of()).entrySet()) {
            recount(row, entry.getKey(), entry.getValue(), flipped);
        }
        boolean isPlain = row.shownBase == row.base && flipped.isEmpty() && observer == null;
        for (int i = 0; i < row.events.size() && isPlain; i++) {
            isPlain = shows(row.events.get(i)) == row.events.get(i).stands();
        }
        State state = isPlain ? row.state() : row.shownBase;
        for (int i = 0; i < row.events.size() && !isPlain; i++) {
            Event event = row.events.get(i);
            if (shows(event) != flipped.contains(event)) {
                if (observer != null) {
                    observer.accept(state, event);
                }
                state = event.appliedTo(state, row.rel);
            }
        }
        return state;
    }

    /**
     * A counted claim shows if a match of it does. The row has events only for its first and last few matches, and those may be
     * the hidden ones, so some events may have to be shown or hidden in spite of their transactions.
     */
    private void recount(Row row, long tally, Hidden hidden, Set<Event> flipped) {
        boolean hasMatch = new Tally(batch, tally).total() > hidden.matches;
        Statement known = row.segments == 0 ? null : row.state().statementOf(hidden.source);
        if (row.segments > 0
                && (!hasMatch
                        || known == null
                        || row.shownBase != row.base
                        || !held.isEmpty() && known.said().needs(Tau.NONE).any(held::contains))) {
            rows.reach(row, Tau.NONE);
        }
        List<Event> starts = new ArrayList<>(2);
        Event end = null;
        Event any = null;
        for (Event event : row.events) {
            if (event.source == hidden.source
                    && event.kind == State.START
                    && (event.died == 0 || isPending(event.died))) {
                starts.add(any = event);
            } else if (event.source == hidden.source && event.kind == State.END && shows(event)) {
                end = event;
                starts.clear();
            }
        }
        boolean isOn = starts.stream().anyMatch(this::shows)
                || end == null && row.shownBase.statementOf(hidden.source) != null;
        boolean isToShow = hasMatch && (held.isEmpty() || !repeatsWhatIsHeld(any, tally));
        if (isOn && !isToShow) {
            starts.stream().filter(this::shows).forEach(flipped::add);
        } else if (!isOn && isToShow && !starts.isEmpty()) {
            flipped.add(starts.getFirst());
        } else if (!isOn && isToShow) {
            for (Event event : row.events) {
                boolean isLaterEnd = event.source == hidden.source
                        && event.kind == State.END
                        && (any == null || event.tau.isAfter(any.tau));
                if (event == any ? !shows(event) : isLaterEnd && shows(event)) {
                    flipped.add(event);
                }
            }
        }
    }

    /** Another match that repeats what a held transaction has entered and brought here does not show it. */
    private boolean repeatsWhatIsHeld(Event start, long tally) {
        return start != null
                && start.body
                        .needs(Tau.NONE)
                        .any(txn -> held.contains(txn)
                                && Part.allOf(batch, txn).stream()
                                                .filter(part -> !isPending(part.serial()))
                                                .flatMap(part -> part.counts().stream())
                                                .filter(count -> count.tally() == tally)
                                                .mapToLong(Part.Count::more)
                                                .sum()
                                        > 0);
    }

    /** One index for each column of this peer that can hold a placeholder. */
    public static List<Rel.Access> placeholderIndexes(Plan plan) {
        return plan.rels.stream()
                .flatMap(rel -> IntStream.range(0, rel.width)
                        .filter(column -> rel.mayBeUnknown[column])
                        .mapToObj(column -> rel.access(List.of(column))))
                .toList();
    }

    @Override
    public State state(Rel rel, List<Value> key) {
        return rows.mayHave(rel, key) ? state(rows.get(rel, key)) : State.EMPTY;
    }

    @Override
    public List<List<Value>> find(Rel.Access access, List<Value> values) {
        return rows.keys(access, values, this::state);
    }

    @Override
    public World before(Tau txn) {
        throw new UnsupportedOperationException("readers see only the present");
    }

    public Tables tables() {
        return new Tables(plan, this);
    }

    /** The visible row, or null. Of the items that merge into one row, the first shows it. */
    public Value[] view(Row row) {
        if (!row.isShownKnown) {
            Image image =
                    row.rel.isBindings || state(row).live(row.rel) == null ? null : tables().row(row.rel, row.key);
            row.shown = image == null || !image.parts().getFirst().key().equals(row.key) ? null : image.values();
            row.isShownKnown = true;
        }
        return row.shown;
    }
}

package org.crosswalk.admission;

import java.util.*;
import org.crosswalk.meaning.*;
import org.crosswalk.replay.*;
import org.crosswalk.store.Batch;

/**
 * What readers see of an entry or a binding: the same fold as for mappings, without the events of pending serials and of held writers.
 * A writer is a transaction. What comes back of an own one is a writer of its own, with the next number.
 */
public final class Curtain implements Rows.Hiding {
    /** The matches of one counted claim that are hidden. */
    private static final class Hidden {
        long source;
        Claim claim;
        long matches;
        long ended;
        int parts;
        final Map<Long, Long> byTransaction = new HashMap<>(2);
    }

    /** The wave of each pending serial. */
    final Map<Long, Long> pending = new HashMap<>();
    final Set<Long> held = new HashSet<>();
    final int self;
    /** For each origin under strict_order, its held transactions. */
    private final Map<Integer, TreeSet<Long>> strict = new HashMap<>();
    private final Map<Key, Map<Long, Hidden>> hiddenCounts = new HashMap<>();
    private final Batch batch;
    private final Rows rows;

    public Curtain(Plan plan, Batch batch, Rows rows) {
        this.batch = batch;
        this.rows = rows;
        self = plan.self;
        plan.network.peer(plan.peers.get(self)).trust().strictOrder().forEach(origin -> strict.put(plan.peer(origin), new TreeSet<>()));
    }

    @Override
    public boolean isPending(long serial) {
        return !pending.isEmpty() && pending.containsKey(serial);
    }

    boolean isHeld(long writer) {
        return !held.isEmpty() && held.contains(writer);
    }

    /** Returns whether that is a change. */
    boolean setHeld(long writer, boolean isHeld) {
        if (strict.get(Tau.origin(writer)) instanceof TreeSet<Long> ofOrigin && !(isHeld ? ofOrigin.add(writer) : ofOrigin.remove(writer))) {
            return false;
        }
        return isHeld ? held.add(writer) : held.remove(writer);
    }

    boolean isStrict(long stamp) {
        return !strict.isEmpty() && strict.containsKey(Tau.origin(stamp));
    }

    /** Whether a transaction is held, or must queue behind one that is. */
    boolean isBlocked(long stamp) {
        return isHeld(stamp) || isStrict(stamp) && strict.get(Tau.origin(stamp)).floor(stamp) != null;
    }

    /** The held transaction that blocks one. */
    long blockerOf(long writer) {
        return Tau.txn(isHeld(writer) ? writer : strict.get(Tau.origin(writer)).first());
    }

    long writerOf(Rel rel, int feed, long tau) {
        boolean hasComeBack = Tau.origin(tau) == self && (rel.sort == Rel.Sort.ENTRIES ? feed > 1 : Tau.round(tau) >= 2 * Tau.ROUNDS_PER_HOP);
        return Tau.txn(tau) + (hasComeBack ? 1 : 0);
    }

    long writerOf(Row row, Event event) {
        return writerOf(row.rel, event.feed(), event.tau);
    }

    boolean hasArrived(Event event) {
        return !event.isAnti() && !isPending(event.born) && (event.died == 0 || isPending(event.died));
    }

    boolean shows(Row row, Event event) {
        long writer = event.body.is(Claim.INNATE) ? event.body.cells()[0].author() : writerOf(row, event);
        return hasArrived(event) && !(isHeld(writer) && (Tau.origin(writer) != self || !event.body.is(Claim.INNATE)));
    }

    @Override
    public boolean showsAsItIs(Row row, Event event) {
        return shows(row, event) && withoutHeldValues(event) == event.body;
    }

    /** A statement that is made again, by another route or under another key, brings no value of a held transaction. Nor does a held rival void a fill. */
    @Override
    public State shownAfter(State shown, Row row, Event event) {
        if (!shows(row, event)) {
            return shown;
        }
        boolean mayDiffer = isRestatement(shown, event) || event.body.is(Claim.CLASH);
        return shown.next(row.rel, event.tau, event.source, event.kind, mayDiffer ? withoutHeldValues(event) : event.body);
    }

    static boolean isRestatement(State shown, Event event) {
        return event.kind == State.START && !event.counted && shown instanceof Entry entry && entry.claimOf(event.source) != null;
    }

    private Claim withoutHeldValues(Event event) {
        Cell[] cells = event.body.cells();
        if (event.body.is(Claim.CLASH)) {
            return isHeld(cells[0].author()) && Tau.origin(cells[0].author()) != self ? Naming.unvoided(event.body) : event.body;
        }
        for (int c = 0; c < cells.length && event.kind == State.START && !held.isEmpty(); c++) {
            if (cells[c] != null && isHeld(cells[c].author()) && Tau.origin(cells[c].author()) != self) {
                cells = cells.clone();
                cells[c] = Cell.keep(Tau.txn(event.tau));
            }
        }
        return event.body.with(cells);
    }

    /** Hides some matches of a counted claim, or with -1 uncovers them. */
    void hide(Part.Count count, int sign) {
        Map<Long, Hidden> ofRow = hiddenCounts.computeIfAbsent(count.row(), _ -> new TreeMap<>());
        Hidden hidden = ofRow.computeIfAbsent(count.tally(), _ -> new Hidden());
        long more = (long) sign * count.more();
        hidden.source = Tally.source(count.feed(), count.tally());
        hidden.claim = count.claim() != null ? count.claim() : hidden.claim;
        hidden.matches += more;
        hidden.byTransaction.merge(Tau.txn(count.writer()), more, (a, b) -> a + b == 0 ? null : a + b);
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

    /** A counted claim is on for readers if any match that they see gives it, whichever came first. */
    public State state(Row row) {
        boolean isPlain = row.isFolded() && row.shownBase == row.base;
        for (int i = 0; i < row.events.size() && isPlain; i++) {
            Event event = row.events.get(i);
            isPlain = event.stoodAt(Long.MAX_VALUE) ? showsAsItIs(row, event) : !shows(row, event);
        }
        State state = isPlain ? row.state() : row.shownBase;
        for (int i = 0; i < row.events.size() && !isPlain; i++) {
            state = shownAfter(state, row, row.events.get(i));
        }
        if (!hiddenCounts.isEmpty() && hiddenCounts.get(row.id) instanceof Map<Long, Hidden> ofRow && state instanceof Entry entry) {
            for (Map.Entry<Long, Hidden> each : ofRow.entrySet()) {
                Hidden hidden = each.getValue();
                boolean isOn = new Tally(batch, each.getKey()).total() > hidden.matches;
                entry = isOn == Claim.isLive(entry.claimOf(hidden.source)) ? entry : entry.forcing(row.rel, hidden.source, isOn ? claim(row, hidden) : null);
            }
            return entry;
        }
        return state;
    }

    private Claim claim(Row row, Hidden hidden) {
        if (hidden.claim == null) {
            rows.reach(row, 0);
            hidden.claim = row.events.stream().filter(event -> event.source == hidden.source && event.kind == State.START)
                    .map(event -> event.body).findFirst().orElse(null);
        }
        return hidden.claim;
    }

    public Claim image(Row row) {
        State state = state(row);
        return row.isFolded() && state == row.state() ? row.line(Long.MAX_VALUE).image() : state.image(row.rel);
    }

    boolean hasHiddenMatches(Row row) {
        return hiddenCounts.containsKey(row.id);
    }

    /** The events in hand that readers see. A counted claim with hidden matches begins and ends where the others make it. */
    List<Event> history(Row row) {
        List<Event> events = new ArrayList<>(row.events.stream().filter(event -> shows(row, event)).toList());
        hiddenCounts.getOrDefault(row.id, Map.of()).forEach((tally, hidden) -> {
            events.removeIf(event -> event.source == hidden.source);
            SortedMap<Long, Long> shown = new TreeMap<>();
            new Tally(batch, tally).all().forEach((tau, more) -> shown.merge(Tau.txn(tau), more, Long::sum));
            hidden.byTransaction.forEach((txn, more) -> shown.merge(txn, -more, Long::sum));
            long count = 0;
            for (Map.Entry<Long, Long> each : shown.entrySet()) {
                long next = count + each.getValue();
                if (next > 0 != count > 0 && claim(row, hidden) != null) {
                    events.add(new Event(each.getKey() + Tau.LAST_ROUND, hidden.source, next > 0 ? State.START : State.END, next > 0 ? hidden.claim : Claim.NOTHING, true));
                }
                count = next;
            }
        });
        events.sort(Comparator.comparingLong(event -> event.tau));
        return events;
    }
}

package org.crosswalk.replay;

import java.util.*;
import org.crosswalk.meaning.*;
import org.crosswalk.store.Batch;

/** Applies changes to timelines, whatever their tau, and runs the rules within this peer to their end. It knows no waves and no holds. */
public final class Replay {
    /** Says under which serial a change is filed. That is one from {@link #nextSerial}, drawn during this application. */
    public interface Filing {
        long serialOf(Row row, Change change, long tally);

        void restsOn(Collection<Long> transactions);
    }

    public final Rows rows;
    /** Counts this peer's applications. */
    public long serial;
    private final Plan plan;
    private final Batch batch;
    private Map<Row, Integer> touched;
    private long began;

    public Replay(Plan plan, Batch batch) {
        this.plan = plan;
        this.batch = batch;
        rows = new Rows(plan, batch);
    }

    public long nextSerial() {
        return ++serial;
    }

    /** Returns the work that is left: the rules that lead to other peers. */
    public Firing apply(List<Change> changes, java.util.function.Supplier<Filing> filings) {
        began = serial;
        touched = null;
        while (changes != null && !changes.isEmpty()) {
            long before = serial;
            Filing filing = filings.get();
            Map<Row, Integer> round = new LinkedHashMap<>();
            for (Change change : changes) {
                round.putIfAbsent(put(change, filing), change.edit);
            }
            Firing local = firing(round, before, true);
            local.run(Integer.MAX_VALUE);
            changes = local.output.get(plan.self);
            filing.restsOn(local.rests.getOrDefault(plan.self, Set.of()));
            if (touched == null) {
                touched = round;
            } else {
                round.forEach(touched::putIfAbsent);
            }
        }
        return firing(touched == null ? touched = Map.of() : touched, began, false);
    }

    private Firing firing(Map<Row, Integer> changed, long before, boolean isLocal) {
        Firing firing = new Firing(plan, rows, before, serial, isLocal, -1);
        for (Map.Entry<Row, Integer> entry : changed.entrySet()) {
            Row row = entry.getKey();
            long from = row.rel == plan.openGuards ? Line.SAME : Line.firstDifference(row.line(before), row.line(serial));
            if (from != Line.SAME) {
                firing.add(row, from, entry.getValue());
                if (isLocal) {
                    rows.index(row, row.line(serial), from);
                }
            }
        }
        return firing;
    }

    private Row put(Change change, Filing filing) {
        Row row = rows.get(change.rel, change.key);
        if (change.kind != Change.COUNT) {
            rows.reach(row, change.tau);
            long filed = filing.serialOf(row, change, 0);
            row.put(new Event(change.tau, Event.source(change.feed, change.source), change.kind, change.body, false), change.count > 0, filed);
            rows.changed(row);
            return row;
        }
        long id = Tally.id(row, change.feed, change.body);
        long filed = filing.serialOf(row, change, id);
        Tally tally = new Tally(batch, id);
        List<Long> was = tally.crossings(change.tau);
        tally.add(change.tau, change.count);
        List<Long> now = tally.crossings(change.tau);
        if (!was.equals(now)) {
            cross(row, change, id, was, new HashSet<>(now), false, filed);
            cross(row, change, id, now, new HashSet<>(was), true, filed);
        }
        return row;
    }

    private void cross(Row row, Change change, long id, List<Long> crossings, Set<Long> but, boolean adds, long filed) {
        for (long at : crossings) {
            if (!but.contains(at)) {
                rows.reach(row, Math.abs(at));
                Claim body = at > 0 ? change.body : Claim.NOTHING;
                row.put(new Event(Math.abs(at), Tally.source(change.feed, id), at > 0 ? State.START : State.END, body, true), adds, filed);
                rows.changed(row);
            }
        }
    }

    /** Takes back the last application, for an own transaction that is refused. The caller takes back the batch. */
    public void undo() {
        touched.keySet().forEach(row -> row.undo(began));
    }

    /** The changes that take back all that came to a row by these feeds. */
    public void retract(Row row, java.util.function.IntPredicate isStale, List<Change> changes) {
        rows.reach(row, 0);
        Set<Long> tallies = new HashSet<>();
        for (Event event : row.events) {
            if (event.died != 0 || !isStale.test(event.feed())) {
                continue;
            }
            if (!event.counted) {
                changes.add(new Change(0, row.key, event.tau, (int) event.source, event.kind, event.body, event.anti ? 1 : -1).at(row.rel, event.feed(), 0));
            } else if (event.kind == State.START && tallies.add(event.source)) {
                new Tally(batch, Tally.id(row, event.feed(), event.body)).all().forEach((tau, count) ->
                        changes.add(new Change(0, row.key, tau, 0, Change.COUNT, event.body, (int) -count).at(row.rel, event.feed(), 0)));
            }
        }
    }
}

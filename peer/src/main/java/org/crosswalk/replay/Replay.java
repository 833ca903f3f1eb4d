package org.crosswalk.replay;

import java.util.*;
import org.crosswalk.meaning.*;
import org.crosswalk.network.Mapping;
import org.crosswalk.store.Batch;

/** Applies changes to timelines, whatever their tau, and runs the rules within this peer to their end. It knows no waves and no holds. */
public final class Replay {
    /** Says under which serial a change is filed. That is one from {@link #nextSerial}, drawn during this application. */
    public interface Filing {
        long serialOf(Row row, Change change, long tally);

        void restsOn(Collection<Long> transactions);

        /** For a repair, which brings many transactions in no order: readers must not see the later transaction without the earlier. */
        void order(long earlier, long later);
    }

    private static final Stage[] STAGES = Stage.values();
    private static final String STOPS = "stops of ";

    public final Rows rows;
    /** Counts this peer's applications. */
    public long serial;
    private final Plan plan;
    private final Batch batch;
    private Map<Row, Integer> touched;
    private long began;
    private List<String> stopped;

    public Replay(Plan plan, Batch batch) {
        this.plan = plan;
        this.batch = batch;
        rows = new Rows(plan, batch);
    }

    public long nextSerial() {
        return ++serial;
    }

    /** Runs each stage of the rules within this peer only when the earlier ones rest. Returns the work that is left: the rules that lead on. */
    public Firing apply(List<Change> arrived, java.util.function.Supplier<Filing> filings) {
        began = serial;
        long[] lookedAt = {began, began, began, began};
        List<Map<Row, Integer>> unseen = List.of(new LinkedHashMap<>(), new LinkedHashMap<>(), new LinkedHashMap<>(), touched = new LinkedHashMap<>());
        for (List<Change> changes = arrived; !changes.isEmpty(); ) {
            Filing filing = filings.get();
            putAll(changes, filing, unseen);
            changes = List.of();
            for (int s = 0; s < Stage.ONWARD.ordinal() && changes.isEmpty(); s++) {
                if (!unseen.get(s).isEmpty()) {
                    Firing local = firing(unseen.get(s), lookedAt[s], STAGES[s]);
                    unseen.get(s).clear();
                    local.run(Integer.MAX_VALUE);
                    countStops(local);
                    changes = local.output.getOrDefault(plan.self, List.of());
                    filing.restsOn(local.rests.getOrDefault(plan.self, Set.of()));
                }
                lookedAt[s] = serial;
            }
        }
        return firing(touched, began, Stage.ONWARD);
    }

    private void putAll(List<Change> changes, Filing filing, List<Map<Row, Integer>> unseen) {
        long before = serial;
        Map<Row, Integer> round = new LinkedHashMap<>();
        for (Change change : changes) {
            round.putIfAbsent(put(change, filing), change.edit);
        }
        round.forEach((row, edit) -> {
            for (Stage stage : STAGES) {
                if (stage == Stage.ONWARD || !row.rel.triggers(stage).isEmpty()) {
                    unseen.get(stage.ordinal()).putIfAbsent(row, edit);
                }
            }
            if (!row.rel.accesses.isEmpty()) {
                rows.index(row, row.line(serial), Line.firstDifference(row.line(before), row.line(serial), Objects::equals));
            }
        });
    }

    private Firing firing(Map<Row, Integer> changed, long before, Stage stage) {
        Firing firing = new Firing(plan, rows, before, serial, stage, -1);
        changed.forEach((row, edit) -> {
            long from = row.rel.triggers(stage).isEmpty() ? Line.SAME : Line.firstDifference(row.line(before), row.line(serial), Objects::equals);
            if (from != Line.SAME) {
                firing.add(row, from, edit);
            }
        });
        return firing;
    }

    public void countStops(Firing firing) {
        firing.stops.forEach((rule, more) -> batch.count(STOPS + (plan.mapping(rule.head) instanceof Mapping mapping ? mapping.name() : "(a cycle)"), more));
        stopped = firing.stops.isEmpty() ? stopped : null;
    }

    /** The mappings at some of whose matches the chase is stopped now. */
    public List<String> stopped() {
        if (stopped == null) {
            stopped = java.util.stream.Stream.concat(java.util.stream.Stream.of("(a cycle)"), plan.network.mappings().stream()
                    .filter(mapping -> plan.peer(mapping.source()) == plan.self).map(Mapping::name)).filter(name -> batch.counter(STOPS + name) > 0).toList();
        }
        return stopped;
    }

    /** An entry that takes a key rests on the transactions that took others from it, or readers would see both as one row. */
    private void restOnLeavers(Row row, Change change, Filing filing) {
        if (row.rel.table == null || change.count <= 0 || change.kind == State.CHANGE) {
            return;
        }
        rows.reach(row, change.tau);
        for (int i = 0; i < row.events.size(); i++) {
            Event event = row.events.get(i);
            if ((int) event.source == change.source) {
                continue;
            } else if (event.tau < change.tau && change.kind == State.START && leaves(event.kind, event.body)) {
                filing.restsOn(List.of(Tau.txn(event.tau)));
                filing.order(Tau.txn(event.tau), Tau.txn(change.tau));
            } else if (event.tau > change.tau && event.kind == State.START && leaves(change.kind, change.body)) {
                filing.order(Tau.txn(change.tau), Tau.txn(event.tau));
            }
        }
    }

    private static boolean leaves(int kind, Claim body) {
        return kind == State.END || body.is(Claim.GHOST);
    }

    private Row put(Change change, Filing filing) {
        Row row = rows.get(change.rel, change.rel.keyOf(change.key, change.body));
        restOnLeavers(row, change, filing);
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

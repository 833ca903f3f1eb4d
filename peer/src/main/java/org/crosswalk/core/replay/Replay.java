package org.crosswalk.core.replay;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;

/** Applies changes to timelines, whatever their tau, and runs the rules within this peer to their end. It knows no waves and no holds. */
public final class Replay {
    /** Says under which serial a change is filed. That is one from {@link #nextSerial}, drawn during this application. */
    public interface Filing {
        long serialOf(Row row, Change change, long tally);

        void restsOn(Collection<Tau> transactions);
    }

    public final Rows rows;
    /** Counts this peer's applications. */
    public long serial;

    final Plan plan;
    final Readers readers;
    final Sayings sayings;
    /** By peer: the latest resend, which may not be finished. */
    final Map<Integer, Resend> resends = new HashMap<>();
    /** The speakers that a firing has put off. Forgetting them only costs messages. */
    final Set<Key> wary = new HashSet<>();

    /** The speakers that have stopped at a horizon since there was last none. */
    final Set<Key> paced = new HashSet<>();

    long steps;

    private final Batch batch;
    private final List<Row> touched = new ArrayList<>();
    private long began;

    public Replay(Plan plan, Batch batch, Limits limits) {
        this.plan = plan;
        this.batch = batch;
        rows = new Rows(plan, batch, limits);
        readers = new Readers(batch);
        sayings = new Sayings(batch);
    }

    /** A measure of its work so far: each step of a speaker counts one, and so does each state that a row has taken. */
    public long steps() {
        return steps;
    }

    /** There is no horizon any more. */
    public void forgetPaced() {
        paced.clear();
    }

    public long nextSerial() {
        return ++serial;
    }

    /** Returns the work that is left: the rules that lead to other peers. */
    public Firing apply(List<Change> arrived, Supplier<Filing> filings) {
        began = serial;
        touched.clear();
        Firing remote = new Firing(this, Side.REMOTE);
        TreeMap<Tau, List<Change>> waiting = new TreeMap<>();
        for (List<Change> changes = arrived; !changes.isEmpty(); ) {
            Filing filing = filings.get();
            Map<Row, Integer> round = new LinkedHashMap<>();
            for (Change change : changes) {
                round.putIfAbsent(put(change, filing), change.edit);
            }
            Firing local = new Firing(this, Side.LOCAL);
            round.forEach((row, edit) -> wake(row, edit, local, remote));
            touched.addAll(round.keySet());
            Slice said = local.run(Integer.MAX_VALUE, Bounds.NONE);
            changes = said.changes().getOrDefault(plan.self, List.of());
            changes = plan.atlas.recurses() ? earliest(changes, waiting) : changes;
            filing.restsOn(said.rests(plan.self));
        }
        return remote;
    }

    /** Has these rows' speakers say their whole timelines to other peers. */
    public Firing fromTheStart(List<Row> speakers) {
        Firing firing = new Firing(this, Side.REMOTE);
        for (Row row : speakers) {
            rows.reach(row, Tau.NONE);
            if (!row.events.isEmpty()) {
                firing.wake(row.id, row.events.getFirst().tau, 0);
            }
        }
        return firing;
    }

    public boolean hasGuessed() {
        List<Object> found = new ArrayList<>();
        readers.wake(Readers.GUESSES, found::add, found::add);
        return !found.isEmpty();
    }

    /** Steps these items' speakers again, and those that have guessed, from an edition's stamp on. */
    public Firing step(List<Key> items, Tau from, Supplier<Filing> filings) {
        Firing local = new Firing(this, Side.LOCAL);
        items.stream().filter(item -> rows.get(item).rel.speaksHere).forEach(item -> local.wake(item, from, 0));
        readers.wake(Readers.GUESSES, speaker -> local.wake(speaker, from, 0), _ -> {});
        Slice said = local.run(Integer.MAX_VALUE, Bounds.NONE);
        Firing remote = apply(said.changes().getOrDefault(plan.self, List.of()), filings);
        items.stream().filter(item -> rows.get(item).rel.speaksAbroad).forEach(item -> remote.wake(item, from, 0));
        remote.wakeReaders(Readers.GUESSES, from, 0, Firing.ALL_TABLES);
        return remote;
    }

    /** A recursion is run in the order of tau. So what was said too soon meets its retraction here, and does not run round a cycle ahead of it. */
    private static List<Change> earliest(List<Change> more, NavigableMap<Tau, List<Change>> waiting) {
        more.forEach(change ->
                waiting.computeIfAbsent(change.tau, _ -> new ArrayList<>()).add(change));
        return waiting.isEmpty() ? List.of() : waiting.pollFirstEntry().getValue();
    }

    /** Lists a changed item in the indexes, and wakes its own speakers and all that have read it. */
    private void wake(Row row, int edit, Firing local, Firing remote) {
        List<State> states = new ArrayList<>(2);
        List<State> fresh = new ArrayList<>(2);
        Tau from = row.review(states, fresh);
        steps += fresh.size();
        rows.index(row, states.getFirst(), fresh);
        if (from.equals(Tau.NEVER)) {
            return;
        }
        states.addAll(fresh);
        Set<Long> slots = new LinkedHashSet<>(2);
        for (State state : states) {
            if (row.rel.speaksHere && plan.maySpeakHere(row.rel, row.key, state)) {
                local.wake(row.id, from, edit);
            }
            for (Rel.Access access : row.rel.accesses) {
                for (List<Value> values : access.isWatched && rows.occurrences.isLookedUp(access)
                        ? access.entries(row.key, state)
                        : List.<List<Value>>of()) {
                    slots.add(Rows.entry(access, values).hash());
                }
            }
        }
        if (row.rel.speaksAbroad) {
            remote.wake(row.id, from, edit);
        }
        if (rows.occurrences.isLookedUp(row.rel.byKey)) {
            slots.add(row.id.hash());
        }
        slots.forEach(slot -> readers.wake(
                slot,
                speaker -> local.wake(speaker, from, edit),
                listed -> remote.wakeReaders(listed, from, edit, row.concerned)));
    }

    private Row put(Change change, Filing filing) {
        Row row = rows.get(change.rel, plan.open(change.row));
        if (change.body.is(Claim.MOVED)) {
            rows.occurrences.noteMove(row.rel);
        }
        if (change.kind != Change.COUNT) {
            rows.reach(row, change.tau);
            long filed = filing.serialOf(row, change, 0);
            if (change.kind == State.ERASE
                    && Event.source(change.feed, change.source) == State.OWN
                    && change.count > 0) {
                hearLaterMembers(row, change.tau.txn(), filed);
            }
            row.put(
                    new Event(
                            change.tau,
                            change.txn,
                            Event.source(change.feed, change.source),
                            change.kind,
                            change.body,
                            false),
                    change.count > 0,
                    filed);
            rows.changed(row);
            rows.noteNeeds(row, change.body.needs(change.txn));
            return row;
        }
        long id = Tally.id(row, change.feed, change.body);
        long filed = filing.serialOf(row, change, id);
        Tally tally = new Tally(batch, id);
        int few = change.body.member().isNone() ? 1 : State.MOST_MEMBERS;
        Tau deleted = firstDelete(row);
        Set<Tally.Crossing> was = tally.crossings(change.tau, few, deleted);
        tally.add(change.tau, change.body.member(), change.count);
        Set<Tally.Crossing> now = tally.crossings(change.tau, few, deleted);
        cross(row, change.feed, change.body, id, was, now, false, filed);
        cross(row, change.feed, change.body, id, now, was, true, filed);
        return row;
    }

    private static Tau firstDelete(Row row) {
        Tau first = row.base.firstDelete;
        for (Event event : row.events) {
            first = event.kind == State.ERASE && event.source == State.OWN && event.stands()
                    ? Tau.min(first, event.tau.txn())
                    : first;
        }
        return first;
    }

    /** In a recovery, an own delete can come after the members that followed it. */
    private void hearLaterMembers(Row row, Tau deleted, long filed) {
        Tau known = firstDelete(row);
        for (Statement input : row.state().inputs) {
            if (deleted.isBefore(known) && input.members().size() > 0) {
                int feed = (int) (input.source() >> 32);
                long id = Tally.id(row, feed, input.said());
                Tally tally = new Tally(batch, id);
                cross(
                        row,
                        feed,
                        input.said(),
                        id,
                        tally.crossings(deleted, State.MOST_MEMBERS, deleted),
                        tally.crossings(deleted, State.MOST_MEMBERS, known),
                        true,
                        filed);
            }
        }
    }

    private void cross(
            Row row,
            int feed,
            Claim claim,
            long id,
            Set<Tally.Crossing> crossings,
            Set<Tally.Crossing> but,
            boolean adds,
            long filed) {
        for (Tally.Crossing at : crossings) {
            if (!but.contains(at)) {
                rows.reach(row, at.tau());
                Claim body = (at.kind() == State.START ? claim : Claim.NOTHING).withMember(at.member());
                row.put(
                        new Event(
                                at.tau(),
                                claim.withMember(at.member()).heldWith(at.tau(), at.kind() != State.START),
                                Tally.source(feed, id),
                                at.kind(),
                                body,
                                true),
                        adds,
                        filed);
                rows.changed(row);
            }
        }
    }

    /** Takes back the last application, for an own transaction that is refused. The caller takes back the batch. */
    public void undo() {
        touched.forEach(row -> row.undo(began));
        rows.forgetViews();
    }

    /** The changes that take back all that came to a row by these feeds. */
    public void retract(Row row, IntPredicate isStale, List<Change> changes) {
        rows.reach(row, Tau.NONE);
        Set<Long> tallies = new HashSet<>();
        for (Event event : row.events) {
            if (event.died != 0 || !isStale.test(event.feed())) {
                continue;
            }
            if (!event.counted) {
                changes.add(new Change(
                                0,
                                List.of(),
                                row.key,
                                event.tau,
                                (int) event.source,
                                event.kind,
                                event.body,
                                event.anti ? 1 : -1)
                        .heldWith(event.txn)
                        .at(row.rel, event.feed(), 0));
            } else if (event.kind == State.START && tallies.add(event.source)) {
                for (Tally.Entry entry : new Tally(batch, Tally.id(row, event.feed(), event.body)).all()) {
                    Claim body = event.body.withMember(entry.member());
                    changes.add(
                            new Change(0, List.of(), row.key, entry.tau(), 0, Change.COUNT, body, (int) -entry.sum())
                                    .heldWith(body.heldWith(entry.tau(), entry.sum() < 0))
                                    .at(row.rel, event.feed(), 0));
                }
            }
        }
    }

    /** The names of some mappings at which the chase is stopped. */
    public List<String> stopped() {
        return sayings.stops().stream()
                .map(number -> plan.mappings.get(number).name())
                .toList();
    }
}

package org.crosswalk.upgrade;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.meaning.Binding;
import org.crosswalk.meaning.Cell;
import org.crosswalk.meaning.Claim;
import org.crosswalk.meaning.KeyedEdit;
import org.crosswalk.meaning.Mark;
import org.crosswalk.meaning.Plan;
import org.crosswalk.meaning.Rel;
import org.crosswalk.meaning.Route;
import org.crosswalk.meaning.Stamps;
import org.crosswalk.meaning.State;
import org.crosswalk.meaning.Unknown;
import org.crosswalk.plan.Ids;
import org.crosswalk.replay.Change;
import org.crosswalk.store.Encoder;
import org.crosswalk.upgrade.OldPage.Entry;
import org.crosswalk.upgrade.OldPage.Write;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;

/** Translates one peer's old log, a page at a time and in its order. It reads nothing but those pages and the definition. */
public final class Translator {
    /** An entry of the new log. */
    public record Logged(Tau stamp, byte[] bytes, List<Change> changes) {}

    private record Item(Rel rel, List<Value> key) {}

    /** An own event. If its body has no birth, its row is found on replay, among those that were born by {@code seen}. */
    private record Done(Tau stamp, int kind, Claim body, Tau seen) {}

    private final Plan plan;
    /** By the numbers of the peers, which have the same order. */
    private final List<Integer> oldIds;
    private final Map<Integer, Rel> tables = new HashMap<>();
    /** By the old name of an own row. */
    private final Map<Long, Tau> births = new HashMap<>();
    /** What has not been undone. */
    private final Map<Item, List<Done>> history = new HashMap<>();
    /** The own rows whose keys are looked up on replay. */
    private final Set<Item> lookedUp = new HashSet<>();
    /** Of this page, by table and column. */
    private final Map<List<Integer>, Tau> endedElsewhere = new HashMap<>();
    private OldPage page;
    private Tau stamp = Tau.NONE;
    private List<Change> changes;
    private int edit;

    public Translator(Plan plan) {
        this.plan = plan;
        oldIds = plan.at(Tau.NONE).peers.stream().map(Ids::of).toList();
        String self = plan.peers.get(plan.self);
        plan.network.peer(self).tables().keySet().forEach(name -> tables.put(Ids.of(self + "." + name), plan.rel(name)));
        tables.put(0, plan.bindings);
    }

    public Logged next(OldPage old) {
        Tau previous = stamp;
        page = old;
        changes = new ArrayList<>();
        stamp = stampOf(page.stamp());
        endedElsewhere.clear();
        page.writes().forEach(this::noteLoneMarkers);
        for (edit = 0; edit < page.writes().size(); edit++) {
            translate(page.writes().get(edit));
        }
        Encoder out = new Encoder().tau(previous);
        out.list(changes, change -> change.write(out, stamp));
        if (page.memo() != null) {
            out.text(page.memo().id()).bytes(page.memo().write(new Encoder().tau(stamp)).toBytes());
        }
        return new Logged(stamp, out.toBytes(), changes);
    }

    private boolean isOwn(Entry entry) {
        return entry.reference().origin() == page.stamp().origin();
    }

    /** The latest transaction that some entries refer to, or 0. */
    private Tau latest(Write write, Predicate<Entry> counts) {
        return write.entries().stream().filter(counts).map(entry -> stampOf(entry.reference())).max(Tau::compareTo).orElse(Tau.NONE);
    }

    /** One of a peer that has left the definition comes just before where that peer's would be. */
    private Tau stampOf(Stamp old) {
        if (old.clock() < 0 || old.clock() >= Tau.FIRST_NEW_CLOCK) {
            throw new IllegalArgumentException("the log has a clock that is not before all new ones: " + old);
        }
        int origin = Collections.binarySearch(oldIds, old.origin(), Integer::compareUnsigned);
        return old.clock() == 0 ? Tau.NONE : origin >= 0 ? Tau.stamp(old.clock(), origin) : Tau.stamp(old.clock(), -1 - origin).previous();
    }

    private void translate(Write write) {
        Item item = new Item(Objects.requireNonNull(tables.get(write.table()), "the log has a table that the definition lacks"), write.key());
        if (write.entries().stream().anyMatch(entry -> entry.kind() == OldPage.Kind.UNDO)) {
            undo(item, latest(write, entry -> entry.kind() == OldPage.Kind.UNDO));
        } else if (item.rel.isBindings) {
            fill(item, write);
        } else {
            delete(item, write);
            if (write.entries().stream().anyMatch(entry -> entry.column() == OldPage.EXISTS && entry.isValue())) {
                insert(item, write);
            } else {
                update(item, write);
            }
        }
    }

    private void insert(Item item, Write write) {
        Tau birth = stamp.inRound(edit);
        births.put(page.rowOf(edit), birth);
        Cell exists = cell(new Value.Bool(true), Cell.Verb.INSERT, item.rel.place(item.rel.key[0]), Tau.NONE);
        log(item, State.START, new Claim(birth, exists, List.of(), stamp, 0, 0, Tau.NONE, cells(item, write, Cell.Verb.INSERT)), Tau.NONE);
    }

    private void update(Item item, Write write) {
        Entry first = write.entries().stream().filter(entry -> entry.isValue() || entry.clears()).findFirst().orElse(null);
        if (first != null) {
            Tau birth = first.isPatch() ? Tau.NONE : ownBirth(item, first);
            Tau seen = !first.namesRow() ? Tau.NONE : first.isPatch() ? stampOf(first.reference()) : latest(write, Entry::ends);
            log(item, State.EDIT, Claim.patch(birth, travels(write.entries()) ? 0 : Claim.STAYS_HERE,
                    cells(item, write, birth.isSome() || first.isValue() && !first.isPatch() ? Cell.Verb.UPDATE : Cell.Verb.CORRECTION)), seen);
        }
    }

    /** That of the own row which an entry is aimed at, or 0. */
    private Tau ownBirth(Item item, Entry entry) {
        if (entry.namesRow()) {
            Tau birth = births.getOrDefault(entry.row(), Tau.NONE);
            return past(item).stream().anyMatch(done -> done.kind == State.START && done.body.birth().equals(birth)) ? birth : Tau.NONE;
        }
        return ownBirth(item);
    }

    private Tau ownBirth(Item item) {
        return past(item).reversed().stream().filter(done -> done.kind != State.EDIT).findFirst()
                .filter(done -> done.kind == State.START).map(done -> done.body.birth()).orElse(Tau.NONE);
    }

    /** A delete or a NULL travels only if an origin accepted this peer's deletes when it was made. */
    private static boolean travels(List<Entry> entries) {
        return entries.stream().anyMatch(entry -> entry.kind() == OldPage.Kind.ERASE);
    }

    private void delete(Item item, Write write) {
        List<Entry> markers = write.entries().stream().filter(entry -> entry.column() == OldPage.EXISTS && entry.ends()).toList();
        Tau seen = latest(write, markers::contains);
        boolean travels = travels(markers);
        markers.stream().map(marker -> isOwn(marker) ? ownBirth(item, marker) : Tau.NONE).max(Tau::compareTo).ifPresent(birth -> log(item, State.ERASE,
                new Claim(birth, null, List.of(), travels ? seen : Tau.NONE, 0, travels ? 0 : Claim.STAYS_HERE, Tau.NONE, new Cell[0]),
                markers.stream().allMatch(Entry::namesRow) ? seen : Tau.NONE));
    }

    /** A fill with a placeholder only kept a row's name, which the directory does now. */
    private void fill(Item item, Write write) {
        for (Entry entry : write.entries()) {
            if (entry.isValue() && entry.value().isReal()) {
                Cell fill = cell(entry.value(), Cell.Verb.CORRECTION, item.rel.place(Binding.OFFER), saw(item, write, entry));
                log(item, State.EDIT, new Mark(Binding.BIRTH, Binding.OFFER, fill).asClaim(Binding.WIDTH, Tau.NONE), entry.namesRow() ? stamp : Tau.NONE);
            }
        }
    }

    /** The own values that the undone ones had replaced are logged again. */
    private void undo(Item item, Tau target) {
        List<Done> past = past(item);
        List<Done> undone = past.stream().filter(done -> done.stamp.equals(target)).toList();
        past.removeAll(undone);
        for (Done done : undone) {
            send(item, new Done(target, State.UNDO, new Claim(done.body.birth(), null, List.of(), target, 0, 0, Tau.NONE, new Cell[0]), done.seen));
            for (int c = 0; done.kind == State.EDIT && c < item.rel.width; c++) {
                if (done.body.cells()[c] != null) {
                    restore(item, c);
                }
            }
        }
    }

    private void restore(Item item, int column) {
        if (lastEdit(item, column) instanceof Done done) {
            send(item, new Done(done.stamp, State.EDIT, new Mark(done.body.birth(), column, done.body.cells()[column]).asClaim(item.rel.width, Tau.NONE), done.seen));
        }
    }

    private Done lastEdit(Item item, int column) {
        return past(item).reversed().stream().filter(done -> done.kind == State.EDIT && done.body.cells()[column] != null).findFirst().orElse(null);
    }

    /** An insert logs nothing for a NULL. A default is kept only if the column has another now. */
    private Cell[] cells(Item item, Write write, Cell.Verb verb) {
        Rel rel = item.rel;
        Cell[] cells = new Cell[rel.width];
        for (int c = 0; verb == Cell.Verb.INSERT && c < page.widths().get(write.table()); c++) {
            cells[c] = rel.keyPlace[c] < 0 ? cell(Value.NULL, verb, rel.place(c), Tau.NONE) : null;
        }
        for (Entry entry : write.entries()) {
            int c = entry.column();
            if (c != OldPage.EXISTS && (entry.isValue() || entry.clears())) {
                cells[c] = cell(entry.value(), verb, rel.place(c), saw(item, write, entry));
            } else if (entry.kind() == OldPage.Kind.DEFAULT) {
                cells[c] = entry.value().equals(rel.table.columns().get(c).defaultValue()) ? null
                        : cell(entry.value(), verb, rel.place(c), Tau.NONE).with(entry.value(), Cell.Kind.DEFAULT);
            }
        }
        return cells;
    }

    /** The age up to which a value replaces those of others. A NULL also goes on hiding what earlier own values did. */
    private Tau saw(Item item, Write write, Entry value) {
        Tau saw = Tau.max(latest(write, marker -> marker.ends() && marker.column() == value.column() && (value.clears() || !isOwn(marker))),
                endedElsewhere.getOrDefault(List.of(write.table(), value.column()), Tau.NONE));
        if (value.clears() && lastEdit(item, value.column()) instanceof Done earlier) {
            saw = Tau.max(saw, earlier.body.cells()[value.column()].saw());
        }
        return value.beatsOthers() ? stamp.previous().txn() : saw;
    }

    /** A marker without a value beside it is in another spelling of a row that the page edits. The log does not say of which. */
    private void noteLoneMarkers(Write write) {
        for (Entry marker : write.entries()) {
            if (marker.ends() && !isOwn(marker) && write.entries().stream().noneMatch(entry -> entry.column() == marker.column() && !entry.ends())) {
                endedElsewhere.merge(List.of(write.table(), marker.column()), stampOf(marker.reference()), Tau::max);
            }
        }
    }

    private Cell cell(Value value, Cell.Verb verb, int place, Tau saw) {
        Cell.Kind kind = value instanceof Value.Null ? Cell.Kind.NULL : Unknown.BLANK.is(value) ? Cell.Kind.PLACEHOLDER : Cell.Kind.ENTERED;
        return new Cell(value, kind, verb, stamp, stamp, Stamps.of(stamp), Stamps.of(stamp), plan.atlas.taint(plan.self), Route.of(place), saw, null);
    }

    private List<Done> past(Item item) {
        return history.computeIfAbsent(item, _ -> new ArrayList<>(2));
    }

    private void log(Item item, int kind, Claim body, Tau seen) {
        past(item).add(new Done(stamp, kind, body, seen));
        send(item, past(item).getLast());
    }

    private boolean needsLookUp(Rel rel, int column, Value value) {
        return Unknown.NAMED.is(value) || value.isReal() && plan.parentWithId(rel, column) instanceof Rel parent && ownBirth(new Item(parent, List.of(value))).isNone();
    }

    /** An own row stays under the key that its insert found. */
    private void send(Item item, Done done) {
        Tau birth = done.body.birth();
        if (done.kind == State.START && IntStream.range(0, item.key.size()).anyMatch(i -> needsLookUp(item.rel, item.rel.key[i], item.key.get(i)))) {
            lookedUp.add(item);
        }
        Cell[] cells = done.body.cells();
        if (birth.isSome() && !item.rel.isBindings && !lookedUp.contains(item)
                && IntStream.range(0, cells.length).noneMatch(c -> cells[c] != null && needsLookUp(item.rel, c, cells[c].value()))) {
            changes.add(Change.own(item.rel, item.key, stamp, done.kind, done.body, edit));
        } else {
            KeyedEdit keyed = new KeyedEdit(item.rel, item.key, birth.isNone() || item.rel.isBindings ? done.stamp : birth.txn(), done.seen, done.kind, done.body);
            changes.add(Change.own(plan.keyedEdits, List.of(new Value.Int(stamp.clock()), new Value.Int(changes.size())), stamp, State.START, keyed.asClaim(stamp), edit));
        }
    }
}

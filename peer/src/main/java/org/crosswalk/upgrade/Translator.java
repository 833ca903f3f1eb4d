package org.crosswalk.upgrade;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.KeyedEdit;
import org.crosswalk.core.meaning.Mark;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.oldnames.OldIds;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.network.FirstDefaults;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.OldPage.Write;
import org.crosswalk.upgrade.TranslatedEvents.Event;
import org.crosswalk.upgrade.TranslatedEvents.Item;

/** Translates one peer's old log, a page at a time and in its order. It reads nothing but those pages and the definition. */
final class Translator {
    record Translated(Tau stamp, List<Change> changes) {}

    private final Plan plan;
    private final OldOrigins origins;
    private final Map<Integer, Rel> tables = new HashMap<>();
    private final TranslatedEvents events;
    private FirstDefaults defaults = FirstDefaults.NONE;

    /** It keeps notes in {@link Space#OLD_EVENT}, which must be empty. The caller clears them afterwards. */
    Translator(Plan plan, Batch batch) {
        this.plan = plan;
        events = new TranslatedEvents(batch);
        origins = new OldOrigins(plan);
        String self = plan.peers.get(plan.self);
        for (String table : plan.network.peer(self).tables().keySet()) {
            tables.put(OldIds.ofTable(self, table), plan.rel(table));
        }
        tables.put(Write.FILLS, plan.bindings);
    }

    /** Takes the page, before all others, that has the defaults which added columns came with. */
    void takeDefaults(byte[] page) {
        Decoder in = new Decoder(page);
        OldStamp.read(in);
        defaults = new FirstDefaults(ImmutableMap.copyOf(in.list(() -> Map.entry(in.text(), in.value()))));
    }

    Translated next(OldPage page) {
        Tau stamp = origins.stamp(page.stamp());
        PageCells cells = new PageCells(plan, defaults, origins, events, page);
        List<Change> changes = new ArrayList<>();
        // A reference looks for its parent among the fills with which its transaction begins.
        IntStream.range(0, page.writes().size())
                .boxed()
                .sorted(Comparator.comparing(edit -> page.writes().get(edit).table() != Write.FILLS))
                .forEach(edit -> new WriteTranslator(page, edit, cells, changes).translate());
        return new Translated(stamp, changes);
    }

    /** Adds the changes for one write of a page. */
    private final class WriteTranslator {
        private final OldPage page;
        private final int edit;
        private final PageCells cells;
        private final List<Change> changes;
        private final Tau stamp;
        private final Write write;
        private final Item item;

        WriteTranslator(OldPage page, int edit, PageCells cells, List<Change> changes) {
            this.page = page;
            this.edit = edit;
            this.cells = cells;
            this.changes = changes;
            stamp = origins.stamp(page.stamp());
            write = page.writes().get(edit);
            Rel rel = tables.get(write.table());
            if (rel == null) {
                throw new IllegalArgumentException("the log has a table that the definition lacks");
            }
            item = new Item(rel, write.key());
        }

        void translate() {
            if (write.has(OldEntry::undoes)) {
                undo(origins.latest(write, OldEntry::undoes));
            } else if (write.table() == Write.FILLS) {
                write.entries().forEach(this::fill);
            } else {
                delete();
                if (write.has(entry -> entry.isOfRow() && entry.isValue())) {
                    insert();
                } else {
                    write.entries().stream()
                            .filter(OldEntry::setsCell)
                            .findFirst()
                            .ifPresent(this::update);
                }
            }
        }

        private void insert() {
            Tau birth = stamp.inRound(edit);
            events.name(item, page.rowOf(edit), birth);
            Cell exists = cells.cell(
                    new Value.Bool(true), Cell.Verb.INSERT, item.rel().place(item.rel().key[0]), Tau.NONE);
            log(
                    State.START,
                    new Claim(birth, exists, List.of(), stamp, 0, 0, Tau.NONE, cells.of(item, write, Cell.Verb.INSERT)),
                    Tau.NONE);
        }

        private void update(OldEntry first) {
            Tau birth = first.isPatch() ? Tau.NONE : events.birth(item, first);
            Tau seen = Tau.NONE;
            if (first.namesRow()) {
                seen = first.isPatch() ? origins.stamp(first.reference()) : origins.latest(write, OldEntry::ends);
            }
            Cell.Verb verb =
                    birth.isSome() || (first.isValue() && !first.isPatch()) ? Cell.Verb.UPDATE : Cell.Verb.CORRECTION;
            log(
                    State.EDIT,
                    Claim.patch(
                            birth, write.has(OldEntry::travels) ? 0 : Claim.STAYS_HERE, cells.of(item, write, verb)),
                    seen);
        }

        private void delete() {
            List<OldEntry> markers = write.entries().stream()
                    .filter(entry -> entry.isOfRow() && entry.ends())
                    .toList();
            if (markers.isEmpty()) {
                return;
            }
            Tau seen = origins.latest(write, markers::contains);
            Tau birth = markers.stream()
                    .filter(cells::isOwn)
                    .map(marker -> events.birth(item, marker))
                    .reduce(Tau.NONE, Tau::max);
            Claim body = markers.stream().anyMatch(OldEntry::travels)
                    ? bare(birth, seen, 0)
                    : bare(birth, Tau.NONE, Claim.STAYS_HERE);
            log(State.ERASE, body, markers.stream().allMatch(OldEntry::namesRow) ? seen : Tau.NONE);
        }

        /** A fill with a placeholder only kept a row's name, which the directory does now. */
        private void fill(OldEntry entry) {
            if (entry.isValue() && entry.value().isReal()) {
                Cell fill = cells.cell(
                        entry.value(),
                        Cell.Verb.CORRECTION,
                        item.rel().place(Binding.OFFER),
                        cells.saw(item, write, entry));
                log(
                        State.EDIT,
                        new Mark(Binding.BIRTH, Binding.OFFER, fill).asClaim(Binding.WIDTH, Tau.NONE),
                        entry.namesRow() ? stamp : Tau.NONE);
            }
        }

        /** The own values that the undone ones had replaced are logged again. */
        private void undo(Tau target) {
            List<Event> undone = events.remove(item, target);
            undone.stream()
                    .map(event ->
                            new Event(target, State.UNDO, bare(event.body().birth(), target, 0), event.seen()))
                    .distinct()
                    .forEach(this::send);
            IntStream.range(0, item.rel().width)
                    .filter(column ->
                            undone.stream().anyMatch(event -> event.body().cell(column) != null))
                    .forEach(column -> events.last(item, column).ifPresent(this::send));
        }

        private static Claim bare(Tau birth, Tau latest, int flags) {
            return new Claim(birth, null, List.of(), latest, 0, flags, Tau.NONE, new Cell[0]);
        }

        private void log(int kind, Claim body, Tau seen) {
            Event event = new Event(stamp, kind, body, seen);
            events.add(item, event);
            send(event);
        }

        /** An own row stays under the key that its insert found. */
        private void send(Event event) {
            Rel rel = item.rel();
            if (event.kind() == State.START
                    && IntStream.range(0, rel.key.length)
                            .anyMatch(i -> needsLookUp(rel.key[i], item.key().get(i)))) {
                events.noteLookUp(item);
            }
            Tau birth = event.body().birth();
            if (birth.isSome()
                    && !rel.isBindings()
                    && !events.isLookedUp(item)
                    && !needsLookUp(event.body().cells())) {
                changes.add(Change.own(rel, item.key(), stamp, event.kind(), event.body(), edit));
                return;
            }
            Tau asOf = birth.isNone() || rel.isBindings() ? event.stamp() : birth.txn();
            KeyedEdit keyed = new KeyedEdit(rel, item.key(), asOf, event.seen(), event.kind(), event.body());
            List<Value> key = List.of(new Value.Int(stamp.clock()), new Value.Int(changes.size()));
            changes.add(Change.own(plan.keyedEdits, key, stamp, State.START, keyed.asClaim(stamp), edit));
        }

        private boolean needsLookUp(Cell[] values) {
            return IntStream.range(0, values.length)
                    .anyMatch(column -> values[column] != null && needsLookUp(column, values[column].value()));
        }

        /** An old name of a placeholder does, and so does a reference to a row that may have its id by a binding. */
        private boolean needsLookUp(int column, Value value) {
            return Unknown.NAMED.is(value)
                    || (value.isReal()
                            && plan.parentWithId(item.rel(), column) instanceof Rel parent
                            && events.birth(new Item(parent, List.of(value))).isNone());
        }
    }
}
